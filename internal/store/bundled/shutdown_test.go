package bundled

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/bundled/topology/topologytest"
)

// s0 waits to stop while s1 and s2 restart in turn. s3, which has no copy, is never live.
func TestAbsenceIsMeasuredPerPeer(t *testing.T) {
	layout, err := topology.PlanCluster("id", topologytest.NewProcesses(0, 4), &clusterpb.InitRequest{})
	require.NoError(t, err)
	var timer absenceTimer
	start := time.Now()
	for _, step := range []struct {
		liveName          string
		elapsed, expected time.Duration
	}{
		{"s2", 0, 0},
		{"s2", 7 * time.Second, 7 * time.Second},
		{"s1", 8 * time.Second, 0},
		{"s1", 15 * time.Second, 7 * time.Second},
		{"s2", 16 * time.Second, 0},
	} {
		view := &membership.View{
			Topology: layout, Local: &clusterpb.Report{Name: "s0"},
			Reports: map[string]*clusterpb.Report{"s0": {}, step.liveName: {}},
		}
		require.Equal(t, step.expected, timer.measureLongest(view, start.Add(step.elapsed)), step.elapsed)
	}
}
