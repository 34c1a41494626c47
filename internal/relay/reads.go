package relay

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/lane"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// maxReadWorkers limits the concurrent backend calls of one connection. More than one keeps a
	// slow read from delaying the others.
	maxReadWorkers = 16
	// maxQueuedReads limits the reads of one connection that wait for a worker.
	maxQueuedReads = 16384
	// maxSessionMisses limits the reads of one connection that wait for the disk apart from their group.
	maxSessionMisses = 512
	// One backend call takes reads up to maxGroupCost. A read costs its number of keys, but at least minReadCost,
	// so that the replies of a group have at most 4 MiB.
	maxGroupCost = 1024
	minReadCost  = maxGroupCost * lane.MaxSmallBytes / (4 << 20)
	scanCost     = 16
	// typicalKeyCount is the capacity reserved for the keys of a request.
	typicalKeyCount = 20
	// flushBytes is the size of buffered replies at which a worker waits for the peer.
	flushBytes = 1 << 20
)

var errRestoring = txn.ErrUnavailable.Withf("the cluster is being restored from a backup")

// readQueue groups the reads of one connection, so that they share a freshness barrier and a write.
type readQueue struct {
	session *session

	mutex                  sync.Mutex
	available              sync.Cond
	requests               []*pb.ReadRequest
	requestIDs             []uint64
	workerCount, idleCount int
	isClosed               bool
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
	if s.loop != nil && s.loop.add(s, frame.RequestID, request) {
		return nil
	}
	return s.reads.add(frame.RequestID, request)
}

func (q *readQueue) initialize(session *session) {
	q.session, q.available.L = session, &q.mutex
}

func getCost(request *pb.ReadRequest) int64 {
	if request.MaxBytes == 0 || len(request.OutcomeIds) > 0 {
		// The backend may produce megabytes for it.
		return maxGroupCost
	}
	cost := int64(1 + len(request.Keys))
	if request.Scan != nil {
		cost += scanCost
	}
	return max(cost, minReadCost)
}

func (q *readQueue) add(requestID uint64, request *pb.ReadRequest) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.requests) >= maxQueuedReads {
		return txn.ErrOverloaded.Withf("connection has %d reads waiting", maxQueuedReads)
	}
	q.requests, q.requestIDs = append(q.requests, request), append(q.requestIDs, requestID)
	return nil
}

// dispatch hands the queued reads to a worker.
func (q *readQueue) dispatch() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch {
	case len(q.requests) == 0:
	case q.idleCount > 0:
		q.available.Signal()
	case q.workerCount < maxReadWorkers:
		q.workerCount++
		q.session.tasks.Go(q.serveReads)
	}
}

func (q *readQueue) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isClosed = true
	q.available.Broadcast()
}

// takeGroup waits for reads and appends a group of them to the given slices. It appends none after close.
func (q *readQueue) takeGroup(requests []*pb.ReadRequest, requestIDs []uint64) ([]*pb.ReadRequest, []uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.requests) == 0 && !q.isClosed {
		q.idleCount++
		q.available.Wait()
		q.idleCount--
	}
	count := 0
	for budget := int64(maxGroupCost); !q.isClosed && count < len(q.requests) && budget > 0; count++ {
		budget -= getCost(q.requests[count])
	}
	requests, requestIDs = append(requests, q.requests[:count]...), append(requestIDs, q.requestIDs[:count]...)
	q.requests, q.requestIDs = slices.Delete(q.requests, 0, count), slices.Delete(q.requestIDs, 0, count)
	if len(q.requests) > 0 {
		q.available.Signal()
	}
	return requests, requestIDs
}

// readGroup is read, but answers store.ErrCacheMiss for a read that would make the others wait for the disk. The
// caller passes such a request to serveMiss.
func (s *Server) readGroup(ctx context.Context, requests []*pb.ReadRequest) []*pb.ReadResult {
	for _, request := range requests {
		request.IsMemoryOnly = len(requests) > 1 && store.CanDeferMiss(request)
	}
	startTime := time.Now()
	results := s.read(ctx, requests)
	readSeconds.Observe(time.Since(startTime).Seconds())
	return results
}

// serveMiss answers request on a goroutine of its own, unless the connection has too many of those.
func (s *session) serveMiss(requestID uint64, request *pb.ReadRequest) {
	serve := func() {
		defer s.missCount.Add(-1)
		s.writeResult(requestID, request, s.server.readGroup(s.conn.Context(), []*pb.ReadRequest{request})[0])
		s.conn.Flush()
	}
	if s.missCount.Add(1) > maxSessionMisses {
		serve()
		return
	}
	// A shared group may outlast the session, so this is not one of its tasks.
	go serve()
}

func (s *Server) read(ctx context.Context, requests []*pb.ReadRequest) []*pb.ReadResult {
	results := s.backend.Read(ctx, requests)
	if s.view.Load().GetState().GetRestoring() {
		for index := range results {
			results[index] = store.NewFailedResult(errRestoring)
		}
	}
	return results
}

func (q *readQueue) serveReads() {
	server, conn := q.session.server, q.session.conn
	var requests []*pb.ReadRequest
	var requestIDs []uint64
	for {
		if requests, requestIDs = q.takeGroup(requests[:0], requestIDs[:0]); len(requests) == 0 {
			return
		}
		results := server.readGroup(conn.Context(), requests)
		var bufferedBytes int64
		for index, result := range results {
			bufferedBytes += q.session.writeResult(requestIDs[index], requests[index], result)
			if bufferedBytes >= flushBytes || index == len(results)-1 {
				conn.Flush()
				bufferedBytes = 0
				if conn.WaitWritable(conn.Context()) != nil {
					return
				}
			}
		}
		clear(requests)
	}
}
