package loadgen

import (
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// createSharedFile returns a file without disk backing, so that the ledger causes no write-back.
func createSharedFile() (*os.File, error) {
	descriptor, err := unix.MemfdCreate("seqkv-ledger", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	return os.NewFile(uintptr(descriptor), "ledger"), nil
}

// arrivalTimer is a timerfd in the runtime's network poller. An idle Go process rounds its own
// timers up to whole milliseconds, which would add that much to every latency. See
// journal/load-generator.md.
type arrivalTimer struct {
	file        *os.File
	connection  syscall.RawConn
	interrupted atomic.Bool

	// Used by waitUntil only. poll is a field so that a wait allocates nothing.
	poll     func(uintptr) bool
	deadline Time
	armed    bool
}

func newArrivalTimer() (*arrivalTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	timer := &arrivalTimer{file: os.NewFile(uintptr(descriptor), "timerfd")}
	timer.poll = func(descriptor uintptr) bool {
		if timer.armed {
			return true
		}
		// Arming clears the expiration count, so the descriptor never has to be read.
		timer.armed = true
		armTimer(descriptor, min(timer.deadline.Sub(Now()), time.Hour))
		return timer.interrupted.Swap(false)
	}
	timer.connection, err = timer.file.SyscallConn()
	return timer, err
}

// armTimer uses a raw system call, because an ordinary one wakes the runtime's monitor thread.
func armTimer(descriptor uintptr, delay time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(max(1, delay.Nanoseconds()))}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}

// waitUntil blocks until deadline or interrupt. It may return early.
func (t *arrivalTimer) waitUntil(deadline Time) {
	t.deadline, t.armed = deadline, false
	_ = t.connection.Read(t.poll)
}

// interrupt ends the current or the next wait.
func (t *arrivalTimer) interrupt() {
	t.interrupted.Store(true)
	_ = t.connection.Control(func(descriptor uintptr) { armTimer(descriptor, 0) })
}

func (t *arrivalTimer) close() { _ = t.file.Close() }
