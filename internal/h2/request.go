package h2

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"runtime/debug"
	"strconv"
	"sync"
	"time"

	"golang.org/x/net/http2"
)

// fieldOverheadBytes is the memory of an entry of an http.Header besides its size in HPACK.
const fieldOverheadBytes = 64

// connectionHeaders belong to HTTP/1 and must not occur in HTTP/2.
var connectionHeaders = map[string]bool{
	"Connection": true, "Keep-Alive": true, "Proxy-Connection": true, "Transfer-Encoding": true, "Upgrade": true,
}

// commonHeaders has the canonical form of the names that gRPC clients send, which saves an allocation each.
var commonHeaders = map[string]string{
	"authorization": "Authorization", "content-type": "Content-Type", "grpc-accept-encoding": "Grpc-Accept-Encoding",
	"grpc-timeout": "Grpc-Timeout", "te": "Te", "user-agent": "User-Agent",
}

// stream is one request with its response. It is the http.ResponseWriter of its handler.
type stream struct {
	connection *connection
	id         uint32
	request    *http.Request
	cancel     context.CancelFunc
	// isHeaderTooLarge says that the request exceeds Limits.MaxHeaderBytes.
	isHeaderTooLarge bool
	headerBytes      int
	// isDiscarding marks the stream of discardRequest.
	isDiscarding bool
	// hasSlot says that the stream counts toward maxUnadmittedStreams.
	hasSlot bool
	response

	// connection.mutex guards the remaining fields.
	body bytes.Buffer
	// changed signals every change that the handler can wait for.
	changed sync.Cond
	// expectedBytes is what Content-Length still promises, or negative without that header.
	expectedBytes   int64
	unreturnedBytes int
	hasRequestEnded bool
	// isAborted says that nothing more is sent or received.
	isAborted bool
	// isFlushing says that the handler is writing to the socket.
	isFlushing                  bool
	sendWindow                  int64
	readDeadline, writeDeadline time.Time
}

// newStream returns nil if frame is not a well-formed request.
func newStream(c *connection, frame *http2.MetaHeadersFrame) *stream {
	request := http.Request{
		Method:        frame.PseudoValue("method"),
		RequestURI:    frame.PseudoValue("path"),
		Host:          frame.PseudoValue("authority"),
		Proto:         "HTTP/2.0",
		ProtoMajor:    2,
		RemoteAddr:    c.remoteAddress,
		ContentLength: -1,
	}
	listBytes := 0
	for _, field := range frame.Fields {
		listBytes += int(field.Size())
	}
	isTooLarge := frame.Truncated || listBytes > c.limits.MaxHeaderBytes
	var err error
	if request.URL, err = url.ParseRequestURI(request.RequestURI); !isTooLarge &&
		(err != nil || request.Method == "" || frame.PseudoValue("scheme") == "" || frame.PseudoValue("status") != "") {
		return nil
	}
	fields := frame.RegularFields()
	if isTooLarge {
		fields = nil
	}
	request.Header = make(http.Header, len(fields))
	values := make([]string, len(fields))
	for index, field := range fields {
		name, ok := commonHeaders[field.Name]
		if !ok {
			name = http.CanonicalHeaderKey(field.Name)
		}
		if !ok && connectionHeaders[name] || name == "Te" && field.Value != "trailers" {
			return nil
		}
		values[index] = field.Value
		if request.Header[name] == nil {
			request.Header[name] = values[index : index+1 : index+1]
		} else {
			request.Header[name] = append(request.Header[name], field.Value)
		}
	}
	if text := request.Header["Content-Length"]; text != nil {
		if request.ContentLength, err = strconv.ParseInt(text[0], 10, 64); err != nil || request.ContentLength < 0 {
			return nil
		}
	}
	if request.Host == "" {
		request.Host = request.Header.Get("Host")
	}
	now := time.Now()
	s := &stream{
		connection: c, id: frame.StreamID, isHeaderTooLarge: isTooLarge, expectedBytes: request.ContentLength,
		sendWindow: c.initialSendWindow, hasSlot: true,
		headerBytes:  listBytes + fieldOverheadBytes*len(fields),
		readDeadline: now.Add(c.limits.RequestTimeout), writeDeadline: now.Add(c.limits.ResponseTimeout),
	}
	s.changed.L = &c.mutex
	ctx, cancel := context.WithCancel(context.Background())
	request.Body = (*requestBody)(s)
	s.request, s.cancel = request.WithContext(ctx), cancel
	return s
}

// Run implements workerpool.Task.
func (s *stream) Run() {
	defer func() {
		cause := recover()
		if cause != nil && cause != http.ErrAbortHandler { //nolint:errorlint // A panic has the value itself.
			slog.Error("HTTP handler panicked", "cause", cause, "stack", debug.Stack())
		}
		s.releaseSlot()
		s.finish(cause != nil)
	}()
	if s.isHeaderTooLarge {
		s.WriteHeader(http.StatusRequestHeaderFieldsTooLarge)
		return
	}
	s.connection.handler.ServeHTTP(s, s.request)
}

func (s *stream) receiveBody(data []byte, isLast bool) error {
	if c := s.connection; s.isDiscarding {
		s.returnWindows(len(data))
	} else {
		if s.body.Cap() == 0 && len(data) > 0 {
			s.body, c.spareBody = c.spareBody, bytes.Buffer{}
		}
		s.body.Write(data)
		s.changed.Broadcast()
	}
	if s.expectedBytes >= 0 {
		s.expectedBytes -= int64(len(data))
		if s.expectedBytes < 0 || isLast && s.expectedBytes > 0 {
			return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeProtocol}
		}
	}
	if s.hasRequestEnded = isLast; isLast && s.isDiscarding {
		s.abort()
	}
	return nil
}

func (s *stream) returnWindows(count int) {
	c := s.connection
	c.returnWindow(0, &c.unreturnedBytes, count)
	if !s.hasRequestEnded && !s.isAborted && !s.isDiscarding {
		c.returnWindow(s.id, &s.unreturnedBytes, count)
	}
}

// abort ends the reads, the writes and the context of s, which may be nil.
func (s *stream) abort() {
	if s == nil || s.isAborted {
		return
	}
	s.isAborted = true
	s.returnWindows(s.body.Len())
	s.body = bytes.Buffer{}
	s.cancel()
	s.changed.Broadcast()
}

// requestBody is the http.Request.Body of a stream.
type requestBody stream

func (b *requestBody) Read(buffer []byte) (int, error) {
	s, c := (*stream)(b), b.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for s.body.Len() == 0 {
		switch {
		case s.isAborted:
			return 0, errStreamClosed
		case s.hasRequestEnded:
			return 0, io.EOF
		case !s.waitForChange(s.readDeadline):
			return 0, os.ErrDeadlineExceeded
		}
	}
	count, _ := s.body.Read(buffer)
	if s.body.Len() == 0 {
		// A stalled stream must not retain a buffer, which can be as large as the window.
		s.body.Reset()
		if s.body.Cap() <= maxRetainedBytes {
			c.spareBody = s.body
		}
		s.body = bytes.Buffer{}
	}
	pendingBytes := c.pending.Len()
	s.returnWindows(count)
	c.chargeBuffers()
	if c.pending.Len() > pendingBytes {
		s.flush()
	}
	return count, nil
}

// Close has no effect. The end of the response discards the rest of the body.
func (b *requestBody) Close() error { return nil }

// SetReadDeadline is called by http.ResponseController.
func (s *stream) SetReadDeadline(deadline time.Time) error {
	return s.setDeadline(&s.readDeadline, deadline)
}

// SetWriteDeadline is called by http.ResponseController. It limits only writes that have to wait.
func (s *stream) SetWriteDeadline(deadline time.Time) error {
	return s.setDeadline(&s.writeDeadline, deadline)
}

func (s *stream) setDeadline(field *time.Time, deadline time.Time) error {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	*field = deadline
	s.changed.Broadcast()
	return nil
}
