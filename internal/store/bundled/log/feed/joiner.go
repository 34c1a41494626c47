package feed

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// A group takes no further batch once it has maxGroupBatches, maxGroupEntries, or maxGroupBytes of entries or
	// of changes.
	maxGroupBatches = 256
	maxGroupEntries = 4096
	maxGroupBytes   = 4 << 20
	// A group is expanded by one goroutine per minEntriesPerExpander entries, up to maxExpanders.
	minEntriesPerExpander = 256
	maxExpanders          = 4
	// writeMemoryBytes is about the memory that a store.Changes keeps for each write of its largest batch.
	writeMemoryBytes = 512
)

// ErrExtentsChanged means that a delivery was read for other extents than those of its batches' application.
var ErrExtentsChanged = errors.New("the extents of storage have changed since the delivery")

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
	feed   *Feed
	policy failurePolicy
	// isPrefetched says that the cursors use the prefetcher where they can.
	isPrefetched bool
	// cursors, by partition, are filtered for extents.
	cursors       map[uint32]*entryCursor
	extents       topology.ExtentSet
	hasAllExtents bool
	// delivery is the last argument of AddDelivery.
	delivery Delivery

	// group is never empty. changes points into it.
	group   []*joinedBatch
	changes []*store.Changes
	// unexpandedEntries has, by sequence, the entries of the batches that were read for a group that ended before them.
	unexpandedEntries map[uint64][]txn.Entry
}

// NewJoiner returns a joiner that starts at the first batch that it is given. The caller closes it.
func (f *Feed) NewJoiner() *Joiner {
	return &Joiner{
		feed: f, cursors: make(map[uint32]*entryCursor), group: []*joinedBatch{{}},
		unexpandedEntries: make(map[uint64][]txn.Entry),
	}
}

// NewPrefetchingJoiner is NewJoiner for a replica of the commit log that joins each batch as soon as it commits.
func (f *Feed) NewPrefetchingJoiner() *Joiner {
	joiner := f.NewJoiner()
	joiner.isPrefetched = true
	return joiner
}

// AddDelivery lets the following calls of JoinBatches use the changes that came with the batches of delivery.
func (j *Joiner) AddDelivery(delivery Delivery) { j.delivery = delivery }

// JoinBatches returns the changes within extents of a group of one or more leading elements of batches. They are
// valid until the next call, whose first batch must follow them and whose ctx must be the same. It returns
// txn.ErrTruncated if the entries are gone, and ErrExtentsChanged if the delivery of the first batch is useless.
func (j *Joiner) JoinBatches(
	ctx context.Context, batches []pb.Batch, extents topology.ExtentSet,
) ([]*store.Changes, error) {
	if !slices.Equal(extents, j.extents) {
		j.Close()
		j.extents, j.hasAllExtents = extents, extents.IsEverything()
	}
	if isSplit(&batches[0]) {
		return j.takeDeliveredChanges(batches)
	}
	for _, joined := range j.group[1:] {
		spareBatches.Put(joined)
	}
	// The memory for a burst would otherwise stay in use.
	if writes := j.group[0].changes.Writes; (cap(writes)-8*len(writes))*writeMemoryBytes > minPooledBytes {
		j.group[0] = &joinedBatch{}
	}
	clear(j.group[1:])
	clear(j.changes)
	j.group, j.changes = j.group[:1], j.changes[:0]
	entryCount, byteCount := 0, 0
	for index := range batches[:min(len(batches), maxGroupBatches)] {
		if entryCount >= maxGroupEntries || byteCount >= maxGroupBytes || isSplit(&batches[index]) {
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
	}
	err := j.expandGroup(batches, entryCount)
	return j.changes, err
}

// takeDeliveredChanges is JoinBatches for the rest of j.delivery, which starts with a split batch.
func (j *Joiner) takeDeliveredChanges(batches []pb.Batch) ([]*store.Changes, error) {
	if !slices.Equal(j.delivery.extents, j.extents) {
		return nil, ErrExtentsChanged
	}
	j.Close()
	clear(j.changes)
	j.changes = j.changes[:0]
	delivered, byteCount := j.delivery.changes[len(j.delivery.changes)-len(batches):], 0
	for index := 0; index < min(len(batches), maxGroupBatches) && isSplit(&batches[index]) &&
		byteCount < maxGroupBytes; index++ {
		j.changes, byteCount = append(j.changes, &delivered[index]), byteCount+delivered[index].GetMemoryBytes()
	}
	return j.changes, nil
}

// Close ends the streams from peers.
func (j *Joiner) Close() {
	for _, cursor := range j.cursors {
		cursor.close()
	}
	clear(j.cursors)
	clear(j.unexpandedEntries)
}

// readEntries sets the entries of joined to those of batch.
func (j *Joiner) readEntries(ctx context.Context, batch *pb.Batch, joined *joinedBatch) error {
	if entries, isRead := j.unexpandedEntries[batch.Sequence]; isRead {
		delete(j.unexpandedEntries, batch.Sequence)
		joined.entries = entries
		return nil
	}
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

// expandGroup sets the changes of the group, which has entryCount entries and starts at the first of batches. It ends
// the group early once the changes take maxGroupBytes, which the size of the entries does not predict.
func (j *Joiner) expandGroup(batches []pb.Batch, entryCount int) (err error) {
	var progress expansionProgress
	if expanderCount := min(entryCount/minEntriesPerExpander, len(j.group), maxExpanders); expanderCount <= 1 {
		err = j.expandBatches(batches, &progress)
	} else {
		var expanders errgroup.Group
		for range min(expanderCount, runtime.GOMAXPROCS(0)) {
			expanders.Go(func() error { return j.expandBatches(batches, &progress) })
		}
		err = expanders.Wait()
	}
	for index, joined := range j.group {
		if index < int(progress.startedCount.Load()) {
			j.changes = append(j.changes, &joined.changes)
		} else {
			j.unexpandedEntries[batches[index].Sequence], joined.entries = joined.entries, nil
		}
	}
	return err
}

// expansionProgress is shared by the expanders of a group.
type expansionProgress struct{ startedCount, byteCount atomic.Int64 }

// expandBatches expands the next batch of the group until none is left or the changes take maxGroupBytes.
func (j *Joiner) expandBatches(batches []pb.Batch, progress *expansionProgress) error {
	for progress.byteCount.Load() < maxGroupBytes {
		index := int(progress.startedCount.Add(1)) - 1
		if index >= len(j.group) {
			break
		}
		joined := j.group[index]
		if err := joined.changes.Expand(&batches[index], joined.entries); err != nil {
			return err
		}
		progress.byteCount.Add(int64(joined.changes.GetMemoryBytes()))
		if !j.hasAllExtents {
			joined.spareWrites = filterChanges(&joined.changes, j.extents, joined.spareWrites)
		}
	}
	return nil
}
