package changefeed

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// retryDelay separates the attempts of a cursor while its store process cannot read the log. Such a
// process sends no keepalives, so its nodes move to another one.
const retryDelay = 50 * time.Millisecond

// cursor reads the log for the watches in its index.
type cursor struct {
	hub    *Hub
	ctx    context.Context
	cancel context.CancelFunc
	// attached wakes a cursor that had no watches.
	attached chan struct{}

	// version is the last one that was matched. Only run changes it. No watch is at an earlier one.
	version uint64
	index   watchIndex
	// idleSince is when a watch last left.
	idleSince time.Time
	// matches, changes, exhausted and encoded are reused memory.
	matches   []match
	changes   []txn.Change
	exhausted []*watch
	encoded   []byte
}

// maxMatchSpans limits the memory of a match. Its last span then also has changes of other ranges.
const maxMatchSpans = 64

// match has the spans of the changes of one transaction within the range of one watch.
type match struct {
	watch *watch
	spans []changeSpan
}

// changeSpan has the indexes from start up to end in txn.Event.Changes.
type changeSpan struct{ start, end int32 }

func (m *match) addIndex(index int32) {
	if count := len(m.spans); count == maxMatchSpans || count > 0 && m.spans[count-1].end == index {
		m.spans[count-1].end = index + 1
	} else {
		m.spans = append(m.spans, changeSpan{index, index + 1})
	}
}

func (c *cursor) attach(w *watch) {
	w.cursor = c
	c.index.insert(w)
	wakeup.Notify(c.attached)
}

func (c *cursor) detach(w *watch) {
	c.index.remove(w)
	w.version, w.cursor, c.idleSince = max(w.version, c.version), nil, time.Now()
}

func (c *cursor) run() {
	for c.ctx.Err() == nil {
		sequence, err := c.hub.history.FindSequence(c.ctx, c.version)
		if err == nil {
			err = c.hub.history.FollowChanges(c.ctx, sequence, c.processBatch)
		}
		switch {
		case errors.Is(err, txn.ErrTruncated):
			c.fail(txn.ErrHistoryTruncated.Withf("the changes after version %d are no longer retained", c.version))
		case errors.Is(err, txn.ErrHistoryTruncated), errors.Is(err, txn.ErrMalformed),
			errors.Is(err, store.ErrHistoryStalled):
			c.fail(err)
		default:
			wakeup.Sleep(c.ctx, retryDelay)
		}
	}
}

// fail stops c and ends the watches that need its next version. The others get another cursor.
func (c *cursor) fail(err error) {
	h := c.hub
	h.mutex.Lock()
	defer h.unlockAndSend()
	if c.ctx.Err() != nil {
		return
	}
	baseVersion := h.getState().GetReplication().GetPromotion().GetBaseVersion()
	if errors.Is(err, txn.ErrHistoryTruncated) && c.version < baseVersion {
		err = txn.ErrHistoryTruncated.Withf("%s; the history of the last promotion begins after version %d",
			txn.AsError(err).Message, baseVersion)
	}
	for _, w := range h.stopCursor(c) {
		if w.version > c.version {
			h.waiting[w] = struct{}{}
			continue
		}
		if errors.Is(err, txn.ErrHistoryTruncated) {
			truncatedCount.Inc()
		}
		w.subscriber.failWatch(w, err)
	}
	h.assignWaiting()
}

// processBatch sends the changes of one batch. It first waits until c has a watch.
func (c *cursor) processBatch(changes *store.Changes) error {
	h, batch := c.hub, changes.Batch
	h.mutex.Lock()
	for c.index.count == 0 && c.ctx.Err() == nil {
		if len(h.waiting) > 0 {
			h.assignWaiting()
		}
		h.mutex.Unlock()
		select {
		case <-c.attached:
		case <-c.ctx.Done():
		}
		h.mutex.Lock()
	}
	defer h.unlockAndSend()
	switch {
	case c.ctx.Err() != nil:
		return c.ctx.Err()
	case batch.LastVersion <= c.version:
		return nil
	case batch.Restore != nil:
		return store.NewRestoredError(batch)
	case batch.FirstVersion > c.version+1:
		return txn.ErrTruncated
	}
	if activated, isActivation := store.GetActivatedRange(batch); isActivation {
		c.failWatchesOf(activated, batch)
	}
	for event := range changes.ListEvents() {
		c.sendEvent(event)
	}
	c.version = batch.LastVersion
	// A watch that leaves between two batches can return to c.
	for _, w := range c.exhausted {
		if w.isExhausted = false; w.cursor == c {
			c.detach(w)
			w.subscriber.blockWatch(w)
		}
	}
	clear(c.exhausted)
	c.exhausted = c.exhausted[:0]
	h.mergeCursor(c)
	return nil
}

// failWatchesOf ends the watches that would miss the rows that batch, an activation, adds to keyRange.
func (c *cursor) failWatchesOf(keyRange txn.Range, batch *pb.Batch) {
	var affected []*watch
	c.index.visitRange(keyRange, func(w *watch) {
		if w.version < batch.LastVersion {
			affected = append(affected, w)
		}
	})
	for _, w := range affected {
		c.detach(w)
		w.subscriber.failWatch(w, store.NewActivationError(batch))
	}
}

// matchEvent fills c.matches for event.
func (c *cursor) matchEvent(event *txn.Event) {
	c.matches = c.matches[:0]
	var index int
	addMatch := func(w *watch) {
		if w.version >= event.Version {
			return
		}
		if w.matchIndex >= len(c.matches) || c.matches[w.matchIndex].watch != w {
			w.matchIndex = len(c.matches)
			c.matches = slices.Grow(c.matches, 1)[:w.matchIndex+1]
			c.matches[w.matchIndex] = match{watch: w, spans: c.matches[w.matchIndex].spans[:0]}
		}
		c.matches[w.matchIndex].addIndex(int32(index))
	}
	for index = range event.Changes {
		change := &event.Changes[index]
		if change.Kind == txn.MutationDeleteRange {
			c.index.visitRange(txn.Range{Start: change.Key, End: change.End}, addMatch)
		} else {
			c.index.visitKey(change.Key, addMatch)
		}
	}
}

// sendEvent buffers the part of event that each watch needs.
func (c *cursor) sendEvent(event *txn.Event) {
	c.matchEvent(event)
	for index, matched := range c.matches {
		c.matches[index].watch = nil
		w, part := matched.watch, *event
		roomBytes := min(w.credit, w.subscriber.getRoomBytes())
		if roomBytes <= -maxOverdraftBytes {
			w.version = event.Version - 1
			c.detach(w)
			w.subscriber.blockWatch(w)
		} else if part.Changes = c.clipChanges(event, matched); len(part.Changes) > 0 {
			c.encoded = txn.AppendEvent(c.encoded[:0], &part)
			clear(part.Changes)
			w.subscriber.addEvent(w, event.Version, c.encoded)
			w.credit -= int64(len(c.encoded))
			if roomBytes <= int64(len(c.encoded)) && !w.isExhausted {
				w.isExhausted, c.exhausted = true, append(c.exhausted, w)
			}
		}
	}
}

// clipChanges returns the changes of event for matched.watch. They are valid until the next call.
func (c *cursor) clipChanges(event *txn.Event, matched match) []txn.Change {
	c.changes = c.changes[:0]
	for _, span := range matched.spans {
		for _, change := range event.Changes[span.start:span.end] {
			if clipped, ok := change.Clip(matched.watch.keyRange); ok {
				if !matched.watch.previousValues {
					clipped.Previous = nil
				}
				c.changes = append(c.changes, clipped)
			}
		}
	}
	return txn.DeletePartitions(c.changes, matched.watch.skippedPartitions)
}
