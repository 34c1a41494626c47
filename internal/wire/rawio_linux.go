package wire

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxRawBytes limits one raw system call, during which the scheduler cannot preempt the goroutine.
const maxRawBytes = 256 << 10

// rawIO reads and writes a non-blocking socket without notifying the Go scheduler. An ordinary
// system call wakes the runtime's monitor thread, which then polls every 20 µs; in a process that
// sleeps between requests that costs more than the call. See journal/wake-ups.md.
type rawIO struct {
	conn          net.Conn
	raw           syscall.RawConn
	read, written transfer
}

// transfer holds the arguments and results of one direction, so that a call allocates no closure.
type transfer struct {
	data    []byte
	count   int
	errno   syscall.Errno
	attempt func(descriptor uintptr) bool
}

func (t *transfer) call(number, descriptor, flags uintptr) {
	count, _, errno := syscall.RawSyscall6(number, descriptor, uintptr(unsafe.Pointer(&t.data[0])), uintptr(min(len(t.data), maxRawBytes)), flags, 0, 0)
	if t.count, t.errno = int(count), errno; errno != 0 {
		t.count = 0
	}
}

func newRawIO(conn net.Conn) *rawIO {
	r := &rawIO{conn: conn}
	if provider, ok := conn.(syscall.Conn); ok {
		r.raw, _ = provider.SyscallConn()
	}
	r.read.attempt = func(descriptor uintptr) bool {
		r.read.call(unix.SYS_RECVFROM, descriptor, 0)
		return r.read.errno != syscall.EAGAIN
	}
	r.written.attempt = func(descriptor uintptr) bool {
		r.written.call(unix.SYS_SENDTO, descriptor, syscall.MSG_NOSIGNAL)
		return true
	}
	return r
}

// Read implements io.Reader for one goroutine at a time.
func (r *rawIO) Read(data []byte) (int, error) {
	if r.raw == nil || len(data) == 0 {
		return r.conn.Read(data)
	}
	r.read.data = data
	err := r.raw.Read(r.read.attempt)
	r.read.data = nil
	switch {
	case err != nil:
		return 0, err
	case r.read.errno != 0:
		return 0, os.NewSyscallError("read", r.read.errno)
	case r.read.count == 0:
		return 0, io.EOF
	}
	return r.read.count, nil
}

// writeNonblocking returns the number of bytes of data that the kernel accepted at once. An error
// counts as zero bytes; the blocking write that follows reports it. One goroutine at a time may
// call it.
func (r *rawIO) writeNonblocking(data []byte) int {
	if r.raw == nil || len(data) == 0 {
		return 0
	}
	r.written.data, r.written.count = data, 0
	_ = r.raw.Write(r.written.attempt)
	r.written.data = nil
	return r.written.count
}
