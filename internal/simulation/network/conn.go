package network

import (
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/seqkv/seqkv/internal/simulation/process"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	// windowBytes is the data in flight or unread at which Write blocks.
	windowBytes = 256 << 10
	// maxRetransmissionDelay limits how long a connection stays silent after a rule has stopped holding it.
	maxRetransmissionDelay = 400 * time.Millisecond
	// One in splitInterval writes arrives in two parts.
	splitInterval = 50
	// frameTypeOffset is part of the frozen envelope of wire.Frame.
	frameTypeOffset = 4
)

// segment is data, or the end of the stream if err is set.
type segment struct {
	data    []byte
	err     error
	arrival time.Time
}

// conn is one end of a connection.
type conn struct {
	network  *Network
	link     Link // The direction in which this end sends.
	address  netip.AddrPort
	peer     *conn
	isDialed bool

	input      []segment
	inputBytes int
	// heldSince is when a rule first held input, or zero.
	heldSince         time.Time
	isClosed, isReset bool
	// resetArrival is when the closed peer's reset for a write arrives, or zero.
	resetArrival time.Time

	readable, writable          chan struct{}
	readDeadline, writeDeadline time.Time
}

func (n *Network) newConn(owner *process.Process, link Link, address netip.AddrPort) *conn {
	c := &conn{
		network: n, link: link, address: address, readable: make(chan struct{}, 1), writable: make(chan struct{}, 1),
	}
	n.conns = append(n.conns, c)
	owner.AddCleanup(func() { _ = c.Close() })
	return c
}

// send puts next in flight to the peer.
func (c *conn) send(next segment) {
	if c.peer.isClosed {
		return
	}
	next.arrival = time.Now().Add(c.network.drawLatency(c.link))
	c.peer.input, c.peer.inputBytes = append(c.peer.input, next), c.peer.inputBytes+len(next.data)
	if len(c.peer.input) == 1 {
		wakeup.Notify(c.peer.readable)
	}
}

func (c *conn) wakeCallers() {
	wakeup.Notify(c.readable)
	wakeup.Notify(c.writable)
}

func (c *conn) reset() {
	c.isReset, c.input = true, nil
	c.wakeCallers()
}

func (c *conn) checkUsable(operation string, deadline time.Time) error {
	switch {
	case c.isClosed:
		return net.ErrClosed
	case c.isReset:
		return newError(operation, syscall.ECONNRESET)
	case !deadline.IsZero() && !time.Now().Before(deadline):
		return os.ErrDeadlineExceeded
	}
	return nil
}

// waitForSignal also returns at the earliest of deadlines that is not zero.
func waitForSignal(signal <-chan struct{}, deadlines ...time.Time) {
	var timeout <-chan time.Time
	deadlines = slices.DeleteFunc(deadlines, time.Time.IsZero)
	if len(deadlines) > 0 {
		timeout = time.After(time.Until(slices.MinFunc(deadlines, time.Time.Compare)))
	}
	select {
	case <-signal:
	case <-timeout:
	}
}

// getNextArrival returns when the first segment can be read, or zero if that is unknown.
func (c *conn) getNextArrival() time.Time {
	if len(c.input) == 0 {
		return time.Time{}
	}
	if c.network.isHeld(c.peer.link) {
		if c.heldSince.IsZero() {
			c.heldSince = time.Now()
		}
		return time.Time{}
	}
	if !c.heldSince.IsZero() {
		// Both directions resume at about the same time, and the connections in a random order.
		share := float64(c.link.ConnectionID) / math.MaxUint64
		backoff := time.Duration(share * float64(min(time.Since(c.heldSince), maxRetransmissionDelay)))
		c.input[0].arrival, c.heldSince = time.Now().Add(backoff), time.Time{}
	}
	return c.input[0].arrival
}

func (c *conn) Read(buffer []byte) (count int, err error) {
	for {
		if err := c.checkUsable("read", c.readDeadline); err != nil {
			return 0, err
		}
		arrival := c.getNextArrival()
		if !arrival.IsZero() && !arrival.After(time.Now()) {
			break
		}
		waitForSignal(c.readable, arrival, c.readDeadline)
	}
	if err := c.input[0].err; err != nil {
		return 0, err
	}
	for count < len(buffer) && len(c.input) > 0 && c.input[0].err == nil && !c.input[0].arrival.After(time.Now()) {
		first := &c.input[0]
		copied := copy(buffer[count:], first.data)
		count, first.data = count+copied, first.data[copied:]
		if len(first.data) == 0 {
			c.input = c.input[1:]
		}
	}
	c.inputBytes -= count
	wakeup.Notify(c.peer.writable)
	return count, nil
}

// isPipeBroken reports whether an earlier write has been answered with a reset.
func (c *conn) isPipeBroken() bool {
	return !c.resetArrival.IsZero() && !c.resetArrival.After(time.Now()) && !c.network.isHeld(c.peer.link)
}

// WriteNonblocking returns the number of bytes that fit in the window. Write reports any error.
func (c *conn) WriteNonblocking(data []byte) int {
	if c.isClosed || c.isReset || c.isPipeBroken() {
		return 0
	}
	if c.peer.isClosed {
		if !c.network.isOff[c.link.To] && c.resetArrival.IsZero() {
			c.peer.send(segment{err: newError("read", syscall.ECONNRESET)})
			c.resetArrival = c.input[len(c.input)-1].arrival
		}
		return len(data)
	}
	if c.isDialed && len(data) > frameTypeOffset {
		c.link.frameTypes[data[frameTypeOffset]] = true
	}
	data = slices.Clone(data[:min(len(data), windowBytes-c.peer.inputBytes)])
	c.network.SentBytes += len(data)
	c.network.trace.Record("send", c.link.To, data)
	for remainder := data; len(remainder) > 0; {
		size := len(remainder)
		if rand.N(splitInterval) == 0 {
			size = 1 + rand.N(size)
		}
		c.send(segment{data: remainder[:size]})
		remainder = remainder[size:]
	}
	return len(data)
}

func (c *conn) Write(data []byte) (count int, err error) {
	for {
		if err := c.checkUsable("write", c.writeDeadline); err != nil {
			return count, err
		}
		if c.isPipeBroken() {
			return count, newError("write", syscall.EPIPE)
		}
		count += c.WriteNonblocking(data[count:])
		if count == len(data) {
			return count, nil
		}
		waitForSignal(c.writable, c.writeDeadline)
	}
}

func (c *conn) Close() error {
	if c.isClosed {
		return net.ErrClosed
	}
	c.isClosed, c.input = true, nil
	c.network.conns = slices.DeleteFunc(c.network.conns, func(other *conn) bool { return other == c })
	if !c.network.isOff[c.link.From] {
		c.send(segment{err: io.EOF})
	}
	c.wakeCallers()
	wakeup.Notify(c.peer.writable)
	return nil
}

func (c *conn) LocalAddr() net.Addr { return net.TCPAddrFromAddrPort(c.address) }

func (c *conn) RemoteAddr() net.Addr { return c.peer.LocalAddr() }

func (c *conn) SetDeadline(deadline time.Time) error {
	_ = c.SetReadDeadline(deadline)
	return c.SetWriteDeadline(deadline)
}

func (c *conn) SetReadDeadline(deadline time.Time) error {
	c.readDeadline = deadline
	wakeup.Notify(c.readable)
	return nil
}

func (c *conn) SetWriteDeadline(deadline time.Time) error {
	c.writeDeadline = deadline
	wakeup.Notify(c.writable)
	return nil
}
