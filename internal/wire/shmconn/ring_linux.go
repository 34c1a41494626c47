package shmconn

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// ringBytes is the capacity of each direction.
	ringBytes = 128 << 10
	// headerBytes is the room for the ringHeader of each direction.
	headerBytes  = 2 << 10
	mappingBytes = 2 * (headerBytes + ringBytes)
	// maxWakeupsPerCall is the number of wake-ups that one system call receives. Each one is a byte.
	maxWakeupsPerCall = 16
)

var errInvalidIndex = errors.New("peer has set an index outside the shared ring")

// ringHeader is in shared memory. Each side has its own cache line.
type ringHeader struct {
	// writtenBytes and readBytes count from the start of the connection.
	writtenBytes atomic.Uint64
	_            [56]byte
	readBytes    atomic.Uint64
	_            [56]byte
	// A side sets its flag and then checks the ring again before it sleeps. The other changes the ring and then clears
	// the flag, and sends a wake-up if that was set.
	isReaderWaiting, isWriterWaiting atomic.Bool
}

// ringEnd is this process's end of one direction.
type ringEnd struct {
	// socket carries the wake-ups of both ends, and closes when the peer exits.
	socket     *os.File
	descriptor uintptr

	// mutex keeps the mapping and descriptor valid. Nothing blocks while it is held.
	mutex sync.Mutex
	// header is nil after close.
	header *ringHeader
	data   []byte
	// position is the private copy of this end's index.
	position uint64
	// err is set once the peer has closed socket.
	err     error
	wakeups [maxWakeupsPerCall]byte
}

// initialize takes over descriptor. If that is non-blocking, the runtime's network poller watches it.
func (e *ringEnd) initialize(mapping []byte, direction, descriptor int) {
	e.socket, e.descriptor = os.NewFile(uintptr(descriptor), "wake-ups"), uintptr(descriptor)
	e.header = (*ringHeader)(unsafe.Pointer(&mapping[direction*headerBytes]))
	e.data = mapping[2*headerBytes+direction*ringBytes:][:ringBytes]
}

// close ends the calls that wait. The mapping is unused afterwards.
func (e *ringEnd) close() {
	e.mutex.Lock()
	e.header = nil
	e.mutex.Unlock()
	_ = unix.Shutdown(int(e.descriptor), unix.SHUT_RDWR)
	_ = e.socket.Close()
}

// callSocket does not block, and does not notify the Go scheduler. It requires e.mutex.
func (e *ringEnd) callSocket(number uintptr, byteCount int) (hasTransferred bool) {
	count, _, errno := syscall.RawSyscall6(number, e.descriptor, uintptr(unsafe.Pointer(&e.wakeups)), uintptr(byteCount),
		syscall.MSG_DONTWAIT|syscall.MSG_NOSIGNAL, 0, 0)
	if count == 0 || (errno != 0 && errno != syscall.EAGAIN && errno != syscall.EINTR) {
		e.err = io.EOF
	}
	return errno == 0 && count > 0
}

func (e *ringEnd) wakePeer(isWaiting *atomic.Bool) {
	if isWaiting.Load() && isWaiting.Swap(false) {
		e.callSocket(unix.SYS_SENDTO, 1)
	}
}

// read copies the available bytes to data. The bytes that precede the peer's close come before io.EOF.
func (e *ringEnd) read(data []byte) (int, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.header == nil {
		return 0, net.ErrClosed
	}
	usedBytes := e.header.writtenBytes.Load() - e.position
	if usedBytes == 0 {
		return 0, e.err
	} else if usedBytes > ringBytes {
		return 0, errInvalidIndex
	}
	data = data[:min(len(data), int(usedBytes))]
	copy(data[copy(data, e.data[e.position%ringBytes:]):], e.data)
	e.position += uint64(len(data))
	e.header.readBytes.Store(e.position)
	e.wakePeer(&e.header.isWriterWaiting)
	return len(data), nil
}

// write copies as much of data as fits. If that is not all and requestsWakeup is set, the peer's next read sends one.
func (e *ringEnd) write(data []byte, requestsWakeup bool) (int, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.header == nil {
		return 0, net.ErrClosed
	} else if e.err != nil {
		return 0, syscall.EPIPE
	}
	if requestsWakeup {
		e.header.isWriterWaiting.Store(true)
	}
	usedBytes := e.position - e.header.readBytes.Load()
	if usedBytes > ringBytes {
		return 0, errInvalidIndex
	}
	data = data[:min(len(data), int(ringBytes-usedBytes))]
	copy(e.data, data[copy(e.data[e.position%ringBytes:], data):])
	e.position += uint64(len(data))
	e.header.writtenBytes.Store(e.position)
	e.wakePeer(&e.header.isReaderWaiting)
	return len(data), nil
}
