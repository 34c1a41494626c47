package shard

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/engine"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// A shard is copied while the log keeps applying, so a copy of any size needs no log retention.
//
// The destination first applies all writes to the extent. It then requests the rows in passes,
// from snapshots at or after its own sequence, and skips the rows that it has written since it
// asked for the pass. A row that is newer than the destination is harmless, because writes are
// blind and the log repeats them. Once the destination has reached the last pass's snapshot, its
// copy is exact.

// passDuration limits the time for which writes are remembered.
const passDuration = 3 * time.Second

// ErrNoSource means that an export found no process to read from.
var ErrNoSource = txn.ErrUnavailable.Withf("no reachable store has a copy")

// selectNextCopy returns the element of missing that has the fewest sources, but at least one, or nil.
func (d *Store) selectNextCopy(missing topology.ExtentSet) (selected *clusterpb.Extent) {
	fewest := math.MaxInt
	for _, extent := range missing {
		if count := len(d.config.findSources(extent)); 0 < count && count < fewest {
			selected, fewest = extent, count
		}
	}
	return selected
}

// isCopyBlocking reports whether a shard other than extent waits for its import and has a source.
func (d *Store) isCopyBlocking(extent *clusterpb.Extent) bool {
	return d.isAnyMissing(func(missing *clusterpb.Extent) bool {
		return !missing.EqualVT(extent) && len(d.config.findSources(missing)) > 0
	})
}

// needsRebuild reports whether extent has fewer sources than replicas.
func (d *Store) needsRebuild(extent *clusterpb.Extent) bool {
	return len(d.config.findSources(extent)) < int(d.config.Cluster.GetTopology().ReplicaCount)
}

// isAnyMissing reports whether a shard that this process has yet to import satisfies matches.
func (d *Store) isAnyMissing(matches func(*clusterpb.Extent) bool) bool {
	return slices.ContainsFunc(d.config.Cluster.GetTopology().Shards, func(shard *clusterpb.Shard) bool {
		return topology.IsMember(shard.Placement, d.config.Name) &&
			topology.FindExtent(d.GetExtents(), shard.Extent) == nil && matches(shard.Extent)
	})
}

// importer is the state of one copy. It survives failures of the source.
type importer struct {
	*Store
	extent *clusterpb.Extent
	target *engine.Importer
	// prefetched is the other extents whose outcomes are imported too.
	prefetched topology.ExtentSet
	// pending is not imported yet. No source had the ranges in skipped.
	pending, skipped engine.Loss
	// sequence is the latest snapshot that contributed.
	sequence    uint64
	copiedBytes uint64
	// maxVersion, if set, is the version above which the log has supplied all rows.
	maxVersion *uint64
	// isRebuild reports that the extent, or one that waits for it, had too few copies at the last pass.
	isRebuild bool
}

// importCopy is runCopy for a new copy of extent, which is an element of missing.
func (d *Store) importCopy(extent *clusterpb.Extent, missing topology.ExtentSet) error {
	if err := d.engine.DropRange(d.ctx, topology.GetRange(extent)); err != nil {
		return err
	}
	d.setCopySet(newCopySet(d.copies.Load().served, extent))
	job := &importer{Store: d, extent: extent, maxVersion: d.getMaxVersion(), pending: engine.Loss{
		Rows: []txn.Range{topology.GetRange(extent)}, Outcomes: []txn.Range{d.findDecidedIDs()},
	}}
	if topology.FindExtent(d.prefetch.complete, extent) != nil || extent.SlotStart == extent.SlotEnd {
		job.pending.Outcomes = nil
	}
	return job.runCopy(missing)
}

// findDecidedIDs returns a range with the IDs of all applied batches. The log supplies every other outcome of an extent
// that is being applied. Without that bound, an import would never end while outcomes are added faster than it copies.
func (d *Store) findDecidedIDs() txn.Range {
	ids := txn.Range{Start: roundUpToID(nil)}
	for applied := d.engine.GetApplied(); ; {
		if state := d.config.Cluster.GetState(); state.Sequence >= applied.Sequence && state.Version >= applied.Version {
			// Any ID of the next millisecond is above them.
			end := txn.NewID(max(state.MaxIdTime, state.RestoreTime) + time.Millisecond.Microseconds())
			ids.End = end[:]
			return ids
		} else if !wakeup.Sleep(d.ctx, timing.MinRetryDelay) {
			return ids
		}
	}
}

// runCopy returns an error only if the engine has failed. It gives up if the topology no longer
// assigns any part of the extent to this process, or if the extent has no source for long while another
// missing one has, or needs recoverShards. What every source has lost becomes the loss of the new copy. The
// outcomes of prefetchable may be imported too.
func (j *importer) runCopy(prefetchable topology.ExtentSet) error {
	d := j.Store
	cluster, served, start := d.config.Cluster, d.copies.Load().served, time.Now()
	slog.Info("copying shard", "start", string(j.extent.Start), "end", string(j.extent.End),
		"copied_bytes", j.copiedBytes)
	defer d.importProgress.Store(nil)
	d.forgetDeletedLoss(topology.GetRange(j.extent))
	j.target = d.engine.NewImporter(topology.GetRange(j.extent))
	for lastSourceTime, hasStartedOutcomes := start, false; !j.isDone(); {
		if err := j.narrowExtent(); err != nil {
			return err
		}
		if j.isDone() {
			break
		}
		if len(j.pending.Rows) == 0 && !hasStartedOutcomes {
			hasStartedOutcomes = true
			j.startPrefetch(prefetchable)
		}
		isAssigned := slices.ContainsFunc(cluster.GetTopology().Shards, func(shard *clusterpb.Shard) bool {
			return topology.IsMember(shard.Placement, d.config.Name) &&
				topology.GetRange(shard.Extent).Overlaps(topology.GetRange(j.extent))
		})
		err := j.importPass()
		if err := j.saveProgress(); err != nil {
			return err
		}
		if d.ctx.Err() != nil {
			return context.Cause(d.ctx)
		}
		// After a split, the sources may each have only a part of extent.
		isSplit := !slices.ContainsFunc(
			cluster.GetTopology().Shards,
			func(shard *clusterpb.Shard) bool { return shard.Extent.EqualVT(j.extent) },
		)
		if !errors.Is(err, ErrNoSource) {
			lastSourceTime = time.Now()
		}
		isBlocking := time.Since(lastSourceTime) > d.config.SourceTimeout &&
			(d.isCopyBlocking(j.extent) || len(d.findUnservedShards()) > 0)
		if !isAssigned || ((isSplit || isBlocking) && errors.Is(err, ErrNoSource)) {
			// The record of the progress must not outlast the writes to the extent.
			if err := d.engine.SetMetadata(encodeMetadata(served, d.loss.Load(), nil)); err != nil {
				return err
			}
			d.setCopySet(newCopySet(served))
			if err := j.target.Close(d.ctx); err != nil {
				return err
			}
			return d.engine.DropRange(d.ctx, topology.GetRange(j.extent))
		}
		if err != nil {
			slog.Info("copy of shard was interrupted and will resume", "start", string(j.extent.Start), "error", err)
			wakeup.Sleep(d.ctx, timing.MaxRetryDelay)
		}
	}
	if err := d.engine.WaitForSequence(d.ctx, j.sequence); err != nil {
		return err
	}
	d.prefetch.complete = d.prefetch.complete.Merge(j.prefetched...)
	served, loss := served.Merge(d.markComplete(j.extent)), addLoss(d.loss.Load(), j.skipped)
	if err := d.storeCopySet(served, loss); err != nil {
		return err
	}
	if err := j.target.Close(d.ctx); err != nil {
		return err
	}
	d.warmCopy(j.extent)
	d.publishCopies(served, loss)
	slog.Info("copied shard", "start", string(j.extent.Start), "bytes", j.copiedBytes, "duration", time.Since(start))
	return nil
}

func (j *importer) isDone() bool { return len(j.pending.Rows)+len(j.pending.Outcomes) == 0 }

// importPass imports or skips a leading part of the first pending range. Rows come before outcomes.
func (j *importer) importPass() error {
	sources := j.config.findSources(j.extent)
	if len(sources) == 0 {
		return ErrNoSource
	}
	j.isRebuild = j.needsRebuild(j.extent) || j.isAnyMissing(j.needsRebuild)
	hasPendingRows := len(j.pending.Rows) > 0
	pending, skipped, getLost := &j.pending.Outcomes, &j.skipped.Outcomes, (*clusterpb.Loss).GetOutcomes
	if hasPendingRows {
		pending, skipped, getLost = &j.pending.Rows, &j.skipped.Rows, (*clusterpb.Loss).GetRows
	} else {
		sources = j.selectPrefetchSources(sources)
	}
	first := &(*pending)[0]
	address, part := selectPart(sources, *first, getLost)
	if address == "" {
		*skipped = append(*skipped, part)
	} else {
		isComplete, err := j.importPart(address, part, hasPendingRows)
		if flushErr := j.target.Flush(); flushErr != nil {
			first.Start = part.Start
			return flushErr
		}
		if !isComplete {
			return err
		}
	}
	first.Start = part.End
	if bytes.Equal(part.End, first.End) {
		*pending = (*pending)[1:]
	}
	return nil
}

// importPart imports the rows or outcomes in part, for about passDuration.
func (j *importer) importPart(address string, part txn.Range, isRows bool) (isComplete bool, err error) {
	// The writes of a pass are kept in memory, so only the wait between two passes may be long.
	if err := j.target.WaitForRoom(j.ctx); err != nil {
		return false, err
	}
	request := &clusterpb.ExportRequest{
		Extent: j.extent.CloneVT(), AcceptsPackedPages: true,
		BytesPerSecond: int64(j.config.pacer.getLimiter(j.isRebuild).Limit()),
	}
	written := newWriteSet(part)
	if isRows {
		request.Kind, request.Extent.Start, request.Extent.End = clusterpb.ExportRequest_KIND_ROWS, part.Start, part.End
		request.MaxVersion = j.maxVersion
		j.setRecentWrites(written)
		defer j.setRecentWrites(nil)
	} else {
		request.Kind = clusterpb.ExportRequest_KIND_OUTCOMES
		request.AfterId, request.EndId = getPreviousID(part.Start), part.End
		request.OutcomeExtents = j.prefetched
	}
	request.Sequence = j.applied.GetValue()
	sourceContext, stopWatching := j.config.watchSource(j.ctx, j.extent, address)
	defer stopWatching()
	stream, err := j.config.Exports.OpenExport(sourceContext, address, request)
	if err != nil {
		return false, err
	}
	defer stream.Close()
	passContext, cancel := context.WithTimeout(j.ctx, passDuration)
	defer cancel()
	for {
		dump, err := j.config.Exports.ReceiveDump(j.ctx, stream)
		if err != nil {
			return false, err
		}
		if err := j.importDump(dump, written.contains); err != nil {
			j.cancel(err)
			return false, err
		}
		if dump.Last {
			return true, nil
		}
		// A source of an earlier release may send many empty pages before it finds something to send.
		resumeKey, pending := getResumeKey(dump), j.pending.Rows
		if resumeKey == nil {
			continue
		} else if !isRows {
			resumeKey, pending = roundUpToID(resumeKey), j.pending.Outcomes
		}
		// It also ignores EndId, and a last row can be the last key of part.
		if pending[0].Start = resumeKey; !part.Contains(resumeKey) {
			return true, nil
		}
		if j.target.WaitForRoom(passContext) != nil || passContext.Err() != nil {
			return false, nil
		}
	}
}

// getResumeKey returns the key or ID at which an export continues after dump, or nil if dump does not tell.
func getResumeKey(dump *pb.Dump) []byte {
	switch {
	case len(dump.ResumeKey) > 0:
		return bytes.Clone(dump.ResumeKey)
	case len(dump.Rows) > 0:
		return getSuccessor(dump.Rows[len(dump.Rows)-1].Key)
	case len(dump.Outcomes) > 0:
		return getSuccessor(dump.Outcomes[len(dump.Outcomes)-1][:len(txn.ID{})])
	}
	return nil
}

func (d *Store) setRecentWrites(writes *writeSet) {
	d.applyMutex.Lock()
	defer d.applyMutex.Unlock()
	d.recentWrites = writes
}

func (j *importer) importDump(dump *pb.Dump, isWritten engine.IsWrittenFunc) error {
	if err := j.target.Add(j.ctx, dump, isWritten); err != nil {
		return err
	}
	size := dump.SizeVT()
	j.sequence, j.copiedBytes = max(j.sequence, dump.Sequence), j.copiedBytes+uint64(size)
	j.importProgress.Store(&clusterpb.ImportReport{Extent: j.extent, CopiedBytes: j.copiedBytes})
	importedBytes.Add(float64(size))
	return waitForBytes(j.ctx, j.config.pacer.getLimiter(j.isRebuild), size)
}
