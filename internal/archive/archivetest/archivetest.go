// Package archivetest archives a cluster of package seqkvtest.
package archivetest

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/archive"
	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/store/client"
	"github.com/seqkv/seqkv/internal/wire"
	"github.com/seqkv/seqkv/seqkvtest"
)

// OpenNode runs an archiver of cluster until t ends, and returns a node with its archive once that has a base.
func OpenNode(t *testing.T, cluster *seqkvtest.Cluster) *seqkv.DB {
	objects, err := objectstore.Open(t.TempDir(), objectstore.BucketOptions{})
	require.NoError(t, err)
	source, err := client.Open(t.Context(), client.Config{Endpoint: &wire.Endpoint{Name: "archiver"}, Addresses: cluster.StoreAddresses})
	require.NoError(t, err)
	archiver := archive.NewArchiver(source, objects, archive.Config{Retention: time.Hour, BaseInterval: time.Hour})
	var task sync.WaitGroup
	task.Go(func() { assert.NoError(t, archiver.Run(t.Context())) })
	t.Cleanup(func() { task.Wait(); source.Close() })
	require.Eventually(t, func() bool { return archiver.CheckReady() == nil }, time.Minute, 10*time.Millisecond)
	db, err := seqkv.Open(t.Context(),
		seqkv.Config{StoreAddresses: cluster.StoreAddresses, Archive: archive.NewReader(objects), ExcludeFromLease: true})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, db.Close()) })
	return db
}
