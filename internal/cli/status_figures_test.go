package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
)

func TestStatusOf200StoresFitsAScreen(t *testing.T) {
	status := &seqkv.ClusterStatus{
		ClusterVersion: 6, Archive: &seqkvv1.ClusterStatus_Archive{LagSeconds: 7265, HasBase: true},
		Throughput: &seqkvv1.ClusterStatus_Throughput{CommitsPerSecond: 60000, P50Seconds: 0.004, P99Seconds: 0.02, WindowSeconds: 10},
	}
	for index := range 200 {
		status.Stores = append(status.Stores,
			&storeStatus{Name: fmt.Sprintf("store-%03d", index), Role: "storage", Health: "ready", FreeDiskBytes: new(uint64(100 << 30))})
	}
	for _, store := range status.Stores[100:150] {
		store.Health, store.FreeDiskBytes = "unreachable", nil
	}
	status.Stores[198].Role, status.Stores[199].FreeDiskBytes = "leader", new(uint64(3<<29))

	text := formatStatus(status, false)
	require.Less(t, strings.Count(text, "\n"), 30, text)
	for _, expected := range []string{
		"60000 per second, p50 4.0 ms, p99 20.0 ms", "1.5 GiB on the fullest store, store-199", "2h1m5s behind", "150 of 200 ready",
		"\nstore-198 ", "\nstore-199 ", "\nstore-100 ", "188 more, of which 40 are not ready",
	} {
		require.Contains(t, text, expected)
	}
	require.Equal(t, 200, strings.Count(formatStatus(status, true), "\nstore-"))
	encoded := formatJSON(newStatusJSON(status))
	require.Equal(t, 200, strings.Count(encoded, `"free_disk_bytes"`))
	require.Contains(t, encoded, `"min_free_disk_bytes":1610612736`)
	require.Contains(t, encoded, `"pair":null`)
}
