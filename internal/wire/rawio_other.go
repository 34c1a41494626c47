//go:build !linux

package wire

import "net"

// rawIO is the portable fallback, on which every write takes the backlog path.
type rawIO struct{ net.Conn }

func newRawIO(conn net.Conn) *rawIO { return &rawIO{conn} }

func (*rawIO) writeNonblocking([]byte) int { return 0 }
