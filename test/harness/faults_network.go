//go:build unix

package harness

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/wire"
	"github.com/seqkv/seqkv/test/faultplan"
	"github.com/seqkv/seqkv/test/proxy"
)

const (
	// MaxLinkDelay is the longest one-way delay of the fault Delay.
	MaxLinkDelay = 200 * time.Millisecond
	// takeoverDelay is enough for a standby to take over a vacated lease.
	takeoverDelay = 400 * time.Millisecond
	// electionDelay is enough for the stores to replace a silent leader.
	electionDelay = 600 * time.Millisecond
)

// Faults of the network.
var (
	Partition = newPartition("partition", func(link proxy.Link, name string) bool {
		return link.From == name || link.To == name
	})

	PartitionInbound = newPartition("partition-inbound", func(link proxy.Link, name string) bool {
		return link.To == name
	})

	PartitionOutbound = newPartition("partition-outbound", func(link proxy.Link, name string) bool {
		return link.From == name
	})

	// PartitionFromStores leaves a deposed leader or sequencer reachable by the nodes.
	PartitionFromStores = newPartition("partition-from-stores", func(link proxy.Link, name string) bool {
		return isStore(getPeer(link, name))
	})

	PartitionFromNodes = newPartition("partition-from-nodes", func(link proxy.Link, name string) bool {
		peer := getPeer(link, name)
		return peer != "" && !isStore(peer)
	})

	// PartitionPair cuts its target off from one store. All others reach both.
	PartitionPair = Fault{Name: "partition-pair",
		Inject: func(_ context.Context, i *Injector, target *devcluster.Process) (func() error, error) {
			peer := pickElement(i.Random, i.Stores)
			for peer == target {
				peer = pickElement(i.Random, i.Stores)
			}
			i.LogEvent("peer is %s", peer.Name)
			return i.addRule(proxy.Rule{Matches: func(link proxy.Link) bool {
				return getPeer(link, target.Name) == peer.Name
			}}), nil
		}}

	// PartitionHalves puts each process on one of two random sides.
	PartitionHalves = Fault{Name: "partition-halves", Target: faultplan.WholeCluster, MayBlock: true,
		Inject: func(_ context.Context, i *Injector, _ *devcluster.Process) (func() error, error) {
			sides := make(map[string]int)
			for _, process := range i.GetProcesses() {
				sides[process.Name] = i.Random.IntN(2)
			}
			i.LogEvent("sides are %v", sides)
			return i.addRule(proxy.Rule{Matches: func(link proxy.Link) bool {
				return sides[link.From] != sides[link.To]
			}}), nil
		}}

	Delay = Fault{Name: "delay",
		Inject: func(_ context.Context, i *Injector, target *devcluster.Process) (func() error, error) {
			delay := time.Millisecond + i.pickDuration(MaxLinkDelay)
			i.LogEvent("delay is %s", delay)
			return i.addRule(proxy.Rule{Delay: delay, Matches: NewIsolationRule(target.Name).Matches}), nil
		}}

	// DeposeUnnoticed delivers the batches of a sequencer after its successor has taken over, and
	// before the sequencer itself can learn that. They arrive after the successor's first batches or
	// before them. Only the fence stops one of the two from reporting batches that did not land.
	DeposeUnnoticed = Fault{Name: "depose-unnoticed", Target: faultplan.Sequencer,
		Inject: func(_ context.Context, i *Injector, target *devcluster.Process) (func() error, error) {
			newRule := func(frameTypes ...wire.Type) proxy.Rule {
				return proxy.Rule{Matches: func(link proxy.Link) bool {
					return link.From == target.Name && link.Service == store.Service &&
						slices.Contains(frameTypes, link.FrameType)
				}}
			}
			releaseBatches := i.Network.AddRule(newRule(store.TypeCommit))
			time.Sleep(takeoverDelay / 4)
			if i.Counts["depose-unnoticed"]%2 == 0 {
				defer i.Network.AddRule(proxy.Rule{Matches: func(link proxy.Link) bool {
					isCommit := link.Service == store.Service && link.FrameType == store.TypeCommit
					return isCommit && link.From != target.Name
				}})()
			}
			heal := i.addRule(newRule(store.TypeUpdate, store.TypeHeartbeat, store.TypeRegister, store.TypeAnnounce))
			// The stores vacate the lease of a holder whose connection closes.
			i.Network.Reset(func(link proxy.Link) bool {
				return link.From == target.Name && link.Service == store.Service
			})
			time.Sleep(takeoverDelay)
			releaseBatches()
			time.Sleep(takeoverDelay / 4)
			return heal, nil
		}}

	// LoseDrainedEntries holds what the store leader sends to its peers until they have replaced it.
	// It still receives entries and passes them to the sequencer, and the next leader gives their
	// positions to others. Only the guard stops the batches that were resolved from them.
	LoseDrainedEntries = Fault{Name: "lose-drained-entries", Target: faultplan.StoreLeader,
		Inject: func(_ context.Context, i *Injector, target *devcluster.Process) (func() error, error) {
			heal := i.addRule(proxy.Rule{Matches: func(link proxy.Link) bool {
				return link.From == target.Name && isStore(getPeer(link, target.Name))
			}})
			time.Sleep(electionDelay)
			return heal, nil
		}}

	ResetConnections = Fault{Name: "connection-reset",
		Inject: func(_ context.Context, i *Injector, target *devcluster.Process) (func() error, error) {
			i.Network.Reset(func(link proxy.Link) bool { return link.From == target.Name })
			return nil, nil
		}}
)

func isStore(name string) bool { return strings.HasPrefix(name, string(devcluster.RoleStore)) }

// getPeer returns the other end of link, or "" unless exactly one end is the process name.
func getPeer(link proxy.Link, name string) string {
	switch {
	case link.From == link.To:
		return ""
	case link.From == name:
		return link.To
	case link.To == name:
		return link.From
	}
	return ""
}

func newPartition(faultName string, isCut func(link proxy.Link, name string) bool) Fault {
	return Fault{Name: faultName,
		Inject: func(_ context.Context, i *Injector, target *devcluster.Process) (func() error, error) {
			return i.addRule(proxy.Rule{Matches: func(link proxy.Link) bool {
				return link.From != link.To && isCut(link, target.Name)
			}}), nil
		}}
}

// addRule returns a function that removes rule. The frames that it held then either arrive late
// or are lost with their connection.
func (i *Injector) addRule(rule proxy.Rule) func() error {
	remove, isLossy := i.Network.AddRule(rule), i.Random.IntN(3) == 0
	return func() error {
		if isLossy {
			i.Network.Reset(rule.Matches)
		}
		remove()
		return nil
	}
}

// NewIsolationRule returns a rule that cuts every link between the process name and the others.
func NewIsolationRule(name string) proxy.Rule {
	return proxy.Rule{Matches: func(link proxy.Link) bool { return getPeer(link, name) != "" }}
}
