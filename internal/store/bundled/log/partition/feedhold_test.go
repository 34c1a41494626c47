package partition

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
)

func TestLongLogIsKeptOnlyAfterAFeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limitBytes = 8 << 30
		serving, other := &FeedRetention{Duration: time.Minute}, &FeedRetention{Duration: time.Minute}
		getHeldBytes := func() uint64 {
			serving.updateHold(&membership.View{}, nil, nil, logSize{}, 0)
			view := &membership.View{Reports: map[string]*clusterpb.Report{"serving": {HasFeed: serving.HasFeed()}}}
			hold, _ := other.updateHold(view, nil, nil, logSize{byteCount: limitBytes}, 1)
			return hold.limit.byteCount
		}
		require.EqualValues(t, store.IdleFeedBytes, getHeldBytes())
		serving.BeginFeed()()
		require.EqualValues(t, limitBytes, getHeldBytes())
		time.Sleep(time.Minute)
		require.EqualValues(t, limitBytes, getHeldBytes())
		time.Sleep(time.Second)
		require.EqualValues(t, store.IdleFeedBytes, getHeldBytes())
	})
}

func TestLogIsKeptForAStandbyBeyondTheRetention(t *testing.T) {
	const limitBytes = 8 << 30
	retention, start := &FeedRetention{Duration: time.Minute}, time.Now().Add(-time.Hour)
	var marks []mark
	for sequence := range uint64(10) {
		marks = append(marks, mark{time: start, state: &pb.State{Sequence: sequence}})
	}
	state := &pb.State{Replication: &pb.Replication{Peer: &pb.PeerCluster{}, Position: &pb.ReplicationPosition{Sequence: 4}}}
	hold, _ := retention.updateHold(&membership.View{}, state, marks, logSize{byteCount: limitBytes}, 1)
	getPoint := func(sequence uint64) *truncationPoint {
		return &truncationPoint{snapshot: &clusterpb.Snapshot{State: &pb.State{Sequence: sequence}}}
	}
	require.True(t, hold.keeps(logSize{byteCount: limitBytes}, getPoint(5), 0))
	require.False(t, hold.keeps(logSize{byteCount: limitBytes + 1}, getPoint(5), 0))
	require.False(t, hold.keeps(logSize{byteCount: limitBytes}, getPoint(4), 0))
	state.Replication.Peer = nil
	hold, _ = retention.updateHold(&membership.View{}, state, marks, logSize{byteCount: limitBytes}, 1)
	require.EqualValues(t, 9, hold.released.Sequence)
}
