package feed

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// A group takes no further batch once it has maxGroupBatches, maxGroupEntries or maxGroupBytes.
	maxGroupBatches = 256
	maxGroupEntries = 2048
	maxGroupBytes   = 4 << 20
	// A group is expanded by one goroutine per minEntriesPerExpander entries, up to maxExpanders.
	minEntriesPerExpander = 256
	maxExpanders          = 4
)

// joinedBatch is the reusable memory of one batch of a group.
type joinedBatch struct {
	entries     []txn.Entry
	changes     store.Changes
	spareWrites []store.Write
}

// spareBatches has the memory of all batches of a group but the first, so that it is freed after a backlog.
var spareBatches = sync.Pool{New: func() any { return new(joinedBatch) }}

// Joiner joins consecutive committed batches with their queue entries. It is not safe for concurrent use.
type Joiner struct {
	feed *Feed
	// cursors, by partition, are filtered for extents.
	cursors       map[uint32]*entryCursor
	extents       topology.ExtentSet
	hasAllExtents bool

	// group is never empty. changes points into it.
	group   []*joinedBatch
	changes []*store.Changes
}

// NewJoiner returns a joiner that starts at the first batch that it is given. The caller closes it.
func (f *Feed) NewJoiner() *Joiner {
	return &Joiner{feed: f, cursors: make(map[uint32]*entryCursor), group: []*joinedBatch{{}}}
}

// JoinBatches returns the changes within extents of a group of one or more leading elements of batches. They are
// valid until the next call, whose first batch must follow them and whose ctx must be the same. It returns
// txn.ErrTruncated if no reachable replica has the entries.
func (j *Joiner) JoinBatches(
	ctx context.Context, batches []pb.Batch, extents topology.ExtentSet,
) ([]*store.Changes, error) {
	if !slices.Equal(extents, j.extents) {
		j.Close()
		j.extents, j.hasAllExtents = extents, extents.IsEverything()
	}
	for _, joined := range j.group[1:] {
		spareBatches.Put(joined)
	}
	clear(j.group[1:])
	clear(j.changes)
	j.group, j.changes = j.group[:1], j.changes[:0]
	entryCount, byteCount := 0, 0
	for index := range batches[:min(len(batches), maxGroupBatches)] {
		if entryCount >= maxGroupEntries || byteCount >= maxGroupBytes {
			break
		}
		if index > 0 {
			j.group = append(j.group, spareBatches.Get().(*joinedBatch))
		}
		joined := j.group[index]
		if err := j.readEntries(ctx, &batches[index], joined); err != nil {
			return nil, err
		}
		for _, entry := range joined.entries {
			entryCount, byteCount = entryCount+1, byteCount+len(entry)
		}
		byteCount += batches[index].Restore.SizeVT()
		j.changes = append(j.changes, &joined.changes)
	}
	return j.changes, j.expandGroup(batches, entryCount)
}

// Close ends the streams from peers.
func (j *Joiner) Close() {
	for _, cursor := range j.cursors {
		cursor.close()
	}
	clear(j.cursors)
}

// readEntries sets the entries of joined to those of batch.
func (j *Joiner) readEntries(ctx context.Context, batch *pb.Batch, joined *joinedBatch) error {
	clear(joined.entries)
	joined.entries = joined.entries[:0]
	start := time.Now()
	for _, span := range batch.Spans {
		if len(j.extents) == 0 {
			joined.entries = append(joined.entries, make([]txn.Entry, span.Count)...)
			continue
		}
		cursor := j.seekCursor(ctx, span.Partition, span.Start)
		for range span.Count {
			entry, err := cursor.readEntry()
			if err != nil {
				return err
			}
			joined.entries = append(joined.entries, entry)
		}
	}
	entryWaitDuration.Observe(time.Since(start).Seconds())
	return nil
}

// expandGroup sets the changes of the group, which has entryCount entries and starts at the first of batches.
func (j *Joiner) expandGroup(batches []pb.Batch, entryCount int) error {
	expanderCount := min(entryCount/minEntriesPerExpander, len(j.group), maxExpanders)
	if expanderCount <= 1 {
		return j.expandBatches(batches, 0, 1)
	}
	expanderCount = min(expanderCount, runtime.GOMAXPROCS(0))
	var expanders errgroup.Group
	for first := range expanderCount {
		expanders.Go(func() error { return j.expandBatches(batches, first, expanderCount) })
	}
	return expanders.Wait()
}

// expandBatches expands the batches of the group from first on, in steps of stride.
func (j *Joiner) expandBatches(batches []pb.Batch, first, stride int) error {
	for index := first; index < len(j.group); index += stride {
		joined := j.group[index]
		if err := joined.changes.Expand(&batches[index], joined.entries); err != nil {
			return err
		}
		if !j.hasAllExtents {
			joined.spareWrites = filterChanges(&joined.changes, j.extents, joined.spareWrites)
		}
	}
	return nil
}
