//go:build unix

package test

import (
	"context"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/wire"
	"github.com/seqkv/seqkv/test/harness"
)

// The collector runs ever more often as the live heap approaches its limit. Each replica of the log here has full
// caches, and as many links as beside 48 stores.
func TestLogReplicaLeavesRoomForTheCollector(t *testing.T) {
	t.Parallel()
	const linkCount, commitCount, valuesPerCommit = 400, 100, 200
	cluster := startCluster(t, harness.Options{Options: devcluster.Options{
		StoreCount: 4, SplitKeys: shardedOptions.SplitKeys, StoreMemoryBytes: 384 << 20, StoreFlags: []string{"--pprof"},
	}})
	db, value := cluster.Clients[3].DB, []byte(strings.Repeat("value", 200))
	for range commitCount {
		var mutations []seqkv.Mutation
		for index := range valuesPerCommit {
			mutations = append(mutations, seqkv.Mutation{Kind: seqkv.MutationPut, Key: fmt.Append(nil, "key/", index), Value: value})
		}
		require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
			return commitMutations(ctx, db, mutations...)
		}))
	}
	for _, store := range cluster.Stores[:3] {
		for range linkCount {
			conn, err := transport.Dial(t.Context(), &wire.Endpoint{Name: "test"}, store.Address, harness.RecoveryTimeout)
			require.NoError(t, err)
			t.Cleanup(conn.Close)
		}
		profile, err := store.Fetch(t.Context(), "/debug/pprof/heap?gc=1&debug=1")
		require.NoError(t, err)
		liveBytes, err := strconv.ParseFloat(string(regexp.MustCompile(`# HeapAlloc = (\d+)`).FindSubmatch(profile)[1]), 64)
		require.NoError(t, err)
		limitBytes := getMetric(t, store, "go_gc_gomemlimit_bytes")
		t.Logf("%s has %.0f of %.0f MiB", store.Name, liveBytes/(1<<20), limitBytes/(1<<20))
		require.Less(t, liveBytes, limitBytes/6, "live heap of %s", store.Name)
	}
}
