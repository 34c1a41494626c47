package feed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/timing"
)

func TestTimeoutOfStorageSpansTwoHeartbeats(t *testing.T) {
	for _, storeCount := range []int{3, 10, 11, 30, 50, 200} {
		layout := &clusterpb.Topology{Processes: make([]*clusterpb.Process, storeCount)}
		// The wait for a chunk times out at a tick.
		maxGap := topology.GetMinHeartbeatInterval(layout) + timing.CommitHeartbeatInterval + membership.TickInterval
		require.Less(t, 2*maxGap, streamTimeout+topology.GetStreamAllowance(layout), "%d stores", storeCount)
	}
}
