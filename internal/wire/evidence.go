package wire

import (
	"sync/atomic"

	"github.com/seqkv/seqkv/internal/pb"
)

// Confirmed is the newest part of its cluster's history that a process has received. From it, a gateway that has
// restarted learns of commits that PostgreSQL has lost. It is safe for concurrent use.
type Confirmed struct {
	record  atomic.Pointer[pb.ConfirmedRecord]
	version atomic.Uint64
}

// ObserveRecord keeps record, which may be nil, if it has the highest position so far.
func (c *Confirmed) ObserveRecord(record *pb.ConfirmedRecord) {
	for known := c.record.Load(); known.GetPosition() < record.GetPosition(); known = c.record.Load() {
		c.record.CompareAndSwap(known, record)
	}
}

// ObserveVersion keeps version if it is the highest so far.
func (c *Confirmed) ObserveVersion(version uint64) {
	for known := c.version.Load(); known < version; known = c.version.Load() {
		c.version.CompareAndSwap(known, version)
	}
}
