package shard

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/engine"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
)

const exportedRowCount, exportedValueBytes = 1024, 4 << 10

// exportRows exports a store whose row at index i has version i+1. It returns the keys, and the key at which an
// import would continue after each page.
func exportRows(t *testing.T, request *clusterpb.ExportRequest) (keys, resumeKeys []string, err error) {
	storage, err := engine.Open(engine.Options{Dir: t.TempDir(), MemoryBytes: 64 << 20})
	require.NoError(t, err)
	defer storage.Close()
	changes := &store.Changes{Batch: &pb.Batch{Sequence: 1, LastVersion: exportedRowCount}}
	for index := range uint64(exportedRowCount) {
		changes.Writes = append(changes.Writes, store.Write{
			Kind: txn.MutationPut, Key: fmt.Appendf(nil, "%04d", index), Value: make([]byte, exportedValueBytes), Version: index + 1,
		})
	}
	require.NoError(t, storage.Apply(t.Context(), changes, nil))
	// A wait of the rate limit beyond this deadline fails at once.
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	source := &Store{config: &Config{Cluster: fixedState{}, pageReads: newPageReadLimit(), fallback: &fallback{}}, engine: storage, ctx: ctx}
	request.Kind, request.Extent = clusterpb.ExportRequest_KIND_ROWS, &clusterpb.Extent{}
	source.copies.Store(newCopySet(topology.ExtentSet{request.Extent}))
	err = source.exportPages(request, func(dump *pb.Dump) error {
		require.Equal(t, request.AcceptsPackedPages, len(dump.Rows) == 0)
		for row := range store.ListRows(dump) {
			keys = append(keys, string(row.Key))
		}
		resumeKeys = append(resumeKeys, string(getResumeKey(dump)))
		return nil
	})
	return keys, resumeKeys, err
}

func TestPackedPagesEndWhereThoseOfThePreviousReleaseDo(t *testing.T) {
	keys, expectedResumeKeys, err := exportRows(t, &clusterpb.ExportRequest{})
	require.NoError(t, err)
	require.Len(t, keys, exportedRowCount)

	const maxVersion = 100
	oldKeys, resumeKeys, err := exportRows(t,
		&clusterpb.ExportRequest{AcceptsPackedPages: true, MaxVersion: new(uint64(maxVersion))})
	require.NoError(t, err)
	require.Equal(t, keys[:maxVersion], oldKeys)
	last := len(expectedResumeKeys) - 1
	require.Equal(t, expectedResumeKeys[:last], resumeKeys[:last], "an empty page must advance the import too")
}

func TestSourceSendsNoFasterThanRequested(t *testing.T) {
	keys, _, err := exportRows(t, &clusterpb.ExportRequest{AcceptsPackedPages: true, BytesPerSecond: 1})
	require.Error(t, err)
	require.InDelta(t, maxCopyBurstBytes, len(keys)*exportedValueBytes, pageBytes)
}
