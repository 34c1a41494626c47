package wire

import (
	"context"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/lane"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
)

// A large frame can travel in fragments between which other frames pass. The
// receiver acknowledges each fragment, so the sender's window also covers the queues of the kernel and
// of the network. See package lane.

// largeLane is the state of the fragments of one connection, in both directions.
type largeLane struct {
	// turn admits one outgoing frame at a time, in arrival order.
	turn     chan struct{}
	window   lane.Window
	activity *lane.Activity
	// progressCount counts the received fragments and acknowledgements.
	progressCount atomic.Uint64

	// gate and partial belong to the receiving goroutine. partial is the incoming frame so far.
	gate    *lane.Gate
	partial []byte

	mutex          sync.Mutex
	unacknowledged []lane.Fragment
	// reservations are by the request ID of their frame.
	reservations map[uint64]*reservation
}

// reservation is a slot of a gate for one request.
type reservation struct {
	release     func()
	markArrived context.CancelFunc
}

// SetGate makes the large requests of the peer wait for gate. Call it before Receive.
func (c *Conn) SetGate(gate *lane.Gate) { c.large.gate = gate }

// Release frees the slot of the connection's gate that the request f holds, if any. Its handler calls
// this once it no longer holds the bytes of f.
func (f Frame) Release() {
	if f.reservation != nil {
		f.reservation.release()
	}
}

// SendLarge sends a frame that later frames may pass. It blocks until the last fragment is sent or the
// connection has closed.
func (c *Conn) SendLarge(frame Frame, message Message) {
	frame.Version = c.Version
	c.sendFragments(AppendFrame(nil, frame, message))
}

func (c *Conn) sendFragments(encoded []byte) {
	l := &c.large
	// The holder of the turn returns when the connection closes.
	l.turn <- struct{}{}
	defer func() { <-l.turn }()
	l.activity.AddSenders(1)
	defer l.activity.AddSenders(-1)
	for len(encoded) > 0 {
		size := min(len(encoded), l.window.GetFragmentBytes())
		fragment, err := l.window.Reserve(c.ctx, size, l.activity)
		if err != nil {
			return
		}
		l.mutex.Lock()
		l.unacknowledged = append(l.unacknowledged, fragment)
		l.mutex.Unlock()
		c.Send(Frame{Type: TypeFragment, Body: encoded[:size]}, nil)
		encoded = encoded[size:]
	}
}

// WatchStall calls onStall if the large frames of c stop moving before ctx ends. It blocks until either.
func (c *Conn) WatchStall(ctx context.Context, onStall func()) {
	for {
		progressCount := c.large.progressCount.Load()
		select {
		case <-ctx.Done():
			return
		case <-c.ctx.Done():
		case <-time.After(timing.StallTimeout):
		}
		if c.large.progressCount.Load() == progressCount {
			onStall()
			return
		}
	}
}

// receiveAcknowledgement handles a frame of TypeAcknowledgement.
func (l *largeLane) receiveAcknowledgement() error {
	l.progressCount.Add(1)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.unacknowledged) == 0 {
		return txn.ErrMalformed.Withf("peer acknowledged a fragment that was not sent")
	}
	l.window.Acknowledge(l.unacknowledged[0])
	l.unacknowledged = l.unacknowledged[1:]
	return nil
}

// receiveFragment returns the frame that fragment completes, if any.
func (l *largeLane) receiveFragment(fragment []byte) (frame Frame, isComplete bool, err error) {
	l.progressCount.Add(1)
	header := l.partial
	if header == nil {
		header = fragment
	}
	if len(header) < headerBytes {
		return frame, false, txn.ErrMalformed.Withf("first fragment has %d bytes, less than a header", len(header))
	}
	_, length, _, err := decodeHeader(header, MaxFrameBytes)
	if err != nil {
		return frame, false, err
	}
	length += headerBytes
	if len(l.partial)+len(fragment) > cap(l.partial) {
		l.partial = growBuffer(l.partial, length)
	}
	l.partial = append(l.partial, fragment...)
	if len(l.partial) < length {
		return frame, false, nil
	}
	frame, err = decodeFrame(l.partial)
	l.partial = nil
	l.mutex.Lock()
	defer l.mutex.Unlock()
	frame.reservation = l.reservations[frame.RequestID]
	if frame.reservation != nil {
		frame.reservation.markArrived()
	}
	return frame, true, err
}

// encodeReservation returns the body of TypeReserve.
func encodeReservation(requestID uint64, byteCount int) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(nil, requestID), uint64(byteCount))
}

// serveReservation answers request, which has TypeReserve, once the gate has a slot, and holds that.
func (c *Conn) serveReservation(request Frame, gate *lane.Gate) {
	body := txn.NewReader(request.Body)
	requestID, byteCount := body.ReadUvarint(), body.ReadUvarint()
	if gate == nil {
		c.Reply(request, nil, nil)
		return
	}
	waiting, stopWaiting := context.WithTimeout(c.ctx, timing.AttemptTimeout)
	defer stopWaiting()
	release, err := gate.Acquire(waiting, int(min(byteCount, MaxFrameBytes)))
	if err != nil {
		c.Reply(request, nil, err)
		return
	}
	defer release()
	held, cancel := context.WithTimeout(context.Background(), timing.CallTimeout)
	transfer, markArrived := context.WithCancel(held)
	c.large.setReservation(requestID, &reservation{release: cancel, markArrived: markArrived})
	defer c.large.setReservation(requestID, nil)
	c.Reply(request, nil, nil)
	c.WatchStall(transfer, cancel)
	<-held.Done()
}

// setReservation deletes the reservation of requestID if held is nil.
func (l *largeLane) setReservation(requestID uint64, held *reservation) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if held == nil {
		delete(l.reservations, requestID)
	} else {
		l.reservations[requestID] = held
	}
}

// StartLarge is Start for a request of more than lane.MaxSmallBytes, which later requests may pass. The
// request waits for the peer's gate, and ends with txn.ErrOverloaded, unsent, if that refuses it.
func (c *Caller) StartLarge(frame Frame, message Message, done func(Frame, error)) uint64 {
	frame.RequestID, frame.Version = c.ExpectReply(done), c.Version
	if frame.RequestID == 0 {
		return 0
	}
	// The caller may reuse the message once the call has ended, and that can precede the last fragment.
	encoded, requestID := AppendFrame(nil, frame, message), frame.RequestID
	c.Start(Frame{Type: TypeReserve, Body: encodeReservation(requestID, len(encoded))}, nil, func(_ Frame, err error) {
		if err == nil {
			go c.sendFragments(encoded)
		} else if done := c.Forget(requestID); done != nil {
			done(Frame{}, err)
		}
	})
	return requestID
}
