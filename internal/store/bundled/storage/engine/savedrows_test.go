package engine

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// openSavingEngine returns an engine with an image of every 7th player, in which all have the value "old".
func openSavingEngine(t *testing.T, options Options) *Engine {
	options.hasAllImages = true
	e := openColdEngine(t, options)
	requireValue(t, e, "old", listEvery(7)...)
	// The images of a checkpoint are smaller than its tables.
	padding := make([]byte, 200<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(padding)
	applyWrites(t, e, makePut([]byte("zz"), padding))
	makeCheckpoint(t, e)
	return e
}

// restartWithoutList leaves the saved rows as the only source of the cache.
func restartWithoutList(t *testing.T, e *Engine) *Engine {
	require.NoError(t, e.Close())
	// Without any page, the engine would load all rows, because they fit its memory.
	var list bytes.Buffer
	writer := s2.NewWriter(&list)
	_, err := writer.Write(txn.AppendBytes(nil, nil))
	require.NoError(t, errors.Join(err, writer.Close()))
	file, err := e.options.FS.Create(e.getCacheListPath(), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(list.Bytes())
	require.NoError(t, errors.Join(err, file.Close()))
	e = openEngine(t, e.options)
	waitUntil(t, func() bool { return !e.IsWarming() })
	return e
}

// writeDelta makes a checkpoint that changes the last players, for whom it saves no image.
func writeDelta(t *testing.T, e *Engine) (changed []int) {
	changed = listEvery(7)[400:]
	writePlayers(t, e, "new", changed...)
	makeCheckpoint(t, e)
	require.True(t, slices.ContainsFunc(e.savedRows.catalog.tables, func(table savedTable) bool { return !table.isImage }))
	return changed
}

func TestSavedRowsHaveTheChangesOfLaterCheckpoints(t *testing.T) {
	e := openSavingEngine(t, Options{})
	changed := writeDelta(t, e)
	deletedKey, deletedRange := listPlayerKeys(7 * 390)[1], txn.PrefixRange([]byte("player/00002737/"))
	applyWrites(t, e, store.Write{Kind: txn.MutationDelete, Key: deletedKey},
		store.Write{Kind: txn.MutationDeleteRange, Key: deletedRange.Start, Value: deletedRange.End})
	makeCheckpoint(t, e)
	writePlayers(t, e, "not durable", 0)

	e = restartWithoutList(t, e)
	require.Equal(t, listEvery(7), listCachedPlayers(e))
	requireValue(t, e, "old", listEvery(7)[:390]...)
	requireValue(t, e, "new", changed...)
	for _, key := range append(listPlayerKeys(2737), deletedKey) {
		version, _ := readKey(t, e, key, nil)
		require.Zero(t, version, "key %s", key)
	}
}

func TestDamagedSavedRowsCostNoRows(t *testing.T) {
	disk := vfs.NewCrashableMem()
	e := openSavingEngine(t, Options{FS: disk})
	changed, saved := writeDelta(t, e), e.savedRows.catalog
	require.NoError(t, e.Close())
	for _, table := range saved.tables {
		for name, damage := range map[string]func([]byte) []byte{
			"removed": func([]byte) []byte { return nil }, "flipped": flipByte(1), "flipped in the footer": flipByte(100),
			"truncated": func(content []byte) []byte { return content[:len(content)/2] },

			"flipped in the format version": flipFormatVersion,
		} {
			t.Run(fmt.Sprintf("%s, image: %t", name, table.isImage), func(t *testing.T) {
				fs := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
				rewriteFile(t, fs, e.getSavedPath(saved.directory, table.name), damage)
				damaged := openEngine(t, Options{FS: fs})
				waitUntil(t, func() bool { return !damaged.IsWarming() })
				requireValue(t, damaged, "old", listEvery(7)[:400]...)
				requireValue(t, damaged, "new", changed...)
			})
		}
	}
}

func TestSavedRowsOfAnotherEngineAreIgnored(t *testing.T) {
	e, other := openSavingEngine(t, Options{}), openSavingEngine(t, Options{})
	writePlayers(t, e, "own", listEvery(7)...)
	writePlayers(t, other, "bad", listEvery(7)...)
	makeCheckpoint(t, e)
	makeCheckpoint(t, other)
	require.Equal(t, e.GetDurable(), other.GetDurable())
	require.NoError(t, errors.Join(e.Close(), other.Close(), e.options.FS.RemoveAll(e.getStagingDirectory())))
	_, err := vfs.Clone(other.options.FS, e.options.FS, other.getStagingDirectory(), e.getStagingDirectory())
	require.NoError(t, err)
	requireValue(t, restartWithoutList(t, e), "own", listEvery(7)...)
}

func TestCatalogOfAnotherCheckpointIsIgnored(t *testing.T) {
	saved := catalog{directory: "directory", tables: []savedTable{
		{name: "name", span: keySpan{start: []byte("r"), end: []byte("s")}, isImage: true, age: maxImageAge},
	}}
	stored := saved.encode(Position{Sequence: 1})
	require.Equal(t, saved, decodeCatalog(stored, Position{Sequence: 1}))
	require.Zero(t, decodeCatalog(stored, Position{Sequence: 2}))
}

func TestImportedTablesDiscardSavedRows(t *testing.T) {
	e := openSavingEngine(t, Options{})
	evictAllRows(t, e)
	row := &pb.Row{Key: append(listPlayerKeys(7)[0], 'x'), Value: []byte("imported"), Version: 1}
	importer := e.NewImporter(txn.Range{})
	require.NoError(t, importer.Add(t.Context(), &pb.Dump{Rows: []*pb.Row{row}}, isNeverWritten))
	require.True(t, importer.usesTables)
	require.NoError(t, importer.Flush())
	_, value := readKey(t, restartWithoutList(t, e), row.Key, nil)
	require.Equal(t, row.Value, value)
}

func TestSavedFilesAreBounded(t *testing.T) {
	e := openSavingEngine(t, Options{})
	for range 3 * maxImageAge {
		writePlayers(t, e, "new", 0, testPlayerCount-1)
		makeCheckpoint(t, e)
	}
	names, err := e.fs.List(e.getSavedPath(e.savedRows.directory, ""))
	require.NoError(t, err)
	require.Len(t, names, len(e.savedRows.catalog.tables))
	require.LessOrEqual(t, len(names), 2*(maxImageAge+1))

	// These rows fit the memory.
	e.options.hasAllImages = false
	applyWrites(t, e)
	makeCheckpoint(t, e)
	names, err = e.fs.List(e.getStagingDirectory())
	require.NoError(t, err)
	require.False(t, slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "saved") }))
}

func TestCacheListIsLoadedIfSavedRowsAreObsolete(t *testing.T) {
	e := openSavingEngine(t, Options{})
	requireValue(t, e, "old", listEvery(5)...)
	e.SaveCacheList()
	require.Subset(t, listCachedPlayers(restartEngine(t, e)), listEvery(5))
}
