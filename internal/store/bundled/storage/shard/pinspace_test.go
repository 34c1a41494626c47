package shard

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/datadir"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/engine"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
)

func openPinnableEngine(t *testing.T) *engine.Engine {
	storage, err := engine.Open(engine.Options{Dir: "storage", FS: vfs.NewMem(), MemoryBytes: 256 << 20})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, storage.Close()) })
	return storage
}

func pinLatestBatch(t *testing.T, storage *engine.Engine, purpose pinPurpose, spareBytes int64) *pin {
	export, err := storage.OpenExport(nil)
	require.NoError(t, err)
	p := &pin{purpose: purpose, export: export, maxSpareBytes: spareBytes}
	t.Cleanup(p.release)
	require.NoError(t, export.WaitForCheckpoint(t.Context()))
	return p
}

func applyNextBatch(t *testing.T, storage *engine.Engine, step *pb.BulkLoad, writes ...store.Write) {
	version := storage.GetApplied().Version + 1
	for index := range writes {
		writes[index].Version = version
	}
	batch := &pb.Batch{Sequence: version, LastVersion: version, BulkLoad: step}
	require.NoError(t, storage.Apply(t.Context(), &store.Changes{Batch: batch, Writes: writes}, nil))
}

func TestPinEndsBeforeCommitsAreRefused(t *testing.T) {
	storage := openPinnableEngine(t)
	for name, test := range map[string]struct {
		// spareMiB is the space at the creation and at each check. The headroom is 100 MiB.
		spareMiB              []int64
		isIdle, isEndExpected bool
	}{
		"much space is left":           {spareMiB: []int64{10_000, 100}},
		"commits reach the headroom":   {spareMiB: []int64{10_000, 99}, isEndExpected: true},
		"other files fill the disk":    {spareMiB: []int64{10_000, -100}, isIdle: true},
		"created within the headroom":  {spareMiB: []int64{80, 40}},
		"half of that is used":         {spareMiB: []int64{80, 39}, isEndExpected: true},
		"created on a full disk":       {spareMiB: []int64{-100, -105}},
		"that disk is freed and fills": {spareMiB: []int64{-100, 1000, 99}, isEndExpected: true},
	} {
		for _, purpose := range []pinPurpose{pinForReads, pinForCopy, pinForResumableCopy} {
			p, version := pinLatestBatch(t, storage, purpose, test.spareMiB[0]<<20), uint64(1)
			if test.isIdle {
				version = 0
			}
			pins := &pinSet{byID: map[uint64]*pin{0: p}}
			for _, spareMiB := range test.spareMiB {
				require.NotNil(t, p.export, name)
				pins.releaseCostlyPins(datadir.SpareSpace{ByteCount: spareMiB << 20, HeadroomBytes: 100 << 20}, version)
			}
			require.Equal(t, test.isEndExpected, p.export == nil, name)
		}
	}
}

func TestPinOnFullDiskEndsIfItKeepsDeletedRows(t *testing.T) {
	storage, full := openPinnableEngine(t), datadir.SpareSpace{ByteCount: -1, HeadroomBytes: 100 << 20}
	// Pebble estimates half of their size.
	for index := range 3 * 64 {
		value := make([]byte, minPinCostBytes/64)
		_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(value)
		applyNextBatch(t, storage, nil, store.Write{Kind: txn.MutationPut, Key: fmt.Append(nil, "a", index), Value: value})
	}
	before := pinLatestBatch(t, storage, pinForCopy, full.ByteCount)
	applyNextBatch(t, storage, nil, store.Write{Kind: txn.MutationDeleteRange, Key: []byte("a"), Value: []byte("b")})
	after := pinLatestBatch(t, storage, pinForCopy, full.ByteCount)
	pins := &pinSet{byID: map[uint64]*pin{0: before, 1: after}}
	require.Eventually(t, func() bool {
		pins.releaseCostlyPins(full, storage.GetApplied().Version)
		return before.export == nil
	}, time.Minute, time.Millisecond)
	require.NotNil(t, after.export)
}

func TestErasureEndsPinThatHidesStagedRows(t *testing.T) {
	storage := openPinnableEngine(t)
	applyNextBatch(t, storage, &pb.BulkLoad{Number: 1, Start: []byte("b"), End: []byte("d"), Phase: pb.BulkLoad_PHASE_STAGING})
	p := pinLatestBatch(t, storage, pinForReads, 0)
	p.releaseIfErased(t.Context(), store.Erasure{Version: 5, Ranges: []txn.Range{txn.PrefixRange([]byte("d"))}})
	require.NotNil(t, p.export)
	p.releaseIfErased(t.Context(), store.Erasure{Version: 5, Ranges: []txn.Range{txn.PrefixRange([]byte("c"))}})
	require.Nil(t, p.export)
}

// fullFS reports no free space.
type fullFS struct{ vfs.FS }

func (fullFS) GetDiskUsage(string) (vfs.DiskUsage, error) { return vfs.DiskUsage{}, nil }

func TestStalledStreamOfBackupEndsOnceCommitsFillTheDisk(t *testing.T) {
	directory, _, err := datadir.Open(fullFS{vfs.NewMem()}, "data", "store")
	require.NoError(t, err)
	defer directory.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	storage, request := openPinnableEngine(t), &clusterpb.ExportRequest{Extent: &clusterpb.Extent{}}
	source := &Store{config: &Config{Directory: directory}, engine: storage, ctx: ctx}
	source.copies.Store(newCopySet(topology.ExtentSet{request.Extent}))
	err = source.exportSnapshot(request, func(*pb.Dump) error {
		applyNextBatch(t, storage, nil, store.Write{Kind: txn.MutationPut, Key: []byte("a")})
		directory.MeasureUsage()
		<-ctx.Done()
		return ctx.Err()
	}, cancel)
	require.ErrorIs(t, err, context.Canceled)
}
