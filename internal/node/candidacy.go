package node

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/seqkv/seqkv/internal/activity"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/sequencer"
	"github.com/seqkv/seqkv/internal/sequencer/machine"
	"github.com/seqkv/seqkv/internal/verdict"
	"github.com/seqkv/seqkv/internal/wire"
)

// candidacy is a sequencer role with the links on which it pushes verdicts to the store processes.
type candidacy struct {
	*sequencer.Member
	publisher *verdict.Publisher
}

// newOrigin returns an odd number, which no relay gives to an entry.
func newOrigin() uint64 { return rand.Uint64() | 1 }

// newCandidacy sets config.Publish and config.Holder, and also calls config.OnSequencing, unless it is nil. The
// caller calls SetCandidate before the first offer.
func newCandidacy(endpoint *wire.Endpoint, origin uint64, config sequencer.Config) *candidacy {
	c := &candidacy{}
	stages := activity.NewStageMeter(endpoint.Name, machine.StageSeconds)
	throughput := activity.NewThroughputMeter(&machine.CommitLatencies)
	c.publisher = verdict.NewPublisher(endpoint, origin, func() *pb.SequencerStatus {
		return &pb.SequencerStatus{
			Stages: stages.GetStages(), QueueDelay: c.GetQueueDelay().Microseconds(), JobPause: c.GetJobPause().Microseconds(),
			Throughput: throughput.MeasureThroughput(time.Now()),
		}
	})
	onSequencing := config.OnSequencing
	config.Publish, config.Holder = c.publisher.Publish, c.publisher
	config.OnSequencing = func(isActive bool) {
		if onSequencing != nil {
			onSequencing(isActive)
		}
		c.publisher.SetActive(isActive)
	}
	linkMeter := endpoint.NewLinkMeter("")
	config.MeasureLossRate = func(now time.Time) float64 { return linkMeter.MeasureStats(now).LossRate }
	c.Member = sequencer.New(config)
	return c
}

// ObserveView reports a view, which may be stale and must not be modified later. It does not block.
func (c *candidacy) ObserveView(view *pb.View) {
	c.Member.ObserveView(view)
	c.publisher.ObserveView(view)
}

// Shutdown hands over the lease, refuses later offers and closes the links.
func (c *candidacy) Shutdown(ctx context.Context) {
	c.Member.Shutdown(ctx)
	c.publisher.Close()
}
