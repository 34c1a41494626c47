package client

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// stripeCount connections carry the feed to another region. With the default buffers of Linux, one carries about
	// 30 MB/s at a round trip of 80 ms, and the feed of 60,000 tx/s has 25 MB/s. See journal/standby.md.
	stripeCount = 8
	// stripeBufferBytes and stripeBufferBatches limit what a stripe has received before its turn.
	stripeBufferBytes   = 4 << 20
	stripeBufferBatches = 256
)

// stripeBuffer passes the batches of one stripe to the merge.
type stripeBuffer struct {
	batches chan sizedBatch
	memory  *semaphore.Weighted
	// err is set before batches is closed.
	err error
}

type sizedBatch struct {
	*pb.ChangeBatch
	byteCount int64
}

// FollowStripes is FollowChanges over stripeCount compressed connections, which the followers of the log share. It needs the
// bundled store at cluster version 7, and does not lengthen the retention of the log.
func (c *Client) FollowStripes(ctx context.Context, afterSequence uint64, emit func(*pb.ChangeBatch) error) error {
	ctx, cancel := context.WithCancel(ctx)
	var receivers sync.WaitGroup
	defer receivers.Wait()
	defer cancel()
	var buffers [stripeCount]stripeBuffer
	for index := range buffers {
		buffer := &buffers[index]
		buffer.batches, buffer.memory = make(chan sizedBatch, stripeBufferBatches), semaphore.NewWeighted(stripeBufferBytes)
		receivers.Go(func() {
			defer close(buffer.batches)
			request := &pb.StripeRequest{AfterSequence: afterSequence, Index: uint32(index), Count: stripeCount}
			r := route{listPreferred: func(view *pb.View) []string { return listLogFollowers(view, index) }}
			buffer.err = c.followChangeStream(ctx, r, store.TypeStripe, request, &request.AfterSequence,
				func(batch *pb.ChangeBatch) error { return buffer.addBatch(ctx, batch) })
		})
	}
	for sequence := afterSequence + 1; ctx.Err() == nil; sequence++ {
		buffer := &buffers[store.GetStripeIndex(sequence, stripeCount)]
		batch, isOpen := <-buffer.batches
		if !isOpen {
			return buffer.err
		} else if batch.Sequence != sequence {
			return txn.ErrMalformed.Withf("a stripe has batch %d, expected %d", batch.Sequence, sequence)
		} else if err := emit(batch.ChangeBatch); err != nil {
			return err
		}
		buffer.memory.Release(batch.byteCount)
	}
	return txn.AsError(ctx.Err())
}

func (b *stripeBuffer) addBatch(ctx context.Context, batch *pb.ChangeBatch) error {
	// The least cost keeps the channel from blocking.
	byteCount := int64(min(max(batch.SizeVT(), stripeBufferBytes/stripeBufferBatches), stripeBufferBytes))
	if err := b.memory.Acquire(ctx, byteCount); err != nil {
		return txn.AsError(err)
	}
	b.batches <- sizedBatch{batch, byteCount}
	return nil
}

// listLogFollowers returns the replicas of the log other than its leader, rotated by offset.
func listLogFollowers(view *pb.View, offset int) []string {
	followers := slices.DeleteFunc(slices.Clone(view.LogAddresses), func(address string) bool {
		return slices.Index(view.LeaderAddresses, address) == 0
	})
	offset %= max(len(followers), 1)
	return slices.Concat(followers[offset:], followers[:offset])
}
