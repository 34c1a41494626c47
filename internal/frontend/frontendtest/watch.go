package frontendtest

import (
	"context"

	"github.com/seqkv/seqkv/internal/txn"
)

// Watch implements frontend.Database. The watch has no event after the first.
func (d *Database) Watch(_ context.Context, request txn.WatchRequest) (txn.Watcher, error) {
	return &idleWatcher{start: &txn.Event{Version: request.AfterVersion}}, nil
}

type idleWatcher struct{ start *txn.Event }

func (w *idleWatcher) Next(ctx context.Context) (*txn.Event, error) {
	if event := w.start; event != nil {
		w.start = nil
		return event, nil
	}
	<-ctx.Done()
	return nil, txn.AsError(ctx.Err())
}

func (w *idleWatcher) Buffered() int { return 0 }

func (w *idleWatcher) Close() {}
