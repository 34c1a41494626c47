package bench

// AutomaticNodeCores is the Options.NodeCores that lets the node and CPU counts decide.
const AutomaticNodeCores = -1

// minPartitionedCPUs is the smallest machine that is partitioned automatically.
const minPartitionedCPUs = 16

// denseNodesPerCPU is the density from which the nodes need more than half of the CPUs: each then
// runs so rarely that its caches are cold.
const denseNodesPerCPU = 24

// placement divides the CPUs of the machine. The nodes run on nodeCPUs. The stores, the
// sequencer and its standby share serviceCPUs, so that they do not queue behind hundreds of load
// generators, as they would not on machines of their own. The zero value restricts nothing.
// See journal/wake-ups.md.
type placement struct {
	nodeCPUs, serviceCPUs []int
	// hasManyNodes means that a fixed CPU for each node balances the load well enough.
	hasManyNodes bool
}

func newPlacement(nodeCores, nodeCount int, transport string, cpus []int) placement {
	hasManyNodes := nodeCount >= 2*len(cpus)
	if nodeCores == AutomaticNodeCores && len(cpus) >= minPartitionedCPUs {
		// A few busy nodes coalesce their messages, and need less CPU than many that sleep.
		nodeCores = min(nodeCount, len(cpus)*3/8)
		if hasManyNodes {
			nodeCores = len(cpus) / 2
		}
		// These clients need no more CPU than nodes do, and the API nodes join the stores.
		if hasManyNodes && (transport == transportDial || transport == transportRESP) {
			nodeCores = len(cpus) * 15 / 32
		}
		if nodeCount >= denseNodesPerCPU*len(cpus) {
			nodeCores = len(cpus) * 9 / 16
		}
	}
	nodeCores = min(nodeCores, len(cpus)-1)
	if nodeCores <= 0 {
		return placement{}
	}
	return placement{nodeCPUs: cpus[:nodeCores], serviceCPUs: cpus[nodeCores:], hasManyNodes: hasManyNodes}
}

// getAPINodeProcs divides half of serviceCPUs among nodeCount "seqkv node" processes, and adds one for
// bursts. It returns zero to leave their GOMAXPROCS unchanged.
func (p placement) getAPINodeProcs(nodeCount int) int {
	if len(p.serviceCPUs) == 0 || nodeCount == 0 {
		return 0
	}
	return len(p.serviceCPUs)/2/nodeCount + 1
}

// getNodeCPUs returns the CPUs of the node with index while it is not sequencing.
func (p placement) getNodeCPUs(index int) []int {
	if !p.hasManyNodes {
		return p.nodeCPUs
	}
	return p.nodeCPUs[index%len(p.nodeCPUs):][:1]
}
