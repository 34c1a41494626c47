package simulation

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/seqkv/seqkv/internal/cli"
	"github.com/seqkv/seqkv/internal/simulation/network"
	"github.com/seqkv/seqkv/internal/wire"
	"github.com/seqkv/seqkv/test/faultplan"
)

// relayNumbers has the relay of each node in a layout with relays. The last node has none.
var relayNumbers = []int{1, 1, 2}

const relaysPerRegion = 2

// relayFaults have a relay as their target.
var relayFaults = newRelayFaults("crash", "crash-restart", "graceful-restart", "pause", "clock-jump", "power-loss",
	"partition", "partition-inbound", "partition-outbound", "partition-from-stores", "partition-from-nodes",
	"partition-pair", "partition-from-last-stores", "stall-connections", "delay", "connection-reset")

// partitionFromLastStores can leave its target the whole log, but no copy of a shard.
var partitionFromLastStores = Fault{Name: "partition-from-last-stores", Inject: func(c *Cluster, target *Machine) func() {
	stores := slices.Clone(c.stores[pickOne(1, len(c.stores)/2):])
	return c.holdLinks(func(link network.Link) bool {
		return slices.ContainsFunc(stores, func(store *Machine) bool { return link.GetPeer(target.name) == store.name })
	})
}}

// deposeBusyStoreLeader lets the relays hold verdicts of batches that never commit, and then learn of a later epoch.
var deposeBusyStoreLeader = Fault{Name: "depose-busy-store-leader", Target: faultplan.StoreLeader, IsExclusive: true,
	Inject: func(c *Cluster, leader *Machine) func() {
		stop := c.startBusyWorkload()
		sleepUpTo(mediumGap / 4)
		heal := c.holdLinks(func(link network.Link) bool { return isLinkToStore(link, leader.name) })
		sleepUpTo(maxBatchHold)
		stop()
		time.Sleep(longGap / 2)
		return heal
	}}

func newRelayFaults(names ...string) (faults []Fault) {
	catalog := append(slices.Clone(commonFaults), partitionFromLastStores)
	for _, name := range names {
		fault := catalog[slices.IndexFunc(catalog, func(fault Fault) bool { return fault.Name == name })]
		faults = append(faults, Fault{
			Name: "relay-" + name, Target: faultplan.WholeCluster, MayBlock: fault.MayBlock,
			Inject: func(c *Cluster, _ *Machine) func() {
				target := pickOne(c.relays...)
				c.start(target)
				c.trace.Logf("target is %s", target.name)
				c.afterRecovery = append(c.afterRecovery, c.checkRelays)
				return fault.Inject(c, target)
			},
		})
	}
	return faults
}

// newRelay returns a machine that runs 'seqkv relay'. It is apart from its nodes, so that it can fail without them.
func (c *Cluster) newRelay(number int) *Machine {
	m := &Machine{name: fmt.Sprint("relay-", number), host: fmt.Sprint("127.0.4.", number)}
	m.main = func(ctx context.Context) error {
		return c.runCommand(ctx, cli.Environment{}, "relay", "--name", m.name, "--listen", m.getAddress(),
			"--admin-listen", m.getAdminAddress(), "--stores", strings.Join(c.listRegionAddresses((number-1)/relaysPerRegion), ","))
	}
	return m
}

// getRelayAddress returns the relay of the node with number for the cluster in region, or "" if it has none.
func (c *Cluster) getRelayAddress(number, region int) string {
	if len(c.relays) <= region*relaysPerRegion || number > len(relayNumbers) {
		return ""
	}
	return c.relays[region*relaysPerRegion+relayNumbers[number-1]-1].getAddress()
}

// checkRelays requires the relays to be ready, and their nodes to commit without a link to any store.
func (c *Cluster) checkRelays() {
	if c.getStatus().ClusterVersion < wire.ClusterVersion6 {
		return
	}
	for _, relay := range c.relays {
		c.waitUntil("all relays are ready", func(ctx context.Context) error { return checkReady(ctx, relay) })
	}
	c.trace.Logf("the nodes of relays must commit without links to stores")
	defer c.holdLinks(func(link network.Link) bool {
		return slices.ContainsFunc(c.nodes[:len(relayNumbers)], func(node *Machine) bool {
			return isLinkToStore(link, node.name)
		})
	})()
	c.waitForCommits()
}
