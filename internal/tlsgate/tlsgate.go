// Package tlsgate limits how many TLS handshakes of a listener compute at once, so that clients that connect
// together leave cores to those that are connected.
package tlsgate

import (
	"container/list"
	"errors"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// maxWait is below the handshake timeouts of the listeners, so that a handshake that is admitted can finish.
const maxWait = 4 * time.Second

var errTooManyHandshakes = errors.New("too many TLS handshakes are in progress")

// Gate admits handshakes on at most half of the cores. It admits the newest first: in an overload, the clients of the
// oldest have often given up already.
type Gate struct {
	mutex        sync.Mutex
	runningCount int
	// waiters has a chan struct{} with room for one value for each handshake that waits.
	waiters list.List
}

func (g *Gate) acquireSlot() bool {
	g.mutex.Lock()
	if g.runningCount < max(1, runtime.GOMAXPROCS(0)/2) {
		g.runningCount++
		g.mutex.Unlock()
		return true
	}
	admitted := make(chan struct{}, 1)
	element := g.waiters.PushBack(admitted)
	g.mutex.Unlock()
	select {
	case <-admitted:
		// Without this, a chain of admitted handshakes would run ahead of all other runnable goroutines.
		runtime.Gosched()
		return true
	case <-time.After(maxWait):
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.waiters.Remove(element)
		return len(admitted) > 0
	}
}

func (g *Gate) releaseSlot() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if newest := g.waiters.Back(); newest != nil {
		g.waiters.Remove(newest).(chan struct{}) <- struct{}{}
	} else {
		g.runningCount--
	}
}

// WrapConn returns the connection to pass to tls.Server. The caller must close that, or the TLS connection, even if it
// has closed conn: a failed handshake can hold its slot until then.
func (g *Gate) WrapConn(conn net.Conn) net.Conn { return &gatedConn{Conn: conn, gate: g} }

// UnwrapConn returns the argument of WrapConn if conn is its result and can no longer hold a slot, and otherwise conn.
func UnwrapConn(conn net.Conn) net.Conn {
	if gated, ok := conn.(*gatedConn); ok && gated.isPastHello.Load() {
		return gated.Conn
	}
	return conn
}

// gatedConn holds a slot from each read of the ClientHello to its next read or write. That covers the key exchange and
// the signature, and no wait for the client.
type gatedConn struct {
	net.Conn
	gate                 *Gate
	hasSlot, isPastHello atomic.Bool
}

func (c *gatedConn) Read(data []byte) (int, error) {
	if c.isPastHello.Load() {
		return c.Conn.Read(data)
	}
	c.releaseSlot()
	count, err := c.Conn.Read(data)
	if err != nil {
		return count, err
	}
	if !c.gate.acquireSlot() {
		return 0, errTooManyHandshakes
	}
	c.hasSlot.Store(true)
	if c.isPastHello.Load() {
		// Close ran during the wait.
		c.releaseSlot()
		return 0, net.ErrClosed
	}
	return count, nil
}

func (c *gatedConn) Write(data []byte) (int, error) {
	c.endHello()
	return c.Conn.Write(data)
}

func (c *gatedConn) Close() error {
	c.endHello()
	return c.Conn.Close()
}

func (c *gatedConn) endHello() {
	if !c.isPastHello.Load() {
		c.isPastHello.Store(true)
		c.releaseSlot()
	}
}

func (c *gatedConn) releaseSlot() {
	if c.hasSlot.Swap(false) {
		c.gate.releaseSlot()
	}
}

// NewListener returns a listener whose connections share one Gate. The caller adds TLS to them.
func NewListener(listener net.Listener) net.Listener { return &gatedListener{Listener: listener} }

type gatedListener struct {
	net.Listener
	gate Gate
}

func (l *gatedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.gate.WrapConn(conn), nil
}
