package h2

import (
	"bytes"
	"net/http"
	"runtime"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// maxPendingBytes is the unsent output of a connection above which its handlers and its reader wait.
	maxPendingBytes = 128 << 10
	// maxRetainedBytes is the largest output buffer that a connection keeps for reuse.
	maxRetainedBytes = 32 << 10
	// minCoalescedStreams is the concurrency from which other handlers are likely to be about to write.
	minCoalescedStreams = 4
)

// output is the frames that a connection has yet to send. Writing to it does not fail or block.
type output struct {
	writer      *http2.Framer
	encoder     *hpack.Encoder
	headerBlock bytes.Buffer
	// spare is nil while a goroutine is flushing.
	pending, spare *bytes.Buffer
	// flushingBytes is the size of the write in progress.
	flushingBytes int
	isYielding    bool
}

func (o *output) Write(data []byte) (int, error) { return o.pending.Write(data) }

// addField adds a field to the next header block.
func (o *output) addField(name, value string) {
	_ = o.encoder.WriteField(hpack.HeaderField{Name: name, Value: value})
}

// addHeader adds the values of an entry of an http.Header.
func (o *output) addHeader(name string, values []string) {
	for _, value := range values {
		if !connectionHeaders[http.CanonicalHeaderKey(name)] {
			o.addField(strings.ToLower(name), value)
		}
	}
}

// writeHeaderBlock writes the fields added since its last call.
func (o *output) writeHeaderBlock(streamID uint32, endsStream bool) {
	fragment := o.headerBlock.Next(maxFrameBytes)
	_ = o.writer.WriteHeaders(http2.HeadersFrameParam{
		StreamID: streamID, BlockFragment: fragment, EndStream: endsStream, EndHeaders: o.headerBlock.Len() == 0,
	})
	for o.headerBlock.Len() > 0 {
		fragment = o.headerBlock.Next(maxFrameBytes)
		_ = o.writer.WriteContinuation(streamID, o.headerBlock.Len() == 0, fragment)
	}
	o.headerBlock.Reset()
}

// flush sends the pending frames, unless another goroutine is flushing and therefore sends them. It
// releases c.mutex meanwhile.
func (c *connection) flush() {
	c.chargeBuffers()
	if c.spare == nil {
		return
	}
	for c.pending.Len() > 0 {
		data := c.pending
		c.pending, c.spare, c.flushingBytes = c.spare, nil, data.Len()
		if data.Len() > maxPendingBytes {
			c.outputTaken.Signal()
			c.wakeWriters()
		}
		c.mutex.Unlock()
		_ = c.conn.SetWriteDeadline(time.Now().Add(c.limits.WriteStallTimeout))
		_, err := c.conn.Write(data.Bytes())
		// TLS also writes while it reads.
		_ = c.conn.SetWriteDeadline(time.Time{})
		c.mutex.Lock()
		if err != nil {
			c.closeLocked()
		}
		data.Reset()
		if data.Cap() > maxRetainedBytes && c.pending.Len() == 0 {
			data = &bytes.Buffer{}
		}
		c.spare, c.flushingBytes = data, 0
		c.chargeBuffers()
	}
	c.lingerIfDrained()
}

// flushShared is flush after the handlers that can run have added their frames.
func (c *connection) flushShared() {
	if len(c.streams) >= minCoalescedStreams {
		if c.isYielding {
			return
		}
		c.isYielding = true
		c.mutex.Unlock()
		runtime.Gosched()
		c.mutex.Lock()
		c.isYielding = false
	}
	c.flush()
}
