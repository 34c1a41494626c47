package bundled

import (
	"github.com/seqkv/seqkv/internal/store/bundled/admin"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/wire"
)

// Operator sends administrative requests to store processes.
type Operator = admin.Operator

// Progress is the work that separates a cluster from its topology.
type Progress = topology.Progress

// Difference is a key whose rows differ between the copies of its shard.
type Difference = admin.Difference

// NewOperator returns an Operator that uses the first of addresses that accepts a connection.
func NewOperator(endpoint *wire.Endpoint, addresses []string) *Operator {
	return admin.NewOperator(endpoint, addresses)
}

// ComputeProgress requires that description has a topology.
func ComputeProgress(description *clusterpb.Description) Progress {
	return topology.ComputeProgress(description)
}

// ComputeBalancing returns the work that automatic placement has not assigned yet. It requires that description has a topology.
func ComputeBalancing(description *clusterpb.Description) Progress {
	return topology.ComputeBalancing(description)
}

// ListOmittedProcesses returns the stores to which the rebalance that committed layout could not give their share.
func ListOmittedProcesses(layout *clusterpb.Topology) []string {
	return topology.ListOmittedProcesses(layout)
}

// GetZoneWarnings describes how the loss of a zone can be worse than that of one store. It requires that description
// has a topology.
func GetZoneWarnings(description *clusterpb.Description) []string {
	return topology.GetZoneWarnings(description.Topology, membership.NewAvailability(description).Reports)
}

// DescribeRemedy returns what an operator must do for partitions that await lost stores, or "". It requires
// that description has a topology.
func DescribeRemedy(description *clusterpb.Description) string {
	return membership.NewAvailability(description).DescribeRemedy()
}
