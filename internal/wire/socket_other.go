//go:build !unix

package wire

import "syscall"

// writeNonblocking sends nothing on this platform, so every write takes the backlog path.
func writeNonblocking(syscall.RawConn, []byte) int { return 0 }
