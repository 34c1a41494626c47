package membership

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Store "d" reports no lag, because it learns of no batch.
func TestCopyThatHearsNoCurrentLogReplicaDoesNotCount(t *testing.T) {
	for name, test := range map[string]struct {
		unreachableNames, staleReplicaNames []string
		isCounted                           bool
	}{
		"hears all":                  {isCounted: true},
		"hears one":                  {unreachableNames: []string{"a", "b"}, isCounted: true},
		"hears one in an election":   {unreachableNames: []string{"a", "b"}, staleReplicaNames: []string{"a", "b", "c"}, isCounted: true},
		"hears none":                 {unreachableNames: []string{"a", "b", "c"}},
		"hears none in an election":  {unreachableNames: []string{"a", "b", "c"}, staleReplicaNames: []string{"a", "b", "c"}},
		"hears only a stale replica": {unreachableNames: []string{"a", "b"}, staleReplicaNames: []string{"c"}},
	} {
		t.Run(name, func(t *testing.T) {
			// Stores "d" and "e" have the only running copies, and no replica.
			a := newHealthyAvailability()
			a.Reports["d"].Replicas = nil
			a.Reports["e"] = a.Reports["d"].CloneVT()
			a.Topology.Processes = append(a.Topology.Processes, a.Topology.Processes[3].CloneVT())
			a.Topology.Processes[4].Name, a.Reports["e"].Name = "e", "e"
			a.Topology.Shards[0].Placement.Members = []string{"d", "e", "f"}
			a.Reports["d"].UnreachableNames = test.unreachableNames
			for _, name := range test.staleReplicaNames {
				a.Reports[name].Replicas[0].IsCurrent = false
			}

			require.Equal(t, test.isCounted, a.CanTakeOver("d"))
			if test.isCounted {
				require.NoError(t, a.CheckStop("e"))
			} else {
				require.ErrorContains(t, a.CheckStop("e"), `without a current copy: "d" is cut off from the commit log`)
				require.Error(t, a.CheckAnyStop())
				require.NoError(t, a.CheckStop("d"))
			}
		})
	}
}
