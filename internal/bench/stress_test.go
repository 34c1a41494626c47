package bench_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/bench/workload"
)

func TestEachStressWorkloadPassesItsCheckAndExposesALostWrite(t *testing.T) {
	t.Parallel()
	cluster, storesFlag := startStores(t)
	for _, name := range workload.StressNames {
		report := runBench(t, storesFlag, "--workload="+name, "--flood-clients=1", "--rate=100", "--idempotency-keys")
		require.Equal(t, name == workload.Skew || name == workload.Cold || name == workload.EndlessScript,
			report.Unrelated != nil, name)
		if report.Unrelated != nil {
			require.Equal(t, report.TransactionCount, report.Related.TransactionCount+report.Unrelated.TransactionCount)
		}
		require.Equal(t, name == workload.SingleKey, report.OneClientRate > 0, name)
		require.Equal(t, name == workload.BulkJob, report.Flood != nil, name)
	}
	runTransaction(t, cluster, func(tx *seqkv.Txn) error {
		for _, key := range []string{"bench/refunds", "bench/gold/player/00000001/", "bench/mail-count"} {
			tx.Add([]byte(key), 1)
		}
		return nil
	})
	for name, expected := range map[string]string{
		workload.Auction: "the balances of the bidders", workload.Cold: "the balances of the players",
		workload.BulkJob: "the counts of the sent mail",
	} {
		flags := []string{storesFlag, "--workload=" + name, "--flood-clients=1", "--rate=20"}
		output, err := runCommand(t, slices.Concat(smallRun, flags)...)
		require.ErrorContains(t, err, "exit status 1")
		require.Contains(t, decodeReport(t, output).Check, expected)
	}
}

func TestScriptWorkloadRunsOverRESP(t *testing.T) {
	t.Parallel()
	report := runBench(t, "--workload=auction-script", "--transport=resp", "--api-nodes=1", "--unrelated-percent=50")
	require.Positive(t, report.Related.TransactionCount-report.Related.FailedCount)
}
