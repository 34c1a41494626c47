package simulation

import (
	"math/rand/v2"
	"time"

	"github.com/seqkv/seqkv/internal/simulation/network"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/test/faultplan"
	"github.com/seqkv/seqkv/test/workload"
)

const (
	// The busy workload changes a popular key during most reads.
	busyWorkerCount, busyMeanPause = 8, 2 * time.Millisecond
	// copyReadDelay is about the time in which a commit reaches the copies.
	copyReadDelay = 4 * time.Millisecond
	// Few of the busyStallCount stalls begin while a read is in flight.
	busyStallCount = 3
)

// These faults put the copies that answer a read behind or ahead of its snapshot. One slow store does that rarely,
// because reads then avoid it.
var (
	slowAllStorage = Fault{Name: "slow-all-storage", Target: faultplan.WholeCluster, IsExclusive: true,
		Inject: func(c *Cluster, _ *Machine) func() {
			defer c.startBusyWorkload()()
			for _, delay := range []time.Duration{slowStorageDelay, mediumGap, 0} {
				for _, m := range c.stores {
					m.process.StorageDelay = delay
				}
				time.Sleep(mediumGap)
			}
			return nil
		}}

	// delayCopyReads gives each connection with reads of a copy one of four delays, and the log none.
	delayCopyReads = Fault{Name: "delay-copy-reads", Target: faultplan.WholeCluster, IsExclusive: true,
		Inject: func(c *Cluster, _ *Machine) func() {
			defer c.startBusyWorkload()()
			for range 3 {
				bit := uint64(1) << rand.N(64)
				defer c.network.AddRule(network.Rule{Delay: copyReadDelay, Matches: func(link network.Link) bool {
					return link.HasCarried(transport.TypeRead) && link.ConnectionID&bit != 0
				}})()
			}
			time.Sleep(longGap / 2)
			return nil
		}}
)

// stallBusyNetwork outlasts the timeout of the reads that a sequencer on a node has in flight, but not its lease.
var stallBusyNetwork = Fault{Name: "stall-busy-network", Target: faultplan.WholeCluster, IsExclusive: true,
	Inject: func(c *Cluster, _ *Machine) func() {
		defer c.startBusyWorkload()()
		for range busyStallCount {
			c.waitForCommits()
			sleepUpTo(mediumGap)
			c.stallAllLinks(2*mediumGap, 0)
		}
		return nil
	}}

// startBusyWorkload adds workers to those of the run, which may be almost idle.
func (c *Cluster) startBusyWorkload() (stop func()) {
	return workload.Start(c.clients, workload.Options{
		Seed: rand.Uint64(), WorkersPerClient: busyWorkerCount, MeanPause: busyMeanPause,
	})
}
