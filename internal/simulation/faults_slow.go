package simulation

import (
	"time"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/simulation/network"
	"github.com/seqkv/seqkv/internal/wire"
	"github.com/seqkv/seqkv/test/faultplan"
)

const (
	// slowMachineDelay is added to each direction, and a role must leave that machine within roleMoveTimeout.
	slowMachineDelay = 25 * time.Millisecond
	roleMoveTimeout  = 5 * time.Second
	// slowStorageDelay causes less lag than reads avoid by themselves.
	slowStorageDelay = 40 * time.Millisecond
)

var slowFaults = []Fault{
	newSlowRoleFault("slow-store-leader", "store leader", faultplan.StoreLeader, (*seqkv.ClusterStatus).GetStoreLeader),
	newSlowRoleFault("slow-sequencer", "sequencer", faultplan.Sequencer, (*seqkv.ClusterStatus).GetSequencer),
	{Name: "slow-storage", Target: faultplan.AnyStore, IsExclusive: true, Inject: delayStorage},
}

// isFirstFault reports whether name is the only fault so far, so that no hysteresis has any history.
func (c *Cluster) isFirstFault(name string) bool {
	return len(c.result.FaultCounts) == 1 && c.result.FaultCounts[name] == 1
}

// delayStorage makes the storage of target lag. As the first fault, it requires the former latency to return.
func delayStorage(c *Cluster, target *Machine) func() {
	slow := target.process
	if !c.isFirstFault("slow-storage") {
		slow.StorageDelay = pickOne(slowStorageDelay, time.Second)
	} else {
		formerLatency := c.measureLatency()
		slow.StorageDelay = slowStorageDelay
		c.checkLatency(formerLatency)
	}
	return func() { slow.StorageDelay = 0 }
}

// newSlowRoleFault delays the machine that has a role. As the first fault, it requires the role to move.
func newSlowRoleFault(name, roleName string, role faultplan.Target, getHolder func(*seqkv.ClusterStatus) string) Fault {
	return Fault{Name: name, Target: role, IsExclusive: true, Inject: func(c *Cluster, _ *Machine) func() {
		isFirstFault := c.isFirstFault(name)
		if isFirstFault {
			// The lease reaches the preferred candidate.
			time.Sleep(longGap)
		}
		status := c.getStatus()
		target, holder := c.pickTarget(role, status), getHolder(status)
		c.trace.Logf("%s is slow", target.name)
		heal := c.network.AddRule(network.Rule{
			Delay: slowMachineDelay, Matches: func(link network.Link) bool { return link.GetPeer(target.name) != "" },
		})
		time.Sleep(roleMoveTimeout)
		if isFirstFault && status.ClusterVersion >= wire.ClusterVersion4 && getHolder(c.getStatus()) == holder {
			c.failf("progress: after %s of delay, %s is still the %s", roleMoveTimeout, holder, roleName)
		}
		return heal
	}}
}
