package client

import (
	"bytes"
	"context"
	"time"

	"github.com/seqkv/seqkv/internal/budget"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

// The window of a watch is the bytes of events that may be in transit or buffered. It doubles each time
// that the consumer takes half of it within windowGrowthTime.
const (
	minWindowBytes   = 128 << 10
	maxWindowBytes   = 16 << 20
	windowGrowthTime = time.Second
)

const minSharedEventBytes = 32 << 10

// watcher implements txn.Watcher. watchSet.mutex guards it.
type watcher struct {
	client   *Client
	id       uint64
	keyRange txn.Range
	// previousValues, isCatchUp and skippedPartitions are those of the request.
	previousValues, isCatchUp bool
	skippedPartitions         uint64
	changed                   chan struct{}
	// reservation, if not nil, has the bytes of queue.
	reservation *budget.Reservation

	// queue has the encoded transactions that Next has not returned, and queuedBytes their size.
	queue       [][]byte
	queuedBytes int64
	// version is that of the last event received. hasProgress says that it was a progress mark, which Next
	// has not returned.
	version     uint64
	hasProgress bool
	// start is the first event, until Next has returned it.
	start *txn.Event
	// err follows the queue.
	err error

	windowBytes int64
	// consumedBytes is the size of the events that were returned since creditTime.
	consumedBytes int64
	creditTime    time.Time
}

func newWatcher(client *Client, keyRange txn.Range, version uint64) *watcher {
	return &watcher{
		client: client, keyRange: txn.Range{Start: bytes.Clone(keyRange.Start), End: bytes.Clone(keyRange.End)},
		changed: make(chan struct{}, 1), version: version, start: &txn.Event{Version: version},
		windowBytes: minWindowBytes, creditTime: time.Now(),
	}
}

// writeRequest continues w on conn.
func (w *watcher) writeRequest(conn *wire.Conn) {
	w.consumedBytes = 0
	conn.Write(wire.Frame{Type: store.TypeWatch, RequestID: w.id}, &pb.WatchRequest{
		Start: w.keyRange.Start, End: w.keyRange.End, AfterVersion: w.version, Credit: w.windowBytes - w.queuedBytes,
		PreviousValues: w.previousValues, IsCatchUp: w.isCatchUp, SkippedPartitions: w.skippedPartitions,
	})
}

// addEvent returns txn.ErrOverloaded if the reservation refuses encoded.
func (w *watcher) addEvent(encoded []byte) error {
	reader := txn.NewReader(encoded)
	version, isMark := reader.ReadUvarint(), reader.Len() == 0
	if !isMark {
		if w.reservation != nil {
			if err := w.reservation.Add(getQueuedBytes(encoded), budget.PriorityFirstCall); err != nil {
				return err
			}
		}
		w.queue, w.queuedBytes = append(w.queue, w.copyEvent(encoded)), w.queuedBytes+int64(len(encoded))
	}
	w.version, w.hasProgress = version, isMark
	w.client.config.Endpoint.Confirmed.ObserveVersion(version)
	wakeup.Notify(w.changed)
	return nil
}

// copyEvent keeps a stalled watch from retaining the frames of the others. The watches of a listener, which have a
// reservation and only encode their events, share one copy of a large event.
func (w *watcher) copyEvent(encoded []byte) []byte {
	if w.reservation == nil || len(encoded) < minSharedEventBytes {
		return bytes.Clone(encoded)
	}
	shared := &w.client.watches.sharedEvent
	if !bytes.Equal(*shared, encoded) {
		*shared = bytes.Clone(encoded)
	}
	return *shared
}

// getQueuedBytes returns the memory of encoded as an element of a queue.
func getQueuedBytes(encoded []byte) int64 {
	const sliceHeaderBytes = 24
	return int64(len(encoded)) + sliceHeaderBytes
}

func (w *watcher) fail(err error) {
	w.err = err
	wakeup.Notify(w.changed)
}

// Next implements txn.Watcher.
func (w *watcher) Next(ctx context.Context) (*txn.Event, error) {
	for ctx.Err() == nil {
		event, encoded, err := w.takeEvent()
		if encoded != nil {
			if event, err = txn.DecodeEvent(encoded); err != nil {
				w.closeWithError(err)
				return nil, err
			}
		}
		if event != nil || err != nil {
			return event, err
		}
		select {
		case <-w.changed:
		case <-ctx.Done():
		case <-w.client.ctx.Done():
			w.closeWithError(ErrClosed)
		}
	}
	return nil, txn.AsError(ctx.Err())
}

// takeEvent returns a progress mark, an encoded transaction, the final error or none of them.
func (w *watcher) takeEvent() (mark *txn.Event, encoded []byte, err error) {
	s := &w.client.watches
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case w.start != nil:
		mark, w.start = w.start, nil
	case len(w.queue) > 0:
		encoded, w.queue[0] = w.queue[0], nil
		w.queue = w.queue[1:]
		if w.reservation != nil {
			w.reservation.Force(-getQueuedBytes(encoded))
		}
		w.returnCredit(s.conn, int64(len(encoded)))
	case w.hasProgress:
		mark, w.hasProgress = &txn.Event{Version: w.version}, false
	default:
		err = w.err
	}
	return mark, encoded, err
}

func (w *watcher) returnCredit(conn *wire.Conn, byteCount int64) {
	w.queuedBytes, w.consumedBytes = w.queuedBytes-byteCount, w.consumedBytes+byteCount
	if w.consumedBytes < w.windowBytes/2 || conn == nil || w.err != nil {
		return
	}
	credit := w.consumedBytes
	if time.Since(w.creditTime) < windowGrowthTime && w.windowBytes < maxWindowBytes {
		credit, w.windowBytes = credit+w.windowBytes, 2*w.windowBytes
	}
	w.consumedBytes, w.creditTime = 0, time.Now()
	conn.Send(wire.Frame{Type: store.TypeWatchCredit, RequestID: w.id}, &pb.WatchCredit{Credit: credit})
}

// Buffered implements txn.Watcher.
func (w *watcher) Buffered() int {
	w.client.watches.mutex.Lock()
	defer w.client.watches.mutex.Unlock()
	return len(w.queue)
}

// Close implements txn.Watcher.
func (w *watcher) Close() { w.closeWithError(txn.ErrWatchClosed) }

func (w *watcher) closeWithError(err error) {
	s := &w.client.watches
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeWatcher(w, err)
	w.start, w.queue, w.hasProgress = nil, nil, false
}
