package router

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/log/barrier"
	"github.com/seqkv/seqkv/internal/store/bundled/log/partition"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// shardedRead is one request, split into parts that are all read at one version.
type shardedRead struct {
	request *pb.ReadRequest
	result  *pb.ReadResult
	// The snapshot is at version and includes the batch with sequence.
	version, sequence uint64
	// isSnapshotPending says that the early parts were sent before the barrier named the snapshot.
	isSnapshotPending bool
	// queryIndex is the index of the read's query for recent writes in its call, or negative.
	queryIndex int

	// parts are of the keys and outcomes. keyParts and outcomeParts index it in request order.
	parts                  []*readPart
	keyParts, outcomeParts []int

	// scanShards are the indexes of the shards that the scan has not finished, in scan order.
	scanShards []int
	scanPart   *readPart
	scanBytes  int
}

// readShards fills the nil elements of results from any copies. snapshot is fresh, and at or after
// the versions in requests.
func (r *Router) readShards(
	ctx context.Context,
	table *routingTable,
	requests []*pb.ReadRequest,
	results []*pb.ReadResult,
	snapshot partition.Head,
) {
	var reads []*shardedRead
	var parts []*readPart
	for index, request := range requests {
		if results[index] != nil {
			continue
		}
		var err error = membership.ErrNotInitialized
		if table.Topology != nil {
			snapshot, err = r.awaitSequence(ctx, snapshot, request.GetMinSequence())
		}
		if err != nil {
			results[index] = store.NewFailedResult(err)
			continue
		}
		read := newShardedRead(table, request, snapshot)
		results[index], reads, parts = read.result, append(reads, read), append(parts, read.parts...)
	}
	r.finishReads(ctx, table, reads, parts)
}

// finishReads executes parts, which are the unsent ones of reads, and the rest of the scans, and completes the results.
func (r *Router) finishReads(ctx context.Context, table *routingTable, reads []*shardedRead, parts []*readPart) {
	// A scan visits one shard per round, because the first may fill its limit.
	for {
		for _, read := range reads {
			if (read.scanPart == nil || read.scanPart.result != nil) && read.advanceScan(table) {
				parts = append(parts, read.scanPart)
			}
		}
		if len(parts) == 0 {
			break
		}
		r.executeParts(ctx, table, parts)
		parts = nil
	}
	for _, read := range reads {
		read.mergeParts()
	}
}

// awaitSequence returns known if it includes sequence, and otherwise waits for a head that does.
func (r *Router) awaitSequence(ctx context.Context, known partition.Head, sequence uint64) (partition.Head, error) {
	for start := time.Now(); known.Sequence < sequence; {
		fresh, err := barrier.FetchHead(ctx, r.config.Barrier)
		if err != nil {
			return known, err
		}
		known = fresh
		if known.Sequence < sequence &&
			(time.Since(start) > timing.AttemptTimeout || !wakeup.Sleep(ctx, timing.PollInterval)) {
			return known, txn.ErrUnavailable.Withf("batch %d is not committed, the last batch is %d",
				sequence, known.Sequence)
		}
	}
	return known, nil
}

func newShardedRead(table *routingTable, request *pb.ReadRequest, snapshot partition.Head) *shardedRead {
	r := &shardedRead{request: request, result: &pb.ReadResult{}}
	r.setSnapshot(snapshot)
	r.keyParts = make([]int, len(request.Keys))
	for index, key := range request.Keys {
		r.keyParts[index] = r.findPart(table.shardIndex.SearchKey(key), true)
		part := r.parts[r.keyParts[index]].request
		// A part whose keys are consecutive shares those of request.
		if count := len(part.Keys); count == 0 || &part.Keys[count-1] == &request.Keys[index-1] {
			part.Keys = request.Keys[index-count : index+1 : index+1]
		} else {
			part.Keys = append(part.Keys, key)
		}
	}
	for _, id := range request.OutcomeIds {
		index := r.findPart(table.shards.SearchSlot(topology.GetSlot(id)), false)
		r.outcomeParts, r.parts[index].request.OutcomeIds = append(
			r.outcomeParts,
			index,
		), append(
			r.parts[index].request.OutcomeIds,
			id,
		)
	}
	if scan := request.Scan; scan != nil {
		first := table.shards.SearchKey(scan.Start)
		for offset := range table.shards.FindOverlapping(txn.Range{Start: scan.Start, End: scan.End}) {
			r.scanShards = append(r.scanShards, first+offset)
		}
		if scan.Reverse {
			slices.Reverse(r.scanShards)
		}
	}
	if request.ExpiryScan != nil {
		r.addExpiryParts(table)
	}
	if request.Version != nil && len(r.parts) == 0 && len(r.scanShards) == 0 {
		// Some copy must check that the snapshot exists.
		r.findPart(0, true)
	}
	return r
}

// setSnapshot makes r read at head, or at the version of its request, which head includes. No part that names the
// snapshot may have been sent.
func (r *shardedRead) setSnapshot(head partition.Head) {
	r.result.Version, r.result.Sequence = head.Version, head.Sequence
	if r.request.Version != nil {
		r.result.Version, r.result.Sequence = *r.request.Version, 0
	}
	r.version, r.sequence = r.result.Version, head.Sequence
}

// newPart returns an empty part. Outcomes cannot be read at a version, so their parts have none.
func (r *shardedRead) newPart(shardIndex int, hasVersion bool) *readPart {
	part := &readPart{
		shard: shardIndex,
		request: &pb.ReadRequest{
			MinSequence: &r.sequence, Summarize: r.request.Summarize, MaxBytes: r.request.MaxBytes,
			IsMemoryOnly: r.request.IsMemoryOnly, Timeout: r.request.Timeout, OmitsValues: r.request.OmitsValues,
		},
	}
	if hasVersion {
		part.request.Version, part.request.SnapshotId = &r.version, r.request.SnapshotId
	}
	return part
}

// findPart returns the index of the part for shard, which it adds if necessary.
func (r *shardedRead) findPart(shardIndex int, hasVersion bool) int {
	for index := len(r.parts) - 1; index >= 0; index-- {
		if r.parts[index].shard == shardIndex && (r.parts[index].request.Version != nil) == hasVersion {
			return index
		}
	}
	r.parts = append(r.parts, r.newPart(shardIndex, hasVersion))
	return len(r.parts) - 1
}

// advanceScan merges the result of scanPart, and reports whether it has set a further one.
func (r *shardedRead) advanceScan(table *routingTable) bool {
	scan, result, maxBytes := r.request.Scan, r.result, store.GetByteLimit(r.request, txn.MaxScanBytes)
	if r.scanPart != nil {
		partResult := r.scanPart.result
		r.scanPart, result.Error, result.More = nil, partResult.Error, partResult.More
		for _, row := range partResult.Rows {
			r.scanBytes += len(row.Key) + len(row.Value)
			if len(result.Rows) > 0 && (r.scanBytes > maxBytes || len(result.Rows) >= int(scan.Limit)) {
				result.More = true
				break
			}
			result.Rows = append(result.Rows, row)
		}
	}
	if len(r.scanShards) == 0 || result.More || result.Error != nil {
		return false
	}
	keyRange := topology.IntersectRanges(
		txn.Range{Start: scan.Start, End: scan.End},
		topology.GetRange(table.shards[r.scanShards[0]]),
	)
	r.scanPart, r.scanShards = r.newPart(r.scanShards[0], true), r.scanShards[1:]
	// With the limit reached, one more row tells whether there is more.
	limit := max(scan.Limit-uint32(len(result.Rows)), 1)
	r.scanPart.request.Scan = &pb.ScanRange{
		Start: keyRange.Start, End: keyRange.End, Limit: limit, Reverse: scan.Reverse,
	}
	return true
}

// mergeParts completes the result.
func (r *shardedRead) mergeParts() {
	failure, byteCount := r.result.Error, 0
	head := partition.Head{Sequence: r.sequence, Version: r.version}
	for _, part := range r.parts {
		byteCount += len(part.result.Values)
		r.result.SummarizedBytes += part.result.SummarizedBytes
		if part.result.Error != nil {
			failure = part.result.Error
		} else if head.Excludes(part.result.Sequence, part.result.Version) {
			failure = store.NewFailedResult(txn.ErrUnavailable.Withf(
				"a copy has version %d, which a forced recovery has discarded", part.result.Version)).Error
		}
	}
	if failure == nil && r.request.ExpiryScan != nil {
		r.mergeExpiryParts()
	} else if failure == nil {
		if err := r.mergeValues(byteCount); err != nil {
			failure = store.NewFailedResult(err).Error
		}
	}
	if failure != nil {
		if r.request.Version == nil && failure.Code == uint32(txn.CodeOutOfRange) {
			// This process chose the snapshot, so another attempt can succeed.
			failure = store.NewFailedResult(txn.ErrUnavailable.Withf("%s", failure.Message)).Error
		}
		r.result.Reset()
		r.result.Error = failure
	}
}

func (r *shardedRead) mergeValues(byteCount int) error {
	result := r.result
	readers := make([]txn.Reader, len(r.parts))
	for index, part := range r.parts {
		if readers[index] = txn.NewReader(
			part.result.Values); len(part.result.Outcomes) != len(part.request.OutcomeIds) {
			return txn.ErrMalformed.Withf(
				"shard returned %d outcomes for %d IDs",
				len(part.result.Outcomes),
				len(part.request.OutcomeIds),
			)
		}
	}
	if len(r.parts) == 1 {
		result.Values = r.parts[0].result.Values
	} else {
		result.Values = make([]byte, 0, min(byteCount, txn.MaxReadBytes))
	}
	valueBytes := 0
	for _, index := range r.keyParts {
		version, value := store.ReadValue(&readers[index])
		valueBytes += len(value)
		if valueBytes > txn.MaxReadBytes {
			return store.ErrReadTooLarge
		} else if readers[index].Failed() {
			return txn.ErrMalformed.Withf("shard returned too few values for %d keys", len(r.parts[index].request.Keys))
		}
		if len(r.parts) > 1 {
			result.Values = store.AppendValue(result.Values, version, value)
		}
	}
	for _, index := range r.outcomeParts {
		partResult := r.parts[index].result
		outcome := txn.Record(partResult.Outcomes[0])
		partResult.Outcomes = partResult.Outcomes[1:]
		valueBytes += len(outcome)
		if valueBytes > txn.MaxReadBytes {
			return store.ErrReadTooLarge
		}
		// The copy may be ahead of the snapshot. A commit must not appear without its writes.
		if len(outcome) > txn.RecordHeaderBytes && outcome.Status() == txn.StatusCommitted {
			if version, _ := binary.Uvarint(outcome[txn.RecordHeaderBytes:]); version > result.Version {
				outcome = nil
			}
		}
		result.Outcomes = append(result.Outcomes, outcome)
	}
	return nil
}
