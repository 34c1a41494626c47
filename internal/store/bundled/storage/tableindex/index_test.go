package tableindex

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/txn"
)

var testPolicy = FilterPolicy{Keyspace: 'r', BitsPerElement: 16}

// testDatabase compacts only on request, and counts the reads of its index.
type testDatabase struct {
	t         *testing.T
	db        *pebble.DB
	options   *pebble.Options
	index     *Index
	readCount atomic.Int64
}

type silentLogger struct{ pebble.Logger }

func (silentLogger) Infof(string, ...any) {}

func openDatabase(t *testing.T, blockBytes int, indexOptions Options) *testDatabase {
	d := &testDatabase{t: t, options: &pebble.Options{
		FS: vfs.NewMem(), FormatMajorVersion: pebble.FormatColumnarBlocks, DisableWAL: true,
		DisableAutomaticCompactions: true, L0StopWritesThreshold: 1000, Logger: silentLogger{pebble.DefaultLogger},
	}}
	d.options.Experimental.EnableColumnarBlocks = func() bool { return false }
	for level := range d.options.Levels {
		d.options.Levels[level] = pebble.LevelOptions{BlockSize: blockBytes, FilterPolicy: testPolicy}
		d.options.TargetFileSizes[level] = int64(16 * blockBytes)
	}
	d.options.EnsureDefaults()
	var err error
	d.db, err = pebble.Open("db", d.options)
	require.NoError(t, err)
	indexOptions.Keyspace = 'r'
	indexOptions.GetPath = func(table *pebble.SSTableInfo) string {
		return d.options.FS.PathJoin("db", table.BackingSSTNum.String()+".sst")
	}
	indexOptions.FS = errorfs.Wrap(d.options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			d.readCount.Add(1)
		}
		return nil
	}))
	d.index = New(indexOptions)
	t.Cleanup(func() {
		d.index.Close()
		require.Zero(t, d.index.GetUsedBytes())
		require.Zero(t, d.index.openFileCount.Load())
		require.NoError(t, d.db.Close())
	})
	return d
}

func (d *testDatabase) ingestTable(options sstable.WriterOptions, write func(*sstable.Writer)) {
	file, err := d.options.FS.Create("staged.sst", vfs.WriteCategoryUnspecified)
	require.NoError(d.t, err)
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	write(writer)
	require.NoError(d.t, writer.Close())
	require.NoError(d.t, d.db.Ingest(d.t.Context(), []string{"staged.sst"}))
}

func (d *testDatabase) getWriterOptions() sstable.WriterOptions {
	return d.options.MakeWriterOptions(0, d.db.TableFormat())
}

// ingestKeys gives each of keys a value of 100 bytes.
func (d *testDatabase) ingestKeys(options sstable.WriterOptions, keys []string) {
	d.ingestTable(options, func(writer *sstable.Writer) {
		for _, key := range slices.Sorted(slices.Values(keys)) {
			require.NoError(d.t, writer.Set([]byte(key), make([]byte, 100)))
		}
	})
}

// loadView returns a view of the current state, after the loader has finished.
func (d *testDatabase) loadView() View {
	snapshot := d.index.NewSnapshot(d.db)
	defer snapshot.Close()
	d.runLoader()
	return snapshot.GetView()
}

func (d *testDatabase) runLoader() {
	for len(d.index.loadSignal) > 0 {
		<-d.index.loadSignal
		d.index.loadTables(d.t.Context())
	}
}

func scanView(view View, start, end []byte) (rows []string, actualEnd []byte, err error) {
	actualEnd, err = view.Scan(start, end, func(key, value []byte) bool {
		rows = append(rows, fmt.Sprintf("%s=%s", key, value))
		return true
	})
	return rows, actualEnd, err
}

func scanSnapshot(t *testing.T, snapshot *Snapshot, start, end []byte) (rows []string) {
	iterator, err := snapshot.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	require.NoError(t, err)
	for iterator.First(); iterator.Valid(); iterator.Next() {
		rows = append(rows, fmt.Sprintf("%s=%s", iterator.Key(), iterator.Value()))
	}
	require.NoError(t, iterator.Close())
	return rows
}

// generateKey returns keys of large and small groups, with subgroups, and with more than maxPrefixCount separators.
func generateKey(random *rand.Rand) []byte {
	formats := []string{"r%[2]d", "ra/%[2]d", "ra/%[1]d/", "ra/%d/%d", "rb:%[2]d:%[1]d", "rc///////%d/%d/", "rhot/%[1]d"}
	return fmt.Appendf(nil, formats[random.IntN(len(formats))], random.IntN(3), random.IntN(60))
}

func generateRange(random *rand.Rand) (start, end []byte) {
	start, end = generateKey(random), generateKey(random)
	switch order := bytes.Compare(start, end); {
	case order == 0 || random.IntN(3) == 0:
		return start, rowcache.GetSuccessor(start)
	case random.IntN(3) > 0:
		start = start[:1+random.IntN(len(start))]
		return start, txn.PrefixRange(start).End
	case order > 0:
		return end, start
	}
	return start, end
}

func (d *testDatabase) ingestRandomTable(random *rand.Rand) {
	keys := make([][]byte, 1+random.IntN(1<<random.IntN(11)))
	for index := range keys {
		keys[index] = generateKey(random)
	}
	slices.SortFunc(keys, bytes.Compare)
	d.ingestTable(d.getWriterOptions(), func(writer *sstable.Writer) {
		if random.IntN(3) == 0 {
			require.NoError(d.t, writer.DeleteRange(generateRange(random)))
			if random.IntN(4) == 0 {
				return
			}
		}
		for _, key := range slices.CompactFunc(keys, bytes.Equal) {
			if random.IntN(8) == 0 {
				require.NoError(d.t, writer.Delete(key))
			} else {
				require.NoError(d.t, writer.Set(key, fmt.Appendf(nil, "%0*d", random.IntN(30), random.IntN(1000))))
			}
		}
	})
}

// TestReadsEqualThoseOfPebble keeps snapshots open across ingestions, compactions and excisions.
func TestReadsEqualThoseOfPebble(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			d := openDatabase(t, 1<<(seed%10), Options{MemoryBytes: 4096 << (seed % 3 * 4), MaxOpenFiles: int(seed)})
			var snapshots []*Snapshot
			readCount, answerCount := 0, 0
			for range 100 {
				start, end := generateRange(random)
				switch choice := random.IntN(12); {
				case choice < 3:
					require.NoError(t, d.db.Compact(t.Context(), start, end, false))
				case choice == 3:
					require.NoError(t, d.db.Excise(t.Context(), pebble.KeyRange{Start: start, End: end}))
				default:
					d.ingestRandomTable(random)
				}
				if snapshots = append(snapshots, d.index.NewSnapshot(d.db)); len(snapshots) > int(seed%4+1)*3 {
					index := random.IntN(len(snapshots))
					require.NoError(t, snapshots[index].Close())
					snapshots = slices.Delete(snapshots, index, index+1)
				}
				if random.IntN(3) > 0 {
					d.runLoader()
				}
				for range 40 {
					if readCount++; checkRandomRead(t, random, snapshots[random.IntN(len(snapshots))]) {
						answerCount++
					}
				}
			}
			for _, snapshot := range snapshots {
				require.NoError(t, snapshot.Close())
			}
			require.Greater(t, answerCount, readCount/2)
		})
	}
}

// checkRandomRead reports whether the index has answered the read.
func checkRandomRead(t *testing.T, random *rand.Rand, snapshot *Snapshot) bool {
	start, end := generateRange(random)
	view := snapshot.GetView()
	if view.IsAbsent(start) {
		require.Empty(t, scanSnapshot(t, snapshot, start, rowcache.GetSuccessor(start)))
	}
	actual, actualEnd, err := scanView(view, start, end)
	if err != nil {
		require.ErrorIs(t, err, errUnsupported)
		return false
	}
	require.True(t, rowcache.IsBelow(start, actualEnd) && !rowcache.IsBelow(end, actualEnd))
	require.Equal(t, scanSnapshot(t, snapshot, start, actualEnd), actual, "from %q to %q", start, actualEnd)
	return true
}

func listPlayerKeys(first, end, stride int) (keys []string) {
	for player := first; player < end; player += stride {
		for item := range 10 {
			keys = append(keys, fmt.Sprintf("rplayer/%06d/item/%d", player, item))
		}
	}
	return keys
}

// countPlayerReads returns the file reads of the scans of the odd players below playerCount.
func (d *testDatabase) countPlayerReads(view View, playerCount int) int {
	d.readCount.Store(0)
	for player := 1; player < playerCount; player += 2 {
		keyRange := txn.PrefixRange(fmt.Appendf(nil, "rplayer/%06d/", player))
		rows, _, err := scanView(view, keyRange.Start, keyRange.End)
		require.NoError(d.t, err)
		require.Len(d.t, rows, 10)
	}
	return int(d.readCount.Load())
}

func TestPlayerTakesOneReadBelowManyRuns(t *testing.T) {
	const playerCount = 4000
	d := openDatabase(t, 8<<10, Options{MemoryBytes: 1 << 20, MaxOpenFiles: 100})
	d.ingestKeys(d.getWriterOptions(), listPlayerKeys(0, playerCount, 1))
	for run := range 10 {
		d.ingestKeys(d.getWriterOptions(), listPlayerKeys(2*run, playerCount, 4))
	}
	view := d.loadView()
	require.Len(t, *view.runs, 11)
	require.InDelta(t, playerCount/2, d.countPlayerReads(view, playerCount), playerCount/2*0.03)
}

func TestRandomAbsentKeysTakeNoRead(t *testing.T) {
	const keyCount = 5000
	d, random := openDatabase(t, 8<<10, Options{MemoryBytes: 1 << 20}), rand.New(rand.NewPCG(1, 0))
	generateKeys := func() (keys []string) {
		for range keyCount {
			keys = append(keys, fmt.Sprintf("rtrade/%016x", random.Uint64()))
		}
		return keys
	}
	for range 5 {
		d.ingestKeys(d.getWriterOptions(), generateKeys())
	}
	view, undecidedCount := d.loadView(), 0
	d.readCount.Store(0)
	for _, key := range generateKeys() {
		if !view.IsAbsent([]byte(key)) {
			undecidedCount++
		}
		rows, _, err := scanView(view, []byte(key), []byte(key+"\x00"))
		require.NoError(t, err)
		require.Empty(t, rows)
		// The filter of the last level is loaded only after reads in vain.
		d.runLoader()
	}
	require.Less(t, undecidedCount, keyCount/100)
	require.Less(t, d.readCount.Load(), int64(keyCount/100))
}

func TestMemoryStaysWithinItsLimit(t *testing.T) {
	const playerCount, memoryBytes = 4000, 40 << 10
	d := openDatabase(t, 4<<10, Options{MemoryBytes: memoryBytes})
	for range 6 {
		d.ingestKeys(d.getWriterOptions(), listPlayerKeys(0, playerCount, 1))
	}
	d.countPlayerReads(d.loadView(), playerCount)
	// The top-level indexes are kept regardless.
	require.InDelta(t, memoryBytes, d.index.GetUsedBytes(), memoryBytes/4)
}

// version5Collector writes the filter of a release of protocol 5, for keys that have one prefix of interest.
type version5Collector struct {
	pebble.BlockPropertyCollector
	writer pebble.FilterWriter
}

func (version5Collector) Name() string                                 { return version5FilterProperty }
func (version5Collector) AddPrevDataBlockToIndexBlock()                {}
func (version5Collector) FinishDataBlock(data []byte) ([]byte, error)  { return data, nil }
func (version5Collector) FinishIndexBlock(data []byte) ([]byte, error) { return data, nil }

func (c version5Collector) AddPointKey(key sstable.InternalKey, _ []byte) error {
	c.writer.AddKey(key.UserKey[:len("rplayer/000000/")])
	return nil
}

func (c version5Collector) FinishTable(data []byte) ([]byte, error) {
	return append(data, c.writer.Finish(nil)...), nil
}

func TestFilterOfVersion5IsUsed(t *testing.T) {
	const playerCount = 1000
	d := openDatabase(t, 8<<10, Options{MemoryBytes: 1 << 20})
	options := d.getWriterOptions()
	options.FilterPolicy = bloom.FilterPolicy(10)
	options.BlockPropertyCollectors = []func() pebble.BlockPropertyCollector{func() pebble.BlockPropertyCollector {
		return version5Collector{writer: bloom.FilterPolicy(10).NewWriter(pebble.TableFilter)}
	}}
	d.ingestKeys(options, listPlayerKeys(0, playerCount, 1))
	d.ingestKeys(options, listPlayerKeys(0, playerCount, 2))
	require.InDelta(t, playerCount/2, d.countPlayerReads(d.loadView(), playerCount), playerCount/2*0.05)
}

// TestDamageGivesNoWrongAnswer flips one bit in each byte of a table in turn.
func TestDamageGivesNoWrongAnswer(t *testing.T) {
	d := openDatabase(t, 256, Options{MemoryBytes: 1 << 20})
	d.ingestKeys(d.getWriterOptions(), listPlayerKeys(0, 3, 1))
	d.ingestTable(d.getWriterOptions(), func(writer *sstable.Writer) {
		require.NoError(t, writer.DeleteRange([]byte("rplayer/000001/item/3"), []byte("rplayer/000001/item/5")))
		for _, key := range listPlayerKeys(0, 40, 2) {
			require.NoError(t, writer.Set([]byte(key), []byte("new")))
		}
	})
	view, start, end := d.loadView(), []byte("rplayer/"), []byte("rplayer0")
	expected, _, err := scanView(view, start, end)
	require.NoError(t, err)
	file, err := d.options.FS.OpenReadWrite((*view.runs)[0][0].file.path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	info, err := file.Stat()
	require.NoError(t, err)
	flipBit := func(offset int64) {
		content := make([]byte, 1)
		_, err := file.ReadAt(content, offset)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte{content[0] ^ 1<<(offset%8)}, offset)
		require.NoError(t, err)
	}
	failureCount := 0
	for offset := range info.Size() {
		flipBit(offset)
		d.index.Close()
		d.index = New(d.index.options)
		if actual, _, err := scanView(d.loadView(), start, end); err != nil {
			failureCount++
		} else {
			require.Equal(t, expected, actual, "offset %d", offset)
		}
		flipBit(offset)
	}
	require.Greater(t, failureCount, int(info.Size()/2))
}

func TestPrefixIsCommonToTheWholeRange(t *testing.T) {
	for bounds, expected := range map[[2]string]string{
		{"a/b/", "a/b0"}: "a/b/", {"a/b/c", "a/b/d"}: "a/b/", {"a/b/", "a/b0x"}: "a/", {"a/b/", "a/b1"}: "a/",
		{"a:b", "a;"}: "a:", {"a/", "b"}: "", {"ab", "ac"}: "", {"a/b/", "a0"}: "a/",
		{"//////////a", "//////////b"}: "////////",
	} {
		require.Equal(t, expected, string(FindPrefix([]byte(bounds[0]), []byte(bounds[1]))), "%q", bounds)
	}
}
