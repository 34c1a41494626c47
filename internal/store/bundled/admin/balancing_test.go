package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology/topologytest"
)

// Before cluster version 6, a change marks no process.
func TestUntrackedBalancingIsNotReportedComplete(t *testing.T) {
	committed, operator := &clusterpb.Topology{ReplicaCount: 3, Processes: topologytest.NewProcesses(0, 4)}, NewOperator(nil, nil)
	require.ErrorContains(t, operator.WaitUntilBalanced(t.Context(), committed, nil), "needs cluster version 6")
	committed.IsManual = true
	require.NoError(t, operator.WaitUntilBalanced(t.Context(), committed, nil))
}
