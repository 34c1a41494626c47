package shmconn

import (
	"errors"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Conn is a net.Conn without write deadlines. One goroutine at a time may read, and one may write.
type Conn struct {
	input, output ringEnd
	address       net.Addr
	mapping       []byte
	closeOnce     sync.Once

	// These are the state of Read, so that it allocates no closure.
	inputSocket syscall.RawConn
	attemptRead func(uintptr) bool
	readData    []byte
	readCount   int
	readErr     error
}

// newConn takes over the descriptors of the sockets, also if it fails. The server writes to direction 0.
func newConn(address net.Addr, memory int, sockets [2]int, outputDirection int) (*Conn, error) {
	mapping, err := unix.Mmap(memory, 0, mappingBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err == nil {
		err = unix.SetNonblock(sockets[1-outputDirection], true)
	}
	if err != nil {
		closeDescriptors(sockets[:]...)
		return nil, errors.Join(err, unix.Munmap(mapping))
	}
	c := &Conn{address: address, mapping: mapping}
	c.input.initialize(mapping, 1-outputDirection, sockets[1-outputDirection])
	// This socket stays blocking. The network poller would wake a thread whenever the peer has received a wake-up.
	c.output.initialize(mapping, outputDirection, sockets[outputDirection])
	c.inputSocket, _ = c.input.socket.SyscallConn()
	c.attemptRead = func(uintptr) bool {
		for {
			if c.readCount, c.readErr = c.input.read(c.readData); c.readCount > 0 || c.readErr != nil {
				return true
			}
			// The network poller is edge-triggered, and the peer's close can follow a wake-up within one edge.
			if !c.ReceiveWakeups() && !c.PollInput(true) {
				return false
			}
		}
	}
	return c, nil
}

// Read implements io.Reader.
func (c *Conn) Read(data []byte) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	c.readData = data
	err := c.inputSocket.Read(c.attemptRead)
	if c.readData = nil; err != nil {
		return 0, err
	}
	return c.readCount, c.readErr
}

// ReadNonblocking returns no error if there is no input. It sees the peer's exit only after ReceiveWakeups.
func (c *Conn) ReadNonblocking(data []byte) (int, error) { return c.input.read(data) }

// PollInput reports whether ReadNonblocking would return bytes or an error. With requestsWakeup, any further input
// makes GetWakeupSocket readable.
func (c *Conn) PollInput(requestsWakeup bool) bool {
	e := &c.input
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.header == nil || e.err != nil {
		return true
	}
	if requestsWakeup && !e.header.isReaderWaiting.Load() {
		e.header.isReaderWaiting.Store(true)
	}
	return e.header.writtenBytes.Load() != e.position
}

// GetWakeupSocket returns the socket that a wake-up or the peer's exit makes readable.
func (c *Conn) GetWakeupSocket() syscall.RawConn { return c.inputSocket }

// ReceiveWakeups reads GetWakeupSocket once, without blocking. If it returns true, the socket may still be readable.
func (c *Conn) ReceiveWakeups() (hasReceived bool) {
	c.input.mutex.Lock()
	defer c.input.mutex.Unlock()
	return c.input.header != nil && c.input.callSocket(unix.SYS_RECVFROM, maxWakeupsPerCall)
}

// WriteNonblocking returns how many bytes of data fit. An error counts as zero bytes, and Write reports it.
func (c *Conn) WriteNonblocking(data []byte) int {
	count, _ := c.output.write(data, false)
	return count
}

// Write implements io.Writer.
func (c *Conn) Write(data []byte) (total int, err error) {
	for {
		count, err := c.output.write(data[total:], true)
		if total += count; err != nil || total == len(data) {
			return total, err
		}
		if _, err := c.output.socket.Read(make([]byte, maxWakeupsPerCall)); err != nil {
			return total, err
		}
	}
}

// Close implements net.Conn.
func (c *Conn) Close() (err error) {
	c.closeOnce.Do(func() {
		c.input.close()
		c.output.close()
		err = unix.Munmap(c.mapping)
	})
	return err
}

func (c *Conn) LocalAddr() net.Addr  { return c.address }
func (c *Conn) RemoteAddr() net.Addr { return c.address }

func (c *Conn) SetDeadline(deadline time.Time) error { return c.SetReadDeadline(deadline) }
func (c *Conn) SetReadDeadline(deadline time.Time) error {
	return c.input.socket.SetReadDeadline(deadline)
}
func (c *Conn) SetWriteDeadline(time.Time) error { return errors.ErrUnsupported }
