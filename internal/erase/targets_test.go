package erase

import (
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/archive"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/client"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
	"github.com/seqkv/seqkv/seqkvtest"
)

func TestBackupAheadOfClusterLosesAllErasedRows(t *testing.T) {
	cluster, path := seqkvtest.StartCluster(t), filepath.Join(t.TempDir(), "backup")
	for _, key := range []string{"secret/1", "secret/2", "other", "secret/3"} {
		_, err := cluster.DB.RunTransaction(t.Context(), func(tx *seqkv.Txn) error {
			tx.Put([]byte(key), []byte("value of "+key))
			return nil
		})
		require.NoError(t, err)
	}
	stores, err := client.Open(t.Context(), client.Config{Endpoint: &wire.Endpoint{Name: "test"}, Addresses: cluster.StoreAddresses})
	require.NoError(t, err)
	defer stores.Close()
	summary, err := archive.Create(t.Context(), stores, path, 0, io.Discard)
	require.NoError(t, err)
	targets, err := openTargets(t.Context(), summary.ClusterID, stores.Now, Config{BackupPaths: []string{path}, Timeout: time.Minute})
	require.NoError(t, err)

	// The delete gets version 2 if a forced recovery has returned the cluster to version 1.
	erasure := store.Erasure{Ranges: []txn.Range{txn.PrefixRange([]byte("secret/"))}, Version: 2}
	_, err = targets[0].applyErasure(t.Context(), erasure, true, Config{Progress: io.Discard})
	require.NoError(t, err)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NotContains(t, string(content), "value of secret")
	require.Contains(t, string(content), "value of other")
}
