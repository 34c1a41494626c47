package postgres

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// readTimeout bounds one call of Read, including its wait for a batch.
const readTimeout = 4 * time.Second

var (
	errReadTimeout = txn.ErrUnavailable.Withf("gateway could not serve the read within %s", readTimeout)
	errRestoring   = txn.ErrUnavailable.Withf("the cluster is being restored from a backup")
)

// read is one request in progress.
type read struct {
	request  *pb.ReadRequest
	snapshot *snapshot
	cells    []cell
	outcomes [][]byte
	scanner  *scanner
	lookup   lookup
	err      error
}

// Read implements store.Log. It takes one shared round for freshness, and one shared round trip
// for what the overlay does not have.
func (g *Gateway) Read(ctx context.Context, requests []*pb.ReadRequest) []*pb.ReadResult {
	ctx, cancel := context.WithTimeoutCause(ctx, readTimeout, errReadTimeout)
	defer cancel()
	reads := make([]read, len(requests))
	var lookups []*lookup
	freshError := g.waitUntilFresh(ctx, requests)
	for index, request := range requests {
		r := &reads[index]
		r.request, r.err = request, freshError
		if r.err == nil {
			r.err = g.startRead(ctx, r)
		}
		if r.err == nil && r.lookup.getCost() > 0 {
			lookups = append(lookups, &r.lookup)
		}
	}
	var tables tableRange
	var fetchError error
	if len(lookups) > 0 {
		tables, fetchError = g.fetch(ctx, lookups...)
	}
	results := make([]*pb.ReadResult, len(requests))
	for index := range reads {
		r := &reads[index]
		if r.err == nil && r.lookup.getCost() > 0 {
			r.err = fetchError
			if r.err == nil {
				r.err = g.finishLookups(ctx, r, tables)
			}
		}
		results[index] = r.buildResult()
	}
	return results
}

// waitUntilFresh waits for a barrier and its batches if a request needs one. A version that the
// overlay has not reached needs one too, to tell whether it is in the future.
func (g *Gateway) waitUntilFresh(ctx context.Context, requests []*pb.ReadRequest) error {
	if err := g.checkServing(); err != nil {
		return err
	}
	applied := g.replica.Load().overlay.getApplied()
	for _, request := range requests {
		if store.IsFresh(request) || request.GetVersion() > applied.Version {
			sequence, err := g.waitForBarrier(ctx)
			if err != nil {
				return err
			}
			defer prometheus.NewTimer(applyWaitSeconds).ObserveDuration()
			return g.waitForSequence(ctx, sequence)
		}
	}
	return nil
}

// waitForSequence waits until the overlay has the batch with sequence.
func (g *Gateway) waitForSequence(ctx context.Context, sequence uint64) error {
	for g.replica.Load().overlay.getApplied().Sequence < sequence {
		applied := g.batchApplied.getChannel()
		if g.replica.Load().overlay.getApplied().Sequence >= sequence {
			break
		}
		if err := g.waitFor(ctx, applied); err != nil {
			return err
		}
	}
	return nil
}

// getSnapshot refuses a replica that is replaying: it may be behind the one that it replaced.
func (g *Gateway) getSnapshot(version *uint64) (*snapshot, error) {
	r := g.replica.Load()
	if !r.isCurrent.Load() {
		return nil, errReplaying
	}
	return r.overlay.getSnapshot(version)
}

// startRead selects the snapshot, answers what the overlay can, and puts the rest into r.lookup.
func (g *Gateway) startRead(ctx context.Context, r *read) (err error) {
	if err := g.waitForSequence(ctx, r.request.GetMinSequence()); err != nil {
		return err
	}
	if r.snapshot, err = g.getSnapshot(r.request.Version); err != nil {
		return err
	}
	// The server checks its view too, which may be older or newer than this snapshot. An empty
	// request is its health probe.
	if r.snapshot.state.Restoring &&
		(len(r.request.Keys) > 0 || len(r.request.OutcomeIds) > 0 || r.request.Scan != nil) {
		return errRestoring
	}
	if r.request.Scan != nil {
		r.scanner = newScanner(r.snapshot, r.request.Scan, store.GetByteLimit(r.request, txn.MaxScanBytes))
		if !r.scanner.isDone() {
			r.lookup.page = r.scanner.getNextPage()
		}
	}
	if err := store.ValidateExpiryScan(r.request); err != nil {
		return err
	} else if r.request.ExpiryScan != nil {
		r.lookup.expiries = &expiryPage{scan: r.request.ExpiryScan}
	}
	r.cells, r.outcomes = make([]cell, len(r.request.Keys)), make([][]byte, len(r.request.OutcomeIds))
	r.lookup.keys, r.lookup.summarize = make([]keyLookup, 0, len(r.cells)), r.request.Summarize
	r.lookup.omitsValues = r.request.OmitsValues
	r.lookup.maxValueBytes = store.GetByteLimit(r.request, txn.MaxReadBytes)
	r.snapshot.mutex.RLock()
	defer r.snapshot.mutex.RUnlock()
	for index, key := range r.request.Keys {
		content, isKnown := r.snapshot.getCell(viewString(key))
		if !isKnown {
			r.lookup.keys = append(r.lookup.keys, keyLookup{key, &r.cells[index]})
		} else if r.request.Summarize {
			r.lookup.summarizedBytes += uint64(len(content.value))
			content.value = store.AppendPackedSummary(nil, content.version, content.value)
		} else if r.request.OmitsValues {
			content.value = store.OmitValue(content.version, content.value)
		}
		r.cells[index] = content
	}
	for index, id := range r.request.OutcomeIds {
		if len(id) != len(txn.ID{}) {
			return txn.ErrInvalidArgument.Withf("outcome_ids[%d] has %d bytes, expected %d", index,
				len(id), len(txn.ID{}))
		}
		var isKnown bool
		if r.outcomes[index], isKnown = r.snapshot.getOutcome(txn.ID(id)); !isKnown {
			r.lookup.outcomes = append(r.lookup.outcomes, outcomeLookup{txn.ID(id), &r.outcomes[index]})
		}
	}
	return nil
}

// finishLookups checks the fetched data against the snapshot, and fetches further pages of a scan.
func (g *Gateway) finishLookups(ctx context.Context, r *read, tables tableRange) (err error) {
	for current := r.lookup.page; ; {
		// A gateway that is far behind cannot tell whether its latest snapshot has expired.
		isSuperseded := r.request.Version != nil && *r.request.Version < g.head.Load().state.Version
		if err := r.snapshot.checkTables(tables, isSuperseded); err != nil || current == nil {
			return err
		}
		r.scanner.mergePage(current)
		if r.scanner.isDone() {
			return nil
		}
		current = r.scanner.getNextPage()
		if tables, err = g.fetch(ctx, &lookup{page: current}); err != nil {
			return err
		}
	}
}

func (r *read) buildResult() *pb.ReadResult {
	if r.err != nil {
		return store.NewFailedResult(r.err)
	}
	valueBytes := 0
	for _, content := range r.cells {
		valueBytes += len(content.value)
	}
	outcomeBytes := 0
	for _, outcome := range r.outcomes {
		outcomeBytes += len(outcome)
	}
	if max(valueBytes, r.lookup.valueBytes) > r.lookup.maxValueBytes ||
		outcomeBytes > store.MaxOutcomeBytes || r.lookup.hasTooManyOutcomeBytes {
		return store.NewFailedResult(store.ErrReadTooLarge)
	}
	state := r.snapshot.state
	const headerBytes = 8 // Typical size of the version and the length of one value.
	result := &pb.ReadResult{
		Version: state.Version, Values: make([]byte, 0, valueBytes+headerBytes*len(r.cells)), Outcomes: r.outcomes,
		SummarizedBytes: r.lookup.summarizedBytes,
	}
	if r.request.Version == nil {
		result.Sequence = state.Sequence
	}
	for _, content := range r.cells {
		result.Values = store.AppendValue(result.Values, content.version, content.value)
	}
	for index, id := range r.request.OutcomeIds {
		result.Outcomes[index] = store.SelectOutcome(txn.ID(id), r.outcomes[index], state.Horizon, state.RestoreTime)
	}
	if r.scanner != nil {
		result.Rows, result.More = r.scanner.rows, r.scanner.hasMore
		store.OmitRowValues(r.request, result)
	}
	if r.lookup.expiries != nil {
		r.lookup.expiries.setResult(result, r.snapshot)
	}
	return result
}
