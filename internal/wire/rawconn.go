package wire

import (
	"net"
	"sync"
)

// rawConn is a TCP connection whose reads and writes do not notify the Go scheduler unless they block.
type rawConn struct {
	*net.TCPConn
	raw                   *rawIO
	readMutex, writeMutex sync.Mutex
	// socket, if set, takes the writes. Guarded by writeMutex.
	socket *socket
}

// NewRawConn returns conn with the cheap system calls of a Conn, for other protocols. See rawIO.
func NewRawConn(conn net.Conn) net.Conn {
	if tcp, ok := conn.(*net.TCPConn); ok {
		return &rawConn{TCPConn: tcp, raw: newRawIO(tcp)}
	}
	return conn
}

func (c *rawConn) Read(data []byte) (int, error) {
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	return c.raw.Read(data)
}

func (c *rawConn) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.socket != nil {
		return c.socket.Write(data)
	}
	count := c.raw.writeNonblocking(data)
	if count == len(data) {
		return count, nil
	}
	remainderCount, err := c.TCPConn.Write(data[count:])
	return count + remainderCount, err
}

// redirectWrites makes further writes non-blocking, and returns the socket that has their backlog.
func (c *rawConn) redirectWrites() *socket {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.socket = newSocket(c.TCPConn)
	return c.socket
}
