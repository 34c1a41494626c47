package shard

import (
	"bytes"
	"context"
	"log/slog"
	"slices"
	"sort"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

// All copies of a shard cache the same rows, so that any of them can take the reads of another. A copy sends the others
// what it has loaded from its disk, and a new copy loads what its source has cached. Whatever fails here costs only
// cache misses. See journal/cold-reads.md.

const (
	// maxSharedRanges limits the ranges in one frame.
	maxSharedRanges = 64
	// maxReceivedFrames limits the frames of shared ranges that wait to be cached. Further ones are dropped.
	maxReceivedFrames = 256
	// receivedBytesDivisor gives the share of Config.MemoryBytes that their encoded size may have.
	receivedBytesDivisor = 64
)

// isExact reports whether the copies have had exactly the rows of keyRange since the batch with sequence.
func (d *Store) isExact(keyRange txn.Range, sequence uint64) bool {
	copies, loss := d.loadCopies()
	extent := copies.served.FindRange(keyRange)
	return extent != nil && extent.FromSequence <= sequence && loss == nil && sequence >= d.completeSequence.Load()
}

// runSharing sends the ranges that reads have loaded to their other copies, once per interval.
func (d *Store) runSharing() {
	for loaded := d.engine.GetLoadedRanges(); ; wakeup.Sleep(d.ctx, d.getSharingInterval()) {
		var ranges []txn.Range
		select {
		case first := <-loaded:
			ranges = append(ranges, first)
		case <-d.ctx.Done():
			return
		}
		for range len(loaded) {
			ranges = append(ranges, <-loaded)
		}
		d.shareRanges(ranges)
	}
}

// getSharingInterval grows with the number of stores, among which the ranges are divided, so that they still share frames.
func (d *Store) getSharingInterval() time.Duration {
	storeCount := len(d.config.Cluster.GetView().Topology.GetProcesses())
	return max(time.Duration(storeCount)*time.Millisecond, membership.TickInterval)
}

func (d *Store) shareRanges(ranges []txn.Range) {
	view, before, sequence := d.config.Cluster.GetView(), d.copies.Load(), d.applied.GetValue()
	if view.Topology == nil || len(view.Peers) == 0 {
		return
	}
	shared, err := d.engine.ReadCachedRanges(
		slices.DeleteFunc(ranges, func(keyRange txn.Range) bool { return !d.isExact(keyRange, sequence) }))
	// Rows are deleted only after their extent has left the served ones.
	if err != nil || d.copies.Load() != before {
		return
	}
	rangesByHolder := map[string][]*clusterpb.SharedRange{}
	for _, sharedRange := range shared.Ranges {
		for _, holder := range topology.GetHolders(findShard(view.Topology, sharedRange.Start).Placement) {
			rangesByHolder[holder] = append(rangesByHolder[holder], sharedRange)
		}
	}
	for _, process := range view.Topology.Processes {
		for part := range slices.Chunk(rangesByHolder[process.Name], maxSharedRanges) {
			// Reads use this link too.
			if link := view.Peers[process.Name].GetLink(membership.LinkRead); link != nil && link.GetBacklogBytes() == 0 {
				link.SendCompressed(wire.Frame{Type: transport.TypeShareRanges},
					&clusterpb.SharedRanges{Sequence: shared.Sequence, Ranges: part})
			}
		}
	}
}

func findShard(layout *clusterpb.Topology, key []byte) *clusterpb.Shard {
	return layout.Shards[sort.Search(len(layout.Shards), func(index int) bool {
		return bytes.Compare(layout.Shards[index].Extent.Start, key) > 0
	})-1]
}

// ServeSharedRanges takes a peer's transport.TypeShareRanges frame, which has no reply.
func (m *Manager) ServeSharedRanges(conn *wire.Conn, frame wire.Frame) {
	shared := &clusterpb.SharedRanges{}
	if data := m.data.Load(); data != nil && data.hasCaughtUp.Load() && conn.Parse(frame, shared) == nil {
		data.queueSharedRanges(shared)
	}
}

// queueSharedRanges drops shared if d.receivedRanges is full.
func (d *Store) queueSharedRanges(shared *clusterpb.SharedRanges) {
	if d.receivedBytes.Load() >= d.config.MemoryBytes/receivedBytesDivisor {
		return
	}
	byteCount := int64(shared.SizeVT())
	select {
	case d.receivedRanges <- shared:
		d.receivedBytes.Add(byteCount)
	default:
	}
}

// runSharedRangeCaching caches what ServeSharedRanges has received, once its batch has been applied.
func (d *Store) runSharedRangeCaching() {
	for {
		select {
		case shared := <-d.receivedRanges:
			d.receivedBytes.Add(-int64(shared.SizeVT()))
			// After a timeout the engine ignores the ranges.
			_ = d.awaitApplied(d.ctx, shared.Sequence, timing.AttemptTimeout)
			isExact := func(keyRange txn.Range) bool { return d.isExact(keyRange, shared.Sequence) }
			if err := d.engine.CacheSharedRanges(shared, isExact); err != nil && d.ctx.Err() == nil {
				slog.Warn("cannot cache the rows that a peer has loaded", "error", err)
			}
		case <-d.ctx.Done():
			return
		}
	}
}

// ServeCachePage answers a peer's transport.TypeCachePage request on another goroutine.
func (m *Manager) ServeCachePage(conn *wire.Conn, frame wire.Frame) error {
	var request clusterpb.KeyRange
	if err := conn.Parse(frame, &request); err != nil {
		return err
	}
	data := m.data.Load()
	if data == nil {
		return errNotHeld
	}
	go func() {
		page, nextStart, err := data.engine.ReadCachePage(txn.Range{Start: request.Start, End: request.End})
		conn.Reply(frame, &clusterpb.CachePage{Ranges: page, NextStart: nextStart}, err)
	}()
	return nil
}

// warmCopy loads the rows of extent that another copy has in use. The copy is complete, but not yet served.
func (d *Store) warmCopy(extent *clusterpb.Extent) {
	start, remaining := time.Now(), &clusterpb.KeyRange{Start: extent.Start, End: extent.End}
	view := d.config.Cluster.GetView()
	for _, process := range view.Topology.Processes {
		report := view.Reports[process.Name]
		if membership.IsWarming(report) || topology.FindExtent(report.GetExtents(), extent) == nil {
			continue
		}
		link := view.Peers[process.Name].AwaitReadLink(d.ctx)
		if link == nil {
			continue
		}
		err := d.loadCachePages(link, remaining)
		slog.Info("loaded the cache of a new copy", "source", process.Name, "duration", time.Since(start), "error", err)
		if !transport.IsRetryable(err) {
			return
		}
	}
}

// loadCachePages advances the start of remaining with each page.
func (d *Store) loadCachePages(link *wire.Caller, remaining *clusterpb.KeyRange) error {
	for {
		var page clusterpb.CachePage
		ctx, cancel := context.WithTimeout(d.ctx, timing.AttemptTimeout)
		err := link.Call(ctx, transport.TypeCachePage, remaining, &page)
		cancel()
		if err != nil {
			return txn.ErrUnavailable.Withf("no page of the cache list: %v", err)
		}
		if err := d.engine.LoadCachePage(d.ctx, page.Ranges); err != nil || len(page.NextStart) == 0 {
			return err
		}
		remaining.Start = page.NextStart
	}
}
