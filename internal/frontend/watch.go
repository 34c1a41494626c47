package frontend

import (
	"context"
	"time"

	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
)

// WatchHeartbeatInterval is the longest silence of a watch in the network API. It exceeds
// txn.ProgressInterval, so that a node with few watches needs heartbeats only while the cluster is idle.
const WatchHeartbeatInterval = txn.ProgressInterval * 3 / 2

// Watch implements Database. The whole range must be within the token's prefixes, for as long as the watch
// lasts. Its Next repeats the last version as a progress mark after WatchHeartbeatInterval, and fails
// instead if the node cannot serve, so that the client moves to another one.
func (s *Session) Watch(ctx context.Context, request txn.WatchRequest) (txn.Watcher, error) {
	call := func(database Database, _ *security.Principal) (*sessionWatcher, error) {
		keyRange, err := request.GetRange()
		if err != nil {
			return nil, err
		}
		w := &sessionWatcher{session: s, keyRange: keyRange}
		if err := w.authorize(); err != nil {
			return nil, err
		}
		w.Watcher, err = database.Watch(ctx, request)
		return w, err
	}
	watcher, err := runCall(s, MethodWatch, false, call)
	if err != nil {
		return nil, err
	}
	return watcher, nil
}

type sessionWatcher struct {
	txn.Watcher
	session  *Session
	keyRange txn.Range
	// version is that of the last event.
	version uint64
}

func (w *sessionWatcher) authorize() error {
	principal, err := w.session.Authorize(MethodWatch)
	if err != nil {
		return err
	}
	if !principal.AllowsRange(w.keyRange) {
		return newRangeRefusal("watch", w.keyRange)
	}
	return nil
}

func (w *sessionWatcher) Next(ctx context.Context) (*txn.Event, error) {
	waitContext := ctx
	if w.Buffered() == 0 {
		var cancel context.CancelFunc
		waitContext, cancel = context.WithDeadline(ctx, time.Now().Add(WatchHeartbeatInterval))
		defer cancel()
	}
	event, err := w.Watcher.Next(waitContext)
	if ctx.Err() != nil && err != nil {
		return nil, err
	}
	if err != nil && txn.AsError(err).Code == txn.CodeDeadlineExceeded {
		event, err = &txn.Event{Version: w.version}, w.session.CheckReady()
	}
	if err == nil {
		err = w.authorize()
	}
	if err != nil {
		w.Close()
		return nil, MethodWatch.CountError(err)
	}
	w.version = event.Version
	return event, nil
}
