package h2

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv/internal/budget"
	"github.com/seqkv/seqkv/internal/workerpool"
)

const (
	// These are the initial values of RFC 9113. maxFrameBytes is kept in both directions.
	maxFrameBytes      = 16 << 10
	headerTableBytes   = 4096
	initialWindowBytes = 1<<16 - 1
	maxWindowBytes     = 1<<31 - 1

	maxStreamID = 1<<31 - 1

	readBufferBytes = 16 << 10
	// headerLimitFactor times Limits.MaxHeaderBytes is decoded in order to answer 431. More closes the connection.
	headerLimitFactor = 4
	// drainPingTimeout limits the wait for the streams that a client started before it learned of a drain.
	drainPingTimeout = time.Second
	// lingerTimeout is how long a client may take to close a connection or a stream that has no further use.
	// Closing it here with unread input would discard the last response.
	lingerTimeout = 250 * time.Millisecond
	// maxRecentResets limits connection.recentResets.
	maxRecentResets = 64
)

var errStreamClosed = errors.New("HTTP/2 stream is closed")

// connection is one client. The goroutine of serve reads its frames.
type connection struct {
	conn          net.Conn
	remoteAddress string
	handler       http.Handler
	limits        Limits
	workers       *workerpool.Pool
	slots         chan struct{}
	pacer         *rate.Limiter
	hasValidToken func(http.Header) bool
	closed        chan struct{}
	// budget is nil until a handler sets it.
	budget atomic.Pointer[budget.Budget]

	// Only the goroutine of serve uses these.
	input  io.Reader
	reader *http2.Framer
	// unstarted has the streams whose handlers wait for the input that has already arrived, so that they
	// find their body complete.
	unstarted []*stream
	// isAuthenticated says that a request has satisfied hasValidToken.
	isAuthenticated bool

	// mutex guards the remaining fields, and those of the streams. outputTaken signals that the pending output has
	// shrunk, or that the connection is closed.
	mutex       sync.Mutex
	outputTaken sync.Cond
	output
	backlog      budget.Backlog
	streams      map[uint32]*stream
	lastStreamID uint32
	// recentResets has the last streams that this side has reset, whose frames may still be on their way.
	recentResets []uint32
	// spareBody is the empty buffer of a request body that has been read.
	spareBody bytes.Buffer
	// receiveWindow is what the client may still send, and unreturnedBytes what has been consumed since
	// the last update of that window.
	receiveWindow, unreturnedBytes int
	sendWindow, initialSendWindow  int64
	// isDrainAnnounced follows the first GOAWAY, and isDraining the second.
	isDrainAnnounced, isDraining, isClosed bool
	idleTimer                              *time.Timer
	// idleStreamID is lastStreamID when idleTimer was set.
	idleStreamID uint32
}

func newConnection(server *Server, conn net.Conn, input io.Reader, handler http.Handler) *connection {
	limits := server.Limits
	c := &connection{
		conn: conn, remoteAddress: conn.RemoteAddr().String(), handler: handler, limits: limits,
		workers: &server.workers, slots: server.slots, pacer: server.pacer, hasValidToken: server.HasValidToken,
		closed: make(chan struct{}), input: input, streams: map[uint32]*stream{},
		receiveWindow: limits.ReceiveWindowBytes, sendWindow: initialWindowBytes, initialSendWindow: initialWindowBytes,
	}
	c.outputTaken.L, c.backlog.Abort = &c.mutex, c.close
	c.pending, c.spare = &bytes.Buffer{}, &bytes.Buffer{}
	c.writer, c.encoder = http2.NewFramer(&c.output, nil), hpack.NewEncoder(&c.headerBlock)
	_ = c.writer.WriteSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: uint32(limits.MaxStreams)},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: uint32(limits.ReceiveWindowBytes)},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: uint32(limits.MaxHeaderBytes)})
	_ = c.writer.WriteWindowUpdate(0, uint32(limits.ReceiveWindowBytes-initialWindowBytes))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.idleTimer = time.AfterFunc(limits.IdleTimeout, c.drainIfIdle)
	return c
}

func (c *connection) startStreams() {
	for _, s := range c.unstarted {
		c.workers.Start(s)
	}
	clear(c.unstarted)
	c.unstarted = c.unstarted[:0]
}

// Read is the input of the frame reader. It first does the work that the frames so far have caused.
func (c *connection) Read(buffer []byte) (int, error) {
	c.startStreams()
	c.mutex.Lock()
	c.flush()
	for c.pending.Len() > maxPendingBytes && !c.isClosed {
		c.outputTaken.Wait()
	}
	c.mutex.Unlock()
	return c.input.Read(buffer)
}

func (c *connection) serve() {
	input := bufio.NewReaderSize(c, readBufferBytes)
	c.reader = http2.NewFramer(nil, input)
	c.reader.SetMaxReadFrameSize(maxFrameBytes)
	c.reader.SetReuseFrames()
	c.reader.ReadMetaHeaders = hpack.NewDecoder(headerTableBytes, nil)
	c.reader.MaxHeaderListSize = uint32(headerLimitFactor * c.limits.MaxHeaderBytes)

	handshakeTimer := time.AfterFunc(c.limits.HandshakeTimeout, c.close)
	err := c.receivePreface(input)
	handshakeTimer.Stop()
	for err == nil {
		err = c.receiveFrame()
	}
	for _, s := range c.unstarted {
		s.releaseSlot()
	}
	if errors.Is(err, http2.ErrFrameTooLarge) {
		err = http2.ConnectionError(http2.ErrCodeFrameSize)
	}
	if code, ok := errors.AsType[http2.ConnectionError](err); ok {
		c.mutex.Lock()
		_ = c.writer.WriteGoAway(c.lastStreamID, http2.ErrCode(code), nil)
		c.flush()
		c.mutex.Unlock()
	}
}

func (c *connection) receivePreface(input io.Reader) error {
	preface := make([]byte, len(http2.ClientPreface))
	if _, err := io.ReadFull(input, preface); err != nil {
		return err
	}
	if string(preface) != http2.ClientPreface {
		return errProtocol
	}
	frame, err := c.reader.ReadFrame()
	if err != nil {
		return err
	}
	if settings, ok := frame.(*http2.SettingsFrame); ok && !settings.IsAck() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return c.handleSettings(settings)
	}
	return errProtocol
}

// drainPing is the data of the ping that follows the first GOAWAY.
var drainPing = [8]byte{'d', 'r', 'a', 'i', 'n'}

// beginDrain tells the client to start no further stream. Those that are on their way are still served, as
// section 6.8 of RFC 9113 recommends.
func (c *connection) beginDrain() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isDrainAnnounced {
		return
	}
	c.isDrainAnnounced = true
	_, _ = c.writer.WriteGoAway(maxStreamID, http2.ErrCodeNo, nil), c.writer.WritePing(false, drainPing)
	time.AfterFunc(drainPingTimeout, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.refuseFurtherStreams()
		c.flush()
	})
	c.flush()
}

func (c *connection) refuseFurtherStreams() {
	if !c.isDraining {
		c.isDraining = true
		_ = c.writer.WriteGoAway(c.lastStreamID, http2.ErrCodeNo, nil)
	}
}

// lingerIfDrained starts the timeout of a draining connection that has sent everything.
func (c *connection) lingerIfDrained() {
	if c.isDraining && len(c.streams) == 0 {
		_ = c.conn.SetReadDeadline(time.Now().Add(lingerTimeout))
	}
}

func (c *connection) drainIfIdle() {
	c.mutex.Lock()
	isIdle := len(c.streams) == 0 && c.idleStreamID == c.lastStreamID
	c.idleStreamID = c.lastStreamID
	if !c.isClosed {
		c.idleTimer.Reset(c.limits.IdleTimeout)
	}
	c.mutex.Unlock()
	if isIdle {
		c.beginDrain()
	}
}

func (c *connection) close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closeLocked()
}

func (c *connection) closeLocked() {
	if c.isClosed {
		return
	}
	c.isClosed = true
	c.idleTimer.Stop()
	for _, s := range c.streams {
		s.abort()
	}
	c.chargeBuffers()
	c.outputTaken.Signal()
	// Closing a TLS connection writes an alert, which can block. HTTP/2 delimits its messages without it.
	conn := c.conn
	if secured, ok := conn.(*tls.Conn); ok {
		conn = secured.NetConn()
	}
	_ = conn.Close()
	close(c.closed)
}

// waitForChange waits on s.changed. It returns false instead if deadline, which may be zero, has passed.
func (s *stream) waitForChange(deadline time.Time) bool {
	c := s.connection
	c.chargeBuffers()
	if !deadline.IsZero() {
		timeout := time.Until(deadline)
		if timeout <= 0 {
			return false
		}
		defer time.AfterFunc(timeout, func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			s.changed.Broadcast()
		}).Stop()
	}
	s.changed.Wait()
	return true
}
