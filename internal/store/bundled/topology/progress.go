package topology

import (
	"fmt"
	"slices"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
)

// FindReplicaReport returns nil if report, which may be nil, has no replica of partition.
func FindReplicaReport(report *clusterpb.Report, partition uint32) *clusterpb.ReplicaReport {
	for _, replica := range report.GetReplicas() {
		if replica.Partition == partition {
			return replica
		}
	}
	return nil
}

// Progress is the work that separates a cluster from its topology.
type Progress struct {
	// Pending has one line per partition or copy that is not where the topology assigns it.
	Pending []string
	// subjects has, for each line, the partition, shard or store that it is about.
	subjects []progressSubject
	// CopiedBytes is the size of the running copies so far.
	CopiedBytes uint64
}

// progressSubject has either the name of a partition or a store, or the extent of a shard.
type progressSubject struct {
	name   string
	extent *clusterpb.Extent
}

// overlaps compares shards by their keys, because they may have been split or merged.
func (s progressSubject) overlaps(other progressSubject) bool {
	return s.name == other.name && (s.extent == nil || GetRange(s.extent).Overlaps(GetRange(other.extent)))
}

// ComputeProgress requires that description has a topology.
func ComputeProgress(description *clusterpb.Description) Progress {
	var progress Progress
	var subject progressSubject
	addPending := func(format string, arguments ...any) {
		progress.Pending = append(progress.Pending, fmt.Sprintf(format, arguments...))
		progress.subjects = append(progress.subjects, subject)
	}
	reports := make(map[string]*clusterpb.Report)
	for _, report := range description.Reports {
		reports[report.Name] = report
		progress.CopiedBytes += report.Import.GetCopiedBytes()
	}
	for index, partition := range description.Topology.Partitions {
		if IsRemoved(partition) {
			continue
		}
		subject = progressSubject{name: fmt.Sprint("partition ", index)}
		isSettled := func(name string) bool {
			return reports[name].GetTopologyVersion() == description.Topology.Version &&
				FindReplicaReport(reports[name], uint32(index)).GetIsSettled()
		}
		if !partition.IsCreated || len(partition.Placement.Leaving) > 0 ||
			!slices.ContainsFunc(partition.Placement.Members, isSettled) {
			addPending("partition %d: forming on %q", index, partition.Placement.Members)
		}
	}
	for _, shard := range description.Topology.Shards {
		subject = progressSubject{extent: shard.Extent}
		pendingCount := len(progress.Pending)
		for _, name := range shard.Placement.Members {
			if report := reports[name]; report == nil {
				addPending("shard %.64q: %q is unreachable", shard.Extent.Start, name)
			} else if FindExtent(report.Extents, shard.Extent) == nil {
				addPending("shard %.64q: copying to %q", shard.Extent.Start, name)
			}
		}
		if len(shard.Placement.Leaving) > 0 && len(progress.Pending) == pendingCount {
			addPending("shard %.64q: leaving %q", shard.Extent.Start, shard.Placement.Leaving)
		}
	}
	for _, process := range description.Topology.Processes {
		if process.IsRemoving {
			subject = progressSubject{name: "store " + process.Name}
			addPending("store %q: being removed", process.Name)
		}
	}
	return progress
}

// Intersect returns the part of p that is about what was also pending in earlier. It leaves out the moves that began
// later, of which automatic placement may always have some.
func (p Progress) Intersect(earlier Progress) Progress {
	common := Progress{CopiedBytes: p.CopiedBytes}
	for index, subject := range p.subjects {
		if slices.ContainsFunc(earlier.subjects, subject.overlaps) {
			common.Pending, common.subjects = append(common.Pending, p.Pending[index]), append(common.subjects, subject)
		}
	}
	return common
}
