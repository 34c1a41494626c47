package partition

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology/topologytest"
)

func TestFullDisksRefuseTransactionsOnlyWithoutQuorum(t *testing.T) {
	layout := topologytest.NewMovingTopology(t)
	r := &membership.View{Topology: layout, Reports: topologytest.NewReports(layout, 1, 1, 1, 1)}
	r.Reports["s1"].IsDiskFull, r.Reports["s1"].Lag = true, 2*maxStorageLag.Microseconds()
	require.NoError(t, decideAdmission(r).TransactionRefusal)
	r.Reports["s2"].IsDiskFull = true
	decision := decideAdmission(r)
	require.ErrorContains(t, decision.TransactionRefusal, `disks of stores ["s1" "s2"] are full`)
	require.NoError(t, decision.queryRefusal)
}
