package simulation

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/simulation/network"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/test/faultplan"
)

const (
	// slowMachineDelay is added to each direction, and a role must leave that machine within roleMoveTimeout.
	slowMachineDelay                  = 25 * time.Millisecond
	roleMoveTimeout                   = 5 * time.Second
	throttledDuration, throttlePeriod = 70 * time.Millisecond, 100 * time.Millisecond
	// slowStorageDelay causes less lag than reads avoid by themselves.
	slowStorageDelay = 40 * time.Millisecond
	// slowLeaderCount is the number of store leaders in a row that must each be replaced.
	slowLeaderCount = 4
	// queueDuration and drainedDuration alternate on a link that bursts of traffic fill.
	queueDuration, drainedDuration = 600 * time.Millisecond, 300 * time.Millisecond
	// networkStallDuration exceeds the leader timeout twice, and is half of a lease.
	networkStallDuration = time.Second
	// firstStallCount is the number of stalls that the roles must survive. Few stalls leave time for an election.
	firstStallCount = 6
	// batchLossDuration has room for six tenures of a sequencer whose batches are lost.
	batchLossDuration = 15 * time.Second
)

var slowFaults = []Fault{
	newSlowRoleFault("slow-store-leader", "store leader", slowLeaderCount, faultplan.StoreLeader,
		(*seqkv.ClusterStatus).GetStoreLeader, (*Cluster).delayMachine),
	newSlowRoleFault("throttle-store-leader", "store leader", slowLeaderCount, faultplan.StoreLeader,
		(*seqkv.ClusterStatus).GetStoreLeader, (*Cluster).throttleMachine),
	newSlowRoleFault("slow-sequencer", "sequencer", 1, faultplan.Sequencer, (*seqkv.ClusterStatus).GetSequencer,
		(*Cluster).delayMachine),
	newHarmlessFault("slow-network", faultplan.WholeCluster, delayAllLinks),
	newHarmlessFault("stall-network", faultplan.WholeCluster, stallAllLinksRepeatedly),
	newHarmlessFault("queue-at-store-leader", faultplan.StoreLeader, queueAtMachine),
	{Name: "lose-batches", Target: faultplan.Sequencer, IsExclusive: true, Inject: loseBatches},
	{Name: "slow-storage", Target: faultplan.AnyStore, IsExclusive: true, Inject: delayStorage},
}

// isFirstFault reports whether name is the only fault so far, so that no hysteresis has any history.
func (c *Cluster) isFirstFault(name string) bool {
	return len(c.result.FaultCounts) == 1 && c.result.FaultCounts[name] == 1
}

// delayStorage makes the storage of target lag. As the first fault, it first does so to each store in turn, so that
// it hits one with nodes, and requires the former latency to return.
func delayStorage(c *Cluster, target *Machine) func() {
	if c.isFirstFault("slow-storage") {
		formerLatency := c.measureLatency()
		for _, store := range c.stores {
			store.process.StorageDelay = slowStorageDelay
			c.checkLatency(formerLatency)
			store.process.StorageDelay = 0
		}
	}
	slow := target.process
	slow.StorageDelay = pickOne(slowStorageDelay, time.Second)
	return func() { slow.StorageDelay = 0 }
}

// getRoles returns a status that names both the store leader and the sequencer.
func (c *Cluster) getRoles() (status *seqkv.ClusterStatus) {
	c.waitUntil("both roles are taken", func(context.Context) error {
		if status = c.getStatus(); status.StoreLeader == "" || status.Sequencer == "" {
			return fmt.Errorf("the store leader is %q, and the sequencer %q", status.StoreLeader, status.Sequencer)
		}
		return nil
	})
	return status
}

// getSettledRoles is getRoles that first waits, in the first fault, for the lease to reach the preferred candidate.
func (c *Cluster) getSettledRoles(faultName string) *seqkv.ClusterStatus {
	if c.isFirstFault(faultName) {
		time.Sleep(longGap)
	}
	return c.getRoles()
}

func (c *Cluster) delayMachine(target *Machine) (heal func()) {
	return c.network.AddRule(network.Rule{
		Delay: slowMachineDelay, Matches: func(link network.Link) bool { return link.GetPeer(target.name) != "" },
	})
}

// throttleMachine suspends target for throttledDuration of every throttlePeriod, as a CPU quota does.
func (c *Cluster) throttleMachine(target *Machine) (heal func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var throttler sync.WaitGroup
	throttler.Go(func() {
		for wakeup.Sleep(ctx, throttlePeriod-throttledDuration) {
			c.pauseFor(target, throttledDuration)
		}
	})
	return func() {
		cancel()
		throttler.Wait()
	}
}

// newSlowRoleFault slows the machine that has a role. As the first fault, it does so holderCount times in a row,
// and requires the role to move each time.
func newSlowRoleFault(
	name, roleName string, holderCount int, role faultplan.Target, getHolder func(*seqkv.ClusterStatus) string,
	slowMachine func(*Cluster, *Machine) (heal func()),
) Fault {
	return Fault{Name: name, Target: role, IsExclusive: true, Inject: func(c *Cluster, _ *Machine) func() {
		status := c.getSettledRoles(name)
		for count := 1; ; count++ {
			target, holder := c.pickTarget(role, status), getHolder(status)
			c.trace.Logf("%s is slow", target.name)
			heal := slowMachine(c, target)
			time.Sleep(roleMoveTimeout)
			if !c.isFirstFault(name) {
				return heal
			}
			if status = c.getRoles(); getHolder(status) == holder {
				c.failf("progress: after %s of delay, %s is still the %s", roleMoveTimeout, holder, roleName)
			}
			if count == holderCount {
				return heal
			}
			heal()
		}
	}}
}

// newHarmlessFault runs disturb. As the first fault, it requires the store leader and the epoch to stay.
func newHarmlessFault(name string, role faultplan.Target, disturb func(*Cluster, *Machine)) Fault {
	return Fault{Name: name, Target: role, IsExclusive: true, Inject: func(c *Cluster, target *Machine) func() {
		before := c.getSettledRoles(name)
		disturb(c, target)
		if !c.isFirstFault(name) {
			return nil
		}
		c.waitForCommits()
		if after := c.getRoles(); after.Epoch != before.Epoch || after.GetStoreLeader() != before.GetStoreLeader() {
			c.failf("progress: a role has moved: epoch %d and store leader %s became %d and %s",
				before.Epoch, before.GetStoreLeader(), after.Epoch, after.GetStoreLeader())
		}
		return nil
	}}
}

func matchAnyLink(network.Link) bool { return true }

func delayAllLinks(c *Cluster, _ *Machine) {
	defer c.network.AddRule(network.Rule{Delay: slowMachineDelay, Matches: matchAnyLink})()
	time.Sleep(roleMoveTimeout)
}

// stallLeaderLonger leaves the followers enough time for an election, as the backoff of the leader's connections can.
var stallLeaderLonger = newHarmlessFault("stall-leader-longer", faultplan.WholeCluster, func(c *Cluster, _ *Machine) {
	c.stallAllLinks(6*networkStallDuration/10, 4*networkStallDuration/10)
})

func stallAllLinksRepeatedly(c *Cluster, _ *Machine) {
	c.stallAllLinks(networkStallDuration, networkStallDuration/10)
	for count := 1; count < firstStallCount && c.isFirstFault("stall-network"); count++ {
		time.Sleep(longGap)
		c.stallAllLinks(networkStallDuration, networkStallDuration/10)
	}
}

// stallAllLinks ends the stall of the store leader's links leaderDelay later, so that pre-votes would precede its
// heartbeats.
func (c *Cluster) stallAllLinks(duration, leaderDelay time.Duration) {
	leader := c.getRoles().GetStoreLeader()
	defer c.network.AddRule(network.Rule{Matches: func(link network.Link) bool { return link.GetPeer(leader) != "" }})()
	release := c.network.AddRule(network.Rule{Matches: matchAnyLink})
	time.Sleep(duration)
	release()
	time.Sleep(leaderDelay)
}

func queueAtMachine(c *Cluster, target *Machine) {
	for range 2 * roleMoveTimeout / (queueDuration + drainedDuration) {
		drain := c.delayMachine(target)
		time.Sleep(queueDuration)
		drain()
		time.Sleep(drainedDuration)
	}
}

// loseBatches holds the batches of a sequencer outside the stores, but not its renewals. As the first fault, it
// requires that the lease leaves that node once, whatever its priority.
func loseBatches(c *Cluster, _ *Machine) func() {
	before := c.getSettledRoles("lose-batches")
	sequencer := before.GetSequencer()
	if !slices.ContainsFunc(c.nodes, func(node *Machine) bool { return node.name == sequencer }) {
		return nil
	}
	heal := c.holdLinks(func(link network.Link) bool {
		return link.From == sequencer && link.HasCarried(store.TypeCommit)
	})
	if c.isFirstFault("lose-batches") {
		time.Sleep(batchLossDuration)
		// The standby may pass the lease on to a candidate of a higher rank.
		if after := c.getStatus(); after.Epoch > before.Epoch+2 {
			c.failf("progress: the lease moved %d times while the batches of %s were lost",
				after.Epoch-before.Epoch, sequencer)
		}
	}
	return heal
}
