package membership

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wire"
)

func TestEchoExcludesTimeBetweenReports(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxEchoAge = maxEchoIntervals * timing.HeartbeatInterval
		tracker, peer := NewTracker(Config{Endpoint: &wire.Endpoint{}}), &Peer{}
		peer.SetReport(&clusterpb.Report{})
		require.Zero(t, peer.getEchoTime(), "protocol version 4 has no send time")

		report := &clusterpb.Report{SendTime: tracker.readSendTime()}
		time.Sleep(3 * time.Millisecond)
		peer.SetReport(report)
		time.Sleep(maxEchoAge / 2)
		echoTime := peer.getEchoTime()
		time.Sleep(4 * time.Millisecond)
		require.Equal(t, 7*time.Millisecond, time.Duration(tracker.readSendTime()-echoTime))

		time.Sleep(maxEchoAge / 2)
		require.Zero(t, peer.getEchoTime(), "the report is too old")
	})
}
