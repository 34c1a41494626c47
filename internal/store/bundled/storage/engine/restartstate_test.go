package engine

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

func stopForRestart(t *testing.T, e *Engine) {
	t.Helper()
	e.PrepareRestart(math.MaxInt64)
	require.NoError(t, e.Close())
}

func readTestFile(t *testing.T, fs vfs.FS, path string) []byte {
	t.Helper()
	var content bytes.Buffer
	require.NoError(t, copyFileTo(&content, fs, path))
	return content.Bytes()
}

func writeTestFile(t *testing.T, fs vfs.FS, path string, content []byte) {
	t.Helper()
	require.NoError(t, fs.MkdirAll(fs.PathDir(path), 0o700))
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = io.Copy(file, bytes.NewReader(bytes.Clone(content)))
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

// readRestartFiles returns the files of the restart state by path.
func readRestartFiles(t *testing.T, e *Engine) map[string][]byte {
	names, _ := e.options.FS.List(e.getRestartPath(""))
	files := map[string][]byte{}
	for _, name := range names {
		files[e.getRestartPath(name)] = readTestFile(t, e.options.FS, e.getRestartPath(name))
	}
	return files
}

func TestRestartedEngineMatchesModel(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			s := &simulation{t: t, random: random, model: newModel(random, []int{150, 2500}[seed%2]), fs: vfs.NewCrashableMem()}
			s.options = Options{FS: s.fs, MemoryBytes: []int64{2 << 20, 64 << 20, 64 << 20}[seed%3], MinDumpBytes: 1}
			s.options.tableBytes = 256 << 10
			s.engine = openEngine(t, s.options)
			restoredCount := 0
			for round := range 6 {
				s.runWorkload(batchesPerRound / 4)
				export := s.openExport()
				require.NoError(t, export.WaitForCheckpoint(t.Context()))
				for range 10 {
					require.NoError(t, s.engine.Apply(t.Context(), s.model.appendRandomBatch(random), nil))
				}
				applied := s.engine.GetApplied()
				s.engine.PrepareRestart(math.MaxInt64)
				export.Retain([]byte("metadata"))
				require.NoError(t, s.engine.Close())
				// Every third dump has only the dirty rows.
				s.options.cleanRowTimeout = []time.Duration{time.Hour, -1, time.Hour}[round%3]
				s.engine = openEngine(t, s.options)
				if s.engine.hasRestoredCache {
					restoredCount++
					require.Equal(t, applied, s.engine.GetApplied())
				}
				s.checkPages()
				s.replay()
				s.runWorkload(batchesPerRound / 8)
				restored := s.engine.TakeRestoredExports()
				require.Len(t, restored, 1)
				require.Equal(t, "metadata", string(restored[0].Metadata))
				require.Equal(t, export.Position, restored[0].Position)
				s.checkExport(restored[0].Export, func(*pb.Dump) error { return nil })
				restored[0].Close()
				if round%2 == 1 {
					// The checkpoints since the restart must have the restored rows.
					makeCheckpoint(t, s.engine)
					s.crashAndReplay()
				}
			}
			require.Positive(t, restoredCount)
		})
	}
}

// openDirtyEngine returns an engine that has "old" in its checkpoint and "new" in memory, for each of its rows.
func openDirtyEngine(t *testing.T) *Engine {
	e := openEngine(t, Options{MinDumpBytes: 1, tableBytes: 256 << 10})
	for _, value := range []string{"old", "new"} {
		makeCheckpoint(t, e)
		writes := makePuts(0, 30_000, 0)
		for index := range writes {
			writes[index].Value = []byte(value)
		}
		applyWrites(t, e, writes...)
	}
	return e
}

func TestRestartNeedsNoLoadAndNoReplay(t *testing.T) {
	t.Parallel()
	e := openDirtyEngine(t)
	require.True(t, e.PrepareRestart(math.MaxInt64))
	require.NoError(t, e.Close())
	e = openEngine(t, e.options)
	require.False(t, e.IsWarming())
	require.Equal(t, uint64(2), e.GetApplied().Sequence)
	require.Equal(t, uint64(1), e.GetDurable().Sequence)
	result := e.Read(&pb.ReadRequest{Keys: [][]byte{makeKey(0), makeKey(29_999), []byte("absent")}, IsMemoryOnly: true})
	require.Nil(t, result.Error)
	require.Equal(t, 2, bytes.Count(result.Values, []byte("new")))
	require.Empty(t, readRestartFiles(t, e))
}

func TestUnusableRestartStateIsIgnored(t *testing.T) {
	for name, damage := range map[string]func(*testing.T, *Engine, map[string][]byte){
		"flipped bit in rows": func(_ *testing.T, e *Engine, files map[string][]byte) {
			files[e.getRestartPath("rows-0-1")][100] ^= 1
		},
		"flipped bit in state": func(_ *testing.T, e *Engine, files map[string][]byte) {
			files[e.getRestartPath(restartStateName)][12] ^= 1
		},
		"empty file": func(_ *testing.T, e *Engine, files map[string][]byte) { files[e.getRestartPath("rows-0-1")] = nil },
		"exchanged files": func(_ *testing.T, e *Engine, files map[string][]byte) {
			first, second := e.getRestartPath("rows-0-1"), e.getRestartPath("rows-0-2")
			files[first], files[second] = files[second], files[first]
		},
		"used before": func(t *testing.T, e *Engine, _ map[string][]byte) {
			require.NoError(t, openEngine(t, e.options).Close())
		},
		"less memory": func(_ *testing.T, e *Engine, _ map[string][]byte) { e.options.MemoryBytes = 1 << 20 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := openDirtyEngine(t)
			stopForRestart(t, e)
			files := readRestartFiles(t, e)
			damage(t, e, files)
			for path, content := range files {
				writeTestFile(t, e.options.FS, path, content)
			}
			e = openEngine(t, e.options)
			require.Equal(t, uint64(1), e.GetApplied().Sequence)
			_, value := readKey(t, e, makeKey(0), nil)
			require.Equal(t, "old", string(value))
			require.Empty(t, readRestartFiles(t, e))
		})
	}
}

func TestDumpHasNoDeletedValue(t *testing.T) {
	t.Parallel()
	e := openEngine(t, Options{MinDumpBytes: 1})
	marker := []byte("erased")
	applyWrites(t, e, makePut([]byte("a"), marker), makePut([]byte("b"), bytes.Repeat(marker, 2000)), makePut([]byte("c"), marker))
	applyWrites(t, e, store.Write{Kind: txn.MutationDeleteRange, Key: []byte("a"), Value: []byte("c")}, makePut([]byte("c"), []byte("kept")))
	stopForRestart(t, e)
	rows := readRestartFiles(t, e)[e.getRestartPath("rows-0-0")]
	require.Contains(t, string(rows), "kept")
	require.NotContains(t, string(rows), string(marker))
}

func TestPoolThatHasShrunkIsDumped(t *testing.T) {
	t.Parallel()
	const minDumpBytes = 1 << 20
	e := openEngine(t, Options{MinDumpBytes: minDumpBytes})
	for round := range byte(40) {
		applyWrites(t, e, makePut([]byte("key"), bytes.Repeat([]byte{round}, 60_000)))
	}
	e.expireSnapshots(time.Now().Add(time.Hour), math.MaxInt)
	require.Less(t, e.cache.GetUsedBytes(), int64(minDumpBytes))
	stopForRestart(t, e)
	require.True(t, openEngine(t, e.options).hasRestoredCache)
}

func TestImportPreventsDump(t *testing.T) {
	t.Parallel()
	e := openDirtyEngine(t)
	e.NewImporter(txn.PrefixRange([]byte("imported/")))
	require.False(t, e.PrepareRestart(math.MaxInt64))
	require.NoError(t, e.Close())
	require.Empty(t, readRestartFiles(t, e))
}

func TestRestoredSnapshotKeepsItsRows(t *testing.T) {
	t.Parallel()
	e := openEngine(t, Options{isUnpaced: true})
	var exports []*Export
	for _, value := range []string{"first", "second"} {
		applyWrites(t, e, makePut([]byte("key"), []byte(value)))
		export, err := e.OpenExport(nil)
		require.NoError(t, err)
		require.NoError(t, export.WaitForCheckpoint(t.Context()))
		exports = append(exports, export)
	}
	applyWrites(t, e, store.Write{Kind: txn.MutationDeleteRange, Key: []byte("a"), Value: []byte("z")})
	makeCheckpoint(t, e)
	for range 2 {
		e.PrepareRestart(0)
		exports[1].Retain([]byte("second"))
		exports[0].Retain([]byte("first"))
		require.NoError(t, e.Close())
		e, exports = openEngine(t, e.options), nil
		for range 2 * compactionSublevels {
			applyWrites(t, e, makePut([]byte("key"), []byte("later")))
			makeCheckpoint(t, e)
		}
		waitUntil(t, func() bool { return e.getSublevelCount() < e.depth })
		require.NoError(t, e.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
		for _, restored := range e.TakeRestoredExports() {
			result := restored.Read(t.Context(), &pb.ReadRequest{
				Version: &restored.Position.Version, Keys: [][]byte{[]byte("key")}, Scan: &pb.ScanRange{Limit: 5},
			})
			require.Nil(t, result.Error)
			require.Contains(t, string(result.Values), string(restored.Metadata))
			require.Len(t, result.Rows, 1)
			require.Equal(t, restored.Metadata, result.Rows[0].Value)
			exports = append(exports, restored.Export)
		}
		require.Len(t, exports, 2)
	}
	for _, export := range exports {
		export.Close()
	}
}
