package membership

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus"
	"github.com/seqkv/seqkv/internal/wire"
)

func TestPausedLeaderIsNoSourceOnceItHasASuccessor(t *testing.T) {
	names := []string{"a", "b", "c"}
	view := &View{
		Local: &clusterpb.Report{}, Peers: map[string]*Peer{}, Reports: map[string]*clusterpb.Report{},
		Topology: &clusterpb.Topology{
			ReplicaCount: 3, Partitions: []*clusterpb.Partition{{Placement: &clusterpb.Placement{Members: names}}},
		},
	}
	setReplica := func(name string, role consensus.Role, term uint64) {
		view.Reports[name] = &clusterpb.Report{
			Name: name, Replicas: []*clusterpb.ReplicaReport{{Role: string(role), Term: term, IsCurrent: true}},
		}
		view.Peers[name] = &Peer{}
		view.Peers[name].links.Store(&[linkCount]*wire.Caller{LinkControl: {}})
		view.Peers[name].SetReport(view.Reports[name])
		view.Leaders = []Leader{view.findLeader(0, consensus.Leader{})}
	}
	listSources := func() (sources []string) {
		for _, source := range view.FindSources(0) {
			sources = append(sources, source.GetName())
		}
		return sources
	}
	setReplica("a", consensus.RoleLeader, 1)
	setReplica("b", consensus.RoleFollower, 1)
	setReplica("c", consensus.RoleFollower, 1)
	require.ElementsMatch(t, names, listSources())
	setReplica("b", consensus.RoleLeader, 2)
	require.ElementsMatch(t, []string{"b", "c"}, listSources())
	setReplica("a", consensus.RoleFollower, 2)
	require.ElementsMatch(t, names, listSources())
}

func TestPeerIsSilentOnlyWhileItsLinkIsOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peer := &Peer{}
		peer.links.Store(&[linkCount]*wire.Caller{LinkControl: {}})
		peer.SetReport(&clusterpb.Report{})
		require.False(t, peer.IsSilent())
		peer.MarkSuspect()
		require.True(t, peer.IsSilent())
		time.Sleep(time.Second)
		require.True(t, peer.IsSilent(), "its last report is old")
		peer.links.Store(nil)
		require.False(t, peer.IsSilent())
	})
}
