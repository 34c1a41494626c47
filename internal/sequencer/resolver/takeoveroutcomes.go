package resolver

import (
	"bytes"
	"time"

	"github.com/seqkv/seqkv/internal/txn"
)

// The verdicts for the backlog of a failover are late, so nodes resend thousands of entries that the new holder has just
// decided. Their outcomes are too many for the log's recent writes, and a read would wait for storage, which has the same
// backlog. So a holder keeps its first outcomes. See journal/stalls-with-many-stores.md.

const (
	// takeoverOutcomeDuration is the time after its first batch for which a holder keeps them.
	takeoverOutcomeDuration = 2 * time.Second
	// minBacklogOutcomes is the smallest batch whose outcomes are kept. Reads cope with the resends of smaller ones.
	minBacklogOutcomes = 16
	// takeoverOutcomeOverhead is the memory of one outcome beside its record.
	takeoverOutcomeOverhead = 64
)

// takeoverOutcomes has some outcomes of acknowledged batches, in up to Limits.CacheBytes.
type takeoverOutcomes struct {
	byID      map[txn.ID]txn.Record
	byteCount int
	// endTime is the monotonic time from which it stays empty.
	endTime time.Duration
}

// keepOutcomes is called for each acknowledged batch.
func (r *Resolver) keepOutcomes(b *Batch) {
	kept := &r.takeoverOutcomes
	if r.now >= kept.endTime {
		kept.byID = nil
		return
	}
	if len(b.outcomes) < minBacklogOutcomes {
		return
	}
	for _, record := range b.outcomes {
		if kept.byteCount += len(record) + takeoverOutcomeOverhead; kept.byteCount > r.limits.CacheBytes {
			return
		}
		kept.byID[record.ID()] = bytes.Clone(record)
	}
}
