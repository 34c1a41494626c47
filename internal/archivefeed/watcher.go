// Package archivefeed continues a watch from the archive while the log of the stores lacks its next change.
package archivefeed

import (
	"bytes"
	"context"
	"errors"
	"sync"

	"github.com/seqkv/seqkv/internal/budget"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// maxReaders limits the concurrent reads of the archive, each of which prefetches several segments.
const maxReaders = 8

// Config connects a Feed to its node.
type Config struct {
	Archive store.Archive
	// WatchLog starts a watch of the log.
	WatchLog     func(context.Context, txn.WatchRequest) (txn.Watcher, error)
	GetClusterID func() string
	GetState     func() *pb.State
}

// Feed has the watches of one node. It is safe for concurrent use.
type Feed struct {
	config Config
	// ctx ends with the node.
	ctx     context.Context
	readers *readerSlots
}

// New returns a Feed whose watches end with ctx.
func New(ctx context.Context, config Config) *Feed {
	return &Feed{config: config, ctx: ctx, readers: newReaderSlots(maxReaders)}
}

// Watch is Config.WatchLog, but ends with txn.ErrHistoryTruncated only if the archive lacks the next change too.
func (f *Feed) Watch(ctx context.Context, request txn.WatchRequest) (txn.Watcher, error) {
	keyRange, err := request.GetRange()
	if err != nil {
		return nil, err
	}
	request.Prefix, request.Start, request.End = nil, bytes.Clone(keyRange.Start), bytes.Clone(keyRange.End)
	w := &watcher{feed: f, request: request, reservation: budget.FromContext(ctx), isCatchUp: txn.IsCatchUp(ctx)}
	if w.request.HasAfterVersion = true; request.HasAfterVersion && w.isCatchUp {
		w.source = f.startReplay(request, w.reservation, nil)
	} else if w.source, err = f.config.WatchLog(ctx, request); err != nil {
		return nil, err
	}
	return w, nil
}

// watcher alternates between watches of the log and replays of the archive.
type watcher struct {
	feed *Feed
	// request continues after the last event.
	request txn.WatchRequest
	// reservation, if not nil, has the buffered events.
	reservation *budget.Reservation
	isCatchUp   bool
	err         error

	// mutex orders Close and the replacement of source.
	mutex    sync.Mutex
	source   txn.Watcher
	isClosed bool
}

// Next implements txn.Watcher.
func (w *watcher) Next(ctx context.Context) (*txn.Event, error) {
	for w.err == nil {
		event, err := w.source.Next(ctx)
		_, isReplay := w.source.(*replay)
		switch {
		case err == nil:
			w.request.AfterVersion = event.Version
			return event, nil
		case errors.Is(err, errReplayEnded):
			w.returnToLog(ctx)
		case errors.Is(err, txn.ErrHistoryTruncated) && !isReplay:
			w.replaceSource(w.feed.startReplay(w.request, w.reservation, err))
		default:
			return nil, err
		}
	}
	return nil, w.err
}

// returnToLog makes one attempt to replace a replay that has ended.
func (w *watcher) returnToLog(ctx context.Context) {
	if w.reservation != nil {
		ctx = budget.NewContext(ctx, w.reservation)
	}
	if w.isCatchUp {
		ctx = txn.WithCatchUp(ctx)
	}
	source, err := w.feed.config.WatchLog(ctx, w.request)
	switch {
	case err == nil:
		w.replaceSource(source)
	case ctx.Err() != nil || errors.Is(err, txn.ErrUnavailable) || errors.Is(err, txn.ErrDeadlineExceeded):
		wakeup.Sleep(ctx, timing.MaxRetryDelay)
	default:
		w.err = err
	}
}

func (w *watcher) replaceSource(source txn.Watcher) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.source.Close()
	if w.source = source; w.isClosed {
		source.Close()
	}
}

// Buffered implements txn.Watcher.
func (w *watcher) Buffered() int { return w.source.Buffered() }

// Close implements txn.Watcher.
func (w *watcher) Close() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isClosed = true
	w.source.Close()
}
