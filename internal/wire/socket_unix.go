//go:build unix

package wire

import "syscall"

// writeNonblocking returns the number of bytes of data that the kernel accepted at once. An error
// counts as zero bytes; the blocking write that follows reports it.
func writeNonblocking(raw syscall.RawConn, data []byte) (written int) {
	_ = raw.Write(func(descriptor uintptr) bool {
		written, _ = syscall.Write(int(descriptor), data)
		return true
	})
	return max(written, 0)
}
