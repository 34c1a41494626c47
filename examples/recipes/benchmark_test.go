package recipes

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
)

// dialEmptyCluster connects to the cluster of scripts/with-dev-cluster.sh.
func dialEmptyCluster(b *testing.B) *seqkv.DB {
	endpoint := os.Getenv("SEQKV_ENDPOINT")
	if endpoint == "" {
		b.Skip("SEQKV_ENDPOINT is not set; use scripts/with-dev-cluster.sh")
	}
	db, err := seqkv.Dial(b.Context(), endpoint)
	require.NoError(b, err)
	b.Cleanup(func() { _ = db.Close() })
	return db
}

// loadPlayers calls write for each index below playerCount.
func loadPlayers(b *testing.B, db *seqkv.DB, playerCount int, write func(tx *seqkv.Txn, index int)) {
	const playersPerCommit = 1000
	for first := 0; first < playerCount; first += playersPerCommit {
		commit(b, db, func(tx *seqkv.Txn) {
			for index := first; index < min(first+playersPerCommit, playerCount); index++ {
				write(tx, index)
			}
		})
	}
}

// BenchmarkRank checks the ranks around 500,000 of a million players, whose scores use all 32 bits.
func BenchmarkRank(b *testing.B) {
	const playerCount, scoreStep = 1_000_000, 4294
	db := dialEmptyCluster(b)
	loadPlayers(b, db, playerCount, func(tx *seqkv.Txn, index int) {
		addScore(tx, fmt.Sprint(index+1), uint32(playerCount-index)*scoreStep)
	})
	var latencies []time.Duration
	for b.Loop() {
		expected, startTime := playerCount/2+len(latencies)*97%10_000, time.Now()
		rank, err := GetRank(b.Context(), db, fmt.Sprint(expected))
		latencies = append(latencies, time.Since(startTime))
		require.NoError(b, err)
		require.EqualValues(b, expected, rank)
	}
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
}

// BenchmarkMatchmaking empties a pool in matches of two, and checks that each player is in one.
func BenchmarkMatchmaking(b *testing.B) {
	const playerCount = 10_000
	db := dialEmptyCluster(b)
	for _, workerCount := range []int{1, 16} {
		b.Run(fmt.Sprint("workers=", workerCount), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				pool := db.NewID().String()
				loadPlayers(b, db, playerCount, func(tx *seqkv.Txn, index int) { JoinQueue(tx, pool, fmt.Sprint(index)) })
				b.StartTimer()
				players := matchAll(b, db, pool, 2, workerCount)
				require.Len(b, players, playerCount)
			}
			b.ReportMetric(float64(b.N*playerCount/2)/b.Elapsed().Seconds(), "matches/s")
		})
	}
}
