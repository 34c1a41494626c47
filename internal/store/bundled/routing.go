package bundled

import (
	"cmp"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/consensus"
)

// maxReadLag is the lag, beyond twice that of the best copy, at which reads avoid a copy.
const maxReadLag = 75 * time.Millisecond

// routing is an immutable summary of the topology and the latest reports.
type routing struct {
	// topology is nil before initialization.
	topology *clusterpb.Topology
	local    *clusterpb.Report
	// rank is the index of this process in the topology.
	rank int
	// reports has the live processes, and lastReports also those that were live before. Both
	// include this process.
	reports, lastReports map[string]*clusterpb.Report
	peers                map[string]*peer

	leaders []leader
	// isCutOff reports that neither the leader nor a quorum of partition 0 is live.
	isCutOff bool
	// queueLeader gets the entries of this process.
	queueLeader leader
	queueDepth  uint64
	// If not nil, the answers to enqueues.
	transactionRefusal, queryRefusal error

	shards extentSet
	// copies has, per shard, the live holders in the order in which reads try them. Nil is this process.
	copies [][]*peer
	// firstCopyShares has, per shard, the share of reads that start with the first copy.
	firstCopyShares []float64
	// isLocal reports that this process is the first choice for every shard.
	isLocal bool
	// isSharded reports that the topology has more processes for shards than copies of a shard.
	isSharded bool
}

func (m *monitor) buildRouting(topology *clusterpb.Topology, local *clusterpb.Report) *routing {
	r := &routing{
		topology: topology, local: local, peers: make(map[string]*peer),
		reports: map[string]*clusterpb.Report{m.name: local}, lastReports: map[string]*clusterpb.Report{m.name: local},
	}
	if topology == nil {
		return r
	}
	shardProcessCount := 0
	for index, process := range topology.Processes {
		if !process.IsLogOnly {
			shardProcessCount++
		}
		p := m.peers[process.Address]
		if process.Name == m.name {
			r.rank = index
		} else if p != nil && p.getName() == process.Name {
			r.peers[process.Name], r.lastReports[process.Name] = p, p.report.Load().Report
			if p.isLive() {
				r.reports[process.Name] = r.lastReports[process.Name]
			}
		}
	}
	r.isSharded = shardProcessCount > int(topology.ReplicaCount)
	for index := range topology.Partitions {
		r.leaders = append(r.leaders, r.findLeader(uint32(index), m.getReplica(uint32(index))))
	}
	r.queueLeader = r.selectQueueLeader()
	silent := slices.DeleteFunc(slices.Clone(topology.Partitions[0].Placement.Members), r.isLive)
	r.isCutOff = !r.isLive(r.leaders[0].name) && len(silent) >= getQuorum(topology)
	r.isLocal = true
	missingCount := 0
	for _, shard := range topology.Shards {
		copies := r.orderCopies(shard)
		r.shards, r.copies = append(r.shards, shard.Extent), append(r.copies, copies)
		r.firstCopyShares = append(r.firstCopyShares, r.getFirstCopyShare(shard, copies))
		r.isLocal = r.isLocal && len(copies) > 0 && copies[0] == nil
		missingCount += len(shard.Placement.Members) - len(r.findCopies(shard.Placement.Members, shard.Extent))
	}
	r.decideAdmission()
	missingCopies.Set(float64(missingCount))
	queueDepth.Set(float64(r.queueDepth))
	return r
}

func (r *routing) isLive(name string) bool { return r.reports[name] != nil }

// getLeader returns a leader without a name if none is known.
func (r *routing) getLeader(partition uint32) leader {
	if int(partition) < len(r.leaders) {
		return r.leaders[partition]
	}
	return leader{}
}

// findReplicaReport returns nil if report, which may be nil, has no replica of partition.
func findReplicaReport(report *clusterpb.Report, partition uint32) *clusterpb.ReplicaReport {
	for _, replica := range report.GetReplicas() {
		if replica.Partition == partition {
			return replica
		}
	}
	return nil
}

// findLeader returns the leader of the highest term that local, which may be nil, or a live peer knows.
func (r *routing) findLeader(partition uint32, local *replica) leader {
	found := leader{partition: partition}
	if local != nil {
		known := local.log.GetLeader()
		found.term, found.name, found.peer = known.Term, known.Name, r.peers[known.Name]
		if known.IsLocal {
			found.replica = local
		}
	}
	for _, name := range getHolders(r.topology.Partitions[partition].Placement) {
		replica := findReplicaReport(r.reports[name], partition)
		isNewer := replica.GetTerm() > found.term || (replica.GetTerm() == found.term && found.name == "")
		if name != r.local.Name && replica.GetRole() == string(consensus.RoleLeader) && isNewer {
			found = leader{partition: partition, term: replica.Term, name: name, peer: r.peers[name]}
		}
	}
	return found
}

// selectQueueLeader prefers a partition that this process leads, which saves a copy of each entry
// on the network. The other processes are spread evenly over the partitions that have a live leader.
func (r *routing) selectQueueLeader() leader {
	var usable []leader
	for index, candidate := range r.leaders {
		report := r.reports[candidate.name]
		if report != nil && !report.IsDiskFull && r.topology.Partitions[index].IsCreated && !findProcess(r.topology, candidate.name).GetIsLogOnly() {
			if candidate.replica != nil {
				return candidate
			}
			usable = append(usable, candidate)
		}
	}
	if len(usable) == 0 {
		// With a dedicated log, entries wait for another partition to get a leader.
		if len(r.leaders) > 1 && slices.ContainsFunc(r.topology.Processes, (*clusterpb.Process).GetIsLogOnly) {
			return leader{}
		}
		return r.leaders[0]
	}
	return usable[r.rank*len(usable)/len(r.topology.Processes)]
}

// findSources returns the live peers with a current replica of partition, starting with the one
// in the read group of this process, so that readers are spread over them. While there is none, it
// returns those with any replica, which may still have what a committed batch refers to.
func (r *routing) findSources(partition uint32) []*peer {
	if int(partition) >= len(r.leaders) {
		return nil
	}
	var sources, others []*peer
	for _, name := range getHolders(r.topology.Partitions[partition].Placement) {
		switch p, replica := r.peers[name], findReplicaReport(r.reports[name], partition); {
		case p.getLink(linkControl) == nil || replica == nil:
		case replica.IsCurrent:
			sources = append(sources, p)
		default:
			others = append(others, p)
		}
	}
	if len(sources) == 0 {
		sources = others
	}
	first := slices.IndexFunc(sources, func(source *peer) bool { return r.isInReadGroup(source.getName()) })
	if first < 0 {
		first = r.rank % max(len(sources), 1)
	}
	return slices.Concat(sources[first:], sources[:first])
}

// isInReadGroup reports whether name is one of every ReplicaCount-th process from this one. The
// initial placements are consecutive processes, so such a group has a copy of everything. Reading
// from it leaves each process with a third of the peers, and their messages share more packets.
func (r *routing) isInReadGroup(name string) bool {
	rank := slices.IndexFunc(r.topology.Processes, func(process *clusterpb.Process) bool { return process.Name == name })
	return (rank-r.rank)%int(r.topology.ReplicaCount) == 0
}

// findCopies returns the reports of those of names that are live and have a copy of extent.
func (r *routing) findCopies(names []string, extent *clusterpb.Extent) (reports []*clusterpb.Report) {
	for _, name := range names {
		if report := r.reports[name]; findExtent(report.GetExtents(), extent) != nil {
			reports = append(reports, report)
		}
	}
	return reports
}

// orderCopies puts this process first and then the copy in its read group. Copies that are
// cold, behind or incomplete, or whose process is importing or stopping, go last.
func (r *routing) orderCopies(shard *clusterpb.Shard) []*peer {
	names := slices.DeleteFunc(getHolders(shard.Placement), func(name string) bool { return !r.isLive(name) })
	bestLag := int64(lagReplaying)
	for _, report := range r.findCopies(names, shard.Extent) {
		bestLag = min(bestLag, report.Lag)
	}
	getRank := func(name string) int {
		switch report := r.reports[name]; {
		case findExtent(report.Extents, shard.Extent) == nil:
			return 6
		case (report.Lag-maxReadLag.Microseconds())/2 > bestLag:
			return 5
		case report.Health == healthWarming && name != r.local.Name:
			return 4
		case report.Health == healthWarming:
			return 3
		case report.Import != nil:
			return 2
		case name == r.local.Name:
			return 0
		case report.IsStopping:
			return 2
		default:
			return 1
		}
	}
	if index := slices.IndexFunc(names, r.isInReadGroup); index > 0 {
		names = slices.Concat(names[index:], names[:index])
	}
	slices.SortStableFunc(names, func(first, second string) int { return cmp.Compare(getRank(first), getRank(second)) })
	copies := make([]*peer, len(names))
	for index, name := range names {
		copies[index] = r.peers[name]
	}
	return copies
}

// getAddresses returns the addresses of a view.
func (r *routing) getAddresses() (storeAddresses, leaderAddresses []string) {
	for _, process := range r.topology.GetProcesses() {
		if !process.IsRemoving && !process.IsLogOnly {
			storeAddresses = append(storeAddresses, process.Address)
		}
	}
	for _, leader := range r.leaders {
		leaderAddresses = append(leaderAddresses, findProcess(r.topology, leader.name).GetAddress())
	}
	return storeAddresses, leaderAddresses
}

func (r *routing) describe() *clusterpb.Description {
	description := &clusterpb.Description{Topology: r.topology, Reports: []*clusterpb.Report{r.local}}
	for _, process := range r.topology.GetProcesses() {
		if report := r.reports[process.Name]; report != nil && report != r.local {
			description.Reports = append(description.Reports, report)
		}
	}
	return description
}
