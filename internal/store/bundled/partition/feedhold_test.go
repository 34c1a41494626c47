package partition

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
)

func TestLongLogIsKeptOnlyAfterAFeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limitBytes = 8 << 30
		serving, other := &FeedRetention{Duration: time.Minute}, &FeedRetention{Duration: time.Minute}
		getHeldBytes := func() uint64 {
			serving.updateHold(&membership.View{}, nil, logSize{}, 0)
			view := &membership.View{Reports: map[string]*clusterpb.Report{"serving": {HasFeed: serving.HasFeed()}}}
			hold, _ := other.updateHold(view, nil, logSize{byteCount: limitBytes}, 1)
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
