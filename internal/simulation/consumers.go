package simulation

import (
	"context"
	"slices"
	"time"

	"github.com/seqkv/seqkv/test/workload"
)

const maxConsumerWriterPause = 100 * time.Millisecond

// consumerLayouts run only when they are named. Their nodes have no archive, so the log must retain the change feed.
var consumerLayouts = map[string]layout{
	"consumer": {
		storeCount: 3, replicaCount: 3, partitionCount: 1, mayPreferNode: true, hasConsumer: true,
		storeFlags: slices.Concat(nodeSequencerFlags, longFeedFlags),
	},
	"consumer-sharded": {
		storeCount: 6, replicaCount: 3, partitionCount: 1, hasConsumer: true, storeFlags: longFeedFlags,
		initFlags:   []string{"--split-keys", splitKeys + "," + workload.ConsumerPrefix + "source/2"},
		extraFaults: []Fault{splitAndMove, splitAndMove},
	},
}

// startConsumer runs a workload.ConsumerRun. The result stops and checks it.
func (c *Cluster) startConsumer() (finish func()) {
	ctx, cancel := context.WithTimeout(context.Background(), recoveryTimeout)
	defer cancel()
	run, err := workload.StartConsumerRun(ctx, c.clients, maxConsumerWriterPause)
	if err != nil {
		c.failf("progress: cannot create a consumer: %v", err)
	}
	return func() {
		ctx, cancel := context.WithTimeout(context.Background(), recoveryTimeout)
		defer cancel()
		changeCount, err := run.Finish(ctx)
		if err != nil {
			c.failf("consumer: %v", err)
		}
		c.trace.Logf("the consumer has copied %s changes", changeCount)
	}
}
