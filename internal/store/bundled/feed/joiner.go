package feed

import (
	"context"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
)

// entryCursor reads the entries of one partition.
type entryCursor struct {
	reader *Reader
	// buffered are the entries before the reader's position that no batch has taken yet.
	buffered [][]byte
}

// Joiner joins consecutive committed batches with their queue entries. It is not safe for concurrent use.
type Joiner struct {
	feed *Feed
	// cursors, by partition, are filtered for extents.
	cursors       map[uint32]*entryCursor
	extents       topology.ExtentSet
	hasAllExtents bool

	entries     []txn.Entry
	changes     store.Changes
	spareWrites []store.Write
}

// NewJoiner returns a joiner that starts at the first batch that it is given. The caller closes it.
func (f *Feed) NewJoiner() *Joiner { return &Joiner{feed: f, cursors: make(map[uint32]*entryCursor)} }

// JoinBatch returns the changes of batch within extents, which are valid until the next call. batch must
// follow the previous one. It returns txn.ErrTruncated if no reachable replica has the entries.
func (j *Joiner) JoinBatch(ctx context.Context, batch *pb.Batch, extents topology.ExtentSet) (*store.Changes, error) {
	if !slices.Equal(extents, j.extents) {
		j.Close()
		j.extents, j.hasAllExtents = extents, extents.IsEverything()
	}
	clear(j.entries)
	j.entries = j.entries[:0]
	start := time.Now()
	for _, span := range batch.Spans {
		if err := j.appendSpan(ctx, span); err != nil {
			return nil, err
		}
	}
	entryWaitDuration.Observe(time.Since(start).Seconds())
	if err := j.changes.Expand(batch, j.entries); err != nil {
		return nil, err
	}
	if !j.hasAllExtents {
		j.spareWrites = filterChanges(&j.changes, j.extents, j.spareWrites)
	}
	return &j.changes, nil
}

// Close ends the streams from peers.
func (j *Joiner) Close() {
	for _, cursor := range j.cursors {
		cursor.reader.Close()
	}
	clear(j.cursors)
}

// appendSpan appends the entries of span to j.entries.
func (j *Joiner) appendSpan(ctx context.Context, span *pb.Span) error {
	if len(j.extents) == 0 {
		j.entries = append(j.entries, make([]txn.Entry, span.Count)...)
		return nil
	}
	cursor := j.cursors[span.Partition]
	if cursor == nil {
		// Later spans of the partition continue this one, which the fence has checked.
		cursor = &entryCursor{reader: j.feed.newReader(&clusterpb.StreamRequest{
			Kind: clusterpb.StreamRequest_KIND_ENTRIES, Partition: span.Partition, Start: span.Start, Extents: j.extents,
		})}
		j.cursors[span.Partition] = cursor
	}
	for range span.Count {
		if len(cursor.buffered) == 0 {
			chunk, err := cursor.reader.readChunk(ctx)
			if err != nil {
				return err
			}
			cursor.buffered = chunk.Entries
		}
		var entry txn.Entry
		if len(cursor.buffered[0]) > 0 {
			entry = cursor.buffered[0]
		}
		j.entries, cursor.buffered = append(j.entries, entry), cursor.buffered[1:]
	}
	return nil
}
