//go:build unix

package test

import (
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/test/harness"
)

type statusFigures struct {
	Throughput *struct {
		CommitsPerSecond float64 `json:"commits_per_second"`
		P50Seconds       float64 `json:"p50_seconds"`
		P99Seconds       float64 `json:"p99_seconds"`
	}
	Archive *struct {
		LagSeconds float64 `json:"lag_seconds"`
		HasBase    bool    `json:"has_base"`
	}
	MinFreeDiskBytes uint64 `json:"min_free_disk_bytes"`
}

func TestStatusShowsRateDiskAndArchiveLag(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	waitForFigures := func(isExpected func(statusFigures) bool) (figures statusFigures) {
		require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
			if _, err := commitPut(ctx, cluster.Clients[0].DB, "key", "value"); err != nil {
				return err
			}
			output, err := cluster.RunCommand(ctx, "status", "--json", "--endpoint", cluster.Nodes[0].Address)
			if figures = (statusFigures{}); err == nil {
				err = json.Unmarshal(output, &figures)
			}
			if err == nil && !isExpected(figures) {
				err = fmt.Errorf("status is %s", output)
			}
			return err
		}))
		return figures
	}
	figures := waitForFigures(func(f statusFigures) bool { return f.Throughput != nil && f.Throughput.CommitsPerSecond > 0 })
	require.Positive(t, figures.Throughput.P50Seconds)
	require.GreaterOrEqual(t, figures.Throughput.P99Seconds, figures.Throughput.P50Seconds)
	require.Positive(t, figures.MinFreeDiskBytes)
	require.Nil(t, figures.Archive)

	archiver := exec.CommandContext(t.Context(), getBinary(t), "archive", "--to", createDirectory(t),
		"--stores", strings.Join(cluster.StoreAddresses, ","))
	require.NoError(t, archiver.Start())
	waitForFigures(func(f statusFigures) bool { return f.Archive != nil && f.Archive.HasBase && f.Archive.LagSeconds < 4 })
	require.NoError(t, archiver.Process.Kill())
	require.Error(t, archiver.Wait())
	for _, store := range cluster.Stores {
		require.NoError(t, store.Restart(t.Context()))
	}
	waitForFigures(func(f statusFigures) bool { return f.Archive != nil && f.Archive.LagSeconds > 4 })
}
