package seqkv

import (
	"context"
	"time"

	"github.com/seqkv/seqkv/internal/txn"
)

type (
	// WatchRequest selects a Prefix, or Start and End, and, if HasAfterVersion is set, the AfterVersion to
	// continue from.
	WatchRequest = txn.WatchRequest
	// Event is a committed transaction: its Version, ID, CommitTime in Unix microseconds, and its Changes
	// within the watched range. An Event without Changes is a progress mark: the watch has delivered
	// everything through Version. The deletes of expired keys have the zero ID.
	Event = txn.Event
	// Change has the Kind MutationPut with Key, Value and ExpireTime, MutationDelete with Key, or
	// MutationDeleteRange with Key and End. An add appears as the put of its result.
	Change = txn.Change
	// PreviousValue is Change.Previous: whether the key Exists before the change, and its Value, Version and ExpireTime.
	PreviousValue = txn.PreviousValue
	// Watcher is an open watch. Next(ctx) waits for its next Event; the first is a progress mark with the
	// version at which it starts. If the context of Next ends, the watch goes on; any other error is final.
	// Buffered() is a number of events that Next can return without waiting. Close() ends the watch.
	Watcher = txn.Watcher
)

// ErrHistoryTruncated ends a watch whose next changes are no longer retained. Read the range again, and
// watch after the version of that read.
var ErrHistoryTruncated = txn.ErrHistoryTruncated

// Watch delivers each transaction that changes a key range exactly once, in version order. It resumes by
// itself across failures of stores and nodes, and lasts until ctx ends or the Watcher is closed. Without
// an AfterVersion it has every commit that begins after Watch returns. A caller that reads slowly delays
// nobody else.
func (db *DB) Watch(ctx context.Context, request WatchRequest) (Watcher, error) {
	watcher, err := db.backend.Watch(ctx, request)
	if err != nil {
		return nil, err
	}
	return &boundWatcher{Watcher: watcher, stop: context.AfterFunc(ctx, watcher.Close)}, nil
}

const (
	// idleMarkInterval is the time without an event after which a watch repeats its version as a progress mark.
	idleMarkInterval = 3 * txn.ProgressInterval
	// minIdleMarkDelay lets Next return a pending event or error instead of an overdue mark.
	minIdleMarkDelay = time.Millisecond
)

// boundWatcher is closed with a context. It adds progress marks while the cluster has no commits.
type boundWatcher struct {
	Watcher
	stop func() bool
	// version is that of the last event. nextMarkTime is zero until the first.
	version      uint64
	nextMarkTime time.Time
}

func (w *boundWatcher) Next(ctx context.Context) (*Event, error) {
	waitContext := ctx
	if !w.nextMarkTime.IsZero() {
		timeout := max(time.Until(w.nextMarkTime), minIdleMarkDelay)
		if deadline, hasDeadline := ctx.Deadline(); (!hasDeadline || time.Until(deadline) > timeout) && w.Buffered() == 0 {
			var cancel context.CancelFunc
			waitContext, cancel = context.WithTimeout(ctx, timeout)
			defer cancel()
		}
	}
	event, err := w.Watcher.Next(waitContext)
	if err != nil && ctx.Err() == nil && waitContext.Err() != nil && txn.AsError(err).Code == txn.CodeDeadlineExceeded {
		event, err = &Event{Version: w.version}, nil
	}
	if err == nil {
		w.version, w.nextMarkTime = event.Version, time.Now().Add(idleMarkInterval)
	}
	return event, err
}

func (w *boundWatcher) Close() {
	w.stop()
	w.Watcher.Close()
}
