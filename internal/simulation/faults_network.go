package simulation

import (
	"math/rand/v2"
	"strings"
	"time"

	"github.com/seqkv/seqkv/internal/simulation/network"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/test/faultplan"
)

const (
	maxLinkDelay = 200 * time.Millisecond
	// maxBatchHold is enough for the sequencer to send a few batches.
	maxBatchHold = 50 * time.Millisecond
	// takeoverDelay is enough for the standby to replace a sequencer that commits nothing.
	takeoverDelay = 500 * time.Millisecond
)

var networkFaults = []Fault{
	newPartition("partition", faultplan.AnyProcess, func(link network.Link, name string) bool {
		return link.GetPeer(name) != ""
	}),
	newPartition("partition-inbound", faultplan.AnyProcess, func(link network.Link, name string) bool {
		return link.To == name
	}),
	newPartition("partition-outbound", faultplan.AnyProcess, func(link network.Link, name string) bool {
		return link.From == name
	}),
	// A deposed leader stays reachable by the nodes.
	newPartition("partition-from-stores", faultplan.AnyStore, isLinkToStore),
	newPartition("partition-from-nodes", faultplan.AnyProcess, func(link network.Link, name string) bool {
		return strings.HasPrefix(link.GetPeer(name), "node")
	}),
	// The leader still passes entries to the sequencer, and its successor gives their positions to others.
	newPartition("lose-drained-entries", faultplan.StoreLeader, func(link network.Link, name string) bool {
		return link.From == name && isLinkToStore(link, name)
	}),
	{Name: "partition-pair", Inject: func(c *Cluster, target *Machine) func() {
		peer := pickOne(selectElements(c.stores, func(m *Machine) bool { return m != target })...)
		c.trace.Logf("peer is %s", peer.name)
		return c.holdLinks(func(link network.Link) bool { return link.GetPeer(target.name) == peer.name })
	}},
	{Name: "partition-halves", Target: faultplan.WholeCluster, MayBlock: true,
		Inject: func(c *Cluster, _ *Machine) func() {
			sides := make(map[string]int)
			for _, m := range c.listMachines() {
				sides[m.name] = rand.N(2)
			}
			c.trace.Logf("sides are %v", sides)
			return c.holdLinks(func(link network.Link) bool { return sides[link.From] != sides[link.To] })
		}},
	// Two connections between the same machines then deliver in any order.
	{Name: "stall-connections", MayBlock: true, Inject: func(c *Cluster, target *Machine) func() {
		bit := uint64(1) << rand.N(64)
		return c.holdLinks(func(link network.Link) bool {
			return link.From == target.name && link.ConnectionID&bit != 0
		})
	}},
	{Name: "depose-unnoticed", Target: faultplan.Sequencer, MayBlock: true, Inject: deposeUnnoticed},
	{Name: "delay", Inject: func(c *Cluster, target *Machine) func() {
		delay := time.Millisecond + rand.N(maxLinkDelay)
		c.trace.Logf("delay is %s", delay)
		return c.network.AddRule(network.Rule{
			Delay: delay, Matches: func(link network.Link) bool { return link.GetPeer(target.name) != "" },
		})
	}},
	{Name: "connection-reset", Inject: func(c *Cluster, target *Machine) func() {
		mask := pickOne[uint64](0, 1)
		c.network.Reset(func(link network.Link) bool { return link.From == target.name && link.ConnectionID&mask == 0 })
		return nil
	}},
}

func isLinkToStore(link network.Link, name string) bool {
	return strings.HasPrefix(link.GetPeer(name), "store")
}

func newPartition(faultName string, target faultplan.Target, isCut func(link network.Link, name string) bool) Fault {
	return Fault{Name: faultName, Target: target, Inject: func(c *Cluster, target *Machine) func() {
		return c.holdLinks(func(link network.Link) bool { return isCut(link, target.name) })
	}}
}

// holdLinks stops the links that match. After heal, their bytes either arrive late or are lost with
// their connection.
func (c *Cluster) holdLinks(matches func(network.Link) bool) (heal func()) {
	remove := c.network.AddRule(network.Rule{Matches: matches})
	return func() {
		if rand.N(3) == 0 {
			c.network.Reset(matches)
		}
		remove()
	}
}

// deposeUnnoticed delivers the batches of the sequencer after its successor has taken over, and before
// it can learn of that. They arrive after the successor's first batches or before them. Only the fence stops one of
// the two from reporting batches that did not land.
func deposeUnnoticed(c *Cluster, sequencer *Machine) func() {
	selectLinks := func(hasBatches bool) func(network.Link) bool {
		return func(link network.Link) bool {
			return link.GetPeer(sequencer.name) != "" && link.HasCarried(store.TypeCommit) == hasBatches
		}
	}
	releaseBatches := c.network.AddRule(network.Rule{Matches: selectLinks(true)})
	sleepUpTo(maxBatchHold)
	heal := c.holdLinks(selectLinks(false))
	isSuccessorHeld := rand.N(2) == 0
	releaseSuccessor := c.network.AddRule(network.Rule{Matches: func(link network.Link) bool {
		return isSuccessorHeld && link.GetPeer(sequencer.name) == "" && link.HasCarried(store.TypeCommit)
	}})
	time.Sleep(takeoverDelay)
	releaseBatches()
	sleepUpTo(maxBatchHold)
	releaseSuccessor()
	sleepUpTo(mediumGap)
	return heal
}
