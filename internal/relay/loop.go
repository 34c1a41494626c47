package relay

import (
	"log/slog"
	"runtime"
	"time"

	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// procsPerLoop is the GOMAXPROCS that one receive loop can keep busy.
	procsPerLoop = 16
	// remoteRoundInterval is the period of a busy loop whose requests then wait for paced frames.
	remoteRoundInterval = 800 * time.Microsecond
)

// receiveLoop receives from many nodes, and groups the reads of each round. See journal/poll-loop.md.
type receiveLoop struct {
	poller  *wire.Poller
	grouper readGrouper
}

// newReceiveLoops returns none on a system without wire.Poller.
func newReceiveLoops(server *Server) (loops []*receiveLoop) {
	for range (runtime.GOMAXPROCS(0) + procsPerLoop - 1) / procsPerLoop {
		loop := &receiveLoop{grouper: readGrouper{server: server}}
		var err error
		if loop.poller, err = wire.NewPoller(loop.grouper.dispatch); err != nil {
			slog.Debug("cannot create receive loop", "error", err)
			break
		}
		loops = append(loops, loop)
	}
	return loops
}

func (s *Server) updateRoundInterval() {
	var interval time.Duration
	if s.prefersSeparateReads() {
		interval = remoteRoundInterval
	}
	for _, loop := range s.loops {
		loop.poller.SetRoundInterval(interval)
	}
}

// joinLoop serves the connection in a receive loop until it closes. It returns false at once if
// that is not possible.
func (s *session) joinLoop() bool {
	loops, ownGrouper := s.server.loops, s.grouper
	if len(loops) == 0 {
		return false
	}
	ownGrouper.dispatch()
	loop := loops[s.server.joinCount.Add(1)%uint64(len(loops))]
	s.grouper = &loop.grouper
	err := loop.poller.Receive(s.conn, s.receiveFrame)
	s.grouper = ownGrouper
	return err == nil
}
