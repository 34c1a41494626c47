//go:build unix

package harness

import "slices"

// Groups of faults.
var (
	ProcessFaults = []Fault{Kill, KillAndRestart, Terminate, Pause, KillAll, ClockJump}
	NetworkFaults = []Fault{
		Partition, PartitionInbound, PartitionOutbound, PartitionFromStores, PartitionFromNodes,
		PartitionPair, PartitionHalves,
		Delay, ResetConnections, DeposeUnnoticed,
	}
	DiskFaults = []Fault{
		SlowSync, FailSync, FullDisk, PowerLoss, PowerLossAll, DiskLoss, DiskRollback, Truncation, Corruption,
	}
	LogFaults         = []Fault{LoseDrainedEntries}
	ReplacementFaults = []Fault{ReplaceStore, ReplaceLostStore}
	// ShardingFaults need a bundled store with more processes than replicas.
	ShardingFaults = []Fault{SplitAndMove, AddPartition, ChangeReplicaCount}

	// CommonFaults apply to every backend, and BundledFaults to every layout of the bundled store.
	CommonFaults  = slices.Concat(ProcessFaults, NetworkFaults)
	BundledFaults = slices.Concat(CommonFaults, DiskFaults, ReplacementFaults, LogFaults)
)
