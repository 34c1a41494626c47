//go:build unix

package main

import (
	"context"
	"os"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/devcluster"
)

// TestDialAppliesEachTransactionOnceAcrossNodeFailures uses no idempotency key, so only the
// handling of unknown outcomes keeps the counter exact.
func TestDialAppliesEachTransactionOnceAcrossNodeFailures(t *testing.T) {
	cluster, err := devcluster.Start(t.Context(), devcluster.Options{
		Binary: os.Args[0], Directory: t.TempDir(), NodeCount: 4, StoreMemoryBytes: 256 << 20,
		Environment: []string{runMainVariable + "=1"},
	})
	require.NoError(t, err)
	defer cluster.Close()
	db, err := seqkv.Dial(t.Context(), cluster.GetNodeAddresses()...)
	require.NoError(t, err)
	defer db.Close()

	key := []byte("counter")
	var commitCount, longestCall atomic.Int64
	ctx, stopCallers := context.WithCancel(t.Context())
	defer stopCallers()
	callers, ctx := errgroup.WithContext(ctx)
	for range 16 {
		callers.Go(func() error {
			for ctx.Err() == nil {
				startTime := time.Now()
				if _, err := db.RunTransaction(t.Context(), func(tx *seqkv.Txn) error {
					tx.Add(key, 1)
					return nil
				}); err != nil {
					return err
				}
				commitCount.Add(1)
				if duration := int64(time.Since(startTime)); duration > longestCall.Load() {
					longestCall.Store(duration)
				}
			}
			return nil
		})
	}
	waitForCommits := func() {
		target := commitCount.Load() + 200
		require.Eventually(t, func() bool {
			return commitCount.Load() >= target || ctx.Err() != nil
		}, time.Minute, time.Millisecond)
	}
	waitForCommits()
	for index, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL, syscall.SIGSTOP} {
		longestCall.Store(0)
		require.NoError(t, cluster.Nodes[index].Signal(signal))
		waitForCommits()
		t.Logf("longest call after %q: %v", signal, time.Duration(longestCall.Load()))
	}
	require.NoError(t, cluster.Nodes[2].Signal(syscall.SIGCONT))
	waitForCommits()
	stopCallers()
	require.NoError(t, callers.Wait())

	response, err := db.Read(t.Context(), seqkv.ReadRequest{Keys: [][]byte{key}})
	require.NoError(t, err)
	require.Equal(t, strconv.FormatInt(commitCount.Load(), 10), string(response.Entries[0].Value))
}
