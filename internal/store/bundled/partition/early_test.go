package partition

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
)

// A store that speaks only up to version 2 ignores guards, and may become the leader.
func TestEarlyDrainRequiresClusterVersion3(t *testing.T) {
	for version, expectedCount := range map[uint32]int{2: 0, 3: 1} {
		r := &Replica{state: &pb.State{ClusterVersion: version}, proposed: []proposedRecord{{logIndex: 1, term: 1}}}
		require.Len(t, r.getEarlyRecords(), expectedCount, "cluster version %d", version)
	}
}
