package archive

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	// maxHeadReadDelay limits how long the read of the head delays its write.
	maxHeadReadDelay = 100 * time.Millisecond
	// earlierArchiverTimeout is the time without one of its heads after which an earlier release counts as stopped.
	earlierArchiverTimeout = time.Minute
)

// readHead also records whether an earlier release has written the head.
func (a *Archiver) readHead(ctx context.Context) (Position, error) {
	var head headRecord
	err := a.withMediaChecks().getJSON(ctx, headName, &head)
	if err == nil {
		a.recordHeadWriter(head)
	}
	return head.Position, err
}

func (a *Archiver) recordHeadWriter(head headRecord) {
	if !head.MaintainsStart {
		a.earlierHeadTime.Store(new(time.Now()))
	}
}

// putHead first reads the head that it replaces, which is the only trace of an archiver of an earlier release. It
// keeps a later position that another archiver has written.
func (a *Archiver) putHead(ctx context.Context, head Position) error {
	var stored atomic.Pointer[Position]
	isRead := make(chan struct{})
	go func() {
		defer close(isRead)
		if position, err := a.readHead(ctx); err == nil {
			stored.Store(&position)
		}
	}()
	wakeup.Wait(ctx, isRead, maxHeadReadDelay)
	previous := *cmp.Or(stored.Load(), &head)
	data := a.encodeLaterHead(head, previous)
	lastTime := a.lastHeadTime.Swap(head.Time)
	merge := func(current []byte) []byte {
		other, isValid := a.decodeHead(current)
		if !isValid {
			return data
		} else if a.canKeepHead(other, head, lastTime) {
			return current
		}
		return a.encodeLaterHead(head, other.Position)
	}
	isLater := func(current []byte) bool {
		other, isValid := a.decodeHead(current)
		// data has the later one of head and previous.
		return isValid && comparePositions(other.Position, head) > 0 && comparePositions(other.Position, previous) > 0
	}
	return recordWrite(headName, data, objectstore.UpdateObject(ctx, a.objects, headName, data, merge, isLater))
}

// decodeHead is readHead for the content of the object.
func (a *Archiver) decodeHead(content []byte) (head headRecord, isValid bool) {
	label, records, err := decodeObject(content)
	if err != nil || !bytes.Equal(label, a.getLabel(headName)) ||
		visitRecords(headName, records, func(record []byte) error { return json.Unmarshal(record, &head) }) != nil {
		return headRecord{}, false
	}
	a.recordHeadWriter(head)
	return head, true
}

// canKeepHead reports whether other, for which a bucket has refused head, is a recent write of another archiver. A
// repetition could lose against that archiver's next write. lastTime is that of the previous putHead, or zero.
func (a *Archiver) canKeepHead(other headRecord, head Position, lastTime int64) bool {
	lacksStaleMark := a.earlierHeadTime.Load() != nil && other.MaintainsStart && !other.IsStartStale
	return !lacksStaleMark && lastTime != 0 && other.Time != lastTime && head.Time-other.Time < MaxLag.Microseconds()
}

func (a *Archiver) encodeLaterHead(head, other Position) []byte {
	if comparePositions(other, head) > 0 {
		head = other
	}
	// The type has no field that fails to marshal.
	encoded, _ := json.Marshal(headRecord{Position: head, MaintainsStart: true, IsStartStale: a.earlierHeadTime.Load() != nil})
	return a.encodeObject(headName, txn.AppendBytes(nil, encoded))
}

// confirmStart ends IsStartStale if the start has been raised from a listing that began at listingTime, after the
// earlier release had stopped.
func (a *Archiver) confirmStart(listingTime time.Time) {
	if headTime := a.earlierHeadTime.Load(); headTime != nil && listingTime.Sub(*headTime) > earlierArchiverTimeout {
		a.earlierHeadTime.CompareAndSwap(headTime, nil)
	}
}
