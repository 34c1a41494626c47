package membership

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
)

// The layout is that of six stores with --dedicated-log and --relay-stores 1.
func TestKnownIssueCanStopApprovesOnlyRelayStore(t *testing.T) {
	a := newHealthyAvailability()
	for _, process := range a.Topology.Processes[:3] {
		process.IsLogOnly, a.Reports[process.Name].Extents = true, nil
	}
	a.Reports["d"].Replicas = nil
	for _, name := range []string{"e", "f"} {
		a.Topology.Processes = append(a.Topology.Processes, &clusterpb.Process{Name: name, Address: name + ":1"})
		a.Reports[name] = &clusterpb.Report{Name: name, Extents: a.Reports["d"].Extents}
	}
	a.Topology.Shards[0].Placement.Members = []string{"d", "e", "f"}
	topology.AssignRoles(a.Topology, 1, func(string) bool { return false })
	relayStores := slices.DeleteFunc(slices.Clone(a.Topology.Processes), func(process *clusterpb.Process) bool {
		return !topology.TakesNodes(process)
	})
	require.Len(t, relayStores, 1)

	var symptom error
	if err := a.CheckStop(relayStores[0].Name); err == nil {
		symptom = fmt.Errorf("the stop of store %q is approved, although no other store takes nodes", relayStores[0].Name)
	} else {
		require.ErrorIs(t, err, txn.ErrUnavailable)
	}
	knownissue.ExpectFailure(t, "CanStopApprovesOnlyRelayStore", symptom)
}
