package membership

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus"
	"github.com/seqkv/seqkv/internal/wire"
)

// The peer has restarted with another binary and is connected again, but has not yet sent a report.
func TestStatusHasVersionOfReconnectedPeer(t *testing.T) {
	for name, test := range map[string]struct{ previousVersion, currentVersion uint32 }{
		"upgrade": {wire.MinVersion, wire.MaxVersion}, "rollback": {wire.MaxVersion, wire.MinVersion},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				peer := &Peer{Address: "address-2"}
				peer.SetReport(&clusterpb.Report{Name: "store-2", Build: "previous", MaxVersion: test.previousVersion})
				conn := &wire.Conn{Peer: &pb.Hello{Build: "current", MaxVersion: test.currentVersion}}
				peer.links.Store(&[linkCount]*wire.Caller{LinkControl: {Conn: conn}})
				tracker := NewTracker(Config{Endpoint: &wire.Endpoint{Name: "store-1"}})
				tracker.peers[peer.Address] = peer
				view := tracker.BuildView(&clusterpb.Topology{
					Processes:  []*clusterpb.Process{{Name: "store-1"}, {Name: "store-2", Address: peer.Address}},
					Partitions: []*clusterpb.Partition{{Placement: &clusterpb.Placement{}}},
				}, &clusterpb.Report{Name: "store-1"}, func(uint32) consensus.Leader { return consensus.Leader{} })

				member := view.DescribeMember("store-2", peer.Address)
				require.Equal(t, test.currentVersion, member.MaxVersion)
				require.Equal(t, "current", member.Build)
			})
		})
	}
}

func TestStatusNamesTheStoresThatKeepAShardUnserved(t *testing.T) {
	a := newHealthyAvailability()
	for name, report := range a.Reports {
		report.Extents, report.Replays = nil, []*clusterpb.ReplayReport{
			{Extent: a.Topology.Shards[0].Extent, Digest: new(uint64(1)), PredatesLog: name != "c"},
		}
	}
	warnings := (&View{Topology: a.Topology, Reports: a.Reports}).GetWarnings()
	require.Len(t, warnings, 2)
	require.Contains(t, warnings[1], `stores ["c"] have no copy from before the retained log`)
}
