package simulation

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/seqkv/seqkv/internal/cli"
	"github.com/seqkv/seqkv/internal/simulation/network"
	"github.com/seqkv/seqkv/internal/simulation/process"
	"github.com/seqkv/seqkv/test/faultplan"
	"github.com/seqkv/seqkv/test/history"
)

// regionDelay is half the round trip between the stores of a pair.
const regionDelay = 40 * time.Millisecond

// standbyLayouts run only if they are named. Each cluster has half of the stores.
var standbyLayouts = map[string]layout{
	"standby": {storeCount: 6, replicaCount: 3, partitionCount: 1, hasStandby: true, hasDeadlines: true},
	"standby-sharded": {
		storeCount: 8, replicaCount: 3, partitionCount: 2, hasStandby: true, hasRelays: true, mayPreferNode: true,
		initFlags: []string{"--split-keys", splitKeys},
	},
	"standby-promotion": {
		storeCount: 8, replicaCount: 3, partitionCount: 1, hasStandby: true, hasPromotion: true,
		initFlags: []string{"--split-keys", splitKeys}, storeFlags: []string{"--log-retention", "1MiB"},
	},
}

// switchRoles runs during the other faults of its round. The command may be killed at any step, and is repeated after them.
var switchRoles = Fault{Name: "switch", Target: faultplan.WholeCluster, MayBlock: true, Inject: func(c *Cluster, _ *Machine) func() {
	region, start := c.standbyRegion, c.recorder.Now()
	command := process.Start("operator", func(ctx context.Context) error {
		return c.runCommand(ctx, cli.Environment{}, c.newStandbyCommand(region, "switch")...)
	}, func(error) {})
	if rand.N(2) == 0 {
		time.AfterFunc(rand.N(pickOne(shortGap, 4*regionDelay)), command.Kill)
	}
	c.afterRecovery = append(c.afterRecovery, func() {
		command.Kill()
		c.repeatCommand(c.newStandbyCommand(region, "switch"))
		if c.standbyRegion = 1 - region; c.hasClockJump {
			c.clockSteps = append(c.clockSteps, history.Interval{Start: start, End: c.recorder.Now()})
		}
	})
	return nil
}}

var partitionRegions = Fault{Name: "partition-regions", Target: faultplan.WholeCluster,
	Inject: func(c *Cluster, _ *Machine) func() { return c.holdLinks(c.isBetweenRegions) }}

// stepRegionClock restarts all stores of the standby under another wall clock, which a switch then makes cluster time.
var stepRegionClock = Fault{Name: "step-standby-clock", Target: faultplan.WholeCluster, MayBlock: true, IsExclusive: true,
	Inject: func(c *Cluster, _ *Machine) func() {
		offset := pickOne(3*time.Second, 10*time.Second) * pickOne[time.Duration](-1, 1)
		c.trace.Logf("clock offset is %s", offset)
		for _, m := range c.stores {
			if c.getRegion(m) == c.standbyRegion {
				m.clockOffset = offset
				c.cutPower(m)
			}
		}
		c.hasClockJump = true
		return nil
	}}

// newRegionChange returns change, a change of the topology, for the cluster of its target or for a random one.
func newRegionChange(change Fault) Fault {
	inject := change.Inject
	change.Inject = func(c *Cluster, target *Machine) func() {
		if c.operatorRegion = rand.N(2); target != nil {
			c.operatorRegion = c.getRegion(target)
		}
		return inject(c, target)
	}
	return change
}

// listMachineFaults leaves out the faults that take all stores for one cluster.
func listMachineFaults() []Fault {
	return slices.DeleteFunc(slices.Concat(processFaults, networkFaults, diskFaults), func(fault Fault) bool {
		return fault.Name == "clock-jump" || fault.Name == "rollback-with-stale-peer"
	})
}

func listPairFaults(shape layout) []Fault {
	changes := []Fault{stepRegionClock, newRegionChange(replaceStore), newRegionChange(replaceLostStore), newRegionChange(splitAndMove)}
	faults := slices.Concat(listMachineFaults(), changes, changes,
		slices.Repeat([]Fault{switchRoles, switchRoles, switchRoles, partitionRegions}, 6))
	if shape.hasRelays {
		return slices.Concat(faults, relayFaults)
	}
	return faults
}

// getRegion returns 1 for a store of the second cluster, and otherwise 0.
func (c *Cluster) getRegion(m *Machine) int {
	if c.layout.hasStandby && slices.Index(c.stores, m) >= len(c.stores)/2 {
		return 1
	}
	return 0
}

func (c *Cluster) listRegionAddresses(region int) (addresses []string) {
	for _, store := range c.stores {
		if c.getRegion(store) == region {
			addresses = append(addresses, store.getAddress())
		}
	}
	return addresses
}

func (c *Cluster) isBetweenRegions(link network.Link) bool {
	from := slices.IndexFunc(c.stores, func(m *Machine) bool { return m.name == link.From })
	to := slices.IndexFunc(c.stores, func(m *Machine) bool { return m.name == link.To })
	return from >= 0 && to >= 0 && c.getRegion(c.stores[from]) != c.getRegion(c.stores[to])
}

func (c *Cluster) newStandbyCommand(region int, arguments ...string) []string {
	return slices.Concat([]string{"standby"}, arguments, []string{"--stores=" + strings.Join(c.listRegionAddresses(region), ",")})
}

func (c *Cluster) repeatCommand(arguments []string) {
	c.trace.Logf("seqkv %q", arguments)
	c.waitUntil("seqkv "+strings.Join(arguments, " ")+" succeeds", func(ctx context.Context) error {
		return c.runCommand(ctx, cli.Environment{}, arguments...)
	})
}

// startStandby does not wait for the copy, so the first faults may hit it. But the check of deadlines needs a feed from
// version 0, and that of a standby begins at its copy.
func (c *Cluster) startStandby() {
	c.standbyRegion = 1
	c.network.AddRule(network.Rule{Delay: regionDelay, Matches: c.isBetweenRegions})
	c.repeatCommand([]string{
		"init", "--replicas", strconv.Itoa(c.layout.replicaCount), "--stores=" + strings.Join(c.listRegionAddresses(1), ","),
	})
	c.repeatCommand(c.newStandbyCommand(1, "start", "--from", strings.Join(c.listRegionAddresses(0), ",")))
	if c.layout.hasDeadlines {
		c.repeatCommand(c.newStandbyCommand(1, "switch"))
		c.standbyRegion = 0
	}
}

// checkStandby makes the standby the primary, and adds all of its rows and outcomes to the history.
func (c *Cluster) checkStandby() {
	c.runRound([]Fault{switchRoles})
	c.completeHistory()
	c.checkHistory()
}
