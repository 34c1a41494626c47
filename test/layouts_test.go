//go:build unix

package test

import (
	"context"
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

// startLargeLayout starts three stores whose data exceeds their row caches. The log is shorter than
// the data, so that a store which lost its disk copies its shard.
func startLargeLayout(t *testing.T, _ ...string) (*harness.Cluster, []harness.Fault) {
	cluster := startCluster(t, harness.Options{
		Options: devcluster.Options{StoreFlags: []string{"--log-retention", "64MiB", "--copy-rate", "128MiB"}},
	})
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
	return cluster, harness.BundledFaults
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
