package relay

import (
	"context"
	"sync"

	"github.com/seqkv/seqkv/internal/lane"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// A read costs its number of keys, but at least minReadCost, so that replies of maxReadCost have at most 4 MiB.
	maxReadCost = 1024
	minReadCost = maxReadCost * lane.MaxSmallBytes / (4 << 20)
	// maxAdmittedCost limits the reads of one readQueue that are in progress, and maxQueuedReads those that wait.
	maxAdmittedCost = 16 * maxReadCost
	maxQueuedReads  = 16384
	scanCost        = 16
	// typicalKeyCount is the capacity reserved for the keys of a request.
	typicalKeyCount = 20
)

var errRestoring = txn.ErrUnavailable.Withf("the cluster is being restored from a backup")

// readQueue admits the reads of one connection. They wait while it has too many in progress, or does not take its
// replies.
type readQueue struct {
	session *session
	// released is notified when a read ends while others wait.
	released chan struct{}

	mutex        sync.Mutex
	admittedCost int64
	// admitWaiting runs while waiting is not empty.
	waiting []pendingRead
}

func (s *session) handleRead(frame wire.Frame) error {
	request := &pb.ReadRequest{Keys: make([][]byte, 0, typicalKeyCount)}
	if err := s.conn.Parse(frame, request); err != nil {
		return err
	}
	if err := store.ValidateRead(request); err != nil {
		return err
	}
	request.IsMemoryOnly = false
	if request.MinSequence != nil {
		// It may wait for a future batch, which must not delay other reads.
		return s.startCall(frame, func(ctx context.Context) (wire.Message, error) {
			return s.server.backend.Read(ctx, []*pb.ReadRequest{request})[0], nil
		})
	}
	if request.MaxBytes > lane.MaxSmallBytes {
		reply := wire.Frame{Type: wire.TypeReply, RequestID: frame.RequestID}
		s.tasks.Go(func() { s.serveLargeRead(reply, request) })
		return nil
	}
	if request.MaxBytes > 0 && len(request.OutcomeIds) > 0 {
		return s.lookups.add(frame.RequestID, request)
	}
	return s.reads.add(frame.RequestID, request)
}

func (q *readQueue) initialize(session *session) {
	q.session, q.released = session, make(chan struct{}, 1)
}

func getCost(request *pb.ReadRequest) int64 {
	if request.MaxBytes == 0 || len(request.OutcomeIds) > 0 {
		// The backend may produce megabytes for it.
		return maxReadCost
	}
	cost := int64(1 + len(request.Keys))
	if request.Scan != nil {
		cost += scanCost
	}
	return min(max(cost, minReadCost), maxReadCost)
}

// add is called by the goroutine that receives the connection's frames.
func (q *readQueue) add(requestID uint64, request *pb.ReadRequest) error {
	read := pendingRead{queue: q, requestID: requestID, request: request, cost: getCost(request)}
	hasBacklog := q.session.conn.GetBacklogBytes() > 0
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch {
	case len(q.waiting) >= maxQueuedReads:
		return txn.ErrOverloaded.Withf("connection has %d reads waiting", maxQueuedReads)
	case len(q.waiting) == 0 && !hasBacklog && q.admitRead(read, q.session.grouper):
		return nil
	case len(q.waiting) == 0:
		q.session.tasks.Go(q.admitWaiting)
	}
	q.waiting = append(q.waiting, read)
	return nil
}

// admitRead passes read to grouper if it fits. It requires q.mutex.
func (q *readQueue) admitRead(read pendingRead, grouper *readGrouper) bool {
	if q.admittedCost+read.cost > maxAdmittedCost {
		return false
	}
	q.admittedCost += read.cost
	q.session.tasks.Add(1)
	grouper.add(read)
	return true
}

// release ends an admitted read.
func (q *readQueue) release(cost int64) {
	defer q.session.tasks.Done()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.admittedCost -= cost; len(q.waiting) > 0 {
		wakeup.Notify(q.released)
	}
}

// admitWaiting returns when no read waits, or the connection has closed.
func (q *readQueue) admitWaiting() {
	conn, grouper := q.session.conn, readGrouper{server: q.session.server}
	for conn.WaitWritable(conn.Context()) == nil {
		q.mutex.Lock()
		for len(q.waiting) > 0 && q.admitRead(q.waiting[0], &grouper) {
			q.waiting[0], q.waiting = pendingRead{}, q.waiting[1:]
		}
		isEmpty := len(q.waiting) == 0
		q.mutex.Unlock()
		if grouper.dispatch(); isEmpty {
			return
		}
		select {
		case <-q.released:
		case <-conn.Context().Done():
		}
	}
}

func (s *Server) read(ctx context.Context, requests []*pb.ReadRequest) []*pb.ReadResult {
	generation := s.getRoleGeneration()
	results := s.backend.Read(ctx, requests)
	if s.view.Load().GetState().GetRestoring() {
		for index := range results {
			results[index] = store.NewFailedResult(errRestoring)
		}
	}
	s.refuseStaleResults(generation, requests, results)
	return results
}
