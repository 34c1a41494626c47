package relay

import (
	"context"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// procsPerLoop is the GOMAXPROCS that one receive loop can keep busy.
	procsPerLoop = 16
	// maxSharedReads is the size at which a group is dispatched before the end of the round.
	maxSharedReads = 32
	// maxSharedGroups limits the groups in progress. Further reads use the queue of their connection.
	maxSharedGroups = 64
)

// receiveLoop receives from many nodes. The small reads of one round form a group, which shares a
// goroutine and a backend call. See journal/poll-loop.md.
type receiveLoop struct {
	server *Server
	poller *wire.Poller
	// open is the group of the current round, or nil.
	open *readGroup
	// groups passes each group to a worker, and has room for all that can be in progress.
	groups     chan *readGroup
	groupCount atomic.Int32
}

// readGroup has reads of several connections.
type readGroup struct {
	requests   []*pb.ReadRequest
	sessions   []*session
	requestIDs []uint64
}

var idleGroups = sync.Pool{New: func() any { return &readGroup{} }}

// newReceiveLoops returns none on a system without wire.Poller.
func newReceiveLoops(server *Server) (loops []*receiveLoop) {
	for range (runtime.GOMAXPROCS(0) + procsPerLoop - 1) / procsPerLoop {
		loop := &receiveLoop{server: server, groups: make(chan *readGroup, maxSharedGroups)}
		var err error
		if loop.poller, err = wire.NewPoller(loop.dispatch); err != nil {
			slog.Debug("cannot create receive loop", "error", err)
			break
		}
		loops = append(loops, loop)
	}
	return loops
}

func (l *receiveLoop) run(ctx context.Context) {
	var workers sync.WaitGroup
	for range maxSharedGroups {
		workers.Go(func() {
			for group := range l.groups {
				l.serveGroup(ctx, group)
			}
		})
	}
	l.poller.Run(ctx)
	close(l.groups)
	workers.Wait()
}

// add adds request to the open group. It returns false if the reply might have to wait for the
// node, which only the workers of that connection may do.
func (l *receiveLoop) add(s *session, requestID uint64, request *pb.ReadRequest) bool {
	cost := getCost(request)
	if s.sharedCost.Load()+cost > maxGroupCost || s.conn.GetBacklogBytes() > 0 {
		return false
	}
	if l.open == nil {
		if !l.canOpenGroup() {
			return false
		}
		l.groupCount.Add(1)
		l.open = idleGroups.Get().(*readGroup)
	}
	s.sharedCost.Add(cost)
	group := l.open
	group.requests, group.sessions, group.requestIDs =
		append(group.requests, request), append(group.sessions, s), append(group.requestIDs, requestID)
	if len(group.requests) == maxSharedReads {
		l.dispatch()
	}
	return true
}

func (l *receiveLoop) canOpenGroup() bool {
	if backend, ok := l.server.backend.(interface{ PrefersSeparateReads() bool }); ok &&
		backend.PrefersSeparateReads() {
		return false
	}
	return l.groupCount.Load() < maxSharedGroups
}

func (l *receiveLoop) dispatch() {
	if l.open != nil {
		l.groups <- l.open
		l.open = nil
	}
}

func (l *receiveLoop) serveGroup(ctx context.Context, group *readGroup) {
	results := l.server.readGroup(ctx, group.requests)
	for index, result := range results {
		s := group.sessions[index]
		s.writeResult(group.requestIDs[index], group.requests[index], result)
		s.sharedCost.Add(-getCost(group.requests[index]))
		// The reads of one connection are consecutive.
		if index == len(results)-1 || group.sessions[index+1] != s {
			s.conn.Flush()
		}
	}
	clear(group.requests)
	clear(group.sessions)
	group.requests, group.sessions, group.requestIDs = group.requests[:0], group.sessions[:0], group.requestIDs[:0]
	idleGroups.Put(group)
	l.groupCount.Add(-1)
}
