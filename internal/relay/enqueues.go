package relay

import (
	"errors"
	"sync"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// The sequencer's refusal of an entry promises that its ID has no outcome. That is false if the backend appends the
// entry again, which it may do even after the refusal. So a node asks its relay before it reports one.

var errMayBeResent = txn.ErrUnavailable.Withf("the entry may have been appended more than once")

// enqueueTracker has the store.TypeEnqueue requests of one connection. Its zero value is empty.
type enqueueTracker struct {
	mutex sync.Mutex
	// pending has the request IDs that the backend has not completed, each with the callback of its check or nil.
	pending map[uint64]func(error)
	// lastResentID is the highest request ID whose entry may have been resent. All lower ones count as resent too.
	lastResentID uint64
}

func (t *enqueueTracker) add(requestID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.pending == nil {
		t.pending = make(map[uint64]func(error))
	}
	t.pending[requestID] = nil
}

func (t *enqueueTracker) complete(requestID uint64, mayBeResent bool) {
	t.mutex.Lock()
	done := t.pending[requestID]
	delete(t.pending, requestID)
	if mayBeResent {
		t.lastResentID = max(t.lastResentID, requestID)
	}
	t.mutex.Unlock()
	if done != nil {
		t.checkRequest(requestID, done)
	}
}

// checkRequest calls done once requestID is not pending, with errMayBeResent or nil. Only one check of a request waits.
func (t *enqueueTracker) checkRequest(requestID uint64, done func(error)) {
	t.mutex.Lock()
	waiting, isPending := t.pending[requestID]
	if isPending && waiting == nil {
		t.pending[requestID] = done
		t.mutex.Unlock()
		return
	}
	var err error
	if isPending || requestID <= t.lastResentID {
		err = errMayBeResent
	}
	t.mutex.Unlock()
	done(err)
}

func (s *session) handleCheckEnqueue(frame wire.Frame) error {
	reader := txn.NewReader(frame.Body)
	requestID := reader.ReadUvarint()
	if reader.Failed() || reader.Len() > 0 {
		return s.conn.ReportMalformed(frame, errors.New("body is no request ID"))
	}
	request := wire.Frame{RequestID: frame.RequestID}
	s.enqueues.checkRequest(requestID, func(err error) { s.conn.Reply(request, nil, err) })
	return nil
}

// getResendCount is zero for a backend that appends each entry at most once.
func (s *Server) getResendCount() uint64 {
	if counter, canResend := s.backend.(store.ResendCounter); canResend {
		return counter.GetResendCount()
	}
	return 0
}
