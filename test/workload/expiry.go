package workload

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/test/history"
)

// pickTTL returns no TTL, or one of 1 ms to 8 s: shorter than a commit, or longer than a failover.
func (g generator) pickTTL() time.Duration {
	if !g.hasDeadlines || g.hasChance(40) {
		return 0
	}
	return time.Duration(1+g.IntN(1<<(2+g.IntN(12)))) * time.Millisecond
}

// collectExpiries records the expiries up to version from the change feed, which alone says what they deleted.
func (c *Client) collectExpiries(ctx context.Context, version uint64) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return c.execute(func(db *seqkv.DB) error {
		position := c.recorder.getFeedVersion()
		if position >= version {
			return nil
		}
		watcher, err := db.Watch(ctx, seqkv.WatchRequest{AfterVersion: position, HasAfterVersion: true})
		if err != nil {
			return err
		}
		defer watcher.Close()
		for position < version {
			event, err := watcher.Next(ctx)
			if err != nil {
				return err
			}
			c.recorder.addEvent(c.Name, event)
			position = event.Version
		}
		return nil
	})
}

func (r *Recorder) getFeedVersion() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.feedVersion
}

// addEvent records the expiry and the change of the clock's lag in event, unless another watch has delivered it.
func (r *Recorder) addEvent(node string, event *seqkv.Event) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isNew := event.Version > r.feedVersion && len(event.Changes) > 0
	r.feedVersion = max(r.feedVersion, event.Version)
	if !isNew {
		return
	}
	now, previous := r.Now(), r.clockLag
	r.clockLag = history.ClockLag{
		PreviousVersion: previous.Version, Version: event.Version, Microseconds: event.ExpiryClockLag,
	}
	if event.ExpiryClockLag != previous.Microseconds {
		r.operations = append(r.operations, history.Operation{
			Method: history.MethodClockLag, Node: node, Start: now, End: now, ClockLag: new(r.clockLag),
		})
	}
	if event.ID.IsZero() {
		keys := mapSlice(event.Changes, func(change seqkv.Change) string { return string(change.Key) })
		r.operations = append(r.operations, history.Operation{
			Method: history.MethodExpiry, Node: node, Start: now, End: now,
			Expiry: &history.Expiry{Version: event.Version, CommitTime: event.CommitTime, Keys: keys},
		})
	}
}

// completeExpiries records the expiries up to the last version in the history, if that has any deadline.
func completeExpiries(ctx context.Context, clients []*Client) error {
	operations, hasDeadlines := clients[0].recorder.GetOperations(), false
	for index := range operations {
		hasDeadlines = hasDeadlines || operations[index].Transaction.HasDeadlines()
	}
	for attempt, version := 0, history.GetHighestVersion(operations); hasDeadlines; attempt++ {
		err := clients[attempt%len(clients)].collectExpiries(ctx, version)
		if err == nil {
			break
		}
		if ctx.Err() != nil || errors.Is(err, seqkv.ErrHistoryTruncated) {
			return fmt.Errorf("change feed up to version %d: %w", version, err)
		}
		time.Sleep(errorDelay)
	}
	return nil
}
