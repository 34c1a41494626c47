package frontend

import (
	"time"

	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// MaxConcurrentCalls is per method, so that a flood of commits cannot exclude outcome queries.
	MaxConcurrentCalls = 4096
	// MaxFirstCalls is the part of them that may be the first of a transaction, which has no read version.
	// Those wait for admission under overload, and must not exclude the transactions that have begun.
	MaxFirstCalls = MaxConcurrentCalls * 3 / 4
	// AdmissionTimeout refuses such a call before its client takes 500 ms of silence for a failed node.
	AdmissionTimeout = 400 * time.Millisecond
	// MaxRequestBytes holds the largest valid request, a read of 10,000 keys of 1 KiB, in base64.
	MaxRequestBytes = 16 << 20
	// MaxBufferedBytes limits the request and response bytes of all calls in progress.
	MaxBufferedBytes = 128 << 20
	// The first UnchargedBytes of each call do not count, so large calls cannot starve small ones.
	UnchargedBytes = 16 << 10
)

// ErrRequestTooLarge answers a request of more than MaxRequestBytes.
var ErrRequestTooLarge = txn.ErrInvalidArgument.Withf(
	"request exceeds the limit of %d bytes; a transaction is limited to %d bytes of keys and values",
	MaxRequestBytes, txn.MaxTransactionBytes)

var errBuffersFull = txn.ErrOverloaded.Withf(
	"node is buffering its limit of %d bytes of requests and responses", MaxBufferedBytes)

// Charge counts the request and response bytes of one call against MaxBufferedBytes. It is not safe
// for concurrent use.
type Charge struct {
	gateway *Gateway
	// Bytes is the sum of the counts given to Add.
	Bytes int64
}

// NewCharge returns an empty Charge. The caller calls Release when the response has been sent.
func (g *Gateway) NewCharge() Charge { return Charge{gateway: g} }

// GetBufferedBytes returns the sum of all charges.
func (g *Gateway) GetBufferedBytes() int64 { return g.bufferedBytes.Load() }

func (c *Charge) getChargedBytes() int64 { return max(0, c.Bytes-UnchargedBytes) }

// Add counts count more bytes. It returns txn.ErrOverloaded if they exceed the limit. That error says
// "not enqueued", so it must not replace the outcome of a commit.
func (c *Charge) Add(count int) error {
	previous := c.getChargedBytes()
	c.Bytes += int64(count)
	increase := c.getChargedBytes() - previous
	if increase > 0 && c.gateway.bufferedBytes.Add(increase) > MaxBufferedBytes {
		return errBuffersFull
	}
	return nil
}

// Release empties c, which can then be used again.
func (c *Charge) Release() {
	if charged := c.getChargedBytes(); charged > 0 {
		c.gateway.bufferedBytes.Add(-charged)
	}
	c.Bytes = 0
}
