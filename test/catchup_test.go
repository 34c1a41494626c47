//go:build unix

package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/history"
	"github.com/seqkv/seqkv/test/proxy"
)

// waitForLogText waits until the log of process contains expected.
func waitForLogText(t *testing.T, process *devcluster.Process, expected string) {
	t.Helper()
	require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
		if log, err := os.ReadFile(process.LogPath); !strings.Contains(string(log), expected) {
			return errors.Join(err, fmt.Errorf("%s has not logged %q", process.Name, expected))
		}
		return nil
	}))
}

// startWriter commits the results of newTransaction one after another, until stop is called or the test ends.
func startWriter(t *testing.T, cluster *harness.Cluster, newTransaction func(index int) *history.Transaction) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	writer.Go(func() {
		for index, client := 0, cluster.Clients[3]; ctx.Err() == nil; index++ {
			client.Commit(ctx, client.DB.NewID().String(), newTransaction(index))
		}
	})
	stop = func() { cancel(); writer.Wait() }
	t.Cleanup(stop)
	return stop
}

// The store has the commit log, and slow links from the replicas of the other queue partition.
func TestStoreWithSteadyLagBecomesReady(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{Options: devcluster.Options{
		StoreCount: 6, QueuePartitions: 2, StoreFlags: []string{"--balance-interval", "1h"},
	}})
	lagging := cluster.Stores[2]
	lagging.Kill()
	heal := cluster.Network.AddRule(proxy.Rule{Delay: 200 * time.Millisecond, Matches: func(link proxy.Link) bool {
		return link.To == lagging.Name && slices.Contains(cluster.Stores[3:], cluster.FindProcess(link.From))
	}})
	stop := startWorkload(t, cluster.Clients, 1)
	require.NoError(t, lagging.Start())
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		_, err := lagging.Fetch(ctx, "/readyz")
		return err
	}))
	heal()
	stop()
	checkHistory(t, cluster, withFaults)
}

// One writer appends rows and outcomes faster than --copy-rate.
func TestImportEndsAlthoughWritesExceedCopyRate(t *testing.T) {
	t.Parallel()
	const rowCount, valueBytes, addCount = 20, 128 << 10, 1000
	cluster := startCluster(t, harness.Options{Options: devcluster.Options{
		StoreCount: 4, StoreFlags: []string{"--copy-rate", "128KiB", "--balance-interval", "1h"},
	}})
	client, value := cluster.Clients[3], strings.Repeat("v", valueBytes)
	for index := range rowCount {
		require.Equal(t, history.Committed, commit(t, client, newPut(fmt.Sprint("old/", index), value)).Status)
	}
	require.NoError(t, cluster.RunClusterCommand(t.Context(), "remove", "--no-wait", cluster.Stores[2].Name))
	waitForLogText(t, cluster.Stores[3], "copying shard")

	stop := startWriter(t, cluster, func(index int) *history.Transaction {
		time.Sleep(10 * time.Millisecond)
		transaction := newPut(fmt.Sprintf("tail/%08d", index), value[:valueBytes/16])
		for range addCount {
			transaction.Mutations = append(transaction.Mutations, newAdd("counter", 1<<36).Mutations...)
		}
		return transaction
	})
	waitForLogText(t, cluster.Stores[3], "copied shard")
	stop()
	checkHistory(t, cluster, withFaults)
}
