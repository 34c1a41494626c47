package client

import (
	"context"
	"errors"
	"sync"

	"github.com/seqkv/seqkv/internal/budget"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// watchSet multiplexes the watches of a client on one connection, which exists only while there are some.
// The zero value is empty.
type watchSet struct {
	// mutex also guards each watcher.
	mutex    sync.Mutex
	watchers map[uint64]*watcher
	lastID   uint64
	// stop ends the goroutine that keeps the connection.
	stop context.CancelFunc
	// conn is nil unless every watcher has been sent on it.
	conn *wire.Conn
	// sharedEvent is the last event that watcher.copyEvent has shared.
	sharedEvent []byte
}

// Watch starts a watch, which resumes by itself on another store process after a failure. If ctx has a
// budget.Reservation, the watch ends with txn.ErrOverloaded at the first event that does not fit it, and
// the caller must not modify its events.
func (c *Client) Watch(ctx context.Context, request txn.WatchRequest) (txn.Watcher, error) {
	keyRange, err := request.GetRange()
	if err != nil {
		return nil, err
	}
	head, err := c.Read(ctx, &pb.ReadRequest{})
	switch {
	case err != nil:
		return nil, err
	case !request.HasAfterVersion:
		request.AfterVersion = head.Version
	case request.AfterVersion > head.Version:
		return nil, txn.ErrSnapshotUnknown.Withf("after_version is %d, but the last version is %d",
			request.AfterVersion, head.Version)
	}
	w := newWatcher(c, keyRange, request.AfterVersion)
	w.reservation, w.previousValues, w.isCatchUp = budget.FromContext(ctx), request.PreviousValues, txn.IsCatchUp(ctx)
	w.skippedPartitions = txn.GetSkippedPartitions(request)
	if err := c.addWatcher(w); err != nil {
		return nil, err
	}
	return w, nil
}

func (c *Client) addWatcher(w *watcher) error {
	s := &c.watches
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.watchers) >= txn.MaxWatches {
		return txn.ErrOverloaded.Withf("node has its limit of %d watches", txn.MaxWatches)
	}
	if len(s.watchers) == 0 {
		ctx, stop := context.WithCancel(c.ctx)
		s.watchers, s.stop = map[uint64]*watcher{}, stop
		go c.keepWatchConnection(ctx)
	}
	s.lastID++
	w.id, s.watchers[s.lastID] = s.lastID, w
	if s.conn != nil {
		w.writeRequest(s.conn)
		s.conn.Flush()
	}
	return nil
}

// removeWatcher ends w with err, unless it has ended. It requires s.mutex.
func (s *watchSet) removeWatcher(w *watcher, err error) {
	if w.err != nil {
		return
	}
	w.fail(err)
	delete(s.watchers, w.id)
	if len(s.watchers) == 0 {
		s.stop()
		s.conn, s.sharedEvent = nil, nil
	} else if s.conn != nil {
		s.conn.Send(wire.Frame{Type: store.TypeWatchCancel, RequestID: w.id}, nil)
	}
}

// keepWatchConnection receives events until ctx ends. After that, a later call may own the watchSet.
func (c *Client) keepWatchConnection(ctx context.Context) {
	s := &c.watches
	subscribe := func(conn *wire.Conn) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if ctx.Err() == nil {
			s.conn = conn
			for _, w := range s.watchers {
				w.writeRequest(conn)
			}
			conn.Flush()
		}
	}
	r := route{client: c, partition: anyPartition, failures: newFailureTimes(timing.ElectionGrace)}
	r.run(ctx, func(ctx context.Context, address string) bool {
		// Every error of the connection is handled by another connection.
		_ = c.receiveFrames(ctx, address, r.scaleTimeout(streamTimeout), subscribe,
			func(conn *wire.Conn, frame wire.Frame) error {
				r.recordSuccess()
				return s.handleFrame(conn, frame)
			})
		return false
	})
}

func (s *watchSet) handleFrame(conn *wire.Conn, frame wire.Frame) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case conn != s.conn:
		return ErrClosed
	case frame.Type == wire.TypeError:
		err := frame.GetError()
		if isRetryable(err) {
			return err
		}
		if w := s.watchers[frame.RequestID]; w != nil {
			s.removeWatcher(w, err)
		}
		return nil
	case frame.Type != store.TypeEvents:
		return conn.ReportMalformed(frame, errors.New("unexpected frame"))
	}
	for reader := txn.NewReader(frame.Body); reader.Len() > 0; {
		w, encoded := s.watchers[reader.ReadUvarint()], reader.ReadBytes()
		if len(encoded) == 0 {
			return conn.ReportMalformed(frame, errors.New("event is truncated"))
		}
		if w == nil {
			continue
		}
		if err := w.addEvent(encoded); err != nil {
			s.removeWatcher(w, err)
		}
	}
	return nil
}
