package membership

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/timing"
)

// Neighbors are the processes that subscribe to each other's reports: all in a mesh, and otherwise each process and the
// holders of the partitions.

const (
	// MaxConcurrentSeeds is the number of seeds up to which all are dialed at once.
	MaxConcurrentSeeds = 16
	// Of more seeds, rotatingSeedCount are tried for seedInterval each, beside those that have connected to this process.
	rotatingSeedCount = 2
	seedInterval      = timing.AttemptTimeout
	// maxComparedStores limits linkPlan.comparable.
	maxComparedStores = 32
	// roleChangeTimeout is the time for which the former source of a peer's reports counts beside the new one.
	roleChangeTimeout = timing.AttemptTimeout
)

// linkPlan is what follows from one topology, which may be nil. It is immutable.
type linkPlan struct {
	layout    *clusterpb.Topology
	startTime time.Time
	processes map[string]*clusterpb.Process
	// ranks has the index of each process in layout.
	ranks map[string]int
	// partitionHolders and shardHolders are sets of names.
	partitionHolders, shardHolders map[string]bool
	// direct has the neighbors and this process, and forwarded the others.
	direct, forwarded []*clusterpb.Process
	// comparable has the first processes with the role of this one, against which its delays are measured.
	comparable []*clusterpb.Process
	// fallbackAddresses are the seeds and the processes that are no neighbors.
	fallbackAddresses []string
	// isSharded is View.IsSharded. The remaining fields describe this process.
	isSharded                                       bool
	rank                                            int
	isNeighborOfAll, isStorageOnly, forwardsReports bool
	// needsReadLinks says that it may have nodes, whose reads must be able to turn to any copy at once.
	needsReadLinks bool
}

// getPlan returns the plan for layout.
func (t *Tracker) getPlan(layout *clusterpb.Topology) *linkPlan {
	if t.plan != nil && t.plan.layout == layout {
		return t.plan
	}
	plan := &linkPlan{
		layout: layout, startTime: time.Now(), processes: make(map[string]*clusterpb.Process),
		shardHolders: make(map[string]bool), isStorageOnly: topology.FindProcess(layout, t.name).GetIsStorageOnly(),
	}
	if layout != nil {
		plan.partitionHolders = topology.ListPartitionHolders(layout)
		plan.forwardsReports = layout.UsesDigests && topology.IsHolder(layout.Partitions[0].Placement, t.name)
	}
	plan.isNeighborOfAll = !layout.GetUsesDigests() || plan.partitionHolders[t.name]
	for _, shard := range layout.GetShards() {
		for _, name := range topology.GetHolders(shard.Placement) {
			plan.shardHolders[name] = true
		}
	}
	storeNames, addresses := make(map[string]string), slices.Clone(t.config.Seeds)
	shardProcessCount := 0
	plan.ranks = make(map[string]int, len(layout.GetProcesses()))
	for rank, process := range layout.GetProcesses() {
		plan.processes[process.Name], storeNames[process.Address] = process, process.Name
		if plan.ranks[process.Name] = rank; process.Name == t.name {
			plan.rank = rank
		} else if process.IsStorageOnly == plan.isStorageOnly &&
			(len(plan.comparable) < maxComparedStores || !layout.UsesDigests) {
			plan.comparable = append(plan.comparable, process)
		}
		if process.Name == t.name || plan.isNeighbor(process.Name) {
			plan.direct = append(plan.direct, process)
		} else {
			plan.forwarded, addresses = append(plan.forwarded, process), append(addresses, process.Address)
		}
		if !process.IsLogOnly {
			shardProcessCount++
		}
	}
	if plan.isSharded = shardProcessCount > int(layout.GetReplicaCount()); t.observer != nil && layout != nil {
		plan.rank = t.getObserverRank(layout)
	}
	plan.needsReadLinks = t.observer != nil || (plan.processes[t.name] != nil && !plan.isStorageOnly)
	slices.Sort(addresses)
	plan.fallbackAddresses = slices.DeleteFunc(slices.Compact(addresses), func(address string) bool {
		return address == t.config.Address
	})
	t.config.Endpoint.SetStoreNames(storeNames)
	if plan.forwardsReports {
		t.digest.removeOthers(plan.processes)
	} else {
		t.digest.removeOthers(nil)
	}
	t.plan = plan
	return plan
}

// getProcess returns nil if p is nil or has no process with name.
func (p *linkPlan) getProcess(name string) *clusterpb.Process {
	if p == nil {
		return nil
	}
	return p.processes[name]
}

func (p *linkPlan) isNeighbor(name string) bool { return p.isNeighborOfAll || p.partitionHolders[name] }

// subscriptionKind is the reason for a subscription. A higher one has priority.
type subscriptionKind int

const (
	subscriptionNone subscriptionKind = iota
	// subscriptionSeed is only for the topology, and does not make the peer live.
	subscriptionSeed
	subscriptionNeighbor
)

// ConnectPeers keeps a Peer for each process of layout, and subscribes to the neighbors. The seeds are used only while
// no neighbor is reachable, because they may be other addresses of the same processes. The links close when ctx ends.
func (t *Tracker) ConnectPeers(ctx context.Context, layout *clusterpb.Topology) {
	now, plan := time.Now(), t.getPlan(layout)
	if t.connectedPlan == plan && slices.ContainsFunc(layout.Partitions[0].Placement.Members, t.isPeerLive) {
		return
	}
	t.selectSeedCluster()
	kinds, hasLiveNeighbor := make(map[string]subscriptionKind, len(t.peers)), false
	for _, process := range layout.GetProcesses() {
		if process.Name == t.name {
			continue
		}
		p, kind := t.peers[process.Address], subscriptionNone
		if plan.isNeighbor(process.Name) {
			kind, hasLiveNeighbor = subscriptionNeighbor, hasLiveNeighbor || (p != nil && p.isLive())
		} else if p != nil && p.unsubscribe != nil && !p.isSeed && p.isLive() && p.readLink.caller.Load() == nil &&
			now.Sub(plan.startTime) < roleChangeTimeout {
			// The digests and the link for reads may not have started yet.
			kind = subscriptionNeighbor
		}
		kinds[process.Address] = max(kinds[process.Address], kind)
	}
	if !hasLiveNeighbor {
		for _, address := range plan.fallbackAddresses {
			kinds[address] = max(kinds[address], subscriptionNone)
		}
		for _, address := range t.selectSeeds(plan.fallbackAddresses, now) {
			kinds[address] = max(kinds[address], subscriptionSeed)
		}
	}
	if t.connectedPlan = nil; hasLiveNeighbor && layout.UsesDigests && now.Sub(plan.startTime) >= roleChangeTimeout {
		t.connectedPlan = plan
	}
	delete(kinds, t.config.Address)
	for address, kind := range kinds {
		if t.peers[address] == nil {
			t.peers[address] = t.startPeer(ctx, address)
		}
		t.setSubscription(t.peers[address], kind, now)
	}
	maps.DeleteFunc(t.peers, func(address string, p *Peer) bool {
		_, isKept := kinds[address]
		if !isKept {
			p.stop()
		}
		return !isKept
	})
}

// isPeerLive reports whether the subscription to the process with name is live.
func (t *Tracker) isPeerLive(name string) bool {
	p := t.peers[t.plan.processes[name].GetAddress()]
	return p != nil && p.isLive()
}

// selectSeeds returns the elements of addresses to dial now. The holders of partition 0 connect to every process of a
// new cluster, so an empty store finds it at once.
func (t *Tracker) selectSeeds(addresses []string, now time.Time) []string {
	if len(addresses) <= MaxConcurrentSeeds {
		return addresses
	}
	selected := t.subscribers.listMemberAddresses()
	if inviter := t.inviterAddress.Load(); inviter != nil {
		selected = append(selected, *inviter)
	}
	selected = slices.DeleteFunc(selected, func(address string) bool {
		_, isSeed := slices.BinarySearch(addresses, address)
		return !isSeed
	})
	first := int(t.getNameHash()>>1) + int(now.Sub(t.startTime)/seedInterval)
	for index := range rotatingSeedCount {
		selected = append(selected, addresses[(first+index*len(addresses)/rotatingSeedCount)%len(addresses)])
	}
	return selected
}

func (t *Tracker) startPeer(ctx context.Context, address string) *Peer {
	p := &Peer{Address: address}
	p.ctx, p.stop = context.WithCancel(ctx)
	p.readLink.signal = make(chan struct{}, 1)
	t.tasks.Go(func() { t.runReadLink(p.ctx, p) })
	return p
}

func (t *Tracker) setSubscription(p *Peer, kind subscriptionKind, now time.Time) {
	if kind == subscriptionNeighbor && p.unsubscribe == nil && p.readLink.isPossible.Load() {
		p.forwardingEnd = now.Add(roleChangeTimeout)
	}
	p.isSeed = kind == subscriptionSeed
	if kind == subscriptionNone && p.unsubscribe != nil {
		p.unsubscribe()
		p.unsubscribe = nil
	} else if kind != subscriptionNone && p.unsubscribe == nil {
		var ctx context.Context
		ctx, p.unsubscribe = context.WithCancel(p.ctx)
		t.tasks.Go(func() { t.runSubscription(ctx, p) })
	}
}
