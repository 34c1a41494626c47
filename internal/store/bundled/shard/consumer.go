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

// consumeBatches returns txn.ErrTruncated if the log no longer has what the engine needs.
func (d *Store) consumeBatches() error {
	reader := d.config.Feed.NewBatchReader(d.applied.GetValue())
	defer reader.Close()
	for !d.config.Cluster.GetView().IsSharded {
		batches, err := reader.ReadBatches(d.ctx)
		if err == nil {
			err = d.applyBatches(batches)
		}
		if err != nil {
			return err
		}
	}
	return d.consumeWithFilters(reader)
}

// consumeWithFilters reads batches on a second goroutine, so that speculative reads get their
// filters without waiting for storage.
func (d *Store) consumeWithFilters(reader *feed.Reader) error {
	ctx, cancel := context.WithCancel(d.ctx)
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
				d.filters.Add(&batches[index])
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
		if err := d.applyBatches(batches); err != nil {
			return err
		}
	}
	return readErr
}

func (d *Store) applyBatches(batches []pb.Batch) error {
	d.engine.SetCaughtUp(len(batches) == 1)
	for len(batches) > 0 {
		count, err := d.applyGroup(batches)
		if err != nil {
			return err
		}
		batches = batches[count:]
	}
	return nil
}

// applyGroup applies one or more leading elements of batches, and returns their number.
func (d *Store) applyGroup(batches []pb.Batch) (int, error) {
	d.applyMutex.Lock()
	defer d.applyMutex.Unlock()
	group, err := d.joiner.JoinBatches(d.ctx, batches, d.copies.Load().applied)
	if err != nil {
		return 0, err
	}
	for _, changes := range group {
		d.sampler.addWrites(changes.Writes)
		if d.recentWrites != nil {
			d.recentWrites.add(changes.Writes)
		}
		if batch := changes.Batch; batch.Restore != nil && !batch.Restore.Last {
			d.completeSequence.Store(math.MaxUint64)
		} else if d.completeSequence.Load() == math.MaxUint64 {
			d.completeSequence.Store(batch.Sequence)
		}
	}
	if err := d.engine.ApplyGroup(d.ctx, group); err != nil {
		return 0, err
	}
	d.applied.Advance(batches[len(group)-1].Sequence)
	return len(group), nil
}
