// This file is added to package wire. It replaces the system calls of Poller and rawIO, and has no shared memory.

package wire

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/wakeup"
)

const maxRoundDuration = 250 * time.Microsecond

// Poller handles each frame as it arrives, and ends a round after a random time.
type Poller struct {
	finishRound func()
	hasFrames   chan struct{}

	mutex    sync.Mutex
	conns    map[*Conn]bool
	isClosed bool
}

// NewPoller sometimes fails, as on a system other than Linux.
func NewPoller(finishRound func()) (*Poller, error) {
	if rand.N(4) == 0 {
		return nil, errors.ErrUnsupported
	}
	return &Poller{finishRound: finishRound, hasFrames: make(chan struct{}, 1), conns: make(map[*Conn]bool)}, nil
}

func (*Poller) SetRoundInterval(time.Duration) {}

// runLocked reports whether p was open, and so task has run.
func (p *Poller) runLocked(task func()) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isClosed {
		task()
	}
	return !p.isClosed
}

func (p *Poller) Receive(conn *Conn, handle func(Frame)) error {
	if !p.runLocked(func() { p.conns[conn] = true }) {
		return os.ErrClosed
	}
	defer p.runLocked(func() { delete(p.conns, conn) })
	for {
		frame, err := conn.Receive()
		if err != nil || !p.runLocked(func() { handle(frame) }) {
			return nil
		}
		wakeup.Notify(p.hasFrames)
	}
}

func (p *Poller) Run(ctx context.Context) {
	for wakeup.Wait(ctx, p.hasFrames, time.Hour) {
		time.Sleep(rand.N(maxRoundDuration) * rand.N[time.Duration](2))
		p.runLocked(p.finishRound)
	}
	p.runLocked(func() {
		p.finishRound()
		p.isClosed = true
		for conn := range p.conns {
			conn.Close()
		}
	})
}

func ListenShared(net.Addr) (net.Listener, error) { return nil, errors.ErrUnsupported }

func dialShared(context.Context, string) net.Conn { return nil }

type rawIO struct{ net.Conn }

func newRawIO(conn net.Conn) *rawIO { return &rawIO{conn} }

func (r *rawIO) writeNonblocking(data []byte) int {
	if conn, ok := r.Conn.(interface{ WriteNonblocking([]byte) int }); ok {
		return conn.WriteNonblocking(data)
	}
	return 0
}

// GetSimulatedClusterVersion returns the version with which a new cluster starts.
func GetSimulatedClusterVersion() uint32 {
	version, _ := strconv.ParseUint(os.Getenv("SIMULATED_CLUSTER_VERSION"), 10, 32)
	return uint32(version)
}
