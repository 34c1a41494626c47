package membership

import (
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
)

// ErrNoLeader means that a request found no leader of its partition.
var ErrNoLeader = txn.ErrUnavailable.Withf("no leader is reachable")

// Leader is the leader of a partition in one term. At most one of IsLocal and Peer is set.
type Leader struct {
	Partition uint32
	term      uint64
	Name      string
	IsLocal   bool
	Peer      *Peer
}

// View is an immutable summary of the topology and the latest reports.
type View struct {
	// Topology is nil before initialization.
	Topology *clusterpb.Topology
	Local    *clusterpb.Report
	// Rank is the index of this process in the topology.
	Rank int
	// Reports has the live processes, and LastReports also those that were live before. Both
	// include this process, unless it is an observer.
	Reports, LastReports map[string]*clusterpb.Report
	Peers                map[string]*Peer
	// Lost names the processes that have not been live for Config.LossDelay.
	Lost []string

	Leaders []Leader
	// IsQuorumUnreachable reports that neither the leader nor a quorum of partition 0 is live.
	IsQuorumUnreachable bool
	// QueueLeader gets the entries of this process.
	QueueLeader Leader

	// IsSharded reports that the topology has more processes for shards than copies of a shard.
	IsSharded bool

	// Revision changes with the topology and with any significant change of the reports, which may take
	// PacedReportInterval unless it affects routing, and longer in a store without nodes. What follows from all shards is recomputed only then. It is zero
	// in a mesh, where each view counts as changed.
	Revision uint64

	// plan is that of Topology, or nil before initialization.
	plan *linkPlan
	// replicaLags has the current replicas that streams avoid.
	replicaLags map[replicaKey]time.Duration
	// stalledPeers is Report.StalledPeers.
	stalledPeers []string
}

// BuildView combines topology, this process's report and the latest reports of the peers.
// GetKnownLeader returns the leader that the local replica of a partition knows, or the zero value.
func (t *Tracker) BuildView(
	layout *clusterpb.Topology,
	local *clusterpb.Report,
	getKnownLeader func(partition uint32) consensus.Leader,
) *View {
	v := &View{Topology: layout, Local: local}
	if layout == nil {
		if t.observer == nil {
			v.Reports, v.LastReports = map[string]*clusterpb.Report{t.name: local}, map[string]*clusterpb.Report{t.name: local}
		}
		return v
	}
	now := time.Now()
	v.plan = t.getPlan(layout)
	v.Rank, v.IsSharded = v.plan.rank, v.plan.isSharded
	reportTimes, hasSameForwarded := t.collectReports(v, now)
	v.Lost = t.absences.listLost(v, now, t.config.LossDelay)
	v.replicaLags = t.measureReplicaLags(v, now, reportTimes)
	v.stalledPeers = t.findStalledPeers(v, now)
	for index := range layout.Partitions {
		v.Leaders = append(v.Leaders, v.findLeader(uint32(index), getKnownLeader(uint32(index))))
	}
	v.QueueLeader = v.selectQueueLeader()
	if v.QueueLeader.Name != "" || t.lastQueueLeaderTime.IsZero() {
		t.lastQueueLeaderTime = time.Now()
	} else if time.Since(t.lastQueueLeaderTime) > timing.ElectionGrace {
		v.QueueLeader = v.Leaders[0]
	}
	silent := slices.DeleteFunc(slices.Clone(layout.Partitions[0].Placement.Members), v.IsLive)
	v.IsQuorumUnreachable = !v.IsLive(v.Leaders[0].Name) && len(silent) >= topology.GetQuorum(layout)
	if layout.UsesDigests {
		t.revisions.update(t.GetView(), v, hasSameForwarded, now)
	}
	return v
}

// IsStorageOnly reports whether the topology gives this process no nodes and no partition.
func (v *View) IsStorageOnly() bool { return v.plan != nil && v.plan.isStorageOnly }

// IsLive reports whether name is this process or a peer that was live when v was built.
func (v *View) IsLive(name string) bool { return v.Reports[name] != nil }

// AreAllLive reports whether v has a topology and each of its processes is live.
func (v *View) AreAllLive() bool {
	if v.plan.getProcess(v.Local.GetName()) != nil || (v.plan != nil && v.Local.Name == "") {
		// Reports has no other names.
		return len(v.Reports) == len(v.plan.processes)
	}
	isAbsent := func(process *clusterpb.Process) bool { return !v.IsLive(process.Name) }
	return v.Topology != nil && !slices.ContainsFunc(v.Topology.Processes, isAbsent)
}

// GetLeader returns a leader without a name if none is known.
func (v *View) GetLeader(partition uint32) Leader {
	if int(partition) < len(v.Leaders) {
		return v.Leaders[partition]
	}
	return Leader{}
}

// findLeader returns the leader of the highest term among known and the reports of live peers.
func (v *View) findLeader(partition uint32, known consensus.Leader) Leader {
	found := Leader{
		Partition: partition,
		term:      known.Term,
		Name:      known.Name,
		IsLocal:   known.IsLocal,
		Peer:      v.Peers[known.Name],
	}
	for _, name := range topology.GetHolders(v.Topology.Partitions[partition].Placement) {
		replica := topology.FindReplicaReport(v.Reports[name], partition)
		isNewer := replica.GetTerm() > found.term || (replica.GetTerm() == found.term && found.Name == "")
		if name != v.Local.Name && replica.GetRole() == string(consensus.RoleLeader) && isNewer {
			found = Leader{Partition: partition, term: replica.Term, Name: name, Peer: v.Peers[name]}
		}
	}
	return found
}

// selectQueueLeader prefers a partition that this process leads, which saves a copy of each entry
// on the network. The other processes are spread evenly over the open partitions that have a live leader.
func (v *View) selectQueueLeader() Leader {
	var usable []Leader
	openCount := 0
	for index, candidate := range v.Leaders {
		if partition := v.Topology.Partitions[index]; !partition.IsCreated || partition.IsClosed {
			continue
		}
		openCount++
		if report := v.Reports[candidate.Name]; report != nil && !report.IsDiskFull && !v.isStalled(candidate.Name) &&
			!v.plan.getProcess(candidate.Name).GetIsLogOnly() {
			if candidate.IsLocal {
				return candidate
			}
			usable = append(usable, candidate)
		}
	}
	if len(usable) == 0 {
		// With a dedicated log, entries wait for another partition to get a leader.
		if openCount > 1 && slices.ContainsFunc(v.Topology.Processes, (*clusterpb.Process).GetIsLogOnly) {
			return Leader{}
		}
		return v.Leaders[0]
	}
	if v.Topology.UsesDigests {
		// The stores that take nodes usually have the lowest ranks.
		return usable[v.Rank%len(usable)]
	}
	return usable[v.Rank*len(usable)/len(v.Topology.Processes)]
}

// FindSources returns the live peers with a current replica of partition, starting with the one
// in the read group of this process, so that readers are spread over them, and ending with the slow
// ones. While there is none, it returns those with any replica, which may still have what a committed
// batch refers to. It ignores the processes in excludedNames.
func (v *View) FindSources(partition uint32, excludedNames ...string) []*Peer {
	if int(partition) >= len(v.Leaders) {
		return nil
	}
	var sources, others []*Peer
	for _, name := range topology.GetHolders(v.Topology.Partitions[partition].Placement) {
		switch p, replica := v.Peers[name], topology.FindReplicaReport(v.Reports[name], partition); {
		case p.GetLink(LinkControl) == nil || replica == nil || slices.Contains(excludedNames, name):
		case replica.IsCurrent && !v.isDeposed(replica):
			sources = append(sources, p)
		default:
			others = append(others, p)
		}
	}
	if len(sources) == 0 {
		sources = others
	}
	sources = RotateToReadGroup(v, sources, (*Peer).GetName)
	MoveToEnd(sources, func(source *Peer) bool {
		return IsSlow(v.Reports[source.GetName()]) || v.IsLagging(partition, source.GetName())
	})
	return sources
}

// isDeposed reports whether replica claims a leadership that has ended. Its process is probably paused or cut off,
// although it is still live.
func (v *View) isDeposed(replica *clusterpb.ReplicaReport) bool {
	return replica.Role == string(consensus.RoleLeader) && replica.Term < v.GetLeader(replica.Partition).term
}

// MoveToEnd moves the peers that satisfy isAvoided behind the others, and otherwise keeps their order.
func MoveToEnd[T any](peers []T, isAvoided func(T) bool) {
	var avoided []T
	kept := peers[:0]
	for _, p := range peers {
		if isAvoided(p) {
			avoided = append(avoided, p)
		} else {
			kept = append(kept, p)
		}
	}
	copy(peers[len(kept):], avoided)
}

// RotateToReadGroup returns processes from the first one in the read group of this process on. A group has one copy
// of everything where placement allows it. Reading from it leaves each process with a third of the peers, and their
// messages share more packets. Without a copy in the group, its processes start at different ones.
func RotateToReadGroup[T any](v *View, processes []T, getName func(T) string) []T {
	first := slices.IndexFunc(processes, func(process T) bool {
		rank := v.findRank(getName(process))
		return rank >= 0 && topology.GetReadGroup(v.Topology, rank) == topology.GetReadGroup(v.Topology, v.Rank)
	})
	if first < 0 {
		first = v.Rank / int(v.Topology.ReplicaCount) % max(len(processes), 1)
	}
	return slices.Concat(processes[first:], processes[:first])
}

// findRank returns the index of the process with name in the topology, or -1.
func (v *View) findRank(name string) int {
	if v.plan.getProcess(name) != nil {
		return v.plan.ranks[name]
	}
	return slices.IndexFunc(v.Topology.Processes, func(process *clusterpb.Process) bool { return process.Name == name })
}

// FindCopies returns the reports of those of names that are live and have a copy of extent.
func (v *View) FindCopies(names []string, extent *clusterpb.Extent) (reports []*clusterpb.Report) {
	for _, name := range names {
		if report := v.Reports[name]; topology.FindExtent(report.GetExtents(), extent) != nil {
			reports = append(reports, report)
		}
	}
	return reports
}

// describeLayout returns the part of a client's view that follows from v.
func (v *View) describeLayout() *pb.View {
	layout := &pb.View{IsSharded: v.IsSharded, IsStorageOnly: v.IsStorageOnly()}
	for _, process := range v.Topology.GetProcesses() {
		if topology.TakesNodes(process) {
			layout.StoreAddresses = append(layout.StoreAddresses, process.Address)
			layout.StorePenalties = append(layout.StorePenalties, v.getNodePenalty(process.Name))
		}
		if topology.IsHolder(v.Topology.Partitions[0].Placement, process.Name) {
			layout.LogAddresses = append(layout.LogAddresses, process.Address)
		}
	}
	for _, leader := range v.Leaders {
		layout.LeaderAddresses = append(layout.LeaderAddresses,
			topology.FindProcess(v.Topology, leader.Name).GetAddress())
	}
	return layout
}

// Describe returns the topology and the reports of the live processes, starting with this one.
func (v *View) Describe() *clusterpb.Description {
	description := &clusterpb.Description{Topology: v.Topology, Reports: []*clusterpb.Report{v.Local}}
	for _, process := range v.Topology.GetProcesses() {
		if report := v.Reports[process.Name]; report != nil && report != v.Local {
			description.Reports = append(description.Reports, report)
		}
	}
	return description
}
