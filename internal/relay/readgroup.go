package relay

import (
	"context"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
)

const (
	// maxGroupReads is the size at which a group starts before the end of the input.
	maxGroupReads = 32
	// maxSeparateReads is the number of groups in progress from which reads share one in any case. Over a network,
	// each then waits for the slowest of its group, and a cold one is repeated. So a busy host must stay far below it.
	maxSeparateReads = 4096
)

// pendingRead is a read that its queue has admitted, or will.
type pendingRead struct {
	queue     *readQueue
	requestID uint64
	request   *pb.ReadRequest
	cost      int64
}

// readGrouper collects the reads that one goroutine receives together, from any connections. Each group shares a
// goroutine and a backend call. See journal/poll-loop.md.
type readGrouper struct {
	server *Server
	// open is nil, or has reads and has not started.
	open *readGroup
}

// readGroup is a workerpool.Task. It never waits for a node.
type readGroup struct {
	server   *Server
	reads    []pendingRead
	requests []*pb.ReadRequest
}

func (g *readGrouper) add(read pendingRead) {
	s := g.server
	if read.cost >= maxReadCost || (s.prefersSeparateReads() && s.groupCount.Load() < maxSeparateReads) {
		s.startGroup(s.appendRead(nil, read))
	} else if g.open = s.appendRead(g.open, read); len(g.open.reads) == maxGroupReads {
		g.dispatch()
	}
}

// dispatch starts the open group. The goroutine calls it before it waits.
func (g *readGrouper) dispatch() {
	if g.open != nil {
		g.server.startGroup(g.open)
		g.open = nil
	}
}

// appendRead returns group, or a new one if that is nil.
func (s *Server) appendRead(group *readGroup, read pendingRead) *readGroup {
	if group == nil {
		if group, _ = s.idleGroups.Get().(*readGroup); group == nil {
			group = &readGroup{server: s}
		}
	}
	group.reads, group.requests = append(group.reads, read), append(group.requests, read.request)
	return group
}

func (s *Server) startGroup(group *readGroup) {
	s.groupCount.Add(1)
	s.readWorkers.Start(group)
}

// prefersSeparateReads reports whether the backend reads over a network.
func (s *Server) prefersSeparateReads() bool {
	backend, ok := s.backend.(interface{ PrefersSeparateReads() bool })
	return ok && backend.PrefersSeparateReads()
}

// Run reads and answers. A read that would make the others wait for the disk continues in a group of its own.
func (g *readGroup) Run() {
	s, startTime := g.server, time.Now()
	for _, request := range g.requests {
		request.IsMemoryOnly = len(g.requests) > 1 && store.CanDeferMiss(request)
	}
	results := s.read(g.getContext(), g.requests)
	readSeconds.Observe(time.Since(startTime).Seconds())
	for index, read := range g.reads {
		session := read.queue.session
		isMiss := read.request.IsMemoryOnly && store.IsCacheMiss(results[index])
		if !isMiss {
			session.writeResult(read.requestID, read.request, results[index])
		}
		// The reads of one connection are consecutive.
		if index == len(g.reads)-1 || g.reads[index+1].queue.session != session {
			session.conn.Flush()
		}
		if isMiss {
			s.startGroup(s.appendRead(nil, read))
		} else {
			read.queue.release(read.cost)
		}
	}
	clear(g.reads)
	clear(g.requests)
	g.reads, g.requests = g.reads[:0], g.requests[:0]
	s.idleGroups.Put(g)
	s.groupCount.Add(-1)
}

// getContext returns a context that ends when no connection of g needs its result.
func (g *readGroup) getContext() context.Context {
	session := g.reads[0].queue.session
	for _, read := range g.reads[1:] {
		if read.queue.session != session {
			return g.server.ctx
		}
	}
	return session.conn.Context()
}
