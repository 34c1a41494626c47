// Package flow owns the state of flow control. Each resource measures the delay of its own queue, a store
// reports those delays to its nodes, and each node turns them into a window for its requests in flight.
// Latency without a queue limits nothing. See journal/flow-control.md.
package flow

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/txn"
)

// Interval is the period of a store's reports and of the adjustments of a window.
const Interval = 25 * time.Millisecond

// Resource is something for which requests queue. The values are indexes in a report, so they are frozen.
type Resource int

// A store reports the resources below NodeCPU.
const (
	// Sequencer is the wait of entries for a batch.
	Sequencer Resource = iota
	// Log is the wait of full blocks of entries in the node's store, and BulkLog that of entries above
	// lane.MaxUnpacedBytes.
	Log
	BulkLog
	// Apply is the lag of the best copy of the slowest shard.
	Apply
	// Misses is the wait of cache misses in the median store.
	Misses
	// Tables is the wait of reads for a connection to PostgreSQL, which most reads need.
	Tables
	// ClusterCPU is the scheduling delay of the median store, and StoreCPU that of the node's store.
	ClusterCPU
	StoreCPU
	// JobPause is no queue, but the pause that the sequencer sets for jobs.
	JobPause
	// NodeCPU is the sum of a request's scheduling delays in the node's process.
	NodeCPU
	// Link is the wait of frames on the node's connection to its store, in both directions.
	Link
	// NodeAdmission is the wait of a network client's calls for the window of its node, which shows in refusals.
	NodeAdmission
	// Unreported is any other queue, which shows only in answers that approach the timeout of a call.
	Unreported
	resourceCount
)

// resources has the delay that a window keeps at each saturated resource.
var resources = [resourceCount]struct {
	name   string
	target time.Duration
}{
	Sequencer: {"sequencer", 40 * time.Millisecond},
	Log:       {"log", 40 * time.Millisecond},
	BulkLog:   {"bulk_log", 100 * time.Millisecond},
	// The lag is known to 50 ms.
	Apply: {"apply", 100 * time.Millisecond},
	// A miss delays only its own transaction, and a narrow window would delay the hits too.
	Misses:     {"cache_misses", 400 * time.Millisecond},
	Tables:     {"tables", 40 * time.Millisecond},
	ClusterCPU: {"cluster_cpu", 25 * time.Millisecond},
	// The load of a single busy store is mostly not that of its own nodes, and they can leave it.
	StoreCPU: {"store_cpu", 100 * time.Millisecond},
	// The report has every pause from minJobPause on.
	JobPause: {"job_pause", 4 * minJobPause},
	NodeCPU:  {"node_cpu", 15 * time.Millisecond},
	// A route that becomes longer by a round trip of 100 ms is no queue.
	Link:          {"link", 150 * time.Millisecond},
	NodeAdmission: {"node_admission", txn.RefusalDelay / 10},
	Unreported:    {"unreported", 1500 * time.Millisecond},
}

func (r Resource) String() string { return resources[r].name }

// Delays has the standing queueing delay of each resource.
type Delays [resourceCount]time.Duration

// EncodeReport returns the delays that a store reports, as a uvarint of milliseconds each. A delay below a quarter
// of its target counts as zero, so that the report of a store with spare capacity does not change.
func (d *Delays) EncodeReport() (report []byte) {
	for resource, delay := range d[:NodeCPU] {
		if delay < resources[resource].target/4 {
			delay = 0
		}
		report = binary.AppendUvarint(report, uint64(delay.Milliseconds()))
	}
	return report
}

// DecodeReport is the inverse of EncodeReport. It ignores resources that it does not know.
func DecodeReport(report []byte) (delays Delays, err error) {
	for resource := Resource(0); resource < NodeCPU && len(report) > 0; resource++ {
		milliseconds, size := binary.Uvarint(report)
		if size <= 0 {
			return Delays{}, fmt.Errorf("delay of resource %s is not a uvarint", resource)
		}
		delays[resource], report = time.Duration(min(milliseconds, 1<<32))*time.Millisecond, report[size:]
	}
	return delays, nil
}

// GetMedian sorts the delays of several stores, and returns the one that more than half of them have reached.
func GetMedian(delays []time.Duration) time.Duration {
	if len(delays) == 0 {
		return 0
	}
	slices.Sort(delays)
	return delays[(len(delays)-1)/2]
}

// GetWarnings describes the resources whose delay is near or above its target, where the windows keep it.
func (d *Delays) GetWarnings() (warnings []string) {
	for resource, delay := range d {
		if target := resources[resource].target; delay > target/2 && Resource(resource) != JobPause {
			warnings = append(warnings, fmt.Sprintf("admission is limited by %s: queueing delay is %s, target is %s",
				Resource(resource), delay.Round(time.Millisecond), target))
		}
	}
	return warnings
}
