package bench_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/bench"
	"github.com/seqkv/seqkv/internal/bench/workload"
)

// TestCheckOfTradedPlayersCoversEarlierRuns loses an update of the first run, whose players the second does not have online.
func TestCheckOfTradedPlayersCoversEarlierRuns(t *testing.T) {
	t.Parallel()
	const playerCount, onlineCount = 5000, 200
	cluster, storesFlag := startStores(t)
	playersFlag := fmt.Sprint("--players=", playerCount)
	_, err := runCommand(t, "load", storesFlag, playersFlag)
	require.NoError(t, err)
	runOnline := func(seed string) ([]byte, error) {
		return runCommand(t, slices.Concat(smallRun, []string{
			storesFlag, playersFlag, fmt.Sprint("--online-players=", onlineCount), "--seed=" + seed, "--warmup=8s",
			fmt.Sprint("--start-at=", time.Now().Unix()+4),
		})...)
	}
	output, err := runOnline("1")
	require.NoError(t, err)
	report := decodeReport(t, output)
	require.Equal(t, []any{bench.CheckOK, onlineCount, playerCount / 10},
		[]any{report.Check, report.TradedPlayerCount, report.SampledPlayerCount})

	spec := workload.Spec{Name: workload.Trade, PlayerCount: playerCount, OnlineCount: onlineCount, Seed: 1}
	players, _ := workload.ListTradedPlayers([]workload.LoginInterval{spec.GetLoginInterval(0, 0, 0)}, playerCount, 0, playerCount)
	runTransaction(t, cluster, func(tx *seqkv.Txn) error {
		for _, player := range players[:onlineCount/2] {
			workload.GenerateRows(player, player+1, func(key, loadedValue []byte) { tx.Put(key, loadedValue) })
		}
		return nil
	})
	output, err = runOnline("2")
	require.ErrorContains(t, err, "exit status 1")
	report = decodeReport(t, output)
	require.Contains(t, report.Check, "failed: the counters sum to")
	require.Greater(t, report.TradedPlayerCount, onlineCount)
}
