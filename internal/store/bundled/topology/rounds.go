package topology

import (
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/timing"
)

const (
	// MinRoundInterval separates the chunks of batches for paced storage. Most reads get the writes in
	// between from the log, and the others wait for up to one interval. See journal/recent-writes.md.
	MinRoundInterval = timing.TickInterval
	// In a large cluster the interval is intervalPerStore for each store, up to maxRoundInterval, so the log's packets
	// do not grow with their number.
	intervalPerStore = time.Millisecond
	maxRoundInterval = 50 * time.Millisecond
)

// GetRoundInterval returns the time between two rounds of the streams to storage. topology may be nil.
func GetRoundInterval(topology *clusterpb.Topology) time.Duration {
	return min(max(time.Duration(len(topology.GetProcesses()))*intervalPerStore, MinRoundInterval), maxRoundInterval)
}

// GetStreamAllowance returns the lag of storage that the longer rounds of a large cluster explain, with the timeout of a
// slow forwarder. That is no queue, and a lower load would not shorten it.
func GetStreamAllowance(topology *clusterpb.Topology) time.Duration {
	const roundCount = 6
	return roundCount * (GetRoundInterval(topology) - MinRoundInterval)
}

// GetMinHeartbeatInterval returns the least time between the heartbeats of an idle stream to storage. Its reader's timeout
// grows by GetStreamAllowance, and so still spans two of them.
func GetMinHeartbeatInterval(topology *clusterpb.Topology) time.Duration {
	return GetStreamAllowance(topology) / 2
}
