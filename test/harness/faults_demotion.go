//go:build unix

package harness

import (
	"context"
	"time"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/test/faultplan"
)

// demotionDelay is enough for an election and, with DemotionFlags, the demotion of a lost voter.
const demotionDelay = 4500 * time.Millisecond

// DemotionFlags are the store flags that the fault Demotion needs.
var DemotionFlags = []string{"--rebuild-delay", "3s"}

// Demotion kills, pauses or cuts off a store until it has lost its vote. The other faults of its round hit the
// remaining voters, and those of the next round follow the promotion.
var Demotion = Fault{Name: "demotion", Target: faultplan.AnyStore, IsExclusive: true,
	Inject: func(ctx context.Context, i *Injector, target *devcluster.Process) (func() error, error) {
		fault := pickElement(i.Random, []Fault{Kill, Pause, Partition, PartitionFromStores, PartitionOutbound})
		i.LogEvent("demotion by %s", fault.Name)
		heal, err := fault.Inject(ctx, i, target)
		time.Sleep(demotionDelay)
		return heal, err
	}}
