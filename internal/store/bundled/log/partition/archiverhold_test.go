package partition

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
)

func TestEveryLogExpectsAnArchiverForTheRetention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		serving, other := &FeedRetention{Duration: time.Minute}, &FeedRetention{Duration: time.Minute}
		isArchiverExpected := func() bool {
			report := &clusterpb.Report{HasFeed: true, HasArchiver: serving.HasArchiver()}
			other.updateHold(&membership.View{Reports: map[string]*clusterpb.Report{"serving": report}}, nil, nil, logSize{}, 1)
			return other.KeepsLogForArchiver()
		}
		require.False(t, isArchiverExpected(), "a watch is no archiver")
		serving.RecordArchiver()
		require.True(t, isArchiverExpected())
		time.Sleep(time.Minute)
		require.True(t, isArchiverExpected())
		time.Sleep(time.Second)
		require.False(t, isArchiverExpected())
		require.False(t, serving.KeepsLogForArchiver())
	})
}
