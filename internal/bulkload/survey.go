package bulkload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// runBytes of keys and values give a table of about the size that the engine prefers.
	runBytes = 56 << 20
	// maxConcurrentQueries limits the stores that one survey asks at a time.
	maxConcurrentQueries = 64
)

// holder is what one store has of a load. Its sets are empty if it did not answer.
type holder struct {
	name, address         string
	served, staged, ready txn.RangeSet

	mutex sync.Mutex
	// err is the first failure. The store gets no further run until the next survey.
	err error
}

func (h *holder) getError() error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.err
}

func (h *holder) recordError(err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.err = cmp.Or(h.err, fmt.Errorf("store %q: %w", h.name, err))
}

// surveyedShard is the part of a shard that a survey covers.
type surveyedShard struct {
	keyRange         txn.Range
	members, leaving []*holder
}

// survey is what the copies of some keys had of a load at one time.
type survey struct {
	shards []surveyedShard
	quorum int
}

// run is the rows of one range within a shard, and the stores that lack them.
type run struct {
	keyRange           txn.Range
	firstCell, endCell int
	byteCount          int64
	targets            []*holder
	// rank is the number of earlier runs of the shard.
	rank int
}

// takeSurvey asks the holders of ranges, which make their runs durable first.
func (s *Stager) takeSurvey(ctx context.Context, loadNumber uint64, ranges txn.RangeSet) (*survey, error) {
	layout, err := s.fetchTopology(ctx)
	if err != nil {
		return nil, err
	}
	result, holders := &survey{quorum: topology.GetQuorum(layout)}, make(map[string]*holder)
	var queries errgroup.Group
	queries.SetLimit(maxConcurrentQueries)
	getHolders := func(names []string) (selected []*holder) {
		for _, name := range names {
			if holders[name] == nil {
				h := &holder{name: name, address: topology.FindProcess(layout, name).Address}
				holders[name] = h
				queries.Go(func() error { s.queryHolder(ctx, loadNumber, h); return nil })
			}
			selected = append(selected, holders[name])
		}
		return selected
	}
	for _, shard := range layout.Shards {
		for _, keyRange := range ranges.Intersect(txn.RangeSet{topology.GetRange(shard.Extent)}) {
			result.shards = append(result.shards, surveyedShard{
				keyRange: keyRange, members: getHolders(shard.Placement.Members), leaving: getHolders(shard.Placement.Leaving),
			})
		}
	}
	return result, cmp.Or(queries.Wait(), ctx.Err())
}

func (s *Stager) queryHolder(ctx context.Context, loadNumber uint64, h *holder) {
	var report clusterpb.StagingReport
	request := &clusterpb.StagingRequest{LoadNumber: loadNumber, NeedsCheckpoint: true}
	if err := s.callStore(ctx, h.address, transport.TypeStaging, request, &report); err != nil {
		h.recordError(err)
		return
	}
	h.served, h.staged = topology.DecodeRanges(report.Served), topology.DecodeRanges(report.Staged)
	h.ready = topology.DecodeRanges(report.Ready)
}

// selectRanges returns the part of v that is about ranges.
func (v *survey) selectRanges(ranges txn.RangeSet) *survey {
	selected := &survey{quorum: v.quorum}
	for _, shard := range v.shards {
		for _, keyRange := range ranges.Intersect(txn.RangeSet{shard.keyRange}) {
			selected.shards = append(selected.shards, surveyedShard{keyRange: keyRange, members: shard.members, leaving: shard.leaving})
		}
	}
	return selected
}

// listTargets returns the copies of shard that should get its runs. Those that are leaving do so only if the members are
// too few.
func (v *survey) listTargets(shard surveyedShard) []*holder {
	isUnserved := func(h *holder) bool { return !h.served.Covers(shard.keyRange) }
	targets := slices.DeleteFunc(slices.Clone(shard.members), isUnserved)
	if len(targets) < v.quorum {
		targets = append(targets, slices.DeleteFunc(slices.Clone(shard.leaving), isUnserved)...)
	}
	return targets
}

// planRuns returns the runs that some target lacks. Consecutive ones are for different shards.
func (v *survey) planRuns(source *Source) (runs []*run) {
	for _, shard := range v.shards {
		var lacking txn.RangeSet
		targets, rank := v.listTargets(shard), 0
		for _, h := range targets {
			lacking = lacking.Add(txn.RangeSet{shard.keyRange}.Subtract(h.staged)...)
		}
		for _, keyRange := range lacking {
			for cell := source.findCell(keyRange.Start); cell < len(source.Cells) &&
				source.GetCellRange(cell, cell+1).Overlaps(keyRange); rank++ {
				r := &run{firstCell: cell, rank: rank}
				for ; cell < len(source.Cells) && r.byteCount < runBytes && source.GetCellRange(cell, cell+1).Overlaps(keyRange); cell++ {
					r.byteCount += source.Cells[cell].ByteCount
				}
				r.endCell, r.keyRange = cell, topology.IntersectRanges(source.GetCellRange(r.firstCell, cell), keyRange)
				r.targets = slices.DeleteFunc(slices.Clone(targets), func(h *holder) bool { return h.staged.Covers(r.keyRange) })
				runs = append(runs, r)
			}
		}
	}
	slices.SortStableFunc(runs, func(a, b *run) int { return a.rank - b.rank })
	return runs
}

// checkMajority returns an error unless a quorum of the copies of each shard is ready for the activation.
func (v *survey) checkMajority() error {
	for _, shard := range v.shards {
		var cause error
		readyCount := 0
		for _, h := range slices.Concat(shard.members, shard.leaving) {
			if h.ready.Covers(shard.keyRange) {
				readyCount++
			} else {
				cause = cmp.Or(cause, h.getError())
			}
		}
		if readyCount >= v.quorum {
			continue
		}
		err := txn.ErrUnavailable.Withf("%d copies have the rows from %.64q, minimum is %d", readyCount,
			shard.keyRange.Start, v.quorum)
		if cause != nil {
			return err.Withf("%s: %s", err.Message, cause.Error())
		}
		return err
	}
	return nil
}

// findDiskRefusal returns the error of a member that has refused a run for lack of disk space, or nil.
func (v *survey) findDiskRefusal() error {
	for _, shard := range v.shards {
		for _, h := range shard.members {
			if err := h.getError(); errors.Is(err, txn.ErrDiskFull) {
				return err
			}
		}
	}
	return nil
}

// areAllMembersReady reports whether the activation would leave no copy to be repaired.
func (v *survey) areAllMembersReady() bool {
	return !slices.ContainsFunc(v.shards, func(shard surveyedShard) bool {
		return slices.ContainsFunc(shard.members, func(h *holder) bool { return !h.ready.Covers(shard.keyRange) })
	})
}

// checkActivation is checkMajority, but also waits for the other members until minorityTimeout after lastProgress.
func (v *survey) checkActivation(lastProgress time.Time) error {
	if err := v.checkMajority(); err != nil || v.areAllMembersReady() || time.Since(lastProgress) >= minorityTimeout {
		return err
	}
	return txn.ErrUnavailable.Withf("some copies lack rows")
}

// getStagedRanges returns the keys that any copy has.
func (v *survey) getStagedRanges() txn.RangeSet {
	var ranges []txn.Range
	for _, shard := range v.shards {
		for _, h := range shard.members {
			ranges = append(ranges, txn.RangeSet{shard.keyRange}.Intersect(h.staged)...)
		}
	}
	return txn.NewRangeSet(ranges...)
}
