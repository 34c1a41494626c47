package workload

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/test/history"
)

const (
	// maxWatchDuration is long enough for a watch to resume across a fault, and below the limit of a call.
	maxWatchDuration = 4 * time.Second
	// maxWatchBytes limits the values that one watch records.
	maxWatchBytes = 256 << 10
)

var changeKinds = map[seqkv.MutationKind]history.MutationKind{
	seqkv.MutationPut: history.Put, seqkv.MutationDelete: history.Delete,
	seqkv.MutationDeleteRange: history.DeleteRange,
}

// DecodeEvent converts event for package history.
func DecodeEvent(event *seqkv.Event) history.Event {
	decoded := history.Event{Version: event.Version, CommitTime: event.CommitTime}
	if !event.ID.IsZero() {
		decoded.ID = event.ID.String()
	}
	decoded.Changes = mapSlice(event.Changes, func(change seqkv.Change) history.Change {
		return history.Change{
			Kind: changeKinds[change.Kind], Key: string(change.Key), Value: string(change.Value),
			End: string(change.End), ExpireTime: change.ExpireTime,
		}
	})
	return decoded
}

// Watch records the events of keyRange after afterVersion, or from now if that is nil, until ctx ends or
// they exceed maxWatchBytes.
func (c *Client) Watch(ctx context.Context, keyRange history.Range, afterVersion *uint64) history.Operation {
	request := seqkv.WatchRequest{Start: []byte(keyRange.Start), End: []byte(keyRange.End)}
	request.AfterVersion, request.HasAfterVersion = splitOptional(afterVersion)
	operation := history.Operation{
		Method: history.MethodWatch, AtVersion: afterVersion, Feed: &history.Feed{Range: keyRange},
	}
	return c.recordCall(ctx, operation, func(ctx context.Context, db *seqkv.DB, operation *history.Operation) error {
		watcher, err := db.Watch(ctx, request)
		if classified, ok := errors.AsType[*seqkv.Error](err); ok && classified.Reason == "INCOMPATIBLE" {
			return nil // The cluster is being upgraded.
		} else if err != nil && ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		defer watcher.Close()
		for byteCount := 0; byteCount < maxWatchBytes; {
			event, err := watcher.Next(ctx)
			if ctx.Err() != nil {
				break
			} else if err != nil {
				return err
			}
			operation.Feed.Events = append(operation.Feed.Events, DecodeEvent(event))
			for _, change := range event.Changes {
				byteCount += len(change.Key) + len(change.Value)
			}
		}
		return nil
	})
}

// runWatches runs one watch after another until ctx ends. Most continue where an earlier one ended.
func (w *worker) runWatches(ctx context.Context) {
	var versions []uint64
	var afterVersion *uint64
	for ctx.Err() == nil {
		keyRange := pickOne(w.generator, history.Range{}, w.pickRange(), w.pickRange())
		watchContext, cancel := context.WithTimeout(ctx, time.Duration(w.Int64N(int64(maxWatchDuration)))+errorDelay)
		watch := w.home.Watch(watchContext, keyRange, afterVersion)
		select {
		case <-watchContext.Done():
		case <-time.After(followUpTimeout):
		}
		cancel()
		if events := watch.Feed.Events; len(events) > 0 {
			afterVersion = &events[len(events)-1].Version
			rememberSample(w.generator, &versions, pickOne(w.generator, events...).Version)
		}
		switch {
		case watch.Error == history.ErrorTruncated || w.hasChance(30):
			afterVersion = nil
		case len(versions) > 0 && w.hasChance(20):
			afterVersion = new(pickOne(w.generator, versions...))
		}
	}
}

// OpenWatch is a watch of all keys that lasts longer than a call.
type OpenWatch struct {
	client *Client
	// lastVersion is the version at which the watch ends, or zero.
	lastVersion *atomic.Uint64
	ended       chan error
	feed        *history.Feed
}

// OpenWatch starts a watch through Client.DB. It reads until ctx ends or FinishAt is called.
func (c *Client) OpenWatch(ctx context.Context) (OpenWatch, error) {
	w := OpenWatch{client: c, lastVersion: new(atomic.Uint64), ended: make(chan error, 1), feed: &history.Feed{}}
	watcher, err := c.DB.Watch(ctx, seqkv.WatchRequest{HasAfterVersion: true})
	if err != nil {
		return w, err
	}
	go func() {
		defer watcher.Close()
		for version := uint64(0); w.lastVersion.Load() == 0 || version < w.lastVersion.Load(); {
			pollContext, cancel := context.WithTimeout(ctx, followUpTimeout)
			event, err := watcher.Next(pollContext)
			cancel()
			if err == nil {
				w.feed.Events, version = append(w.feed.Events, DecodeEvent(event)), event.Version
			} else if ctx.Err() != nil || !errors.Is(err, seqkv.ErrDeadlineExceeded) {
				w.ended <- err
				return
			}
		}
		w.ended <- nil
	}()
	return w, nil
}

// FinishAt waits until the watch has reached version, and records it.
func (w OpenWatch) FinishAt(version uint64) error {
	w.lastVersion.Store(version)
	err := <-w.ended
	operation := history.Operation{Method: history.MethodWatch, AtVersion: new(uint64), Feed: w.feed}
	operation.Start = w.client.recorder.Now()
	w.client.finishOperation(&operation, err)
	return err
}
