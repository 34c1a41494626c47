package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/timing"
)

func TestImportsSlowDownWhileReadsAreSlow(t *testing.T) {
	p, now := newPacer(800<<20), time.Now()
	runFor := func(duration, latency time.Duration, running *clusterpb.ImportReport) []float64 {
		for end := now.Add(duration); now.Before(end); now = now.Add(timing.MaintenanceInterval) {
			p.update(now,
				map[string]*clusterpb.Report{"a": {ReadLatency: latency.Microseconds()}, "b": {Import: running}})
		}
		return []float64{float64(p.moves.Limit()) / (1 << 20), float64(p.rebuilds.Limit()) / (1 << 20)}
	}
	require.Equal(t, []float64{800, 800}, runFor(time.Minute, 8*time.Millisecond, nil))
	require.Equal(t, []float64{800, 800}, runFor(10*time.Second, 10*time.Millisecond, &clusterpb.ImportReport{}))
	require.Equal(t, []float64{100, 400}, runFor(time.Minute, 20*time.Millisecond, &clusterpb.ImportReport{}))
	require.Equal(t, []float64{800, 800}, runFor(15*time.Second, 8*time.Millisecond, &clusterpb.ImportReport{}))
	for copyRate, expected := range map[rate.Limit][]float64{256 << 10: {0.25, 0.25}, 4 << 20: {1, 2}} {
		p = newPacer(copyRate)
		runFor(time.Minute, 8*time.Millisecond, nil)
		require.Equal(t, expected, runFor(time.Minute, 20*time.Millisecond, &clusterpb.ImportReport{}))
	}
}

func TestMovesWaitForColdStoreButNotForever(t *testing.T) {
	const copyRate = 64 << 20
	for _, cold := range []*clusterpb.Report{{MissDelay: 1}, {Readiness: clusterpb.Readiness_READINESS_WARMING}} {
		p, start := newPacer(copyRate), time.Now()
		reports := map[string]*clusterpb.Report{"warm": {}, "cold": cold}
		p.update(start, reports)
		require.EqualValues(t, minPacedRate, p.moves.Limit())
		require.EqualValues(t, copyRate, p.rebuilds.Limit())
		p.update(start.Add(maxMovePause), reports)
		require.EqualValues(t, copyRate, p.moves.Limit())
	}
}
