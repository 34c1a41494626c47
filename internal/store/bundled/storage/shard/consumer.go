package shard

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/log/feed"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
)

// maxReadAheadChunks limits the chunks of batches that are decoded but not applied. The reader buffers more of them.
const maxReadAheadChunks = 3

// IsPaced reports whether storage in view gets its batches in chunks, for which reads do not wait. Otherwise it has all
// shards and a replica of the commit log, and applies each batch at once.
func IsPaced(view *membership.View) bool {
	return view.IsSharded ||
		(view.Topology != nil && !topology.IsHolder(view.Topology.Partitions[0].Placement, view.Local.Name))
}

// consumeBatches returns txn.ErrTruncated if the log no longer has what the engine needs.
func (d *Store) consumeBatches() (err error) {
	for err == nil {
		if IsPaced(d.config.Cluster.GetView()) {
			err = d.consumeDeliveries()
		} else {
			err = d.consumeUnpacedBatches()
		}
	}
	return err
}

// consumeUnpacedBatches returns nil once storage is paced.
func (d *Store) consumeUnpacedBatches() error {
	reader := d.config.Feed.NewBatchReader(d.applied.GetValue())
	defer reader.Close()
	for !IsPaced(d.config.Cluster.GetView()) {
		batches, err := reader.ReadBatches(d.ctx)
		if err == nil {
			err = d.applyBatches(feed.Delivery{Batches: batches}, len(batches) == 1)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// consumeDeliveries receives and decompresses the chunks on a second goroutine. It returns nil once storage is no longer
// paced, or the chunks that it has read ahead lack an extent.
func (d *Store) consumeDeliveries() error {
	reader := d.config.Feed.NewStorageReader(d.applied.GetValue())
	defer reader.Close()
	ctx, cancel := context.WithCancel(d.ctx)
	chunks := make(chan feed.Delivery, maxReadAheadChunks)
	var readErr error
	var task sync.WaitGroup
	defer task.Wait()
	defer cancel()
	task.Go(func() {
		defer close(chunks)
		for IsPaced(d.config.Cluster.GetView()) {
			var delivery feed.Delivery
			if delivery, readErr = reader.ReadDelivery(ctx, d.copies.Load().applied); readErr != nil {
				return
			}
			select {
			case chunks <- delivery:
			case <-ctx.Done():
				readErr = context.Cause(ctx)
				return
			}
		}
	})
	for delivery := range chunks {
		if err := d.applyBatches(delivery, len(chunks) == 0); errors.Is(err, feed.ErrExtentsChanged) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return readErr
}

func (d *Store) applyBatches(delivery feed.Delivery, isCaughtUp bool) error {
	if err := d.checkContinuity(delivery.Batches); err != nil {
		return err
	}
	d.engine.SetCaughtUp(isCaughtUp)
	d.applyMutex.Lock()
	d.joiner.AddDelivery(delivery)
	d.applyMutex.Unlock()
	for batches := delivery.Batches; len(batches) > 0; {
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
	if d.config.fallback.isStep(&batches[0]) {
		return 0, d.requestFallbackStep(&batches[0])
	}
	d.applyMutex.Lock()
	defer d.applyMutex.Unlock()
	group, err := d.joiner.JoinBatches(d.ctx, batches, d.copies.Load().applied)
	if err != nil {
		return 0, err
	}
	if index := slices.IndexFunc(group, func(changes *store.Changes) bool { return d.config.fallback.isStep(changes.Batch) }); index > 0 {
		group = group[:index]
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
	for _, changes := range group {
		d.recordDeletedLoss(changes.Writes)
	}
	d.applied.Advance(batches[len(group)-1].Sequence)
	return len(group), nil
}
