package erase

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/archive"
	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/archive/objectstore/s3test"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/client"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
	"github.com/seqkv/seqkv/seqkvtest"
)

func TestErasureOfBucketFailsUntilUnansweredPutHasExpired(t *testing.T) {
	cluster, server := seqkvtest.StartCluster(t), s3test.StartServer(t)
	outcome, err := cluster.DB.RunTransaction(t.Context(), func(tx *seqkv.Txn) error {
		tx.Put([]byte("secret/1"), []byte("hidden"))
		return nil
	})
	require.NoError(t, err)
	stores, err := client.Open(t.Context(), client.Config{Endpoint: &wire.Endpoint{Name: "test"}, Addresses: cluster.StoreAddresses})
	require.NoError(t, err)
	defer stores.Close()
	objects, err := objectstore.Open("s3://archive",
		objectstore.BucketOptions{Endpoint: server.URL, Region: "test", AccessKeyID: "test", SecretAccessKey: "test"})
	require.NoError(t, err)

	// The archiver stops during the PUT of a part.
	archiverContext, stopArchiver := context.WithTimeout(t.Context(), 2*time.Minute)
	defer stopArchiver()
	server.SetFaults(func(method, key string) s3test.Fault {
		if method != http.MethodPut || !strings.Contains(key, "/range-") {
			return s3test.None
		}
		stopArchiver()
		return s3test.Delay
	})
	archiver := archive.NewArchiver(stores, objects, archive.Config{Retention: time.Hour, BaseInterval: time.Hour, Parallelism: 1})
	require.NoError(t, archiver.Run(archiverContext))
	require.ErrorIs(t, archiverContext.Err(), context.Canceled)

	erasure := store.Erasure{Ranges: []txn.Range{txn.PrefixRange([]byte("secret/"))}, Version: outcome.Version + 1}
	config := Config{Archives: []Archive{{Objects: objects}}, Progress: io.Discard}
	eraseAfter := func(elapsed time.Duration) error {
		now := func() int64 { return stores.Now() + elapsed.Microseconds() }
		targets, err := openTargets(t.Context(), stores.GetEndpoint().GetClusterID(), now, config)
		require.NoError(t, err)
		_, err = targets[0].applyErasure(t.Context(), erasure, true, config)
		return err
	}
	require.ErrorContains(t, eraseAfter(0), "can add the values until")
	require.NoError(t, eraseAfter(archive.MaxWriterWait+time.Minute))
}
