package workload

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/bench/loadgen"
)

func TestLoginIntervalsHaveExactlyTheOnlinePlayers(t *testing.T) {
	const onlineCount, seconds, stormPlayerCount = 1000, 20, 50
	start := loadgen.Time(1_800_000_000 * time.Second)
	for _, playerCount := range []int{3000, 1_650_000_000, MaxPlayerCount} {
		var intervals []LoginInterval
		var expected []int
		// The last run overlaps the one before it.
		for index, seed := range []uint64{1, 2, 3, 3} {
			spec := Spec{Name: Trade, PlayerCount: playerCount, OnlineCount: onlineCount, LoginRate: 10, Seed: seed}
			w, err := New(spec)
			require.NoError(t, err)
			runStart := start.Add(time.Duration(index) * time.Minute)
			w.SetLoginStorms(LoginStorms{{Start: runStart, PlayerCount: stormPlayerCount}})
			for second := range time.Duration(seconds + 1) {
				for rank := range onlineCount {
					expected = append(expected, w.getPlayer(runStart.Add(second*time.Second), rank))
				}
			}
			intervals = append(intervals, spec.GetLoginInterval(runStart, runStart.Add(seconds*time.Second), stormPlayerCount))
		}
		slices.Sort(expected)
		expected = slices.Compact(expected)
		lower, totalCount := ListTradedPlayers(intervals, playerCount, 0, playerCount/3)
		upper, _ := ListTradedPlayers(intervals, playerCount, playerCount/3, playerCount)
		require.Equal(t, expected, slices.Concat(lower, upper), playerCount)
		require.Len(t, expected, totalCount)
	}
}
