package workload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/bench/loadgen"
)

func TestLoginStormReplacesPlayersAndMarksThem(t *testing.T) {
	workload, err := New(Spec{Name: Trade, PlayerCount: 10_000, OnlineCount: 1000, LoginRate: 2})
	require.NoError(t, err)
	start := loadgen.Time(time.Hour)
	workload.SetLoginStorms(LoginStorms{{Start: start, PlayerCount: 300}, {Start: start.Add(time.Minute), PlayerCount: 9}})
	for elapsed, expectedCount := range map[time.Duration]int{
		0: 0, 5 * time.Second: 150 + 10, LoginStormLength: 300 + 20, 30 * time.Second: 300 + 60,
	} {
		replacedCount := 0
		for rank := range 1000 {
			isReplaced := workload.getPlayer(start.Add(elapsed), rank) != workload.getPlayer(start, rank)
			require.Equal(t, isReplaced, workload.isNewPlayer(start.Add(elapsed), rank))
			if isReplaced {
				replacedCount++
			}
		}
		require.Equal(t, expectedCount, replacedCount, elapsed)
	}
}
