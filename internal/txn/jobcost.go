package txn

import (
	"context"
	"math/bits"
	"time"
)

// A job's transaction has background priority or is a bulk write. Its entry has a kind from kindJob on, which tells the
// sequencer its cost. Like the origin, that is not part of the content.

const (
	// MinBulkMutations and MinBulkBytes are the sizes from which a transaction is a bulk write.
	MinBulkMutations = 128
	MinBulkBytes     = 512 << 10

	// The unit of cost is one small mutation. A transaction also costs baseJobCost, and one per jobCostBytes.
	baseJobCost  = 16
	jobCostBytes = 1 << 10

	// kindJob is followed by one kind for each bit length of a cost.
	kindJob      = 0x40
	jobKindCount = 32
)

// GetJobCost returns the work that t causes in the stores, or 0 unless it is a job's. size is its GetSize.
func (t *Transaction) GetJobCost(size int) int {
	if !t.Background && (t.isMerged || !IsBulkWrite(len(t.Mutations), size)) {
		return 0
	}
	return baseJobCost + len(t.Mutations) + size/jobCostBytes
}

// IsBulkWrite reports whether one request with mutationCount mutations and size bytes is a job's.
func IsBulkWrite(mutationCount, size int) bool {
	return mutationCount >= MinBulkMutations || size >= MinBulkBytes
}

// MarkMerged records that t consists of separate requests, none of which is a bulk write.
func MarkMerged(t *Transaction) { t.isMerged = true }

type callerDeadlineKey struct{}

// WithCallerTimeout returns a context that tells when a network caller stops waiting. It does not end at that time.
func WithCallerTimeout(ctx context.Context, timeout time.Duration) context.Context {
	return context.WithValue(ctx, callerDeadlineKey{}, time.Now().Add(timeout))
}

// GetCallerDeadline returns the earlier of the deadline of ctx and that of WithCallerTimeout.
func GetCallerDeadline(ctx context.Context) (deadline time.Time, hasDeadline bool) {
	deadline, hasDeadline = ctx.Deadline()
	if remote, isSet := ctx.Value(callerDeadlineKey{}).(time.Time); isSet && (!hasDeadline || remote.Before(deadline)) {
		return remote, true
	}
	return deadline, hasDeadline
}

func isJobKind(kind byte) bool { return kind > kindJob && kind < kindJob+jobKindCount }

// SetJobCost marks e, which is not a query, with a positive result of GetJobCost. That requires cluster version 6.
func (e Entry) SetJobCost(cost int) { e[1] = kindJob + byte(bits.Len32(uint32(cost))) }

// GetJobCost returns the argument of SetJobCost to a factor of 1.5, or 0.
func (e Entry) GetJobCost() int {
	if !isJobKind(e.getKind()) {
		return 0
	}
	return 3 << (e.getKind() - kindJob) / 4
}
