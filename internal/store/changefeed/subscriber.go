package changefeed

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// maxUnsentBytes is the data for one connection at which its watches leave their cursors.
	maxUnsentBytes = 4 << 20
	// maxOverdraftBytes is how far a watch may exceed its credit, or a connection maxUnsentBytes, to reach the end of a batch.
	maxOverdraftBytes = 1 << 20
	// maxRetainedBufferBytes is the largest buffer that a Subscriber keeps for reuse.
	maxRetainedBufferBytes = 256 << 10
)

// watch is in at most one of a cursor, Hub.waiting and Subscriber.blocked, and in none without credit.
type watch struct {
	treeNode
	subscriber *Subscriber
	id         uint64
	keyRange   txn.Range
	// previousValues, isCatchUp and skippedPartitions are those of the request.
	previousValues, isCatchUp bool
	skippedPartitions         uint64
	// The node has every event through version, and through that of cursor if that is not nil.
	version uint64
	cursor  *cursor
	// sentVersion is the last one that the node has been told.
	sentVersion uint64
	// credit is the number of bytes of events that the node has room for.
	credit int64
	// isExhausted says that the watch is in cursor.exhausted.
	isExhausted bool
	// matchIndex is the watch's element of cursor.matches, if it has one.
	matchIndex int
	// prefixIndex is its element among the watches of its prefix in a prefixTable, or -1.
	prefixIndex int
}

// Subscriber is the watches of one connection.
type Subscriber struct {
	hub        *Hub
	conn       *wire.Conn
	firstGroup uint64
	watches    map[uint64]*watch
	// blocked has the watches that wait until the connection is no longer congested.
	blocked      map[*watch]struct{}
	isUnblocking bool
	// buffer is the body of the next frame of store.TypeEvents.
	buffer []byte
	// isUnsent says that s is in Hub.unsent.
	isUnsent bool
	hasSent  atomic.Bool
}

// NewSubscriber returns the Subscriber of conn. The caller closes it after conn.
func (h *Hub) NewSubscriber(conn *wire.Conn) *Subscriber {
	return &Subscriber{
		hub: h, conn: conn, firstGroup: h.subscriberCount.Add(1),
		watches: map[uint64]*watch{}, blocked: map[*watch]struct{}{},
	}
}

// getGroup returns the element of Hub.groups that has w.
func (s *Subscriber) getGroup(w *watch) map[*watch]struct{} {
	return s.hub.groups[(s.firstGroup+w.id/watchesPerGroup)%progressGroups]
}

// HandleFrame serves store.TypeWatch, store.TypeWatchCredit or store.TypeWatchCancel.
func (s *Subscriber) HandleFrame(frame wire.Frame) error {
	s.hub.mutex.Lock()
	defer s.hub.mutex.Unlock()
	w := s.watches[frame.RequestID]
	switch {
	case frame.Type == store.TypeWatch && w == nil:
		return s.addWatch(frame)
	case frame.Type == store.TypeWatch:
		s.removeWatch(w)
		return txn.ErrMalformed.Withf("watch ID %d is in use", w.id)
	case w == nil:
	case frame.Type == store.TypeWatchCancel:
		s.removeWatch(w)
	default:
		var message pb.WatchCredit
		if err := s.conn.Parse(frame, &message); err != nil || message.Credit <= 0 {
			s.removeWatch(w)
			return txn.ErrMalformed.Withf("credit of watch %d is %d, expected a positive number", w.id, message.Credit)
		}
		hadCredit := w.credit > 0
		w.credit += message.Credit
		if !hadCredit {
			s.resumeWatch(w)
		}
	}
	return nil
}

// TakeHasSent reports whether s has written events since the last call.
func (s *Subscriber) TakeHasSent() bool { return s.hasSent.Swap(false) }

// isProgressDue reports whether w gets a mark in round, which counts txn.ProgressInterval.
func (s *Subscriber) isProgressDue(w *watch, round uint64) bool {
	period := min(uint64(len(s.watches)+watchesPerGroup-1)/watchesPerGroup, maxProgressRounds)
	return (round+w.id/watchesPerGroup)%period == 0
}

// Close ends the watches.
func (s *Subscriber) Close() {
	s.hub.mutex.Lock()
	defer s.hub.mutex.Unlock()
	for _, w := range s.watches {
		s.removeWatch(w)
	}
}

// addWatch requires Hub.mutex, as do the methods below.
func (s *Subscriber) addWatch(frame wire.Frame) error {
	var request pb.WatchRequest
	if err := request.UnmarshalVT(frame.Body); err != nil {
		return s.conn.ReportMalformed(frame, err)
	}
	w := &watch{
		subscriber: s, id: frame.RequestID, keyRange: txn.Range{Start: request.Start, End: request.End},
		version: request.AfterVersion, sentVersion: request.AfterVersion, credit: request.Credit,
		previousValues: request.PreviousValues, isCatchUp: request.IsCatchUp, skippedPartitions: request.SkippedPartitions,
	}
	if err := w.keyRange.Validate(); err != nil {
		return err
	}
	if len(s.watches) >= txn.MaxWatches {
		return txn.ErrOverloaded.Withf("connection has its limit of %d watches", txn.MaxWatches)
	}
	s.watches[w.id], s.getGroup(w)[w] = w, struct{}{}
	watchCount.Inc()
	s.resumeWatch(w)
	return nil
}

func (s *Subscriber) removeWatch(w *watch) {
	if w.cursor != nil {
		w.cursor.detach(w)
	}
	delete(s.hub.waiting, w)
	delete(s.blocked, w)
	delete(s.watches, w.id)
	delete(s.getGroup(w), w)
	watchCount.Dec()
}

// failWatch ends w with err, which follows its events.
func (s *Subscriber) failWatch(w *watch, err error) {
	s.removeWatch(w)
	s.writeEvents()
	s.conn.Write(wire.Frame{Type: wire.TypeError, RequestID: w.id}, wire.EncodeError(err))
	s.markUnsent()
}

// resumeWatch gives w a cursor once the connection can take its events, unless it has no credit.
func (s *Subscriber) resumeWatch(w *watch) {
	if w.credit > 0 && !s.isCongested() {
		s.hub.assign(w)
	} else {
		s.blockWatch(w)
	}
}

// blockWatch is resumeWatch, but never assigns w before Hub.mutex is released. Within a batch, w would
// return to its cursor after the transaction that it lacks.
func (s *Subscriber) blockWatch(w *watch) {
	if w.credit <= 0 {
		return
	}
	s.blocked[w] = struct{}{}
	if !s.isUnblocking {
		s.isUnblocking = true
		go s.unblockWatches()
	}
}

// unblockWatches takes Hub.mutex itself.
func (s *Subscriber) unblockWatches() {
	if s.conn.WaitWritable(s.conn.Context()) != nil {
		return
	}
	s.hub.mutex.Lock()
	defer s.hub.mutex.Unlock()
	watches := listWatches(s.blocked)
	clear(s.blocked)
	s.isUnblocking = false
	s.hub.assignAll(watches)
}

func (s *Subscriber) isCongested() bool { return s.getRoomBytes() < 0 }

// getRoomBytes returns what remains of maxUnsentBytes, which may be negative.
func (s *Subscriber) getRoomBytes() int64 {
	return int64(maxUnsentBytes - len(s.buffer) - s.conn.GetBacklogBytes())
}

func (s *Subscriber) addEvent(w *watch, version uint64, encoded []byte) {
	w.version, w.sentVersion = version, version
	s.buffer = txn.AppendBytes(binary.AppendUvarint(s.buffer, w.id), encoded)
	s.markUnsent()
}

// addProgressMark tells the node the version that w has reached, unless it knows that.
func (s *Subscriber) addProgressMark(w *watch) {
	if w.cursor == nil {
		return
	}
	if version := max(w.version, w.cursor.version); version > w.sentVersion && !s.isCongested() {
		var scratch [binary.MaxVarintLen64]byte
		s.addEvent(w, version, txn.AppendEvent(scratch[:0], &txn.Event{Version: version}))
	}
}

func (s *Subscriber) markUnsent() {
	if !s.isUnsent {
		s.isUnsent, s.hub.unsent = true, append(s.hub.unsent, s)
	}
}

// writeEvents moves the buffer to the connection, without flushing that.
func (s *Subscriber) writeEvents() {
	if len(s.buffer) > 0 {
		s.conn.Write(wire.Frame{Type: store.TypeEvents, Body: s.buffer}, nil)
		s.hasSent.Store(true)
	}
	s.buffer, s.isUnsent = s.buffer[:0], false
	if cap(s.buffer) > maxRetainedBufferBytes {
		s.buffer = nil
	}
}
