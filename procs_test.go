package seqkv_test

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/seqkvtest"
)

func openWithMaxProcs(t *testing.T, cluster *seqkvtest.Cluster, maxProcs int) *seqkv.DB {
	config := seqkv.Config{StoreAddresses: cluster.StoreAddresses, MaxProcs: maxProcs, ExcludeFromLease: true}
	db, err := seqkv.Open(t.Context(), config)
	require.NoError(t, err)
	return db
}

func TestOverlappingDBsRestoreMaxProcs(t *testing.T) {
	cluster := seqkvtest.StartCluster(t)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(5))
	first, second := openWithMaxProcs(t, cluster, 3), openWithMaxProcs(t, cluster, 2)
	require.Equal(t, 3, runtime.GOMAXPROCS(0))
	require.NoError(t, first.Close())
	require.Equal(t, 2, runtime.GOMAXPROCS(0))
	require.NoError(t, second.Close())
	require.Equal(t, 5, runtime.GOMAXPROCS(0))
}

func TestCloseRestoresAutomaticMaxProcs(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	cpus := devcluster.ListCPUs()
	if len(cpus) < 2 {
		t.Skip("the test needs a CPU affinity that it can reduce")
	}
	cluster := seqkvtest.StartCluster(t)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	runtime.SetDefaultGOMAXPROCS()
	require.NoError(t, openWithMaxProcs(t, cluster, 2).Close())

	devcluster.SetAffinity(cpus[:1])
	defer devcluster.SetAffinity(cpus)
	require.Eventually(t, func() bool { return runtime.GOMAXPROCS(0) == 1 }, time.Minute, 10*time.Millisecond)
}

func TestLibraryForcesNoGarbageCollection(t *testing.T) {
	getForcedCount := func() uint64 {
		samples := []metrics.Sample{{Name: "/gc/cycles/forced:gc-cycles"}}
		metrics.Read(samples)
		return samples[0].Value.Uint64()
	}
	expected := getForcedCount()
	runOnBothTransports(t, func(t *testing.T, db, _ *seqkv.DB) { putValue(t, db, "a", "1") })
	require.Equal(t, expected, getForcedCount())
}
