package resp

import (
	"net"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/txn"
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

var errOutputFull = txn.ErrOverloaded.Withf("connection has its limit of %d bytes of unread replies", maxOutputBytes)

// output sends the replies of one connection. Replies that arrive during a write share the next one.
type output struct {
	conn    net.Conn
	raw     wire.RawIO
	gateway *frontend.Gateway

	mutex sync.Mutex
	// written is signaled after each write.
	written        sync.Cond
	pending, spare []byte
	// charge covers pending and the write in progress. chargeErr is the result of its last increase.
	charge    frontend.Charge
	chargeErr error
	isWriting bool
	isFailed  bool
}

func newOutput(conn net.Conn, gateway *frontend.Gateway) *output {
	o := &output{conn: conn, raw: wire.NewRawIO(conn), gateway: gateway, charge: gateway.NewCharge()}
	o.written.L = &o.mutex
	return o
}

// send writes replies, or copies them for a later write. It never waits for the client. With isBusy,
// other goroutines are likely to have replies too, and get a chance to share the system call.
func (o *output) send(replies []byte, isBusy bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.isFailed || len(replies) == 0 {
		return
	}
	o.pending, o.chargeErr = append(o.pending, replies...), o.charge.Add(len(replies))
	if o.isWriting {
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

// checkSpace returns txn.ErrOverloaded if the reply to a read, of byteCount bytes, should be refused.
func (o *output) checkSpace(byteCount int) error {
	if byteCount <= frontend.UnchargedBytes {
		return nil
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.charge.Bytes > maxOutputBytes {
		return errOutputFull
	}
	return checkBufferSpace(o.gateway, byteCount)
}

// writePending empties pending, with the mutex held except during writes. Unless it may block, it
// leaves what the kernel does not accept at once to a new goroutine.
func (o *output) writePending(mayBlock bool) {
	for len(o.pending) > 0 {
		data := o.pending
		o.pending, o.spare = o.spare, nil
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
	if err != nil {
		o.isFailed, o.pending = true, nil
	}
	if cap(data) <= maxReusedBytes {
		o.spare = data[:0]
	}
	o.charge.Release()
	o.chargeErr = o.charge.Add(len(o.pending))
	o.written.Broadcast()
}

func (o *output) writeAll(data []byte) error {
	for part := range slices.Chunk(data, maxWriteBytes) {
		_ = o.conn.SetWriteDeadline(time.Now().Add(writeStallTimeout))
		if _, err := o.conn.Write(part); err != nil {
			_ = o.conn.Close()
			return err
		}
	}
	return nil
}

// waitUntilBelow waits until at most limitBytes are unsent and the node's buffers are not full. It
// reports whether the connection is still usable.
func (o *output) waitUntilBelow(limitBytes int64) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.charge.Bytes > frontend.UnchargedBytes {
		// A client that is still sending its pipeline has not stalled.
		_ = o.conn.SetWriteDeadline(time.Now().Add(writeStallTimeout))
	}
	for o.charge.Bytes > limitBytes || o.chargeErr != nil {
		o.written.Wait()
	}
	return !o.isFailed
}

// checkBufferSpace returns txn.ErrOverloaded unless the node can buffer a reply of byteCount bytes.
func checkBufferSpace(gateway *frontend.Gateway, byteCount int) error {
	charge := gateway.NewCharge()
	defer charge.Release()
	return charge.Add(byteCount)
}
