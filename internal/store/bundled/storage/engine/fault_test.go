package engine

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

func TestFullDiskBlocksApplyUntilSpaceReturns(t *testing.T) {
	var isFull atomic.Bool
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpCreate) {
			return syscall.ENOSPC
		}
		return nil
	}))
	e := openEngine(t, Options{FS: fs, MemoryBytes: 1 << 20})
	isFull.Store(true)
	rowCount := 0
	for ; !e.isUsageAbove(100); rowCount += 100 {
		applyWrites(t, e, makePuts(rowCount, 100, 100)...)
	}
	_, err := e.Checkpoint(t.Context())
	require.ErrorContains(t, err, "disk is full")
	require.Zero(t, e.GetDurable().Sequence)
	for err = nil; err == nil; {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		if err = e.Apply(ctx, makeNextBatch(e, makePuts(rowCount, 100, 100)...), nil); err == nil {
			rowCount += 100
		}
		cancel()
		require.Less(t, rowCount, txn.MaxScanRows)
	}
	require.ErrorIs(t, err, txn.ErrDeadlineExceeded)
	scan := &pb.ReadRequest{Scan: &pb.ScanRange{Limit: txn.MaxScanRows}}
	require.Len(t, e.Read(scan).Rows, rowCount)

	isFull.Store(false)
	applyWrites(t, e, makePuts(rowCount, 100, 100)...)
	require.Len(t, reopenEngine(t, e).Read(scan).Rows, rowCount+100)
}

func TestManifestWriteWaitsForSpace(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.ENOSPC, syscall.EDQUOT} {
		var remainingFailures atomic.Int32
		fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			isManifestWrite := operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, "MANIFEST")
			if isManifestWrite && remainingFailures.Add(-1) >= 0 {
				return errno
			}
			return nil
		}))
		e := openEngine(t, Options{FS: fs})
		applyWrites(t, e, makePuts(0, 10, 100)...)
		remainingFailures.Store(2)
		makeCheckpoint(t, e)
		require.Negative(t, remainingFailures.Load())
		require.Equal(t, uint64(1), reopenEngine(t, e).GetApplied().Sequence)
		require.ErrorIs(t, classifyError(errno), txn.ErrDiskFull)
	}
}

// The disk fills up at each write of Open in turn, and has space again after one failure.
func TestOpenOnFullDiskFailsOrWaits(t *testing.T) {
	disk := vfs.NewMem()
	e := openEngine(t, Options{FS: disk})
	applyWrites(t, e, makePuts(0, 10, 100)...)
	makeCheckpoint(t, e)
	require.NoError(t, e.Close())
	var remainingWrites atomic.Int64
	options := e.options
	options.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		needsSpace := operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpCreate
		if needsSpace && remainingWrites.Add(-1) == -1 {
			return syscall.ENOSPC
		}
		return nil
	}))
	for writeCount, hasFailedWrite := int64(0), true; hasFailedWrite; writeCount++ {
		remainingWrites.Store(writeCount)
		reopened, err := Open(options)
		hasFailedWrite = remainingWrites.Swap(-1) < 0
		if writeCount == 0 || err != nil {
			require.ErrorIs(t, err, txn.ErrDiskFull)
			continue
		}
		require.Len(t, reopened.Read(&pb.ReadRequest{Scan: &pb.ScanRange{Limit: 100}}).Rows, 10)
		require.NoError(t, reopened.Close())
	}
}

// TestCheckpointIsAtomicAtEveryFileOperation cuts the power before each write of a checkpoint.
func TestCheckpointIsAtomicAtEveryFileOperation(t *testing.T) {
	disk := vfs.NewCrashableMem()
	var isRecording atomic.Bool
	clones := make(chan *vfs.MemFS, 1000)
	e := openEngine(t, Options{FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isRecording.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			clones <- disk.CrashClone(vfs.CrashCloneCfg{})
		}
		return nil
	}))})
	applyWrites(t, e, makePuts(0, 100, 100)...)
	makeCheckpoint(t, e)
	applyWrites(t, e, makePuts(100, 100, 100)...)
	isRecording.Store(true)
	makeCheckpoint(t, e)
	isRecording.Store(false)
	clones <- disk.CrashClone(vfs.CrashCloneCfg{})
	sequences := map[uint64]bool{}
	for len(clones) > 0 {
		result := openEngine(t, Options{FS: <-clones}).Read(&pb.ReadRequest{Scan: &pb.ScanRange{Limit: 1000}})
		require.Len(t, result.Rows, 100*int(result.Sequence))
		sequences[result.Sequence] = true
	}
	require.Equal(t, map[uint64]bool{1: true, 2: true}, sequences)
}

func rewriteFile(t *testing.T, fs vfs.FS, path string, damage func([]byte) []byte) {
	file, err := fs.Open(path)
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	require.NoError(t, fs.Remove(path))
	content = damage(content)
	if content == nil {
		return
	}
	file, err = fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(content)
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func flipByte(percent int) func([]byte) []byte {
	return func(content []byte) []byte {
		if len(content) > 0 {
			content[(len(content)-1)*percent/100] ^= 0x55
		}
		return content
	}
}

// TestDamagedFilesNeverGiveWrongAnswers accepts ErrCorrupt, or the exact state of some checkpoint.
func TestDamagedFilesNeverGiveWrongAnswers(t *testing.T) {
	disk := vfs.NewCrashableMem()
	e := openEngine(t, Options{FS: disk})
	var expected []*pb.Row
	for batch := range 2 {
		changes := makeNextBatch(e, makePuts(batch*1000, 1000, 100)...)
		require.NoError(t, e.Apply(t.Context(), changes, nil))
		makeCheckpoint(t, e)
		for _, write := range changes.Writes {
			expected = append(expected, &pb.Row{Key: write.Key, Value: write.Value, Version: write.Version})
		}
	}
	require.NoError(t, e.Close())
	names, err := disk.List("storage")
	require.NoError(t, err)
	damages := map[string]func([]byte) []byte{
		"removed": func([]byte) []byte { return nil }, "emptied": func([]byte) []byte { return []byte{} },
		"truncated": func(content []byte) []byte { return content[:len(content)/2] },
	}
	for _, percent := range []int{0, 10, 30, 50, 80, 95, 99, 100} {
		damages[fmt.Sprintf("flipped at %d%%", percent)] = flipByte(percent)
	}
	for _, option := range []string{"comparer", "merger"} {
		damages["truncated in the name of the "+option] = func(content []byte) []byte {
			if before, _, found := strings.Cut(string(content), option+"="); found {
				return []byte(before + option + "=x")
			}
			return content
		}
	}
	corruptCount := 0
	for _, name := range names {
		for damageName, damage := range damages {
			if name == "staging" || strings.HasPrefix(name, "LOCK") {
				continue
			}
			t.Run(name+" "+damageName, func(t *testing.T) {
				fs := disk.CrashClone(vfs.CrashCloneCfg{})
				rewriteFile(t, fs, "storage/"+name, damage)
				reports := make(chan error, 1)
				damaged, err := Open(
					Options{
						Dir:          "storage",
						FS:           fs,
						Logger:       slog.New(slog.DiscardHandler),
						OnCorruption: func(err error) { reports <- err },
					},
				)
				if err == nil {
					defer damaged.Close()
					result := damaged.Read(&pb.ReadRequest{Scan: &pb.ScanRange{Limit: txn.MaxScanRows}})
					if result.Error == nil {
						require.NoError(t, compareRows(result.Rows, expected[:1000*result.Sequence]))
						return
					}
					require.ErrorIs(t, wire.DecodeError(result.Error), ErrCorrupt)
					err = <-reports
				}
				require.ErrorIs(t, err, ErrCorrupt)
				corruptCount++
			})
		}
	}
	require.Positive(t, corruptCount)
}

// TestCorruptEngineReadsNoTable covers the reads and compactions that Close waits for. For each read
// of a damaged block, Pebble searches for a flipped bit, which takes seconds if the block is large.
func TestCorruptEngineReadsNoTable(t *testing.T) {
	disk := vfs.NewMem()
	e := openEngine(t, Options{FS: disk})
	applyWrites(t, e, makePuts(0, 1000, 100)...)
	makeCheckpoint(t, e)
	require.NoError(t, e.Close())
	names, err := disk.List("storage")
	require.NoError(t, err)
	var largestPath string
	var largestBytes int64
	for _, name := range names {
		if info, err := disk.Stat(
			"storage/" + name,
		); err == nil && strings.HasSuffix(name, tableFileSuffix) &&
			info.Size() > largestBytes {
			largestPath, largestBytes = "storage/"+name, info.Size()
		}
	}
	rewriteFile(t, disk, largestPath, flipByte(30))
	var readCount atomic.Int64
	e = openEngine(
		t,
		Options{
			Logger: slog.New(slog.DiscardHandler),
			FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileReadAt {
					readCount.Add(1)
				}
				return nil
			})),
		},
	)
	scan := &pb.ReadRequest{Scan: &pb.ScanRange{Limit: txn.MaxScanRows}}
	require.ErrorIs(t, wire.DecodeError(e.Read(scan).Error), ErrCorrupt)
	// Background work may have one read in progress.
	const maxLateReads, scanCount = 4, 20
	readCount.Store(0)
	for range scanCount {
		require.ErrorIs(t, wire.DecodeError(e.Read(scan).Error), ErrCorrupt)
	}
	require.LessOrEqual(t, readCount.Load(), int64(maxLateReads))
}
