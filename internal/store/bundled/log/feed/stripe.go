package feed

import (
	"context"
	"errors"
	"math"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// FollowStripe implements store.StripedHistory. At the head of the log it reads once per deliveryInterval, and not at
// all while the batches belong to other stripes.
func (f *Feed) FollowStripe(ctx context.Context, afterSequence uint64, stripe store.Stripe, emit func(*store.Changes) error) error {
	reader, spans := f.newBatchReader(afterSequence, policyHistory), spanReader{feed: f, cursors: map[uint32]*skippingCursor{}}
	defer reader.Close()
	defer spans.close()
	var changes store.Changes
	for {
		sequence := stripe.FindNextSequence(reader.request.Start)
		chunk, err := reader.readChunkToward(ctx, sequence-1, store.GetStripeUnitEnd(sequence)-1)
		if err != nil {
			return err
		}
		batches, err := parseBatches(chunk)
		for index := 0; index < len(batches) && err == nil; index++ {
			batch := &batches[index]
			if store.GetStripeIndex(batch.Sequence, stripe.Count) != stripe.Index {
				continue
			}
			if err = spans.readEntries(ctx, batches[index:]); err == nil {
				err = changes.Expand(batch, spans.entries)
			}
			if err == nil {
				err = emit(&changes)
			}
		}
		if err != nil {
			return err
		}
		if local := f.replicas.GetReplica(0); local != nil && local.GetEnd(reader.request.Kind) <= reader.request.Start {
			wakeup.SleepUntilTick(ctx, deliveryInterval)
		}
	}
}

// readChunkToward is readChunk from position, which is not behind r, unless a peer is already sending the elements before
// that. Their truncation is no error. The elements from end on belong to other stripes.
func (r *Reader) readChunkToward(ctx context.Context, position, end uint64) (*pb.Chunk, error) {
	r.neededEnd = end
	if r.stream != nil && r.request.Start < position {
		if chunk, err := r.readChunk(ctx); !errors.Is(err, txn.ErrTruncated) {
			return chunk, err
		}
		r.Close()
		r.missingAt = nil
	}
	r.request.Start = position
	return r.readChunk(ctx)
}

// spanReader reads the entries of ascending batches that need not be consecutive.
type spanReader struct {
	feed    *Feed
	cursors map[uint32]*skippingCursor
	// entries is the result of readEntries.
	entries []txn.Entry
}

// skippingCursor does not read ahead, unlike an entryCursor, because most of the following entries belong to other stripes.
type skippingCursor struct {
	reader *Reader
	// buffered ends at the position of reader.
	buffered [][]byte
}

// readEntries reads those of batches[0]. The following batches tell how much to read at once.
func (s *spanReader) readEntries(ctx context.Context, batches []pb.Batch) error {
	clear(s.entries)
	s.entries = s.entries[:0]
	for _, span := range batches[0].Spans {
		cursor := s.cursors[span.Partition]
		if cursor == nil {
			cursor = &skippingCursor{reader: s.feed.newReader(&clusterpb.StreamRequest{
				Kind: clusterpb.StreamRequest_KIND_ENTRIES, Partition: span.Partition, Extents: topology.ExtentSet{{SlotEnd: math.MaxUint64}},
			}, policyHistory)}
			s.cursors[span.Partition] = cursor
		}
		end := findUnitEntryEnd(batches, span.Partition)
		for position := span.Start; position < span.Start+uint64(span.Count); position++ {
			entry, err := cursor.readEntry(ctx, position, end)
			if err != nil {
				return err
			}
			s.entries = append(s.entries, entry)
		}
	}
	return nil
}

// findUnitEntryEnd returns the end of the entries of partition in batches, up to the first batch of the next stripe.
func findUnitEntryEnd(batches []pb.Batch, partition uint32) (end uint64) {
	sequence := batches[0].Sequence
	for index := range min(uint64(len(batches)), store.GetStripeUnitEnd(sequence)-sequence) {
		for _, span := range batches[index].Spans {
			if span.Partition == partition {
				end = max(end, span.Start+uint64(span.Count))
			}
		}
	}
	return end
}

// readEntry requires a position above that of the previous call. end is as in readChunkToward.
func (c *skippingCursor) readEntry(ctx context.Context, position, end uint64) (txn.Entry, error) {
	request := c.reader.request
	for position >= request.Start {
		chunk, err := c.reader.readChunkToward(ctx, position, end)
		if err != nil {
			return nil, err
		}
		c.buffered = chunk.Entries
	}
	return c.buffered[len(c.buffered)-int(request.Start-position)], nil
}

func (s *spanReader) close() {
	for _, cursor := range s.cursors {
		cursor.reader.Close()
	}
}
