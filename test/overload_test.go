//go:build unix

package test

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/history"
)

var peakMemoryPattern = regexp.MustCompile(`VmHWM:\s+(\d+) kB`)

func getPeakMemoryBytes(t *testing.T, process *devcluster.Process) int64 {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", process.GetPID()))
	require.NoError(t, err)
	kibibytes, err := strconv.ParseInt(string(peakMemoryPattern.FindSubmatch(status)[1]), 10, 64)
	require.NoError(t, err)
	return kibibytes << 10
}

// TestOverloadIsRefused offers slowed stores several times their memory budget. The checker
// verifies that no refused request was executed.
func TestOverloadIsRefused(t *testing.T) {
	const (
		storeMemoryBytes = 1 << 30
		workerCount      = 4000
		valueBytes       = 32 << 10
		overloadDuration = 6 * time.Second
		refusalDelay     = 200 * time.Millisecond
	)
	skipWithRaceDetector(t)
	cluster := startCluster(t,
		harness.Options{Options: devcluster.Options{StoreMemoryBytes: storeMemoryBytes}, EmbeddedCount: 4})
	require.NoError(t, harness.WaitForCommits(t.Context(), cluster.Clients))
	require.NoError(t, cluster.SetSyncDelay(200*time.Millisecond, cluster.Stores...))
	value := strings.Repeat("v", valueBytes)
	deadline := time.Now().Add(overloadDuration)
	var workers sync.WaitGroup
	for index := range workerCount {
		client := cluster.Clients[index%len(cluster.Clients)]
		transaction := newPut("large/"+strconv.Itoa(index%64), value)
		transaction.Mutations = append(transaction.Mutations, newAdd("total", 1).Mutations...)
		workers.Go(func() {
			time.Sleep(overloadDuration / 2 * time.Duration(index) / workerCount)
			for time.Now().Before(deadline) {
				if client.Commit(t.Context(), cluster.Recorder.NewID(0), transaction).Error != "" {
					time.Sleep(refusalDelay)
				}
			}
		})
	}
	workers.Wait()
	require.NoError(t, cluster.SetSyncDelay(0, cluster.Stores...))
	require.NoError(t, harness.WaitForCommits(t.Context(), cluster.Clients))

	if runtime.GOOS == "linux" {
		for _, process := range cluster.GetProcesses() {
			peak := getPeakMemoryBytes(t, process)
			t.Logf("peak memory of %s: %d MiB", process.Name, peak>>20)
			require.Less(t, peak, int64(storeMemoryBytes), process.Name)
		}
	}
	report := checkHistory(t, cluster, withFaults)
	require.Positive(t, report.ErrorCounts[history.ErrorRefused], "nothing was refused")
}

// The budget of the sequencer's heap covers neither the drain buffers of several partitions nor large decoded entries.
func TestKnownIssueLargeTransactionsExceedSmallMemory(t *testing.T) {
	const (
		storeMemoryBytes = 256 << 20
		workerCount      = 48
		mutationCount    = 3000
		paddingBytes     = 1000
		maxLoadDuration  = 8 * time.Second
	)
	skipWithRaceDetector(t)
	if runtime.GOOS != "linux" {
		t.Skip("the peak memory of a process is read from /proc")
	}
	cluster := startCluster(t, harness.Options{
		Options: devcluster.Options{StoreMemoryBytes: storeMemoryBytes, QueuePartitions: 4}, EmbeddedCount: 4,
	})
	require.NoError(t, harness.WaitForCommits(t.Context(), cluster.Clients))
	require.NoError(t, cluster.SetSyncDelay(100*time.Millisecond, cluster.Stores...))
	ctx, cancel := context.WithTimeout(t.Context(), maxLoadDuration)
	var workers sync.WaitGroup
	defer func() { cancel(); workers.Wait() }()
	for index := range workerCount {
		client, transaction := cluster.Clients[index%len(cluster.Clients)], &history.Transaction{}
		for offset := range mutationCount {
			key := fmt.Sprintf("%s/%02d/%04d", strings.Repeat("x", paddingBytes), index, offset)
			transaction.Mutations = append(transaction.Mutations, newAdd(key, 1).Mutations...)
		}
		workers.Go(func() {
			for ctx.Err() == nil {
				client.Commit(ctx, cluster.Recorder.NewID(0), transaction)
			}
		})
	}
	var symptom error
	for symptom == nil && wakeup.Sleep(ctx, 100*time.Millisecond) {
		for _, store := range cluster.Stores {
			if peak := getPeakMemoryBytes(t, store); peak > storeMemoryBytes {
				symptom = fmt.Errorf("%s has used %d MiB with --memory %dMiB", store.Name, peak>>20, storeMemoryBytes>>20)
			}
		}
	}
	knownissue.ExpectFailure(t, "large-transactions-exceed-memory", symptom)
}

func TestFullDisksRefuseWorkAndRecover(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	stop := startWorkload(t, cluster.Clients, 1)
	require.NoError(t, harness.WaitForCommits(t.Context(), cluster.Clients))
	require.NoError(t, cluster.SetDiskFull(true, cluster.Stores...))

	// The log may have preallocated space, which large values use up.
	large := newPut("large", strings.Repeat("v", 256<<10))
	var isRefused atomic.Bool
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		var group sync.WaitGroup
		var lastError atomic.Value
		for range 8 {
			group.Go(func() {
				operation := cluster.Clients[0].Commit(ctx, cluster.Recorder.NewID(0), large)
				lastError.Store(operation.ErrorText)
				if operation.Error == history.ErrorRefused && strings.Contains(operation.ErrorText, "disk") {
					isRefused.Store(true)
				}
			})
		}
		group.Wait()
		if !isRefused.Load() {
			return fmt.Errorf("no refusal names the disk; last error: %q", lastError.Load())
		}
		return nil
	}))
	require.NoError(t, cluster.SetDiskFull(false, cluster.Stores...))
	require.NoError(t, harness.WaitForCommits(t.Context(), cluster.Clients))
	require.NoError(t, cluster.WaitUntilReady(newTimeoutContext(t, harness.RecoveryTimeout)))
	stop()
	checkHistory(t, cluster, withFaults)
}
