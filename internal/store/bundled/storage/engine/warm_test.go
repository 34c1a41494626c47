package engine

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/txn"
)

const testPlayerCount = 3000

func listPlayerKeys(player int) (keys [][]byte) {
	for item := range 4 {
		keys = append(keys, fmt.Appendf(nil, "player/%08d/item/%d", player, item))
	}
	return keys
}

func writePlayers(t *testing.T, e *Engine, value string, players ...int) {
	var writes []store.Write
	for _, player := range players {
		for _, key := range listPlayerKeys(player) {
			writes = append(writes, makePut(key, bytes.Repeat([]byte(value), 30)))
		}
	}
	applyWrites(t, e, writes...)
}

// listEvery returns every stride-th player.
func listEvery(stride int) (players []int) {
	for player := 0; player < testPlayerCount; player += stride {
		players = append(players, player)
	}
	return players
}

// openColdEngine returns an engine that has all players on disk, and none in memory.
func openColdEngine(t *testing.T, options Options) *Engine {
	e := openEngine(t, options)
	writePlayers(t, e, "old", listEvery(1)...)
	evictAllRows(t, e)
	return e
}

func requireValue(t *testing.T, e *Engine, expected string, players ...int) {
	t.Helper()
	for _, player := range players {
		result := e.Read(&pb.ReadRequest{Keys: listPlayerKeys(player)})
		require.Nil(t, result.Error)
		for reader := txn.NewReader(result.Values); reader.Len() > 0; {
			_, value := store.ReadValue(&reader)
			require.Equal(t, bytes.Repeat([]byte(expected), 30), value, "player %d", player)
		}
	}
}

func listCachedPlayers(e *Engine) []int {
	return slices.DeleteFunc(listEvery(1), func(player int) bool {
		return store.IsCacheMiss(e.Read(&pb.ReadRequest{Keys: listPlayerKeys(player), IsMemoryOnly: true}))
	})
}

func restartEngine(t *testing.T, e *Engine) *Engine {
	e = reopenEngine(t, e)
	waitUntil(t, func() bool { return !e.IsWarming() })
	return e
}

func TestRestartLoadsExactlyTheCachedRanges(t *testing.T) {
	e := openColdEngine(t, Options{})
	requireValue(t, e, "old", listEvery(7)...)
	e.SaveCacheList()
	require.Equal(t, listEvery(7), listCachedPlayers(restartEngine(t, e)))
}

func TestOldCacheListLoadsCurrentRows(t *testing.T) {
	e := openColdEngine(t, Options{})
	requireValue(t, e, "old", listEvery(7)...)
	e.SaveCacheList()
	writePlayers(t, e, "new", listEvery(1)...)
	e = restartEngine(t, e)
	require.Equal(t, listEvery(7), listCachedPlayers(e))
	requireValue(t, e, "new", listEvery(1)...)
}

func TestDamagedCacheListCostsNoRows(t *testing.T) {
	e := openColdEngine(t, Options{})
	requireValue(t, e, "old", listEvery(7)...)
	e.SaveCacheList()
	fs, path := e.options.FS, e.getCacheListPath()
	file, err := fs.Open(path)
	require.NoError(t, err)
	intact, err := io.ReadAll(file)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	flipped := bytes.Clone(intact)
	flipped[len(flipped)/2] ^= 1
	for _, content := range [][]byte{nil, intact[:len(intact)/2], flipped, []byte("text")} {
		file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(content)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		e = restartEngine(t, e)
		requireValue(t, e, "old", listEvery(1)...)
	}
}

func TestPageOfAnotherEngineLoadsOwnRows(t *testing.T) {
	source, target := openColdEngine(t, Options{}), openColdEngine(t, Options{})
	writePlayers(t, target, "own", listEvery(1)...)
	evictAllRows(t, target)
	requireValue(t, source, "old", listEvery(7)...)
	page, nextStart, err := source.ReadCachePage(txn.Range{End: listPlayerKeys(700)[0]})
	require.NoError(t, err)
	require.Nil(t, nextStart)
	require.NoError(t, target.LoadCachePage(t.Context(), page))
	require.Equal(t, listEvery(7)[:100], listCachedPlayers(target))
	requireValue(t, target, "own", listEvery(1)...)
}

func FuzzCachePage(f *testing.F) {
	var writer cachePageWriter
	writer.addRange(&rowcache.CachedRange{Start: []byte("a/1"), End: []byte("a/2"), RowCount: 3, IsAccessed: true})
	writer.addRange(&rowcache.CachedRange{Start: []byte("b"), End: rowcache.MaxKey})
	f.Add(writer.page)
	f.Fuzz(func(t *testing.T, page []byte) {
		_ = visitCachePage(page, func(cached *rowcache.CachedRange) error {
			require.LessOrEqual(t, len(cached.Start), rowcache.MaxBoundBytes)
			return nil
		})
	})
}

func TestEvictionKeepsPlayerWithOneUsedRow(t *testing.T) {
	e := openColdEngine(t, Options{})
	requireValue(t, e, "old", listEvery(5)...)
	e.rows.NewSweeper().Purge(t.Context(), rowcache.EvictUnaccessed, 0)
	for _, player := range listEvery(10) {
		readKey(t, e, listPlayerKeys(player)[1], nil)
	}
	e.rows.NewSweeper().Purge(t.Context(), rowcache.EvictUnaccessed, 0)
	require.Equal(t, listEvery(10), listCachedPlayers(e))
}

func takeLoadedRanges(e *Engine) (ranges []txn.Range) {
	for range len(e.loadedRanges) {
		ranges = append(ranges, <-e.loadedRanges)
	}
	return ranges
}

func shareLoadedRanges(t *testing.T, e *Engine) *clusterpb.SharedRanges {
	shared, err := e.ReadCachedRanges(takeLoadedRanges(e))
	require.NoError(t, err)
	return shared
}

func isAlwaysExact(txn.Range) bool { return true }

func TestSharedRowsAreCachedOnlyBetweenBaseAndLatestSnapshot(t *testing.T) {
	source, target := openColdEngine(t, Options{}), openColdEngine(t, Options{})
	requireValue(t, source, "old", 1, 2)
	early := shareLoadedRanges(t, source)
	writePlayers(t, source, "new", 1, 3)
	evictAllRows(t, source)
	requireValue(t, source, "new", 3)
	require.NoError(t, target.CacheSharedRanges(shareLoadedRanges(t, source), isAlwaysExact))
	require.NoError(t, target.CacheSharedRanges(early, func(txn.Range) bool { return false }))
	require.Empty(t, listCachedPlayers(target))

	writePlayers(t, target, "new", 1, 3)
	require.NoError(t, target.CacheSharedRanges(early, isAlwaysExact))
	require.Equal(t, []int{1, 2, 3}, listCachedPlayers(target))
	requireValue(t, target, "new", 1)

	evictAllRows(t, target)
	require.NoError(t, target.CacheSharedRanges(early, isAlwaysExact))
	requireValue(t, target, "new", 1)
}

func TestSingleKeysAreShared(t *testing.T) {
	source, target := openColdEngine(t, Options{}), openColdEngine(t, Options{})
	keys := [][]byte{listPlayerKeys(1)[0], []byte("player/absent")}
	expected := source.Read(&pb.ReadRequest{Keys: keys})
	require.NoError(t, target.CacheSharedRanges(shareLoadedRanges(t, source), isAlwaysExact))
	require.Equal(t, expected, target.Read(&pb.ReadRequest{Keys: keys, IsMemoryOnly: true}))
}

func TestMalformedSharedRangesAreRefused(t *testing.T) {
	e := openColdEngine(t, Options{})
	makeRow := func(key string) *pb.Row { return &pb.Row{Key: []byte(key), Version: 1} }
	for name, malformed := range map[string]*clusterpb.SharedRange{
		"order":   {Rows: []*pb.Row{makeRow("b"), makeRow("a")}},
		"outside": {End: []byte("a"), Rows: []*pb.Row{makeRow("a")}},
		"version": {Rows: []*pb.Row{{Key: []byte("a")}}},
		"bound":   {Start: make([]byte, rowcache.PageBytes)},
	} {
		shared := &clusterpb.SharedRanges{Sequence: 1, Ranges: []*clusterpb.SharedRange{malformed}}
		require.ErrorIs(t, e.CacheSharedRanges(shared, isAlwaysExact), txn.ErrMalformed, name)
	}
}

// TestCopiesThatShareRowsMatchModel delays and reorders the shared ranges of two engines that apply, make checkpoints
// and evict at their own pace.
func TestCopiesThatShareRowsMatchModel(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			m := newModel(random, 150)
			var copies [2]*simulation
			for index := range copies {
				options := Options{MemoryBytes: 64 << 20}
				copies[index] = &simulation{t: t, model: m, engine: openEngine(t, options)}
			}
			var inFlight []*clusterpb.SharedRanges
			for range 1500 {
				s := copies[random.IntN(len(copies))]
				switch choice := random.IntN(40); {
				case choice == 0:
					evictAllRows(t, s.engine)
				case choice < 8:
					next := s.engine.GetApplied().Sequence + 1
					if next == uint64(len(m.batches)) {
						m.appendRandomBatch(random)
					}
					require.NoError(t, s.engine.Apply(t.Context(), m.batches[next], nil))
				case choice < 14:
					inFlight = append(inFlight[max(len(inFlight)-20, 0):], shareLoadedRanges(t, s.engine))
				case choice < 28 && len(inFlight) > 0:
					require.NoError(t, s.engine.CacheSharedRanges(inFlight[random.IntN(len(inFlight))], isAlwaysExact))
				default:
					require.NoError(t, s.checkRandomRead(random))
				}
			}
		})
	}
}

func TestConcurrentMissesOfOnePlayerShareOneLoad(t *testing.T) {
	e := openColdEngine(t, Options{})
	finishLoad := e.loads.startOrWait([]byte("player/00000005/item/"))
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() { requireValue(t, e, "old", 5) })
	}
	require.Never(t, func() bool { return len(e.loadedRanges) > 0 }, 100*time.Millisecond, 10*time.Millisecond)
	require.NoError(t, getReadError(e, &pb.ReadRequest{Scan: &pb.ScanRange{
		Start: []byte("player/00000005/"), End: []byte("player/000000050"), Limit: 10,
	}}))
	finishLoad()
	readers.Wait()
	require.Len(t, takeLoadedRanges(e), 1)
}

func TestRowsInUseAreListedApartFromBulkLoad(t *testing.T) {
	source, target := openEngine(t, Options{}), openColdEngine(t, Options{})
	writePlayers(t, source, "old", listEvery(1)...)
	requireValue(t, source, "old", listEvery(500)...)
	page, _, err := source.ReadCachePage(txn.Range{})
	require.NoError(t, err)
	require.NoError(t, target.LoadCachePage(t.Context(), page))
	cached := listCachedPlayers(target)
	require.Subset(t, cached, listEvery(500))
	require.Less(t, len(cached), testPlayerCount/20)
}
