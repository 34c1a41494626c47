package resp

import (
	"crypto/tls"
	"net"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/budget"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// maxOutputBytes is the unsent output at which a connection stops reading. Stock clients send a
	// whole pipeline before they read, so the socket's buffers alone would deadlock them.
	maxOutputBytes = 64 << 20
	// writeStallTimeout closes a connection that accepts less than maxWriteBytes and sends nothing.
	writeStallTimeout = 10 * time.Second
	maxWriteBytes     = 256 << 10
	// maxReusedBytes is the capacity of the largest buffer that is kept for the next replies.
	maxReusedBytes = 16 << 10
)

// output sends the replies of one connection. Replies that arrive during a write share the next one.
type output struct {
	conn net.Conn
	raw  wire.RawIO

	mutex sync.Mutex
	// written is signaled after each write.
	written sync.Cond
	// pending has the buffers for the next write. Small replies share one, and a large one is not copied.
	pending [][]byte
	spare   []byte
	// unsentBytes is the size of pending and of the write in progress. backlog charges it to budget.
	unsentBytes int
	budget      *budget.Budget
	backlog     budget.Backlog
	isWriting   bool
	isFailed    bool
}

func newOutput(conn net.Conn, initial *budget.Budget) *output {
	o := &output{conn: conn, raw: wire.NewRawIO(conn), budget: initial}
	o.written.L = &o.mutex
	o.backlog.Abort = func() {
		// Closing a TLS connection writes an alert, which can block.
		if secured, ok := conn.(*tls.Conn); ok {
			_ = secured.NetConn().Close()
		}
		_ = conn.Close()
	}
	return o
}

func (o *output) setBudget(selected *budget.Budget) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.budget = selected
}

// addReplies moves the data of replies to pending.
func (o *output) addReplies(replies *encoder) {
	data, lastIndex := replies.data, len(o.pending)-1
	switch {
	case len(data) > maxReusedBytes:
		o.pending = append(o.pending, data)
	case lastIndex >= 0 && len(o.pending[lastIndex]) < maxWriteBytes:
		o.pending[lastIndex] = append(o.pending[lastIndex], data...)
	default:
		o.pending, o.spare = append(o.pending, append(o.spare, data...)), nil
	}
	o.unsentBytes += len(data)
	o.backlog.Take(&replies.charge, o.budget, o.unsentBytes)
}

// send empties replies, and writes them now or later. It never waits for the client. With isBusy,
// other goroutines are likely to have replies too, and get a chance to share the system call.
func (o *output) send(replies *encoder, isBusy bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !o.isFailed && len(replies.data) > 0 {
		o.addReplies(replies)
	}
	replies.charge.Release()
	if replies.data = replies.data[:0]; cap(replies.data) > maxReusedBytes {
		replies.data = nil
	}
	if o.isWriting || len(o.pending) == 0 {
		return
	}
	o.isWriting = true
	if isBusy {
		o.mutex.Unlock()
		runtime.Gosched()
		o.mutex.Lock()
	}
	o.writePending(false)
}

// writePending empties pending, with the mutex held except during writes. Unless it may block, it
// leaves what the kernel does not accept at once to a new goroutine.
func (o *output) writePending(mayBlock bool) {
	for len(o.pending) > 0 {
		data := o.pending[0]
		o.pending = slices.Delete(o.pending, 0, 1)
		o.mutex.Unlock()
		unsent := data[o.raw.WriteNonblocking(data):]
		if len(unsent) > 0 && !mayBlock {
			go func() {
				o.finishWrite(data, o.writeAll(unsent))
				o.writePending(true)
				o.mutex.Unlock()
			}()
			o.mutex.Lock()
			return
		}
		o.finishWrite(data, o.writeAll(unsent))
	}
	o.isWriting = false
}

// finishWrite locks the mutex and releases data, whose write ended with err.
func (o *output) finishWrite(data []byte, err error) {
	o.mutex.Lock()
	o.unsentBytes -= len(data)
	if err != nil {
		o.isFailed, o.pending, o.unsentBytes = true, nil, 0
	}
	if cap(data) <= maxReusedBytes {
		o.spare = data[:0]
	}
	o.backlog.Set(o.budget, o.unsentBytes)
	o.written.Broadcast()
}

func (o *output) writeAll(data []byte) error {
	for part := range slices.Chunk(data, maxWriteBytes) {
		_ = o.conn.SetWriteDeadline(time.Now().Add(writeStallTimeout))
		if _, err := o.conn.Write(part); err != nil {
			_ = o.conn.Close()
			return err
		}
		o.mutex.Lock()
		o.backlog.RecordProgress()
		o.mutex.Unlock()
	}
	return nil
}

// waitUntilBelow waits until at most limitBytes are unsent. It reports whether the connection is still usable.
func (o *output) waitUntilBelow(limitBytes int) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.unsentBytes > maxReusedBytes {
		// A client that is still sending its pipeline has not stalled.
		_ = o.conn.SetWriteDeadline(time.Now().Add(writeStallTimeout))
	}
	for o.unsentBytes > limitBytes {
		o.written.Wait()
	}
	return !o.isFailed
}
