//go:build unix

package test

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/workload"
)

// largeDataRatio is the size of the data of the layout "large" over that of the row cache.
const largeDataRatio = 4

func getMetric(t *testing.T, process *devcluster.Process, name string) float64 {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(t.Context()),
		harness.RecoveryTimeout) // t.Context ends before the cleanup.
	defer cancel()
	metrics, err := process.Fetch(ctx, "/metrics")
	require.NoError(t, err)
	match := regexp.MustCompile(`(?m)^` + name + ` (\S+)$`).FindSubmatch(metrics)
	require.NotNil(t, match, "%s has no metric %s", process.Name, name)
	value, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(t, err)
	return value
}

var cacheListFaults = []harness.Fault{harness.ForeignCacheList, harness.DamagedCacheList}

func startLargeLayout(t *testing.T, _ ...string) (*harness.Cluster, []harness.Fault) {
	return startLargeCluster(t, devcluster.Options{}), slices.Concat(harness.BundledFaults, cacheListFaults)
}

// startLargeShardedLayout gives each of four stores three of four shards.
func startLargeShardedLayout(t *testing.T, _ ...string) (*harness.Cluster, []harness.Fault) {
	// About this many tenants are loaded.
	const tenantCount = 2000
	options := devcluster.Options{StoreCount: 4, QueuePartitions: 4, SplitKeys: workload.GetTenantSplitKeys(tenantCount)}
	return startLargeCluster(t, options), slices.Concat(harness.BundledFaults,
		slices.Repeat(append([]harness.Fault{harness.SplitAndMove}, cacheListFaults...), 3))
}

// startLargeCluster starts stores whose data exceeds their row caches. The log is shorter than
// the data, so that a store which lost its disk copies its shard.
func startLargeCluster(t *testing.T, options devcluster.Options) *harness.Cluster {
	options.StoreFlags = []string{"--log-retention", "64MiB", "--copy-rate", "128MiB"}
	cluster := startCluster(t, harness.Options{Options: options})
	cacheBytes := getMetric(t, cluster.Stores[0], "seqkv_storage_memory_limit_bytes")
	require.NoError(t, cluster.LoadTenants(t.Context(), int(largeDataRatio*cacheBytes/workload.TenantBytes)))
	t.Cleanup(func() {
		if t.Failed() {
			return
		}
		var diskBytes float64
		for _, store := range cluster.Stores {
			diskBytes = max(diskBytes, getMetric(t, store, "seqkv_storage_disk_bytes"))
			t.Logf("%s since its last start: %.0f cache hits, %.0f misses", store.Name,
				getMetric(t, store, "seqkv_storage_cache_hits_total"), getMetric(t, store,
					"seqkv_storage_cache_misses_total"))
		}
		t.Logf("%.0f MiB on disk, row cache of %.0f MiB", diskBytes/(1<<20), cacheBytes/(1<<20))
		require.Greater(t, diskBytes, 2*cacheBytes, "the data must still exceed the row cache")
	})
	return cluster
}

// startTLSLayout starts three stores with mutual TLS on the internal links and TLS on the API.
func startTLSLayout(t *testing.T, variantFlags ...string) (*harness.Cluster, []harness.Fault) {
	directory := createDirectory(t)
	_, err := security.GenerateCertificates(directory, nil, security.DefaultValidity)
	require.NoError(t, err)
	return newBundledLayout(devcluster.Options{TLSDirectory: directory, StoreFlags: slowCopyFlags},
		slices.Repeat([]harness.Fault{harness.RenewCertificate}, 2)...)(t, variantFlags...)
}

// TestStoreWithMoreDataThanMemoryIsRebuilt is not parallel, because it copies over 500 MiB.
func TestStoreWithMoreDataThanMemoryIsRebuilt(t *testing.T) {
	skipWithRaceDetector(t)
	cluster, _ := startLargeLayout(t)
	runEachFault(t, cluster, []harness.Fault{harness.DiskLoss})
}

// TestCachesOfStoresWithMoreDataThanMemory is not parallel, because it writes over 1 GiB.
func TestCachesOfStoresWithMoreDataThanMemory(t *testing.T) {
	skipWithRaceDetector(t)
	run := startFaultRun(t, "large-sharded")
	run.runFaults(t, 1, func(injector *harness.Injector) error {
		for _, fault := range []harness.Fault{
			harness.Terminate, harness.ForeignCacheList, harness.SplitAndMove, harness.Pause, harness.DamagedCacheList,
			harness.PowerLoss, harness.ForeignCacheList, harness.KillAll,
		} {
			if err := injector.RunRound(t.Context(), fault); err != nil {
				return err
			}
		}
		// The counters have restarted with the stores.
		return harness.WaitUntil(t.Context(), func(context.Context) error {
			for _, name := range []string{"seqkv_storage_cache_misses_total", "seqkv_storage_shared_ranges_total"} {
				if !slices.ContainsFunc(run.Stores, func(store *devcluster.Process) bool {
					return getMetric(t, store, name) > 0
				}) {
					return fmt.Errorf("%s is 0 on every store", name)
				}
			}
			return nil
		})
	})
}
