package feed

import (
	"context"
	"sync"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
)

// Handover is the streams with which a Joiner continues after a change of its extents. Peers filter a stream for the
// extents that it was opened with, and a Joiner that dialed each partition in turn would apply nothing meanwhile.
type Handover struct {
	extents topology.ExtentSet
	cursors map[uint32]*entryCursor
}

// NewHandover returns unconnected cursors for extents, at the positions of j. ctx is that of JoinBatches.
func (j *Joiner) NewHandover(ctx context.Context, extents topology.ExtentSet) *Handover {
	h := &Handover{extents: extents, cursors: make(map[uint32]*entryCursor)}
	for partition, cursor := range j.cursors {
		if len(extents) > 0 {
			h.cursors[partition] = j.newExtentCursor(ctx, partition, cursor.position, extents)
		}
	}
	return h
}

func (j *Joiner) newExtentCursor(
	ctx context.Context, partition uint32, start uint64, extents topology.ExtentSet,
) *entryCursor {
	cursor := newEntryCursor(ctx, j.feed.newReader(&clusterpb.StreamRequest{
		Kind: clusterpb.StreamRequest_KIND_ENTRIES, Partition: partition, Start: start, Extents: extents,
	}, j.policy))
	cursor.isPrefetched = j.isPrefetched
	return cursor
}

// Connect dials the peers, while the Joiner may be in use. A stream that it cannot open is opened when it is needed.
func (h *Handover) Connect() {
	var dials sync.WaitGroup
	for _, cursor := range h.cursors {
		dials.Go(func() {
			if r := cursor.reader; r.selectSource() == nil && r.source != nil {
				_ = r.openStream(cursor.ctx)
			}
		})
	}
	dials.Wait()
}

// CompleteHandover closes the streams of j. The next call of JoinBatches has the extents of h.
func (j *Joiner) CompleteHandover(h *Handover) {
	j.Close()
	j.cursors, j.extents, j.hasAllExtents = h.cursors, h.extents, h.extents.IsEverything()
}

// seekCursor returns the cursor of partition, at start. Later spans of a partition continue the earlier ones, which
// the fence has checked, so only the cursor of a Handover can be elsewhere. It is ahead if j had unexpandedEntries.
func (j *Joiner) seekCursor(ctx context.Context, partition uint32, start uint64) *entryCursor {
	cursor := j.cursors[partition]
	for cursor != nil && cursor.position != start {
		// The entries before start may have been truncated.
		if cursor.position > start || cursor.skipEntry() != nil {
			cursor.close()
			cursor = nil
		}
	}
	if cursor == nil {
		cursor = j.newExtentCursor(ctx, partition, start, j.extents)
		j.cursors[partition] = cursor
	}
	return cursor
}
