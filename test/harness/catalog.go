//go:build unix

package harness

import "slices"

// CommonFaults apply to every backend.
var CommonFaults = []Fault{
	Kill, KillAndRestart, Terminate, Pause, KillAll, ClockJump,
	Partition, PartitionInbound, PartitionOutbound, PartitionFromStores, PartitionFromNodes, PartitionPair, PartitionHalves,
	Delay, ResetConnections,
}

// BundledFaults apply to every layout of the bundled store.
var BundledFaults = slices.Concat(CommonFaults, []Fault{
	SlowSync, FailSync, FullDisk, PowerLoss, PowerLossAll, DiskLoss, DiskRollback, Truncation, Corruption,
})
