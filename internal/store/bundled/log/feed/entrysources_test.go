package feed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/health"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
)

func TestLogReplicasTakeRecordsFromDifferentReplicas(t *testing.T) {
	peers := newView("", "a", "b", "c").Peers
	leader, first, second := peers["a"], peers["b"], peers["c"]
	layout := &clusterpb.Topology{ReplicaCount: 3}
	logStores := []string{"leader", "standby", "splitter"}
	for _, name := range logStores {
		layout.Processes = append(layout.Processes, &clusterpb.Process{Name: name, Address: name})
	}
	state := &pb.State{Standby: &pb.Slot{Candidate: &pb.Candidate{Address: "standby"}}}
	listSources := func(reports map[string]*clusterpb.Report) (sources []*membership.Peer) {
		for index, name := range logStores {
			view := &membership.View{
				Topology: layout, Local: &clusterpb.Report{Name: name}, Reports: reports,
				Leaders: []membership.Leader{{IsLocal: name == "leader"}, {Peer: leader}},
			}
			// Each store finds the replicas in another order.
			replicas := []*membership.Peer{leader, second, first, leader, second}[index:][:3]
			orderRecordSources(view, state, 1, replicas)
			sources = append(sources, replicas[0])
		}
		return sources
	}
	require.Equal(t, []*membership.Peer{first, second, leader}, listSources(nil))
	require.Equal(t, []*membership.Peer{second, leader, leader}, listSources(map[string]*clusterpb.Report{"b": {Penalty: health.MaxPenalty}}))
	require.Equal(t, []*membership.Peer{first, second, first},
		listSources(map[string]*clusterpb.Report{"a": {Penalty: health.MaxPenalty, Delay: 50_000}}))
}
