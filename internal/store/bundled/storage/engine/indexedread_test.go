package engine

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/txn"
)

func TestColdPlayerIsReadFromOneTable(t *testing.T) {
	e := openColdEngine(t, Options{})
	for stride := range 4 {
		writePlayers(t, e, "new", listEvery(30+10*stride)...)
		makeCheckpoint(t, e)
	}
	evictAllRows(t, e)
	require.GreaterOrEqual(t, e.getSublevelCount(), int64(4))
	requireValue(t, e, "new", listEvery(30)...)

	// The filters are loaded in the background.
	player := txn.PrefixRange([]byte("player/00001501/"))
	waitUntil(t, func() bool {
		var stored storedReader
		var w rowcache.Window
		readCount := e.tableReads.count.Load()
		stored.openForMiss(e, rowKeyspace)
		defer stored.close()
		err := stored.readWindow(&w, player.Start, player.End, false, maxSiblingRows, maxSiblingBytes)
		return err == nil && w.GetRowCount() == len(listPlayerKeys(0)) && stored.iterator == nil &&
			e.tableReads.count.Load() == readCount+1
	})
}

func TestAbsentKeysOfLargeGroupAreAnsweredFromMemory(t *testing.T) {
	const keyCount = 2000
	e, random := openEngine(t, Options{}), rand.New(rand.NewPCG(1, 0))
	generateKey := func() []byte { return fmt.Appendf(nil, "trade/%016x", random.Uint64()) }
	var writes []store.Write
	for range 3 * keyCount {
		if writes = append(writes, makePut(generateKey(), []byte("id"))); len(writes)%keyCount == 0 {
			applyWrites(t, e, writes[len(writes)-keyCount:]...)
			makeCheckpoint(t, e)
		}
	}
	evictAllRows(t, e)
	isInMemory := func(key []byte) bool {
		return !store.IsCacheMiss(e.Read(&pb.ReadRequest{Keys: [][]byte{key}, IsMemoryOnly: true}))
	}
	// The filter of the last level is loaded after the first reads.
	for !isInMemory(generateKey()) {
		version, _ := readKey(t, e, generateKey(), nil)
		require.Zero(t, version)
	}
	takeLoadedRanges(e)
	missCount, usedBytes := 0, e.cache.GetUsedBytes()
	for range keyCount {
		if !isInMemory(generateKey()) {
			missCount++
		}
	}
	require.Less(t, missCount, keyCount/50)
	require.Equal(t, usedBytes, e.cache.GetUsedBytes())

	// A key that exists does not make the others of its request misses.
	request := &pb.ReadRequest{Keys: [][]byte{writes[0].Key}}
	for range 200 {
		request.Keys = append(request.Keys, generateKey())
	}
	require.NoError(t, getReadError(e, request))
	require.Less(t, len(takeLoadedRanges(e)), 20)
	for _, write := range writes {
		_, value := readKey(t, e, write.Key, nil)
		require.Equal(t, "id", string(value))
	}
}

func TestPagedScanOfColdRowsCachesOnlyRepeatedPages(t *testing.T) {
	for _, isReverse := range []bool{false, true} {
		e, rowCount := openColdEngine(t, Options{}), 0
		firstPage := &pb.ScanRange{Start: []byte("player/"), End: []byte("player0"), Limit: 100, Reverse: isReverse}
		for page := firstPage.CloneVT(); ; {
			result := e.Read(&pb.ReadRequest{Scan: page})
			require.Nil(t, result.Error)
			if rowCount += len(result.Rows); !result.More {
				break
			} else if last := result.Rows[len(result.Rows)-1].Key; isReverse {
				page.End = last
			} else {
				page.Start = rowcache.GetSuccessor(last)
			}
		}
		require.Equal(t, testPlayerCount*len(listPlayerKeys(0)), rowCount)
		// Only the last pages have reached the end of the range.
		require.LessOrEqual(t, len(listCachedPlayers(e))*len(listPlayerKeys(0)), maxCachedScanRows)

		for range 2 {
			require.NoError(t, getReadError(e, &pb.ReadRequest{Scan: firstPage}))
		}
		require.NoError(t, getReadError(e, &pb.ReadRequest{Scan: firstPage, IsMemoryOnly: true}))
	}
}

func TestLoadsAreNotSharedWhileFullCacheRarelyHits(t *testing.T) {
	e := openColdEngine(t, Options{MemoryBytes: 1 << 20})
	countSharedRanges := func(player int) int {
		e.rows.NewSweeper().Purge(t.Context(), rowcache.EvictAll, 0)
		for other := 0; !e.isUsageAbove(fullCachePercent); other++ {
			requireValue(t, e, "old", other)
		}
		takeLoadedRanges(e)
		requireValue(t, e, "old", player)
		return len(takeLoadedRanges(e))
	}
	require.Equal(t, 1, countSharedRanges(testPlayerCount-1))
	e.recordReads(reuseSampleCount/10, reuseSampleCount)
	require.Zero(t, countSharedRanges(testPlayerCount-1))
	e.recordReads(reuseSampleCount, reuseSampleCount)
	require.Equal(t, 1, countSharedRanges(testPlayerCount-1))
}

// prefetchRecorder counts the reads of files that no prefetch has announced.
type prefetchRecorder struct {
	vfs.FS
	prefetched       sync.Map
	unannouncedCount atomic.Int64
}

type prefetchRecordingFile struct {
	vfs.File
	recorder *prefetchRecorder
}

func (r *prefetchRecorder) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := r.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return prefetchRecordingFile{file, r}, nil
}

func (f prefetchRecordingFile) Prefetch(offset, length int64) error {
	f.recorder.prefetched.Store([2]int64{offset, length}, nil)
	return nil
}

func (f prefetchRecordingFile) ReadAt(data []byte, offset int64) (int, error) {
	if _, isPrefetched := f.recorder.prefetched.Load([2]int64{offset, int64(len(data))}); !isPrefetched {
		f.recorder.unannouncedCount.Add(1)
	}
	return f.File.ReadAt(data, offset)
}

func TestReadOfManyColdPlayersPrefetchesTheirBlocks(t *testing.T) {
	recorder := &prefetchRecorder{FS: vfs.NewMem()}
	e, request, players := openColdEngine(t, Options{FS: recorder}), &pb.ReadRequest{}, listEvery(testPlayerCount/40)
	for index, player := range players {
		request.Keys = append(request.Keys, listPlayerKeys(player)[:1+index%3]...)
	}
	// The block indexes are loaded in the background. Of each maxPrefetchedLoads, the first is read at once.
	waitUntil(t, func() bool {
		e.rows.NewSweeper().Purge(t.Context(), rowcache.EvictAll, 0)
		recorder.prefetched.Clear()
		recorder.unannouncedCount.Store(0)
		readCount := e.tableReads.count.Load()
		return getReadError(e, request) == nil && e.tableReads.count.Load()-readCount == int64(len(players)) &&
			recorder.unannouncedCount.Load() == 2
	})
}
