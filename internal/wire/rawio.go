package wire

import "net"

// RawIO gives another protocol the system calls of this package, which do not involve the Go scheduler.
// One goroutine at a time may read, and one may write.
type RawIO struct{ raw *rawIO }

// NewRawIO returns the RawIO of conn. If conn is not a plain socket, WriteNonblocking accepts nothing.
func NewRawIO(conn net.Conn) RawIO { return RawIO{newRawIO(conn)} }

// Read implements io.Reader.
func (r RawIO) Read(data []byte) (int, error) { return r.raw.Read(data) }

// WriteNonblocking returns how many bytes of data the kernel accepted at once. The caller writes the
// rest to the connection, which also reports any error.
func (r RawIO) WriteNonblocking(data []byte) int { return r.raw.writeNonblocking(data) }
