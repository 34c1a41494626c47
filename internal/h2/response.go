package h2

import (
	"cmp"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2"
)

// response is the state of a stream that only its handler uses.
type response struct {
	header http.Header
	// status is 0 unless WriteHeader was called.
	status     int
	hasHeaders bool
	// trailerNames is what the header Trailer declared.
	trailerNames []string
}

// Header implements http.ResponseWriter.
func (s *stream) Header() http.Header {
	if s.header == nil {
		s.header = http.Header{}
	}
	return s.header
}

// WriteHeader implements http.ResponseWriter. Like Write, it sends nothing by itself.
func (s *stream) WriteHeader(status int) { s.status = cmp.Or(s.status, status) }

// waitUntilWritable returns the positive number of body bytes that the next frame can have. After an error s is
// aborted.
func (s *stream) waitUntilWritable() (int, error) {
	c := s.connection
	for !s.isAborted {
		count := max(0, min(s.sendWindow, c.sendWindow, maxFrameBytes))
		switch {
		case count > 0 && c.pending.Len() <= maxPendingBytes:
			return int(count), nil
		case c.pending.Len() > 0 && c.spare != nil:
			s.flush()
		case !s.waitForChange(s.writeDeadline):
			s.reset(http2.ErrCodeCancel)
			return 0, os.ErrDeadlineExceeded
		}
	}
	return 0, errStreamClosed
}

// wakeWriters follows a change of the capacity of c. It skips the streams whose own window is empty.
func (c *connection) wakeWriters() {
	for _, s := range c.streams {
		if s.sendWindow > 0 {
			s.changed.Broadcast()
		}
	}
}

func (s *stream) reset(code http2.ErrCode) {
	if !s.isAborted {
		s.connection.writeReset(s.id, code)
		s.abort()
	}
}

func (c *connection) writeReset(id uint32, code http2.ErrCode) {
	_ = c.writer.WriteRSTStream(id, code)
	if len(c.recentResets) == maxRecentResets {
		c.recentResets = slices.Delete(c.recentResets, 0, 1)
	}
	c.recentResets = append(c.recentResets, id)
}

// writeHeaders does not wait, so a stream ends with its handler. The reader starts no stream while the output is full.
func (s *stream) writeHeaders() {
	if !s.hasHeaders && !s.isAborted {
		s.addHeaders()
		s.connection.writeHeaderBlock(s.id, false)
	}
}

// addHeaders adds the status and the headers to the next header block.
func (s *stream) addHeaders() {
	s.hasHeaders = true
	c, statusText := s.connection, "200"
	if s.status != 0 && s.status != http.StatusOK {
		statusText = strconv.Itoa(s.status)
	}
	c.addField(":status", statusText)
	for _, names := range s.header["Trailer"] {
		for name := range strings.SplitSeq(names, ",") {
			s.trailerNames = append(s.trailerNames, http.CanonicalHeaderKey(strings.TrimSpace(name)))
		}
	}
	for name, values := range s.header {
		if name != "Trailer" && !strings.HasPrefix(name, http.TrailerPrefix) && !slices.Contains(s.trailerNames, name) {
			c.addHeader(name, values)
		}
	}
}

// Write implements http.ResponseWriter. It blocks while flow control or a slow client leaves no capacity.
func (s *stream) Write(data []byte) (int, error) {
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s.writeHeaders()
	for offset := 0; offset < len(data) && s.request.Method != http.MethodHead; {
		count, err := s.waitUntilWritable()
		if err != nil {
			return offset, err
		}
		count = min(count, len(data)-offset)
		_ = c.writer.WriteData(s.id, false, data[offset:offset+count])
		s.sendWindow, c.sendWindow, offset = s.sendWindow-int64(count), c.sendWindow-int64(count), offset+count
	}
	return len(data), nil
}

// Flush implements http.Flusher.
func (s *stream) Flush() {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	s.writeHeaders()
	s.flush()
}

func (s *stream) flush() {
	s.isFlushing = true
	s.connection.flush()
	s.isFlushing = false
}

// finish ends s after its handler has returned or panicked.
func (s *stream) finish(hasPanicked bool) {
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if hasPanicked {
		s.reset(http2.ErrCodeInternal)
	}
	if !s.isAborted {
		if !s.hasHeaders {
			// A response without a body is one header block, which gRPC calls Trailers-Only.
			s.addHeaders()
		}
		s.writeTrailers()
	}
	delete(c.streams, s.id)
	if !s.hasRequestEnded && !s.isAborted {
		s.discardRequest()
	}
	s.abort()
	c.flushShared()
}

// discardRequest replaces s, which has been answered, by a stream without a handler, headers or a buffer. That checks
// the rest of the request, and is reset unless the request ends within lingerTimeout.
func (s *stream) discardRequest() {
	c := s.connection
	discarding := &stream{
		connection: c, id: s.id, isDiscarding: true, expectedBytes: s.expectedBytes, sendWindow: s.sendWindow,
	}
	timer := time.AfterFunc(lingerTimeout, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		discarding.reset(http2.ErrCodeNo)
		c.flush()
	})
	discarding.cancel = func() {
		timer.Stop()
		delete(c.streams, discarding.id)
	}
	c.streams[s.id] = discarding
}

func (s *stream) writeTrailers() {
	c := s.connection
	for _, name := range s.trailerNames {
		c.addHeader(name, s.header[name])
	}
	for key, values := range s.header {
		if name, ok := strings.CutPrefix(key, http.TrailerPrefix); ok {
			c.addHeader(name, values)
		}
	}
	if c.headerBlock.Len() == 0 {
		_ = c.writer.WriteData(s.id, true, nil)
	} else {
		c.writeHeaderBlock(s.id, true)
	}
}
