package bench

import (
	"os"
	"strconv"
)

// AutomaticNodeCores is the Options.NodeCores that lets the node and CPU counts decide.
const AutomaticNodeCores = -1

// minPartitionedCPUs is the smallest machine that is partitioned automatically.
const minPartitionedCPUs = 16

const minStoreProcs = 2

// placement divides the CPUs of the machine. Each node has one of nodeCPUs. The stores, the
// sequencer and its standby share serviceCPUs, so that they do not queue behind hundreds of load
// generators, as they would not on machines of their own. The zero value restricts nothing.
// See journal/wake-ups.md.
type placement struct {
	nodeCPUs, serviceCPUs []int
}

func newPlacement(nodeCores, nodeCount int, cpus []int) placement {
	if nodeCores == AutomaticNodeCores && len(cpus) >= minPartitionedCPUs {
		nodeCores = min(nodeCount, len(cpus)/2)
	}
	if nodeCores = min(nodeCores, len(cpus)-1); nodeCores <= 0 {
		return placement{}
	}
	return placement{nodeCPUs: cpus[:nodeCores], serviceCPUs: cpus[nodeCores:]}
}

// getStoreEnvironment gives each of storeCount stores its share of serviceCPUs. Threads beyond that
// share would only preempt the threads of the other stores.
func (p placement) getStoreEnvironment(storeCount int) []string {
	if len(p.serviceCPUs) == 0 || os.Getenv("GOMAXPROCS") != "" {
		return nil
	}
	return []string{"GOMAXPROCS=" + strconv.Itoa(max(len(p.serviceCPUs)/storeCount, minStoreProcs))}
}

// getNodeCPUs returns the CPUs of the node with index while it is not sequencing.
func (p placement) getNodeCPUs(index int) []int {
	if len(p.nodeCPUs) == 0 {
		return nil
	}
	return p.nodeCPUs[index%len(p.nodeCPUs):][:1]
}
