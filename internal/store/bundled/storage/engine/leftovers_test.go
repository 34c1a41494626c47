package engine

import (
	"bytes"
	"fmt"
	"runtime"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/txn"
)

// exhaustedFS reports no free space.
type exhaustedFS struct{ vfs.FS }

func (exhaustedFS) GetDiskUsage(string) (vfs.DiskUsage, error) { return vfs.DiskUsage{}, nil }

// Each leftover fills the disk. With a quota, the file system reports free space, and the first attempt fails.
func TestOpenDeletesLeftoversThatFillTheDisk(t *testing.T) {
	for _, path := range []string{
		"storage/staging/000900.sst", "storage/staging/000900.sst.parity", "storage/staging/000900.deadlines",
		"storage/staging/saved-rows-1/image", "storage/000900.sst",
	} {
		for _, hasQuota := range []bool{false, true} {
			t.Run(fmt.Sprint(path, " quota=", hasQuota), func(t *testing.T) {
				disk := vfs.NewMem()
				e := openEngine(t, Options{FS: disk})
				for index := range 3 {
					applyWrites(t, e, makePuts(index*10, 10, 100)...)
					makeCheckpoint(t, e)
				}
				require.NoError(t, e.Close())
				require.NoError(t, disk.MkdirAll(disk.PathDir(path), 0o700))
				file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				require.NoError(t, file.Close())

				options := e.options
				options.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpCreate {
						if _, err := disk.Stat(path); err == nil {
							return syscall.ENOSPC
						}
					}
					return nil
				}))
				if hasQuota {
					_, err := Open(options)
					require.ErrorIs(t, err, txn.ErrDiskFull)
				} else {
					options.FS = exhaustedFS{options.FS}
				}
				require.Len(t, openEngine(t, options).Read(&pb.ReadRequest{Scan: &pb.ScanRange{Limit: 100}}).Rows, 30)
			})
		}
	}
}

func TestDeadlinesOfARunWaitOutsideTheHeap(t *testing.T) {
	const chunkCount, entriesPerChunk = 100, 1000
	e := openEngine(t, Options{FS: vfs.Default, Dir: t.TempDir()})
	load := &pb.BulkLoad{Number: 1, Start: []byte("key/"), End: []byte("key0"), Phase: pb.BulkLoad_PHASE_STAGING}
	require.NoError(t, e.Apply(t.Context(), &store.Changes{Batch: &pb.Batch{Sequence: 1, LastVersion: 1, BulkLoad: load}}, nil))
	receiver, err := e.NewRunReceiver()
	require.NoError(t, err)
	defer receiver.Close()
	measureHeap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	getEntry := func(index int) []byte {
		return store.AppendExpiryEntry(nil, int64(1+index), append(makeKey(index), bytes.Repeat([]byte("k"), 200)...))
	}
	initialBytes := measureHeap()
	for first := 0; first < chunkCount*entriesPerChunk; first += entriesPerChunk {
		chunk := &clusterpb.RunChunk{}
		for index := first; index < first+entriesPerChunk; index++ {
			chunk.Deadlines = append(chunk.Deadlines, getEntry(index))
		}
		require.NoError(t, receiver.AddChunk(t.Context(), chunk))
	}
	require.Less(t, measureHeap()-initialBytes, int64(chunkCount*entriesPerChunk*len(getEntry(0))/2))

	last := &clusterpb.RunChunk{
		LoadNumber: 1, Range: &clusterpb.KeyRange{Start: load.Start, End: load.End}, IsLast: true, Checksum: xxh3.Hash(nil),
	}
	require.NoError(t, runWhileAging(t, e, func() error { return receiver.AddChunk(t.Context(), last) }))
	isObsolete, err := e.isDeadlineObsolete(deadlineKeyspace.appendKey(nil, getEntry(0)))
	require.NoError(t, err)
	require.False(t, isObsolete, "a sweep would remove an entry whose row is about to be ingested")
	entryCount, isLastPage := 0, false
	for start := getEntry(0); !isLastPage; start = getEntry(entryCount) {
		scan := &pb.ExpiryScan{Start: start, End: getEntry(chunkCount * entriesPerChunk), Limit: txn.MaxScanRows}
		entries := e.Read(&pb.ReadRequest{ExpiryScan: scan}).ExpiryEntries
		for _, entry := range entries {
			require.Equal(t, getEntry(entryCount), entry)
			entryCount++
		}
		isLastPage = len(entries) == 0
	}
	require.Equal(t, chunkCount*entriesPerChunk, entryCount)
}
