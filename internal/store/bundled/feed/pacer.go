package feed

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// A speculative read needs only the batches that write its keys, so most batches are awaited by nobody. Storage
// therefore gets them once per timing.TickInterval, and at once only on demand. See journal/message-count.md.

const (
	// demandedBatchCount is the number of batches after an awaited one that are also delivered at once, because more
	// reads are likely to wait.
	demandedBatchCount = 16
	// maxDemandLead limits a demand beyond the batches that were delivered, because a read may wait for any sequence.
	maxDemandLead = 4 * demandedBatchCount
)

// pacer delivers the batches of a local replica to one consumer.
type pacer struct {
	// demandedSequence is the last batch that is delivered as soon as it is committed.
	demandedSequence atomic.Uint64
	demandSignal     chan struct{}

	// origin aligns the intervals of all pacers of a process, so that they share a timer's wake-up.
	origin time.Time
	// nextTime is the end of the interval of the last chunk, and backlogEnd the end of the batches at that chunk.
	nextTime   time.Time
	backlogEnd uint64
}

func (f *Feed) newPacer() *pacer {
	return &pacer{origin: f.startTime, demandSignal: make(chan struct{}, 1)}
}

// setDemand is safe for use during awaitChunk.
func (p *pacer) setDemand(sequence uint64) {
	p.demandedSequence.Store(sequence)
	wakeup.Notify(p.demandSignal)
}

// batchLog is the part of a partition.Replica that a pacer reads.
type batchLog interface {
	AwaitChunk(ctx context.Context, kind clusterpb.StreamRequest_Kind, position uint64) (*pb.Chunk, error)
	GetEnd(kind clusterpb.StreamRequest_Kind) uint64
}

// awaitChunk is local.AwaitChunk for batches, but first waits until the batch at position is due.
func (p *pacer) awaitChunk(ctx context.Context, local batchLog, position uint64) (*pb.Chunk, error) {
	for position >= max(p.backlogEnd, p.demandedSequence.Load()) {
		if delay := time.Until(p.nextTime); delay <= 0 || !wakeup.Wait(ctx, p.demandSignal, delay) {
			break
		}
	}
	chunk, err := local.AwaitChunk(ctx, clusterpb.StreamRequest_KIND_BATCHES, position)
	if chunk != nil {
		p.nextTime = p.origin.Add(time.Since(p.origin).Truncate(timing.TickInterval) + timing.TickInterval)
		p.backlogEnd = local.GetEnd(clusterpb.StreamRequest_KIND_BATCHES)
	}
	return chunk, err
}

// Demand carries the waits for batches to the source of a StorageReader. It is safe for concurrent use.
type Demand struct {
	pacer *pacer
	// deliveredSequence is the last batch that the reader has returned.
	deliveredSequence atomic.Uint64

	mutex sync.Mutex
	// stream is nil unless the source is a peer that takes demands.
	stream *transport.Stream
}

// NewDemand returns a Demand for one StorageReader at a time.
func (f *Feed) NewDemand() *Demand { return &Demand{pacer: f.newPacer()} }

// Request makes the source deliver the batches through sequence as soon as it has them. It does not block.
func (d *Demand) Request(sequence uint64) {
	sequence = min(sequence, d.deliveredSequence.Load()+maxDemandLead)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if sequence+demandedBatchCount/2 > d.pacer.demandedSequence.Load() {
		batchDemands.Inc()
		d.pacer.setDemand(sequence + demandedBatchCount)
		d.sendDemand()
	}
}

// setStream accepts nil.
func (d *Demand) setStream(stream *transport.Stream) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.stream = stream
	d.sendDemand()
}

// sendDemand requires d.mutex.
func (d *Demand) sendDemand() {
	if d.stream != nil {
		d.stream.Send(transport.TypeDemand, &clusterpb.Head{Sequence: d.pacer.demandedSequence.Load()})
	}
}
