package shard

import (
	"context"
	"math"
	"sync"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/feed"
)

// maxReadAheadChunks limits the chunks of batches that are read but not applied.
const maxReadAheadChunks = 16

// consumer applies the changes of committed batches to the engine.
type consumer struct {
	*Store
	joiner *feed.Joiner
}

// consumeBatches returns txn.ErrTruncated if the log no longer has what the engine needs.
func (d *Store) consumeBatches() error {
	c := &consumer{Store: d, joiner: d.config.Feed.NewJoiner()}
	defer c.joiner.Close()
	reader := d.config.Feed.NewBatchReader(d.applied.GetValue())
	defer reader.Close()
	for !d.config.Cluster.GetView().IsSharded {
		batches, err := reader.ReadBatches(d.ctx)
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
func (c *consumer) consumeWithFilters(reader *feed.Reader) error {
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
			if batches, readErr = reader.ReadBatches(ctx); readErr != nil {
				return
			}
			for index := range batches {
				c.filters.Add(&batches[index])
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
	for len(batches) > 0 {
		count, err := c.applyGroup(batches)
		if err != nil {
			return err
		}
		batches = batches[count:]
	}
	return nil
}

// applyGroup applies one or more leading elements of batches, and returns their number.
func (c *consumer) applyGroup(batches []pb.Batch) (int, error) {
	c.applyMutex.Lock()
	defer c.applyMutex.Unlock()
	group, err := c.joiner.JoinBatches(c.ctx, batches, c.copies.Load().applied)
	if err != nil {
		return 0, err
	}
	for _, changes := range group {
		c.sampler.addWrites(changes.Writes)
		if c.recentWrites != nil {
			c.recentWrites.add(changes.Writes)
		}
		if batch := changes.Batch; batch.Restore != nil && !batch.Restore.Last {
			c.completeSequence.Store(math.MaxUint64)
		} else if c.completeSequence.Load() == math.MaxUint64 {
			c.completeSequence.Store(batch.Sequence)
		}
	}
	if err := c.engine.ApplyGroup(c.ctx, group); err != nil {
		return 0, err
	}
	c.applied.Advance(batches[len(group)-1].Sequence)
	return len(group), nil
}
