package simulation

import (
	"time"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/simulation/network"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// slowMachineDelay is added to each direction, and a role must leave that machine within roleMoveTimeout.
	slowMachineDelay = 25 * time.Millisecond
	roleMoveTimeout  = 5 * time.Second
)

var slowFaults = []Fault{
	newSlowRoleFault("slow-store-leader", "store leader", StoreLeader, (*seqkv.ClusterStatus).GetStoreLeader),
	newSlowRoleFault("slow-sequencer", "sequencer", Sequencer, (*seqkv.ClusterStatus).GetSequencer),
}

// newSlowRoleFault delays the machine that has a role. In the first round, before the hysteresis has any
// history, it requires the role to move.
func newSlowRoleFault(name, roleName string, role Target, getHolder func(*seqkv.ClusterStatus) string) Fault {
	return Fault{Name: name, Target: role, IsExclusive: true, Inject: func(c *Cluster, _ *Machine) func() {
		isFirstFault := len(c.result.FaultCounts) == 1 && c.result.FaultCounts[name] == 1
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
