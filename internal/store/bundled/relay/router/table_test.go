package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/health"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
)

func (r *routingTable) orderCopies(assignment *clusterpb.Shard) []*membership.Peer {
	return r.orderHolders(r.appendHolders(nil, assignment))
}

// newTestTable returns the table of process "a" of six, and a shard on "c", "d" and "e".
func newTestTable() (*routingTable, *clusterpb.Shard) {
	assignment := &clusterpb.Shard{
		Extent:    &clusterpb.Extent{},
		Placement: &clusterpb.Placement{Members: []string{"c", "d", "e"}},
	}
	r := &membership.View{
		Topology: &clusterpb.Topology{
			ReplicaCount: 3, Partitions: []*clusterpb.Partition{{Placement: assignment.Placement}},
		},
		Reports: map[string]*clusterpb.Report{},
		Peers:   map[string]*membership.Peer{},
	}
	for _, name := range []string{"a", "b", "c", "d", "e", "f"} {
		r.Topology.Processes = append(r.Topology.Processes, &clusterpb.Process{Name: name})
		r.Reports[name], r.Peers[name] = &clusterpb.Report{
			Name:      name,
			Readiness: clusterpb.Readiness_READINESS_READY,
			Extents:   []*clusterpb.Extent{{}},
		}, &membership.Peer{
			Address: name,
		}
		r.Peers[name].SetReport(r.Reports[name])
	}
	r.Local = r.Reports["a"]
	return &routingTable{View: r}, assignment
}

func TestReadsPreferReadGroupUnlessItIsSlow(t *testing.T) {
	r, assignment := newTestTable()
	require.Equal(t, "d", r.orderCopies(assignment)[0].Address)
	r.Reports["d"].Import = &clusterpb.ImportReport{}
	require.Equal(t, "d", r.orderCopies(assignment)[0].Address)
	r.Reports["d"].Penalty = health.MaxPenalty
	require.Equal(t, "d", r.orderCopies(assignment)[2].Address)
}

func TestReadsLeaveSlowLocalStorageWhileItLags(t *testing.T) {
	r, assignment := newTestTable()
	assignment.Placement.Members[0], r.Local.Penalty = r.Local.Name, health.MaxPenalty
	delete(r.Peers, r.Local.Name)
	require.Nil(t, r.orderCopies(assignment)[0])
	r.Local.Lag = membership.TickInterval.Microseconds()
	require.Nil(t, r.orderCopies(assignment)[2])
}

func TestReadsPreferWarmCopies(t *testing.T) {
	assignment := &clusterpb.Shard{
		Extent:    &clusterpb.Extent{},
		Placement: &clusterpb.Placement{Members: []string{"cold", "local", "warm"}},
	}
	r := &membership.View{
		Topology: &clusterpb.Topology{ReplicaCount: 3},
		Reports:  map[string]*clusterpb.Report{},
		Peers:    map[string]*membership.Peer{"cold": {Address: "cold"}, "warm": {Address: "warm"}},
	}
	for name, readiness := range map[string]clusterpb.Readiness{
		"cold": clusterpb.Readiness_READINESS_WARMING, "local": clusterpb.Readiness_READINESS_WARMING,
		"warm": clusterpb.Readiness_READINESS_READY,
	} {
		r.Reports[name] = &clusterpb.Report{
			Name: name, Readiness: readiness, Extents: []*clusterpb.Extent{assignment.Extent},
		}
	}
	r.Local = r.Reports["local"]
	require.Equal(
		t,
		[]*membership.Peer{r.Peers["warm"], nil, r.Peers["cold"]},
		(&routingTable{View: r}).orderCopies(assignment),
	)
}
