package bundled

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/txn"
)

// maxReadAheadChunks limits the chunks of batches that are read but not applied.
const maxReadAheadChunks = 16

// entryCursor reads the entries of one partition for the consumer.
type entryCursor struct {
	reader *logReader
	// buffered are the entries before the reader's position that no batch has taken yet.
	buffered [][]byte
}

// consumer joins committed batches with their queue entries and applies them to the engine.
type consumer struct {
	*dataStore
	// cursors, by partition, are filtered for extents.
	cursors map[uint32]*entryCursor
	extents extentSet

	entries     []txn.Entry
	changes     store.Changes
	spareWrites []store.Write
}

// consumeBatches returns txn.ErrTruncated if the log no longer has what the engine needs.
func (d *dataStore) consumeBatches() error {
	c := &consumer{dataStore: d, cursors: make(map[uint32]*entryCursor)}
	defer c.closeCursors()
	reader := d.backend.newLogReader(&clusterpb.StreamRequest{Kind: clusterpb.StreamRequest_KIND_BATCHES, Start: d.applied.value.Load()})
	defer reader.close()
	for !d.backend.routing.Load().isSharded {
		batches, err := reader.readBatches(d.ctx)
		if err == nil {
			err = c.applyBatches(batches)
		}
		if err != nil {
			return err
		}
	}
	return c.consumeWithFilters(reader)
}

// consumeWithFilters reads batches on a second goroutine, so that speculative reads get their
// filters without waiting for storage.
func (c *consumer) consumeWithFilters(reader *logReader) error {
	ctx, cancel := context.WithCancel(c.ctx)
	chunks := make(chan []pb.Batch, maxReadAheadChunks)
	var readErr error
	var task sync.WaitGroup
	defer task.Wait()
	defer cancel()
	task.Go(func() {
		defer close(chunks)
		for {
			var batches []pb.Batch
			if batches, readErr = reader.readBatches(ctx); readErr != nil {
				return
			}
			for index := range batches {
				c.filters.add(&batches[index])
			}
			select {
			case chunks <- batches:
			case <-ctx.Done():
				readErr = context.Cause(ctx)
				return
			}
		}
	})
	for batches := range chunks {
		if err := c.applyBatches(batches); err != nil {
			return err
		}
	}
	return readErr
}

func (c *consumer) applyBatches(batches []pb.Batch) error {
	c.engine.SetCaughtUp(len(batches) == 1)
	for index := range batches {
		if err := c.applyBatch(&batches[index]); err != nil {
			return err
		}
	}
	return nil
}

func (c *consumer) closeCursors() {
	for _, cursor := range c.cursors {
		cursor.reader.close()
	}
	clear(c.cursors)
}

func (c *consumer) applyBatch(batch *pb.Batch) error {
	c.applyMutex.Lock()
	defer c.applyMutex.Unlock()
	holdings := c.holdings.Load()
	if !slices.Equal(holdings.applied, c.extents) {
		c.closeCursors()
		c.extents = holdings.applied
	}
	clear(c.entries)
	c.entries = c.entries[:0]
	start := time.Now()
	for _, span := range batch.Spans {
		if err := c.appendSpan(span); err != nil {
			return err
		}
	}
	entryWaitDuration.Observe(time.Since(start).Seconds())
	if err := c.changes.Expand(batch, c.entries); err != nil {
		return err
	}
	if !holdings.appliesEverything {
		c.spareWrites = filterChanges(&c.changes, c.extents, c.spareWrites)
	}
	if c.recentWrites != nil {
		c.recentWrites.add(c.changes.Writes)
	}
	if batch.Restore != nil && !batch.Restore.Last {
		c.completeSequence.Store(math.MaxUint64)
	} else if c.completeSequence.Load() == math.MaxUint64 {
		c.completeSequence.Store(batch.Sequence)
	}
	if err := c.engine.Apply(c.ctx, &c.changes, nil); err != nil {
		return err
	}
	c.applied.advance(batch.Sequence)
	byteCount := batch.SizeVT()
	for _, entry := range c.entries {
		byteCount += len(entry)
	}
	c.consumedBytes.Add(int64(byteCount))
	return nil
}

// appendSpan appends the entries of span to c.entries.
func (c *consumer) appendSpan(span *pb.Span) error {
	if len(c.extents) == 0 {
		c.entries = append(c.entries, make([]txn.Entry, span.Count)...)
		return nil
	}
	cursor := c.cursors[span.Partition]
	if cursor == nil {
		// Later spans of the partition continue this one, which the fence has checked.
		cursor = &entryCursor{reader: c.backend.newLogReader(&clusterpb.StreamRequest{
			Kind: clusterpb.StreamRequest_KIND_ENTRIES, Partition: span.Partition, Start: span.Start, Extents: c.extents,
		})}
		c.cursors[span.Partition] = cursor
	}
	for range span.Count {
		if len(cursor.buffered) == 0 {
			chunk, err := cursor.reader.readChunk(c.ctx)
			if err != nil {
				return err
			}
			cursor.buffered = chunk.Entries
		}
		var entry txn.Entry
		if len(cursor.buffered[0]) > 0 {
			entry = cursor.buffered[0]
		}
		c.entries, cursor.buffered = append(c.entries, entry), cursor.buffered[1:]
	}
	return nil
}
