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
	newDeposition("depose-unnoticed", false),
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

// deposeWithLateSuccessor needs a sequencer on a node, because batches inside a store cannot be held.
var deposeWithLateSuccessor = newDeposition("depose-with-late-successor", true)

// restartWhileCutOff loses every message that a store sends at its start.
var restartWhileCutOff = Fault{
	Name: "restart-while-cut-off", Target: faultplan.AnyStore, Inject: func(c *Cluster, target *Machine) func() {
		isCut := func(link network.Link) bool { return isLinkToStore(link, target.name) }
		target.process.Kill()
		release := c.network.AddRule(network.Rule{Matches: isCut})
		c.start(target)
		time.Sleep(mediumGap)
		return func() {
			c.network.Reset(isCut)
			release()
		}
	},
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

func newDeposition(faultName string, isSuccessorHeld bool) Fault {
	return Fault{Name: faultName, Target: faultplan.Sequencer, MayBlock: true,
		Inject: func(c *Cluster, sequencer *Machine) func() { return c.deposeUnnoticed(sequencer, isSuccessorHeld) }}
}

// deposeUnnoticed delivers the batches of sequencer after its successor has taken over, and before it can learn of
// that. They follow the successor's first batches, or precede them if isSuccessorHeld. Only the fence stops one of
// the two from reporting batches that did not land.
func (c *Cluster) deposeUnnoticed(sequencer *Machine, isSuccessorHeld bool) (heal func()) {
	selectLinks := func(hasBatches bool) func(network.Link) bool {
		return func(link network.Link) bool {
			return link.GetPeer(sequencer.name) != "" && link.HasCarried(store.TypeCommit) == hasBatches
		}
	}
	releaseBatches := c.network.AddRule(network.Rule{Matches: selectLinks(true)})
	sleepUpTo(maxBatchHold)
	heal = c.holdLinks(selectLinks(false))
	releaseSuccessor := c.network.AddRule(network.Rule{Matches: func(link network.Link) bool {
		return isSuccessorHeld && link.GetPeer(sequencer.name) == "" && link.HasCarried(store.TypeCommit)
	}})
	time.Sleep(takeoverDelay)
	if releaseBatches(); isSuccessorHeld {
		sleepUpTo(maxBatchHold)
	}
	releaseSuccessor()
	sleepUpTo(mediumGap)
	return heal
}
