package main

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/internal/bench/loadgen"
	"github.com/seqkv/seqkv/internal/bench/workload"
)

func TestSavedRowsGiveSummaryAndPlot(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, tableFileName)
	expected := newRows(systemValkey, []loadgen.Result{
		{Rate: 9000, CommittedPerSecond: 7000, P50: 900, P99: 60_000, FailedCount: 5},
		{Rate: 2000, CommittedPerSecond: 1990, P50: 3.5, P99: 12.25, IsSustained: true},
	})
	require.NoError(t, writeRows(path, expected))
	actual, err := readRows(path)
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	var summary strings.Builder
	require.NoError(t, printSummary(&summary, actual))
	require.Regexp(t, `valkey +2000 +7000 +2000 +3.50 ms`, summary.String())
	require.NoError(t, runCommand(t.Context(), []string{"--systems=", "--output-dir=" + directory}))
	plot, err := os.ReadFile(filepath.Join(directory, plotFileName))
	require.NoError(t, err)
	require.Contains(t, string(plot), ">valkey<")
}

// Few players make conflicts frequent, so a peer that did not validate its reads would
// lose updates and fail the check.
func TestPeersConserveTotalsUnderConflicts(t *testing.T) {
	const playerCount, connectionCount, transactionCount = workload.MinPlayerCount, 8, 100
	for name, peer := range peers {
		t.Run(name, func(t *testing.T) {
			if err := peer.findPrograms(); err != nil {
				t.Skip(err)
			}
			ctx := t.Context()
			deployment, err := peer.start(ctx, t.TempDir(),
				&options{postgresConnectionCount: connectionCount, valkeyIOThreadCount: 1})
			require.NoError(t, err)
			t.Cleanup(deployment.stop)
			pool, err := openPool(ctx, peer, deployment.address, connectionCount)
			require.NoError(t, err)
			t.Cleanup(pool.close)
			require.NoError(t, loadPeer(ctx, deployment, pool, playerCount))
			selected, err := workload.New(workload.Spec{Name: workload.Trade, PlayerCount: playerCount})
			require.NoError(t, err)

			var group errgroup.Group
			var retryCount atomic.Int64
			for index := range uint64(connectionCount) {
				execute := (&worker{pool: pool, workload: selected}).NewExecutor(rand.New(rand.NewPCG(index, 0)))
				group.Go(func() error {
					for range transactionCount {
						var record loadgen.Record
						if state, err := execute(&record); err != nil && state != loadgen.StateGivenUp {
							return err
						}
						retryCount.Add(int64(record.Attempts - 1))
					}
					return nil
				})
			}
			require.NoError(t, group.Wait())
			require.Positive(t, retryCount.Load())
			require.NoError(t, checkTotals(ctx, pool, playerCount))
		})
	}
}
