package membership

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
)

// Availability answers what a cluster can lose now, from the reports of its live processes.
type Availability struct {
	Topology *clusterpb.Topology
	Reports  map[string]*clusterpb.Report
}

// NewAvailability requires that description has a topology.
func NewAvailability(description *clusterpb.Description) Availability {
	a := Availability{Topology: description.Topology, Reports: make(map[string]*clusterpb.Report)}
	for _, report := range description.Reports {
		a.Reports[report.Name] = report
	}
	return a
}

// GetAvailability requires a topology.
func (v *View) GetAvailability() Availability {
	return Availability{Topology: v.Topology, Reports: v.Reports}
}

// CheckStop returns nil if, without the process with name, each of its partitions keeps a connected quorum of
// current voters, each of its shards keeps a current copy that has loaded its cache, and commits wait for no stalled
// copy. Those voters also let it recover after a restart.
func (a Availability) CheckStop(name string) error {
	if topology.FindProcess(a.Topology, name) == nil {
		return txn.ErrInvalidArgument.Withf("the cluster has no store named %q", name)
	}
	return a.checkStops(func(stopped string) bool { return stopped == name })
}

// CheckStopInTurn is CheckStop after the processes that wait for a safe stop and precede name in the topology.
func (a Availability) CheckStopInTurn(name string) error {
	a.Reports = maps.Clone(a.Reports)
	for _, earlier := range a.Topology.GetProcesses() {
		if earlier.Name == name {
			break
		}
		if report := a.Reports[earlier.Name]; report.GetIsStopRequested() {
			// What it reports of the other replicas still holds.
			a.Reports[earlier.Name] = &clusterpb.Report{IsStopping: true, Replicas: report.Replicas}
		}
	}
	return a.CheckStop(name)
}

// CheckAnyStop returns nil if CheckStop does for every live process, or if the cluster has no redundancy to
// wait for.
func (a Availability) CheckAnyStop() error {
	if a.Topology.GetReplicaCount() <= 1 {
		return nil
	}
	return a.checkStops(func(name string) bool { return a.Reports[name] != nil })
}

// checkStops checks the stop of each process that satisfies isCandidate, one at a time.
func (a Availability) checkStops(isCandidate func(name string) bool) error {
	for index, partition := range a.Topology.Partitions {
		if name, obstacles := a.findNeededVoter(index, isCandidate); name != "" && partition.IsCreated {
			return txn.ErrUnavailable.Withf("stopping store %q would leave partition %d without a quorum: %s",
				name, index, obstacles)
		}
	}
	for index, shard := range a.Topology.Shards {
		name, obstacles := a.findNeededHolder(shard.Placement, 1, isCandidate, func(name string) bool {
			return a.isCopyCurrent(name, shard) && !IsWarming(a.Reports[name]) && a.Reports[name].Loss == nil
		})
		if name != "" {
			return txn.ErrUnavailable.Withf("stopping store %q would leave shard %d without a current copy: %s",
				name, index, obstacles)
		}
		if name, obstacles := a.findCopyNeededForCommits(shard, isCandidate); name != "" {
			return txn.ErrUnavailable.Withf("stopping store %q would make commits wait for a stalled copy of shard %d: %s",
				name, index, obstacles)
		}
	}
	return nil
}

// findNeededVoter is findNeededHolder for the quorum of the partition with index.
func (a Availability) findNeededVoter(index int, isCandidate func(name string) bool) (needed, obstacles string) {
	placement := a.Topology.Partitions[index].Placement
	voters := slices.DeleteFunc(topology.GetHolders(placement), func(name string) bool {
		role := a.getRole(name, index)
		return role == consensus.RoleLearner || role == consensus.RoleRemoved || role == consensus.RoleUninitialized
	})
	quorum := max(topology.GetQuorum(a.Topology), len(voters)/2+1)
	usable := slices.DeleteFunc(voters, func(name string) bool { return !a.isVoterCurrent(name, uint32(index)) })
	isUsable := func(name string) bool { return slices.Contains(usable, name) }
	if needed, obstacles = a.findNeededHolder(placement, quorum, isCandidate, isUsable); needed != "" {
		return needed, obstacles
	}
	for offset, name := range usable {
		if remaining := slices.Concat(usable[:offset], usable[offset+1:]); isCandidate(name) &&
			!a.canElectLeader(remaining, quorum) {
			return name, fmt.Sprintf("a link among stores %q is down", remaining)
		}
	}
	return "", ""
}

// findCopyNeededForCommits is findNeededHolder for a shard with a stalled copy. Transactions are refused while the
// majority of the running copies of a shard includes one that is behind.
func (a Availability) findCopyNeededForCommits(
	shard *clusterpb.Shard, isCandidate func(name string) bool,
) (needed, obstacles string) {
	isStalled := func(name string) bool { return a.isCopyStalled(name, shard) }
	if !slices.ContainsFunc(topology.GetHolders(shard.Placement), isStalled) {
		return "", ""
	}
	isCurrent := func(name string) bool { return a.isCopyCurrent(name, shard) }
	return a.findNeededHolder(shard.Placement, topology.GetQuorum(a.Topology),
		func(name string) bool { return isCandidate(name) && isCurrent(name) }, isCurrent)
}

// findNeededHolder returns a candidate without which fewer than minCount holders of placement are usable, and
// what keeps the others from being so. isUsable is called only for live processes.
func (a Availability) findNeededHolder(
	placement *clusterpb.Placement, minCount int, isCandidate, isUsable func(name string) bool,
) (needed, obstacles string) {
	holders := topology.GetHolders(placement)
	unusable := slices.DeleteFunc(slices.Clone(holders), func(name string) bool {
		return a.Reports[name] != nil && !a.Reports[name].IsStopping && isUsable(name)
	})
	if len(holders)-len(unusable) > minCount {
		return "", ""
	}
	index := slices.IndexFunc(holders, func(name string) bool {
		return isCandidate(name) && !slices.Contains(unusable, name)
	})
	if index < 0 && len(holders)-len(unusable) < minCount {
		// The placement is unavailable already, and its recovery needs every holder.
		index = slices.IndexFunc(holders, isCandidate)
	}
	if index < 0 {
		return "", ""
	}
	var reasons []string
	for _, name := range unusable {
		reasons = append(reasons, fmt.Sprintf("%q is %s", name, a.describeObstacle(name)))
	}
	return holders[index], cmp.Or(strings.Join(reasons, ", "), "there is no other copy")
}

func (a Availability) describeObstacle(name string) string {
	switch report := a.Reports[name]; {
	case report == nil:
		return unreachableDescription
	case report.IsStopping:
		return "shutting down"
	case report.IsDiskFull:
		return "out of disk space"
	case isStorageBehind(report):
		return "behind the log"
	case a.IsCutFromLog(name):
		return "cut off from the commit log"
	case IsWarming(report):
		return "loading its cache"
	default:
		return "catching up"
	}
}

// getRole returns "" for a process that is not live or has no replica of partition.
func (a Availability) getRole(name string, partition int) consensus.Role {
	return consensus.Role(topology.FindReplicaReport(a.Reports[name], uint32(partition)).GetRole())
}

// isBlocked reports whether the partition with index has no leader, and can elect none before a store returns
// or recovery is forced. live has its holders that report.
func (a Availability) isBlocked(index int, live []string, isHolderMissing bool) (isBlocked bool) {
	for _, name := range live {
		replica, role := topology.FindReplicaReport(a.Reports[name], uint32(index)), a.getRole(name, index)
		if role == consensus.RoleLeader {
			return false
		}
		isWaiting := replica.GetLacksQuorum() || role == consensus.RoleRecovering || role == consensus.RoleLearner
		isBlocked = isBlocked || replica.GetHasEmptyQuorum() || (isHolderMissing && isWaiting)
	}
	return isBlocked
}

// describeRecoveryObstacle returns what the leader of the commit log needs to complete a forced recovery, or "".
func (a Availability) describeRecoveryObstacle() string {
	for _, name := range topology.GetHolders(a.Topology.Partitions[0].Placement) {
		if obstacle := topology.FindReplicaReport(a.Reports[name], 0).GetRecoveryObstacle(); obstacle != "" {
			return "the forced recovery is not complete: " + obstacle
		}
	}
	return ""
}

// AreLogReplicasEmpty reports whether some replica of the commit log runs, and all that do are uninitialized.
func (a Availability) AreLogReplicasEmpty() bool {
	live := slices.DeleteFunc(topology.GetHolders(a.Topology.Partitions[0].Placement), func(name string) bool { return a.Reports[name] == nil })
	return len(live) > 0 && !slices.ContainsFunc(live, func(name string) bool { return a.getRole(name, 0) != consensus.RoleUninitialized })
}

// DescribeEmptyLog returns the remedy if AreLogReplicasEmpty, and otherwise "".
func (a Availability) DescribeEmptyLog() string {
	if !a.AreLogReplicasEmpty() {
		return ""
	}
	members := a.Topology.Partitions[0].Placement.Members
	if missing := slices.DeleteFunc(slices.Clone(members), func(name string) bool { return a.Reports[name] != nil }); len(missing) > 0 {
		return fmt.Sprintf("the running replicas of the commit log are empty, and await stores %q. Start them. "+
			"If they are all lost, no log has survived: restore a backup into a new cluster", missing)
	}
	return "all replicas of the commit log have empty directories. Start them on their original directories. " +
		"If those are all lost, no log has survived: restore a backup into a new cluster"
}

// DescribeRemedy returns what a forced recovery waits for, and what partitions need to elect a leader, or "".
func (a Availability) DescribeRemedy() string {
	parts := []string{a.describeRecoveryObstacle(), a.DescribeEmptyLog(), a.describeBlockedPartitions()}
	return strings.Join(slices.DeleteFunc(parts, func(part string) bool { return part == "" }), ". Also, ")
}

// describeBlockedPartitions names the stores without which partitions cannot elect a leader, and the command that
// overrides the wait. It returns "" if no partition is blocked.
func (a Availability) describeBlockedPartitions() string {
	var partitions []int
	var missing, addresses []string
	hasQuorum := true
	for index, partition := range a.Topology.Partitions {
		holders := topology.GetHolders(partition.Placement)
		live := slices.DeleteFunc(slices.Clone(holders), func(name string) bool { return a.Reports[name] == nil })
		if !a.isBlocked(index, live, len(live) < len(holders)) {
			continue
		}
		// A store that was assigned the partition after its leader was lost has not joined the group.
		live = slices.DeleteFunc(live, func(name string) bool {
			role := a.getRole(name, index)
			return role == "" || role == consensus.RoleUninitialized || role == consensus.RoleRemoved
		})
		partitions, hasQuorum = append(partitions, index), hasQuorum && len(live) >= topology.GetQuorum(a.Topology)
		missing = append(missing,
			slices.DeleteFunc(holders, func(name string) bool { return a.Reports[name] != nil })...)
		addresses = append(addresses, topology.GetAddresses(a.Topology, live)...)
	}
	if len(partitions) == 0 {
		return ""
	}
	slices.Sort(missing)
	slices.Sort(addresses)
	command := "seqkv cluster recover --stores " + strings.Join(slices.Compact(addresses), ",")
	if len(missing) == 0 {
		return fmt.Sprintf("a majority of the replicas of partitions %d have empty directories or incomplete logs. "+
			"Restore one of them. If they are lost, run: %s", partitions, command)
	}
	remedy := "start it under its old name and address with an empty --data-dir"
	if hasQuorum {
		remedy = "keep it stopped and run: " + command
	}
	return fmt.Sprintf("partitions %d await stores %q. Start them. If one is lost, %s",
		partitions, slices.Compact(missing), remedy)
}
