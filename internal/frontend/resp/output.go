package resp

import (
	"net"
	"slices"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/txn"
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
	o := &output{conn: conn, gateway: gateway, charge: gateway.NewCharge()}
	o.written.L = &o.mutex
	return o
}

// send copies replies to the output without blocking.
func (o *output) send(replies []byte) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.appendLocked(replies)
}

// sendWithinLimits is send for the reply to a read, which is refused if it is large and memory is short.
func (o *output) sendWithinLimits(reply []byte) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if len(reply) > frontend.UnchargedBytes {
		if o.charge.Bytes > maxOutputBytes {
			return errOutputFull
		}
		if err := checkBufferSpace(o.gateway, len(reply)); err != nil {
			return err
		}
	}
	o.appendLocked(reply)
	return nil
}

func (o *output) appendLocked(replies []byte) {
	if o.isFailed || len(replies) == 0 {
		return
	}
	o.pending, o.chargeErr = append(o.pending, replies...), o.charge.Add(len(replies))
	if !o.isWriting {
		o.isWriting = true
		go o.writePending()
	}
}

func (o *output) writePending() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for len(o.pending) > 0 {
		data := o.pending
		o.pending, o.spare = o.spare, nil
		o.mutex.Unlock()
		err := o.writeAll(data)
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
	o.isWriting = false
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
