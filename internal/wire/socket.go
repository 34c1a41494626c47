package wire

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
)

const (
	// maxBacklogBytes is the unsent data at which a connection is closed as too slow.
	maxBacklogBytes = 2 * MaxFrameBytes
	// writableBacklogBytes is the unsent data below which Conn.WaitWritable returns.
	writableBacklogBytes = 1 << 20
)

// wouldBlockError is temporary, so that TLS keeps a partial record and can be read again.
type wouldBlockError struct{}

func (wouldBlockError) Error() string   { return "socket has no input" }
func (wouldBlockError) Timeout() bool   { return true }
func (wouldBlockError) Temporary() bool { return true }

// errWouldBlock is the result of a read that would wait, on a socket that a Poller owns.
var errWouldBlock error = wouldBlockError{}

var errBacklogFull = errors.New("peer does not read: send backlog is full")

// socket is a net.Conn whose Write never blocks, so that a paused peer cannot delay a goroutine
// that serves many peers. Bytes that the kernel does not accept go to a bounded backlog, which a
// temporary goroutine sends.
type socket struct {
	net.Conn
	raw *rawIO

	mutex sync.Mutex
	// output is Conn, until a Poller takes the descriptor over.
	output       io.WriteCloser
	backlog      []byte
	backlogBytes int           // Includes the bytes being written by sendBacklog.
	progress     chan struct{} // Closed when backlogBytes falls.
	err          error
}

func newSocket(conn net.Conn) *socket { return &socket{Conn: conn, raw: newRawIO(conn), output: conn} }

func (s *socket) Close() error {
	s.mutex.Lock()
	output := s.output
	s.mutex.Unlock()
	return output.Close()
}

func (s *socket) Read(data []byte) (int, error) { return s.raw.Read(data) }

func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	remainder := data
	if s.err == nil && s.backlogBytes == 0 {
		remainder = data[s.raw.writeNonblocking(data):]
	}
	if s.err == nil && s.backlogBytes+len(remainder) > maxBacklogBytes {
		s.err = errBacklogFull
	}
	if s.err != nil {
		return 0, s.err
	}
	if len(remainder) > 0 {
		if s.backlogBytes == 0 {
			s.progress = make(chan struct{})
			go s.sendBacklog()
		}
		s.backlog = append(s.backlog, remainder...)
		s.backlogBytes += len(remainder)
	}
	return len(data), nil
}

func (s *socket) sendBacklog() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// A stream that its window limits would otherwise allocate each of its bytes several times.
	var data []byte
	for s.backlogBytes > 0 {
		output := s.output
		data, s.backlog = s.backlog, data[:0]
		s.mutex.Unlock()
		_, err := output.Write(data)
		s.mutex.Lock()
		s.backlogBytes -= len(data)
		if err != nil {
			s.err, s.backlog, s.backlogBytes = err, nil, 0
			_ = output.Close()
		}
		close(s.progress)
		s.progress = make(chan struct{})
	}
	s.backlog = nil
}

func (s *socket) getBacklogBytes() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.backlogBytes
}

// waitForBacklog blocks until at most limit bytes are unsent.
func (s *socket) waitForBacklog(ctx context.Context, limit int) error {
	for {
		s.mutex.Lock()
		size, progress, err := s.backlogBytes, s.progress, s.err
		s.mutex.Unlock()
		if err != nil || size <= limit {
			return err
		}
		select {
		case <-progress:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
