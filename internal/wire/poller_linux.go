package wire

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// minRoundInterval is the default period of the rounds of a busy Poller.
	minRoundInterval = 250 * time.Microsecond
	// A Poller is busy if it received busyFramesPerRound frames per such period in the last loadWindow. Otherwise each
	// packet starts a round at once.
	loadWindow         = 10 * time.Millisecond
	busyFramesPerRound = 2
	// maxRoundEvents and maxRoundBytes limit the connections of a round, and the input from each.
	maxRoundEvents = 256
	maxRoundBytes  = 512 << 10
)

// Poller receives the frames of many connections on one goroutine, in rounds. While it is busy, no
// packet wakes a thread, and a connection costs one system call per round in which it has input.
// One in shared memory then costs neither side any. See journal/poll-loop.md.
type Poller struct {
	finishRound func()
	// sockets is the epoll instance of the connections. gate is an epoll instance in the runtime's
	// network poller. It watches timer, and sockets unless the Poller is busy.
	sockets, timer int
	gate           *os.File
	roundInterval  atomic.Int64

	// mutex is held during each round.
	mutex     sync.Mutex
	receivers map[int32]*receiver // Nil once Run has returned.
	lastKey   int32
	// sharedReceivers are those in shared memory, which every round visits.
	sharedReceivers []*receiver
}

type receiver struct {
	conn   *Conn
	handle func(Frame)
}

// NewPoller returns a Poller that calls finishRound after the frames of each round. The caller
// calls Run.
func NewPoller(finishRound func()) (*Poller, error) {
	sockets, socketsErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	gate, gateErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	timer, timerErr := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	if err := errors.Join(socketsErr, gateErr, timerErr, unix.SetNonblock(gate, true),
		unix.EpollCtl(gate, unix.EPOLL_CTL_ADD, sockets, &unix.EpollEvent{Events: unix.EPOLLIN}),
		unix.EpollCtl(gate, unix.EPOLL_CTL_ADD, timer, &unix.EpollEvent{Events: unix.EPOLLIN}),
	); err != nil {
		return nil, errors.Join(err, unix.Close(sockets), unix.Close(gate), unix.Close(timer))
	}
	return &Poller{
		finishRound: finishRound, sockets: sockets, timer: timer, gate: os.NewFile(uintptr(gate), "epoll"),
		receivers: make(map[int32]*receiver),
	}, nil
}

// SetRoundInterval sets the period of the rounds while p is busy. It has a minimum.
func (p *Poller) SetRoundInterval(interval time.Duration) { p.roundInterval.Store(int64(interval)) }

// Receive passes each further frame of conn to handle, which must not block, and returns when conn
// has closed. It returns an error at once if it cannot take conn over; Conn.Receive then still works.
func (p *Poller) Receive(conn *Conn, handle func(Frame)) error {
	key, err := p.addReceiver(&receiver{conn: conn, handle: handle})
	if err != nil {
		return err
	}
	<-conn.ctx.Done()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.receivers, key)
	p.sharedReceivers = slices.DeleteFunc(p.sharedReceivers, func(r *receiver) bool { return r.conn == conn })
	return nil
}

func (p *Poller) addReceiver(r *receiver) (key int32, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.receivers == nil {
		return 0, os.ErrClosed
	}
	watched, err := r.conn.socket.detach()
	if err != nil {
		return 0, err
	}
	for p.lastKey++; p.receivers[p.lastKey] != nil; {
		p.lastKey++
	}
	p.receivers[p.lastKey] = r
	// Closing the descriptor removes it from the epoll instance.
	if controlErr := watched.Control(func(descriptor uintptr) {
		err = unix.EpollCtl(p.sockets, unix.EPOLL_CTL_ADD, int(descriptor),
			&unix.EpollEvent{Events: unix.EPOLLIN, Fd: p.lastKey})
	}); controlErr != nil || err != nil {
		r.conn.closeWithError(errors.Join(controlErr, err))
	}
	// Input that was read earlier causes no event.
	r.receiveFrames(0)
	p.finishRound()
	if r.conn.socket.raw.shared != nil {
		// Nor does input in shared memory, until a round has asked for a wake-up.
		p.sharedReceivers = append(p.sharedReceivers, r)
		p.setTimer(1)
	}
	return p.lastKey, nil
}

// setTimer opens the gate after delay, which must be positive.
func (p *Poller) setTimer(delay time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(delay.Nanoseconds())}
	_, _, _ = syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(p.timer), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}

// requestWakeups asks the connections in shared memory for a wake-up. It reports whether one has input already.
func (p *Poller) requestWakeups() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.ContainsFunc(p.sharedReceivers, func(r *receiver) bool { return r.hasSharedInput(true) })
}

func (r *receiver) hasSharedInput(requestsWakeup bool) bool {
	return r.conn.socket.raw.shared.PollInput(requestsWakeup) && r.conn.ctx.Err() == nil
}

// receiveFrames handles the buffered input and up to about byteLimit from the socket.
func (r *receiver) receiveFrames(byteLimit int) (frameCount int) {
	for r.conn.socket.raw.readBudget = byteLimit; ; frameCount++ {
		frame, err := r.conn.Receive()
		if err != nil {
			return frameCount
		}
		r.handle(frame)
	}
}

// Run receives until ctx ends. It then closes the connections.
func (p *Poller) Run(ctx context.Context) {
	defer p.close()
	defer context.AfterFunc(ctx, func() { _ = p.gate.Close() })()
	gate, _ := p.gate.SyscallConn()
	loop := &pollLoop{Poller: p, windowStart: time.Now()}
	for poll := loop.poll; gate.Read(poll) == nil; {
		loop.runRound()
	}
}

func (p *Poller) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, r := range p.receivers {
		r.conn.Close()
	}
	p.receivers = nil
	_, _ = unix.Close(p.sockets), unix.Close(p.timer)
}

// pollLoop is the state of Poller.Run.
type pollLoop struct {
	*Poller
	events     [maxRoundEvents]unix.EpollEvent
	eventCount int

	roundStart, windowStart time.Time
	windowFrameCount        int
	isBusy                  bool
	// hasBacklog says that the last round reached one of its limits.
	hasBacklog bool
}

// poll fetches the events of the next round. It returns false to wait for the gate.
func (l *pollLoop) poll(gate uintptr) bool {
	now, roundInterval := time.Now(), max(time.Duration(l.roundInterval.Load()), minRoundInterval)
	if age := now.Sub(l.windowStart); age >= loadWindow {
		if isBusy := l.windowFrameCount >= busyFramesPerRound*int(age/roundInterval); isBusy != l.isBusy {
			event := unix.EpollEvent{Events: unix.EPOLLIN}
			l.isBusy = isBusy
			if isBusy {
				event.Events = 0
			}
			_ = unix.EpollCtl(int(gate), unix.EPOLL_CTL_MOD, l.sockets, &event)
		}
		l.windowStart, l.windowFrameCount = now, 0
	}
	if delay := roundInterval - now.Sub(l.roundStart); l.isBusy && !l.hasBacklog && delay > 0 {
		l.setTimer(delay)
		return false
	}
	count, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(l.sockets),
		uintptr(unsafe.Pointer(&l.events)), maxRoundEvents, 0, 0, 0)
	l.roundStart, l.eventCount = now, int(count)
	if errno != 0 {
		l.eventCount = 0
	}
	return l.eventCount > 0 || l.isBusy || errno != 0 || l.requestWakeups()
}

func (l *pollLoop) runRound() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.hasBacklog = l.eventCount == maxRoundEvents
	for _, event := range l.events[:l.eventCount] {
		if r := l.receivers[event.Fd]; r != nil && r.conn.socket.raw.shared != nil {
			r.conn.socket.raw.shared.ReceiveWakeups()
		} else if r != nil {
			l.serveReceiver(r)
		}
	}
	for _, r := range l.sharedReceivers {
		if r.hasSharedInput(false) {
			l.serveReceiver(r)
		}
	}
	l.finishRound()
}

func (l *pollLoop) serveReceiver(r *receiver) {
	l.windowFrameCount += r.receiveFrames(maxRoundBytes)
	l.hasBacklog = l.hasBacklog || r.conn.reader.isPartial
}
