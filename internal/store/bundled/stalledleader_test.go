package bundled

import (
	"crypto/rand"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/storetest"
)

// maxPassingBytes is the largest read that passes a blackHoleListener.
const maxPassingBytes = 2 << 10

// blackHoleListener has connections that receive nothing more after a large read while isActive is set.
type blackHoleListener struct {
	net.Listener
	isActive *atomic.Bool
}

func (l blackHoleListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &blackHoleConn{Conn: conn, isActive: l.isActive, closed: make(chan struct{})}, nil
}

type blackHoleConn struct {
	net.Conn
	isActive  *atomic.Bool
	closed    chan struct{}
	closeOnce sync.Once
}

func (c *blackHoleConn) Read(data []byte) (int, error) {
	length, err := c.Conn.Read(data)
	if length > maxPassingBytes && c.isActive.Load() {
		<-c.closed
		return 0, net.ErrClosed
	}
	return length, err
}

func (c *blackHoleConn) Close() error {
	c.closeOnce.Do(func() { close(c.closed) })
	return c.Conn.Close()
}

// The leader has no entry of its own, so it sees nothing that is uncommitted.
func TestLeaderThatReceivesNoEntriesHandsOver(t *testing.T) {
	t.Parallel()
	shape, faults := defaultLayout, map[string]*atomic.Bool{}
	shape.wrapListener = func(name string, listener net.Listener) net.Listener {
		faults[name] = &atomic.Bool{}
		return blackHoleListener{Listener: listener, isActive: faults[name]}
	}
	c := startCluster(t, shape)
	w, leader, follower := c.startWorkload(), c.findLeader(0), c.processes[0]
	if follower == leader {
		follower = c.processes[1]
	}
	faults[leader.name].Store(true)
	w.Backends = []store.Backend{follower.Backend}
	value := make([]byte, 4*maxPassingBytes)
	_, _ = rand.Read(value)
	w.Apply(w.NewWinner(storetest.Put("key", string(value))))
	require.NotEqual(t, leader.name, follower.cluster.GetView().GetLeader(0).Name)
}
