package membership

import (
	"log/slog"
	"slices"

	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/timing"
)

// The address of a seed may have passed to another cluster. So an empty store joins only a cluster that lists it
// by name and address, that has most of its seeds, or that is adding it.

var unjoinedClusterLog = rate.Sometimes{Interval: timing.LogInterval}

// mayJoin reports whether layout, which p has sent, is that of this process's cluster.
func (t *Tracker) mayJoin(p *Peer, layout *clusterpb.Topology) bool {
	if clusterID := t.config.Endpoint.GetClusterID(); clusterID != "" {
		return layout.ClusterId == clusterID
	}
	p.proposal.Store(layout)
	return t.observer != nil || topology.FindProcess(layout, t.name).GetAddress() == t.config.Address
}

// AcceptInvitation is called when the store that has sent hello is about to add this one to its cluster.
func (t *Tracker) AcceptInvitation(hello *pb.Hello) {
	t.selectCluster(hello.ClusterId)
	t.inviterAddress.Store(&hello.Address)
}

// selectCluster makes an empty store join the cluster with clusterID, which may be empty, and no other.
func (t *Tracker) selectCluster(clusterID string) {
	if clusterID != "" && t.config.Endpoint.GetClusterID() == "" {
		t.config.Endpoint.SetClusterID(clusterID)
	}
}

// selectSeedCluster selects the cluster that has most of the seeds, unless another process has this address in it.
func (t *Tracker) selectSeedCluster() {
	if t.config.Endpoint.GetClusterID() != "" || t.observer != nil {
		return
	}
	for _, p := range t.peers {
		layout := p.proposal.Load()
		if layout == nil {
			continue
		}
		if name := findNameAt(layout, t.config.Address); name == t.name ||
			(name == "" && 2*t.countSeeds(layout) > len(t.peers)) {
			t.selectCluster(layout.ClusterId)
			return
		}
		unjoinedClusterLog.Do(func() {
			slog.Warn("not joining a cluster that has at most half of --peers, or another store at this address",
				"cluster_id", layout.ClusterId, "peer", p.Address)
		})
	}
}

// countSeeds counts the seeds that have sent a topology of the cluster of layout, or have sent none and are in layout.
func (t *Tracker) countSeeds(layout *clusterpb.Topology) (count int) {
	for address, p := range t.peers {
		proposal := p.proposal.Load()
		if proposal.GetClusterId() == layout.ClusterId || (proposal == nil && findNameAt(layout, address) != "") {
			count++
		}
	}
	return count
}

// findNameAt returns the name of the process of layout that has address, or "".
func findNameAt(layout *clusterpb.Topology, address string) string {
	index := slices.IndexFunc(layout.Processes, func(process *clusterpb.Process) bool { return process.Address == address })
	if index < 0 {
		return ""
	}
	return layout.Processes[index].Name
}
