// Package frames is the protocol of seqkv.Dial: the messages of seqkv.v1.KVService in the frames of
// package wire, on a connection to the API port that HTTP/1.1 has upgraded. It costs one packet in each
// direction per call, or less. See journal/network-api.md.
//
// A request has the type wire.FirstServiceType plus its frontend.Method. Its answer has the same request
// ID and the type wire.TypeReply or wire.TypeError. Answers come in any order.
package frames

import (
	"runtime"
	"sync/atomic"

	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// Path is where a node accepts the upgrade.
	Path = "/seqkv.frames"
	// protocolName is the value of the Upgrade header.
	protocolName = "seqkv-frames/1"
	// serviceName labels the metrics of package wire.
	serviceName = "api"
	// MaxRequestBytes limits a request, so that it delays no other one. Larger ones use gRPC.
	MaxRequestBytes = 64 << 10
)

// coalescer makes the goroutines that write to a connection at about the same time share a system call.
type coalescer struct {
	// callCount is the number of calls in progress on the connection.
	callCount  atomic.Int32
	isYielding atomic.Bool
}

// flush sends the frames written to conn so far, or leaves them to a goroutine that is about to.
func (c *coalescer) flush(conn *wire.Conn) {
	if c.callCount.Load() >= minCoalescedCalls {
		if c.isYielding.Swap(true) {
			return
		}
		runtime.Gosched()
		c.isYielding.Store(false)
	}
	conn.Flush()
}

// minCoalescedCalls is the concurrency from which other goroutines are likely to be about to write.
const minCoalescedCalls = 4
