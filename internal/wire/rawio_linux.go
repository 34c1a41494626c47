package wire

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/seqkv/seqkv/internal/wire/shmconn"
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
	// shared is conn if that is shared memory. raw is then nil.
	shared *shmconn.Conn
	// With isPolled, a read never waits, and is attempted only while readBudget is positive.
	isPolled   bool
	readBudget int
}

// transfer holds the arguments and results of one direction, so that a call allocates no closure.
type transfer struct {
	data    []byte
	count   int
	errno   syscall.Errno
	attempt func(descriptor uintptr) bool
}

func (t *transfer) call(number, descriptor, flags uintptr) {
	count, _, errno := syscall.RawSyscall6(number, descriptor, uintptr(unsafe.Pointer(&t.data[0])),
		uintptr(min(len(t.data), maxRawBytes)), flags, 0, 0)
	t.count, t.errno = int(count), errno
	if errno != 0 {
		t.count = 0
	}
}

func newRawIO(conn net.Conn) *rawIO {
	r := &rawIO{conn: conn}
	r.shared, _ = conn.(*shmconn.Conn)
	if provider, ok := conn.(syscall.Conn); ok {
		r.raw, _ = provider.SyscallConn()
	}
	r.read.attempt = func(descriptor uintptr) bool {
		r.read.call(unix.SYS_RECVFROM, descriptor, syscall.MSG_DONTWAIT)
		return r.read.errno != syscall.EAGAIN || r.isPolled
	}
	r.written.attempt = func(descriptor uintptr) bool {
		r.written.call(unix.SYS_SENDTO, descriptor, syscall.MSG_NOSIGNAL|syscall.MSG_DONTWAIT)
		return true
	}
	return r
}

// Read implements io.Reader for one goroutine at a time.
func (r *rawIO) Read(data []byte) (int, error) {
	switch {
	case len(data) == 0 || (r.raw == nil && !r.isPolled):
		return r.conn.Read(data)
	case r.isPolled && r.readBudget <= 0:
		return 0, errWouldBlock
	case r.shared != nil:
		count, err := r.shared.ReadNonblocking(data)
		if r.readBudget -= count; count == 0 && err == nil {
			err = errWouldBlock
		}
		return count, err
	}
	r.read.data = data
	err := r.raw.Read(r.read.attempt)
	r.read.data = nil
	// A short read has emptied the socket.
	r.readBudget -= r.read.count
	if r.read.count < len(data) {
		r.readBudget = 0
	}
	switch {
	case err != nil:
		return 0, err
	case r.read.errno == syscall.EAGAIN:
		return 0, errWouldBlock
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
	if r.shared != nil {
		return r.shared.WriteNonblocking(data)
	} else if r.raw == nil || len(data) == 0 {
		return 0
	}
	r.written.data, r.written.count = data, 0
	_ = r.raw.Write(r.written.attempt)
	r.written.data = nil
	return r.written.count
}

// polledFile is a socket in blocking mode, which the runtime's network poller does not watch.
type polledFile struct {
	*os.File
	raw syscall.RawConn
}

// Close also ends a write that is blocked.
func (f polledFile) Close() error {
	_ = f.raw.Control(func(descriptor uintptr) { _ = unix.Shutdown(int(descriptor), unix.SHUT_RDWR) })
	return f.File.Close()
}

// detach moves s out of the runtime's network poller, which would otherwise wake a thread for each
// packet. Only the reading goroutine may call it. It returns the descriptor to watch. After an error s is unchanged.
func (s *socket) detach() (syscall.RawConn, error) {
	if shared := s.raw.shared; shared != nil {
		// It has packets only when the Poller asks for them.
		s.raw.isPolled, s.raw.readBudget = true, 0
		return shared.GetWakeupSocket(), nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.raw.raw == nil || s.backlogBytes > 0 {
		return nil, errors.ErrUnsupported
	}
	var duplicate int
	var err error
	if controlErr := s.raw.raw.Control(func(descriptor uintptr) {
		duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	}); controlErr != nil || err != nil {
		return nil, errors.Join(controlErr, err)
	}
	_ = s.Conn.Close()
	// Neither call fails for an open descriptor.
	_ = unix.SetNonblock(duplicate, false)
	file := os.NewFile(uintptr(duplicate), "socket")
	s.raw.raw, _ = file.SyscallConn()
	s.raw.isPolled, s.raw.readBudget, s.output = true, 0, polledFile{File: file, raw: s.raw.raw}
	return s.raw.raw, nil
}
