package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/flow"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology/topologytest"
)

func TestFullDisksRefuseTransactionsOnlyWithoutQuorum(t *testing.T) {
	layout := topologytest.NewMovingTopology(t)
	r := &membership.View{Topology: layout, Reports: topologytest.NewReports(layout, 1, 1, 1, 1)}
	r.Reports["s1"].IsDiskFull, r.Reports["s1"].Lag = true, 2*maxStorageLag.Microseconds()
	require.NoError(t, updateAdmission(&Admission{}, r).TransactionRefusal)
	r.Reports["s2"].IsDiskFull = true
	decision := updateAdmission(&Admission{}, r)
	require.ErrorContains(t, decision.TransactionRefusal, `disks of stores ["s1" "s2"] are full`)
	require.NoError(t, decision.queryRefusal)
}

func TestQueuesOfOneStoreDoNotLimitTheCluster(t *testing.T) {
	layout := topologytest.NewMovingTopology(t)
	view := &membership.View{Topology: layout, Reports: topologytest.NewReports(layout, 1, 1, 1, 1)}
	addQueues := func(report *clusterpb.Report) { report.Lag, report.MissDelay, report.CpuDelay = 1e6, 2e6, 3e6 }
	addQueues(view.Reports["s1"])
	require.Zero(t, updateAdmission(&Admission{}, view).delays)
	for _, report := range view.Reports {
		addQueues(report)
	}
	expected := flow.Delays{flow.Apply: time.Second, flow.Misses: 2 * time.Second, flow.ClusterCPU: 3 * time.Second}
	require.Equal(t, expected, updateAdmission(&Admission{}, view).delays)
}
