package router

import (
	"math"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/log/barrier"
	"github.com/seqkv/seqkv/internal/store/bundled/log/partition"
	"github.com/seqkv/seqkv/internal/store/bundled/log/recent"
	"github.com/seqkv/seqkv/internal/txn"
)

// An early part is answered from the last batch that its copy has applied, or from the version of the read if the copy
// has passed that. Package recent has the rules by which its result becomes that of the snapshot.

// logGraceTimeout is how much longer than for its copies a read of a known snapshot waits for the log.
const logGraceTimeout = 25 * time.Millisecond

// earlyReads is the work of one call of Read that is sent together with its barrier.
type earlyReads struct {
	// reads is nil, or has an element for each request. It is nil for a request that has a result.
	reads   []*shardedRead
	parts   []*readPart
	queries [][]byte
	log     logReply
}

// logReply is the zero value if the log has not answered.
type logReply struct {
	barrier.Result
	// answerIndex is that of the answer to the first query of the call.
	answerIndex int
}

func (e *earlyReads) getRead(index int) *shardedRead {
	if e.reads == nil {
		return nil
	}
	return e.reads[index]
}

// hedgeMarginBatches extends a query of keys to the recent writes that a second copy may lack. It is about two rounds of
// the streams to storage. Each batch would cost a scan a search.
const hedgeMarginBatches = 48

// planEarlyReads returns the parts and the queries for the requests without a result. known is the snapshot of those
// that need no barrier.
func (r *Router) planEarlyReads(
	table *routingTable, requests []*pb.ReadRequest, results []*pb.ReadResult, known partition.Head,
	needsBarrier func(*pb.ReadRequest) bool,
) earlyReads {
	early, now := earlyReads{reads: make([]*shardedRead, len(requests))}, time.Now()
	for index, request := range requests {
		if results[index] != nil {
			continue
		}
		read := newShardedRead(table, request, known)
		early.reads[index], read.isSnapshotPending, read.queryIndex = read, needsBarrier(request), -1
		query := recent.Query{After: math.MaxUint64, Keys: request.Keys, OutcomeIDs: request.OutcomeIds, Scan: request.Scan}
		if request.Version != nil || !read.isSnapshotPending {
			query.Version = new(read.version)
		}
		read.advanceScan(table)
		for _, part := range read.listParts() {
			part.isEarly = (len(part.request.Keys)+len(part.request.OutcomeIds) > 0 || part.request.Scan != nil) &&
				len(request.Keys)+len(request.OutcomeIds) <= recent.MaxQueryKeys
			if part.isEarly {
				if part.request.MinSequence = nil; part.request.Version != nil {
					part.request.Version = query.Version
				}
				if scan := part.request.Scan; scan != nil {
					scan.Limit = max(scan.Limit, min(scan.Limit+recent.ScanMarginRows, txn.MaxScanRows))
				}
				query.After = min(query.After, r.getAppliedSequence(table, part.shard, now))
			}
			if part.isEarly || !read.isSnapshotPending {
				early.parts = append(early.parts, part)
			}
		}
		if query.After != math.MaxUint64 {
			if table.isCoalescing && request.Scan == nil {
				query.After -= min(query.After, hedgeMarginBatches)
			}
			read.queryIndex, early.queries = len(early.queries), append(early.queries, query.Encode())
		}
	}
	return early
}

// getAppliedSequence returns a batch that the first choice among the copies of a shard is known to have applied.
func (r *Router) getAppliedSequence(table *routingTable, shardIndex int, now time.Time) uint64 {
	copyIndex := table.findCopy(shardIndex, 0, now)
	if copyIndex < 0 {
		return 0
	} else if target := table.copies[shardIndex][copyIndex]; target != nil {
		return table.forwarders[target].appliedSequence.Load()
	} else if data := r.config.Shards.GetStore(); data != nil {
		return data.GetAppliedSequence()
	}
	return 0
}

// listParts returns r.parts and the current part of the scan.
func (r *shardedRead) listParts() []*readPart {
	if r.scanPart == nil {
		return r.parts
	}
	return append(slices.Clip(r.parts), r.scanPart)
}

// isBehind reports whether part is early and has rows that may not be those of the version that it names.
func (part *readPart) isBehind() bool {
	request, result := part.request, part.result
	// A copy sets no sequence in the result for exactly that version.
	return part.isEarly && result.Error == nil &&
		(request.Version == nil || result.Sequence != 0 || result.Version != *request.Version)
}

// applyWrites moves the early parts of r to its snapshot, which is head if it was pending. It returns the parts that
// remain to be read at the snapshot.
func (r *shardedRead) applyWrites(head partition.Head, log logReply) (remaining []*readPart) {
	parts := r.listParts()
	if r.isSnapshotPending {
		r.setSnapshot(r.selectSnapshot(parts, head))
	}
	answer, hasAnswer := recent.ParseAnswer(log.Writes, log.answerIndex+r.queryIndex)
	// The query for a pending snapshot is for the head of the log. Batches of losers add outcomes to a version.
	hasAnswer = hasAnswer && log.answerIndex >= 0 &&
		(r.request.Version != nil || (log.Sequence >= r.sequence && (!r.isSnapshotPending || log.Version == r.version)))
	for _, part := range parts {
		switch result := part.result; {
		case !part.isEarly && r.isSnapshotPending:
			remaining = append(remaining, part)
		case !part.isEarly, store.IsCacheMiss(result), result.Error.GetReason() == store.ErrReadExpired.Reason:
		case result.Error == nil && (r.hasSnapshotRows(part) ||
			(hasAnswer && result.Version <= r.version && answer.Apply(part.request, result, r.getRowLimit()))):
			result.Sequence, result.Version = 0, r.version
			earlyParts.Inc()
		default:
			remaining = append(remaining, r.resetPart(part))
			repeatedParts.Inc()
		}
	}
	return remaining
}

// selectSnapshot returns head, or a later batch if all early parts were read at it.
func (r *shardedRead) selectSnapshot(parts []*readPart, head partition.Head) partition.Head {
	selected := head
	for _, part := range parts {
		if !part.isEarly {
			continue
		}
		applied := partition.Head{Sequence: part.result.Sequence, Version: part.result.Version}
		if r.request.Version != nil || applied.Sequence <= head.Sequence || applied.Version <= head.Version ||
			(selected != head && selected != applied) {
			return head
		}
		selected = applied
	}
	return selected
}

// hasSnapshotRows reports whether the result of part, which is early, is that of the snapshot without any writes.
func (r *shardedRead) hasSnapshotRows(part *readPart) bool {
	result := part.result
	if len(part.request.OutcomeIds) > 0 && result.Version > r.version {
		// mergeValues omits the commits after the snapshot.
		return result.Sequence > r.sequence
	}
	return !part.isBehind() || (result.Version == r.version && result.Sequence >= r.sequence)
}

func (r *shardedRead) getRowLimit() int { return int(r.request.Scan.GetLimit()) }

// resetPart returns part, which was early, as an unsent part at the snapshot. A hedge may still send its old request.
func (r *shardedRead) resetPart(part *readPart) *readPart {
	early := part.request
	*part = *r.newPart(part.shard, len(early.OutcomeIds) == 0)
	part.request.Keys, part.request.OutcomeIds, part.request.Scan = early.Keys, early.OutcomeIds, early.Scan
	return part
}
