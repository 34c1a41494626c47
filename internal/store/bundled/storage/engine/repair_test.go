package engine

import (
	"bytes"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
)

const unlimitedRate = 1 << 40

// storedContent is a closed engine with tables in several levels, and what it must contain.
type storedContent struct {
	// disk has no parity files, so a repair drops what is damaged.
	disk, diskWithParity *vfs.MemFS
	position             Position
	rows, outcomes       map[string][]byte
	// paths are the table files by descending size.
	paths []string
}

func newStoredContent(t *testing.T) *storedContent {
	const keyCount = 4000
	c := &storedContent{disk: vfs.NewCrashableMem(), rows: map[string][]byte{}, outcomes: map[string][]byte{}}
	e, source := openEngine(t, Options{FS: c.disk}), rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	for round, writeCount := range []int{2 * keyCount, 400, 400, 400} {
		first := random.IntN(keyCount)
		writes := []store.Write{{Kind: txn.MutationDeleteRange, Key: makeKey(first), Value: makeKey(first + 20)}}
		for index := range 20 {
			delete(c.rows, string(makeKey(first+index)))
		}
		var outcomes []txn.Record
		for index := range writeCount {
			write := makePut(makeKey(random.IntN(keyCount)), make([]byte, 100))
			_, _ = source.Read(write.Value)
			c.rows[string(write.Key)] = write.Value
			if index%5 == 0 {
				write = store.Write{Kind: txn.MutationDelete, Key: write.Key}
				delete(c.rows, string(write.Key))
				id := txn.ID{1, 0, 0, 0, byte(round), byte(index >> 8), byte(index)}
				record := txn.AppendRecord(nil, id, txn.Hash{byte(index)}, txn.StatusAborted, 0, 0, nil)
				c.outcomes[string(id[:])], outcomes = record, append(outcomes, record)
			}
			writes = append(writes, write)
		}
		changes := makeNextBatch(e, writes...)
		changes.Outcomes = outcomes
		require.NoError(t, e.Apply(t.Context(), changes, nil))
		makeCheckpoint(t, e)
	}
	tables, err := e.listTables()
	require.NoError(t, err)
	c.position = e.GetDurable()
	c.paths = slices.SortedFunc(
		maps.Keys(tables),
		func(a, b string) int { return int(tables[b].size - tables[a].size) },
	)
	require.NoError(t, e.Close())
	c.diskWithParity = c.disk.CrashClone(vfs.CrashCloneCfg{})
	removeParityFiles(t, c.disk)
	return c
}

// repairUntilIntact scrubs and repairs disk until it has no damage.
func repairUntilIntact(t *testing.T, disk vfs.FS) (_ *Engine, total Loss, _ error) {
	const maxRepairs = 4
	options := Options{Dir: "storage", FS: disk, Logger: discardLogger}
	for range maxRepairs {
		e, damage := Open(options)
		if damage == nil {
			damage = e.Scrub(t.Context(), unlimitedRate)
			if damage == nil {
				t.Cleanup(func() { require.NoError(t, e.Close()) })
				return e, total, nil
			}
			require.NoError(t, e.Close())
		}
		require.ErrorIs(t, damage, ErrCorrupt)
		losses := map[byte]Loss{}
		if err := Repair(t.Context(), options, damage, func(metadata []byte, loss Loss) ([]byte, error) {
			losses[byte(len(metadata))] = loss
			return append(slices.Clip(metadata), 1), nil
		}); err != nil {
			return nil, total, err
		}
		for _, loss := range losses {
			total = Loss{Rows: append(total.Rows, loss.Rows...), Outcomes: append(total.Outcomes, loss.Outcomes...)}
		}
	}
	require.FailNow(t, "the damage remains", "after %d repairs", maxRepairs)
	return nil, total, nil
}

// checkOutside requires that actual equals expected outside lost, and is empty within. It returns the
// number of expected keys that are lost.
func checkOutside(t *testing.T, expected, actual map[string][]byte, lost []txn.Range) int {
	remaining := maps.Clone(expected)
	maps.DeleteFunc(remaining, func(key string, _ []byte) bool {
		return slices.ContainsFunc(lost, func(keyRange txn.Range) bool { return keyRange.Contains([]byte(key)) })
	})
	for key, value := range actual {
		require.True(t, bytes.Equal(remaining[key], value), "%q is %.4x, expected %.4x; lost ranges are %q",
			key, value, remaining[key], lost)
	}
	require.Equal(t, len(remaining), len(actual), "lost ranges are %q", lost)
	return len(expected) - len(remaining)
}

// checkRepaired returns the number of rows and outcomes that are lost.
func (c *storedContent) checkRepaired(t *testing.T, e *Engine, loss Loss) int {
	require.Equal(t, c.position.Sequence, e.GetApplied().Sequence)
	rowPage, err := e.ReadRowPage(txn.Range{}, 1<<30)
	require.NoError(t, err)
	outcomePage, err := e.ReadOutcomePage(txn.ID{}, 1<<30)
	require.NoError(t, err)
	rows, outcomes := map[string][]byte{}, map[string][]byte{}
	for _, row := range rowPage.Rows {
		rows[string(row.Key)] = row.Value
	}
	for _, record := range outcomePage.Outcomes {
		outcomes[string(record[:idBytes])] = record
	}
	return checkOutside(t, c.rows, rows, loss.Rows) + checkOutside(t, c.outcomes, outcomes, loss.Outcomes)
}

func TestRepairLosesOnlyTheKeysAroundDamagedBlocks(t *testing.T) {
	// A block has about 70 rows, and the block before a damaged one can be lost too.
	const maxRowsPerBlock = 160
	c := newStoredContent(t)
	for _, percent := range []int{0, 10, 90} {
		rewriteFile(t, c.disk, c.paths[0], flipByte(percent))
	}
	e, loss, err := repairUntilIntact(t, c.disk)
	require.NoError(t, err)
	require.Len(t, loss.Rows, 3)
	require.LessOrEqual(t, c.checkRepaired(t, e, loss), 3*maxRowsPerBlock)
	require.Equal(t, []byte{1}, e.GetApplied().Metadata)
}

// TestRepairReportsEveryKeyThatItLoses damages up to three random files in random ways.
func TestRepairReportsEveryKeyThatItLoses(t *testing.T) {
	const trialCount = 60
	c, random, repairedCount := newStoredContent(t), rand.New(rand.NewPCG(1, 2)), 0
	for range trialCount {
		disk := c.disk.CrashClone(vfs.CrashCloneCfg{})
		for _, index := range random.Perm(len(c.paths))[:1+random.IntN(3)] {
			damages := []func([]byte) []byte{
				flipByte(random.IntN(101)), flipByte(random.IntN(101)), flipByte(95 + random.IntN(6)),
				func([]byte) []byte { return nil },
				func(content []byte) []byte { return content[:len(content)/2] },
				func(content []byte) []byte { clear(content[len(content)/4 : len(content)/2]); return content },
			}
			rewriteFile(t, disk, c.paths[index], damages[random.IntN(len(damages))])
		}
		e, loss, err := repairUntilIntact(t, disk)
		if err != nil {
			// The position is lost.
			require.ErrorIs(t, err, ErrCorrupt)
			continue
		}
		c.checkRepaired(t, e, loss)
		repairedCount++
	}
	require.Greater(t, repairedCount, trialCount*2/3)
}

func TestRepairIsAtomicAtEveryFileOperation(t *testing.T) {
	c := newStoredContent(t)
	rewriteFile(t, c.disk, c.paths[0], flipByte(50))
	c.disk = c.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 2))})
	clones := make(chan *vfs.MemFS, 1000)
	recording := errorfs.Wrap(c.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileWrite {
			clones <- c.disk.CrashClone(vfs.CrashCloneCfg{})
		}
		return nil
	}))
	var loss Loss
	options := Options{Dir: "storage", FS: recording, Logger: discardLogger}
	cause := newDamageError(c.paths[0], io.EOF)
	require.NoError(t, Repair(t.Context(), options, cause, func(_ []byte, lost Loss) ([]byte, error) {
		loss = lost
		return []byte("repaired"), nil
	}))
	clones <- c.disk.CrashClone(vfs.CrashCloneCfg{})
	states := map[string]bool{}
	for len(clones) > 0 {
		e := openEngine(t, Options{FS: <-clones})
		metadata := string(e.GetApplied().Metadata)
		states[metadata] = true
		if metadata == "repaired" {
			require.Positive(t, c.checkRepaired(t, e, loss))
		} else {
			require.ErrorIs(t, e.Scrub(t.Context(), unlimitedRate), ErrCorrupt)
		}
	}
	require.Len(t, states, 2)
}

// newOverlappingTables returns a closed engine with an older table of the keys 0 to 999, and a newer one of
// the keys 0 to 499, and the paths of these.
func newOverlappingTables(t *testing.T) (disk *vfs.MemFS, older, newer string) {
	disk = vfs.NewCrashableMem()
	e := openEngine(t, Options{FS: disk})
	for _, count := range []int{1000, 500} {
		applyWrites(t, e, makePuts(0, count, 1)...)
		makeCheckpoint(t, e)
	}
	tables, err := e.listTables()
	require.NoError(t, err)
	for path, stored := range tables {
		if bytes.HasPrefix(stored.span.end[1:], makeKey(999)) {
			older = path
		} else if bytes.HasPrefix(stored.span.end[1:], makeKey(499)) {
			newer = path
		}
	}
	require.NoError(t, e.Close())
	removeParityFiles(t, disk)
	return disk, older, newer
}

// TestRepairNeverDropsATableThatCrossesItsSpan fails each read of that table in turn.
func TestRepairNeverDropsATableThatCrossesItsSpan(t *testing.T) {
	disk, older, newer := newOverlappingTables(t)
	abortCount := 0
	for failingRead := int64(1); ; failingRead++ {
		var readCount atomic.Int64
		clone := disk.CrashClone(vfs.CrashCloneCfg{})
		faulty := errorfs.Wrap(clone, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && operation.Path == older && readCount.Add(1) == failingRead {
				return syscall.EIO
			}
			return nil
		}))
		keepMetadata := func(metadata []byte, _ Loss) ([]byte, error) { return metadata, nil }
		options := Options{Dir: "storage", FS: faulty, Logger: discardLogger}
		if err := Repair(t.Context(), options, newDamageError(newer, io.EOF), keepMetadata); err != nil {
			require.ErrorIs(t, err, txn.ErrUnavailable)
			if strings.Contains(err.Error(), "just verified") {
				abortCount++
			}
		}
		e := openEngine(t, Options{FS: clone})
		require.Len(t, e.Read(&pb.ReadRequest{Scan: &pb.ScanRange{Limit: txn.MaxScanRows}}).Rows, 1000)
		if readCount.Load() < failingRead {
			break
		}
	}
	require.Positive(t, abortCount)
}

func TestFailedReadIsNotCorruption(t *testing.T) {
	c := newStoredContent(t)
	for _, failure := range []error{io.EOF, io.ErrUnexpectedEOF, syscall.EIO} {
		var isFailing atomic.Bool
		disk := errorfs.Wrap(
			c.disk.CrashClone(vfs.CrashCloneCfg{}),
			errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileReadAt && isFailing.Load() && operation.Path == c.paths[0] {
					return failure
				}
				return nil
			}),
		)
		isFailing.Store(true)
		e := openEngine(t, Options{FS: disk, OnCorruption: func(err error) { t.Errorf("OnCorruption got %v", err) }})
		scan := &pb.ReadRequest{Scan: &pb.ScanRange{Limit: txn.MaxScanRows}}
		require.ErrorIs(t, getReadError(e, scan), txn.ErrUnavailable, failure)
		require.ErrorIs(t, e.Scrub(t.Context(), unlimitedRate), txn.ErrUnavailable, failure)
		isFailing.Store(false)
		// A read can share a failed attempt with background work.
		require.Eventually(
			t,
			func() bool { return getReadError(e, scan) == nil },
			time.Minute,
			time.Millisecond,
			failure,
		)
		require.Len(t, e.Read(scan).Rows, len(c.rows), failure)
		require.NoError(t, e.Close())
	}
}

func TestBlockThatStaysUnreadableIsRepaired(t *testing.T) {
	const badOffset = 50_000
	c := newStoredContent(t)
	disk := &badSectorFS{FS: c.disk, path: c.paths[0], offset: badOffset}
	options := Options{Dir: "storage", Logger: discardLogger, FS: disk}
	e := openEngine(t, options)
	for range 2 * minFailedReads {
		require.ErrorIs(t, e.Scrub(t.Context(), unlimitedRate), txn.ErrUnavailable)
	}
	e.readFailures.mutex.Lock()
	for address, failures := range e.readFailures.blocks {
		failures.firstTime = failures.firstTime.Add(-unreadableTimeout)
		e.readFailures.blocks[address] = failures
	}
	e.readFailures.mutex.Unlock()
	damage := e.Scrub(t.Context(), unlimitedRate)
	require.ErrorIs(t, damage, ErrCorrupt)
	require.NoError(t, e.Close())

	var loss Loss
	require.NoError(t, Repair(t.Context(), options, damage, func(_ []byte, lost Loss) ([]byte, error) {
		loss = lost
		return nil, nil
	}))
	e = openEngine(t, options)
	require.NoError(t, e.Scrub(t.Context(), unlimitedRate))
	require.Len(t, loss.Rows, 1)
	require.Less(t, c.checkRepaired(t, e, loss), len(c.rows)/10)
}

func TestCompactionOfUnreadableBlockIsRepeatedSlowly(t *testing.T) {
	const attemptCount = 3
	c := newStoredContent(t)
	e := openEngine(t, Options{FS: &badSectorFS{FS: c.disk, path: c.paths[0], offset: 50_000}})
	start := time.Now()
	for range attemptCount {
		require.ErrorIs(t, e.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false), syscall.EIO)
	}
	require.GreaterOrEqual(t, time.Since(start), attemptCount*timing.MaxRetryDelay)
}

// badSectorFS fails the reads of one byte of one file.
type badSectorFS struct {
	vfs.FS
	path   string
	offset int64
}

type badSectorFile struct {
	vfs.File
	offset int64
}

func (f *badSectorFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	if err == nil && path == f.path {
		return &badSectorFile{File: file, offset: f.offset}, nil
	}
	return file, err
}

func (f *badSectorFile) ReadAt(data []byte, offset int64) (int, error) {
	if offset <= f.offset && f.offset < offset+int64(len(data)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(data, offset)
}

func TestScrubIsLimitedToItsRate(t *testing.T) {
	const valueBytes, rowCount, bytesPerSecond = 1000, 1500, 4 << 20
	e, source := openEngine(t, Options{}), rand.NewChaCha8([32]byte{})
	writes := makePuts(0, rowCount, valueBytes)
	for _, write := range writes {
		_, _ = source.Read(write.Value)
	}
	applyWrites(t, e, writes...)
	makeCheckpoint(t, e)
	start := time.Now()
	require.NoError(t, e.Scrub(t.Context(), bytesPerSecond))
	require.Greater(t, time.Since(start), (valueBytes*rowCount-scrubBurstBytes)*time.Second/bytesPerSecond)
}
