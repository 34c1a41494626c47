package wal

import (
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus/logpb"
)

func TestPowerLossKeepsSyncedBatchesAndNoPartialOne(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		random, memory := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
		var expected []string
		for range 10 {
			faults := &faultyDisk{}
			f := openDiskFixture(t, errorfs.Wrap(memory, faults), random)
			if expected != nil {
				require.Contains(t, expected, f.describeLog(), "seed %d", seed)
			}
			for range 1 + random.IntN(20) {
				f.writeSyncedBatch()
			}
			expected = []string{f.describeLog()}
			faults.isSyncFailing.Store(true)
			require.ErrorIs(t, f.writeRandomBatch(), syscall.EIO)
			expected = append(expected, f.describeLog())
			memory = memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(101), RNG: random})
		}
	}
}

func TestBatchThatWasNeverSyncedIsDurableAfterTheNextStart(t *testing.T) {
	random, memory, faults := rand.New(rand.NewPCG(1, 0)), vfs.NewCrashableMem(), &faultyDisk{}
	f := openDiskFixture(t, errorfs.Wrap(memory, faults), random)
	f.writeSyncedBatch()
	faults.isSyncFailing.Store(true)
	require.Error(t, f.writeRandomBatch())
	require.NoError(t, f.disk.Close())

	f = openDiskFixture(t, memory, random)
	require.NoError(t, f.disk.WriteBatch(nil, f.State, 0))
	require.Equal(t, f.describeLog(), openDiskFixture(t, memory.CrashClone(vfs.CrashCloneCfg{}), random).describeLog())
}

func TestDamagedFileYieldsAnEarlierLogOrNone(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		random, memory := rand.New(rand.NewPCG(seed, 0)), vfs.NewMem()
		f := openDiskFixture(t, memory, random)
		versions := []string{f.describeLog()}
		for range 15 {
			f.writeSyncedBatch()
			versions = append(versions, f.describeLog())
		}
		damaged := f.disk.segments[random.IntN(len(f.disk.segments))]
		_, err := damaged.file.handle.WriteAt([]byte("damage"), random.Int64N(damaged.length-6))
		require.NoError(t, err)
		require.NoError(t, f.disk.Close())
		if random.IntN(4) == 0 {
			require.NoError(t, memory.Remove(damaged.file.path))
		}
		f = openDiskFixture(t, memory, random)
		require.Contains(t, versions, f.describeLog(), "seed %d", seed)

		f.writeSyncedBatch()
		expected := f.describeLog()
		require.NoError(t, f.disk.Close())
		require.Equal(t, expected, openDiskFixture(t, memory, random).describeLog(), "seed %d", seed)
	}
}

func TestCompactionRecyclesFiles(t *testing.T) {
	memory := vfs.NewMem()
	f := openDiskFixture(t, memory, rand.New(rand.NewPCG(1, 0)))
	for range 2000 {
		f.writeSyncedBatch()
	}
	names, err := memory.List(testDirectory)
	require.NoError(t, err)
	require.Less(t, len(names), 20)
	require.Greater(t, f.disk.lastSequence, uint64(100))
}

func TestDirectoryIsLocked(t *testing.T) {
	memory := vfs.NewMem()
	openDiskFixture(t, memory, nil)
	_, _, err := Open(memory, testDirectory, slog.Default())
	require.ErrorContains(t, err, "another process")
}

func encodeGoldenSegment() []byte {
	const salt = 0x1122334455667789
	compaction := newGoldenSnapshot()
	compaction.Index, compaction.Term = 2, 2
	data := encodeSegmentHeader(
		nil,
		segmentHeader{sequence: 3, salt: salt, previousSalt: 5, previousLength: 100, firstSequence: 3},
	)
	for _, change := range []Write{
		{Snapshot: newGoldenSnapshot(), IsReset: true},
		{Entry: newRaftEntry(2, 2, false, nil)},
		{Entry: newRaftEntry(3, 2, false, []byte("data"))},
		// A raftpb.ConfChange that adds learner 2.
		{Entry: newRaftEntry(4, 2, true, []byte("\x10\x03\x18\x02\x22\x02\x18\x02"))},
		{Snapshot: compaction},
	} {
		data = appendWriteRecord(data, salt, &change)
	}
	return appendStateRecord(data, salt, State{Term: 2, Vote: 1, Commit: 3, LastIndex: 4})
}

func newSegmentDirectory(t *testing.T, data []byte) vfs.FS {
	memory := vfs.NewMem()
	pool, err := openFilePool(memory, testDirectory)
	require.NoError(t, err)
	file, err := pool.createFile()
	require.NoError(t, err)
	require.NoError(t, file.writeAndSync(data, 0))
	require.NoError(t, pool.close())
	return memory
}

func TestGoldenSegment(t *testing.T) {
	stored, err := os.ReadFile(filepath.Join("testdata", "segment-v1.bin"))
	require.NoError(t, err)
	require.Equal(t, stored, encodeGoldenSegment())
	f := openDiskFixture(t, newSegmentDirectory(t, stored), nil)
	require.Equal(t, `{2 1 3 4} 2 2 "state" 3/2/4/64 4/2/8/10`, f.describeLog())
	require.True(t, f.Entries[1].IsMembership)
	require.Equal(t, "\x10\x03\x18\x02\x22\x02\x18\x02", string(f.Entries[1].Data))
}

func TestIntactButUnknownFormatIsRefused(t *testing.T) {
	newer := encodeGoldenSegment()
	newer[8]++
	binary.LittleEndian.PutUint32(newer[12:], computeHeaderChecksum(newer))
	_, _, err := Open(newSegmentDirectory(t, newer), testDirectory, slog.Default())
	require.ErrorContains(t, err, "format version 2")

	header, err := decodeSegmentHeader(encodeGoldenSegment())
	require.NoError(t, err)
	_, _, err = Open(
		newSegmentDirectory(t, appendRecord(encodeGoldenSegment(), header.salt, 99, nil)),
		testDirectory,
		slog.Default(),
	)
	require.ErrorContains(t, err, "record of kind 99")
}

// FuzzSegment appends records with valid checksums, which random bytes would never have.
func FuzzSegment(f *testing.F) {
	f.Add(encodeGoldenSegment(), byte(recordEntry), appendUint64s(nil, 5, 2), uint64(3), uint64(5))
	f.Add(encodeGoldenSegment()[:segmentHeaderBytes], byte(recordReset), []byte("\x10\x01\x22\x00"),
		uint64(1), uint64(1))
	f.Fuzz(func(t *testing.T, prefix []byte, kind byte, payload []byte, commit, lastIndex uint64) {
		header, _ := decodeSegmentHeader(prefix)
		data := appendRecord(slices.Clone(prefix), header.salt, recordKind(kind), payload)
		data = appendStateRecord(data, header.salt, State{Commit: commit, LastIndex: lastIndex})
		disk, contents, err := Open(newSegmentDirectory(t, data), testDirectory, slog.Default())
		if err == nil {
			loaded := newDiskFixture(t, disk, contents, nil)
			require.LessOrEqual(t, loaded.State.Commit, loaded.Snapshot.Index+uint64(len(loaded.Entries)))
			loaded.describeLog()
		}
	})
}

func newGoldenSnapshot() *logpb.Snapshot {
	return &logpb.Snapshot{GroupId: 7, Index: 1, Term: 1, Data: []byte("state"), Membership: &logpb.Membership{
		Index: 1, LastId: 1, Members: []*logpb.Member{{Id: 1, Name: "store-0", Address: "127.0.0.1:7500"}},
	}}
}

func TestRepeatedBatchKeepsTheChainIntact(t *testing.T) {
	for _, repeatsInNewSegment := range []bool{false, true} {
		random, memory, faults := rand.New(rand.NewPCG(1, 0)), vfs.NewMem(), &faultyDisk{}
		f := openDiskFixture(t, errorfs.Wrap(memory, faults), random)
		f.writeSyncedBatch()
		faults.isSyncFailing.Store(true)
		require.Error(t, f.disk.WriteBatch(nil, f.State, stateBytes))
		faults.isSyncFailing.Store(false)
		if repeatsInNewSegment {
			require.NoError(t, f.disk.MaintainSpares(t.Context(), false))
		}
		require.NoError(t, f.disk.WriteBatch(nil, f.State, stateBytes))
		assert.Equal(t, repeatsInNewSegment, len(f.disk.segments) == 2)

		f.State.Term++
		require.NoError(t, f.disk.WriteBatch(nil, f.State, stateBytes))
		expected := f.describeLog()
		require.NoError(t, f.disk.Close())
		reopened := openDiskFixture(t, memory, random)
		assert.Equal(t, expected, reopened.describeLog())
		assert.False(t, reopened.disk.HasQuarantinedFiles())
	}
}

func TestFailedReadIsNotReportedAsChecksumMismatch(t *testing.T) {
	t.Parallel()
	var isReadFailing atomic.Bool
	f := openDiskFixture(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && isReadFailing.Load() {
			return syscall.EIO
		}
		return nil
	})), rand.New(rand.NewPCG(1, 0)))
	for len(f.Entries) == 0 {
		f.writeSyncedBatch()
	}
	isReadFailing.Store(true)
	entry := f.Entries[0]
	_, err := entry.Location.ReadEntry(f.Snapshot.Index+1, entry.Term, entry.Size)
	require.ErrorIs(t, err, syscall.EIO)
	require.NotErrorIs(t, err, errChecksum)
}

func TestReadEntriesStopsAtAnUnexpectedRecord(t *testing.T) {
	t.Parallel()
	f := openDiskFixture(t, vfs.NewMem(), rand.New(rand.NewPCG(1, 0)))
	reset := Write{Snapshot: &logpb.Snapshot{Index: 1, Term: 1, Membership: &logpb.Membership{}}, IsReset: true}
	require.NoError(t, f.disk.WriteBatch([]Write{reset}, State{Term: 1, Commit: 1, LastIndex: 1}, 0))
	expected := [][]byte{[]byte("a"), make([]byte, 2*maxGapBytes), []byte("c")}
	var entries []StoredEntry
	for offset, data := range expected {
		index := uint64(2 + offset)
		writes := []Write{{Entry: newRaftEntry(index, 1, false, data)}}
		require.NoError(t, f.disk.WriteBatch(writes, State{Term: 1, Commit: 1, LastIndex: index}, 0))
		entries = append(entries, StoredEntry{Term: 1, Size: len(data), Location: writes[0].Location})
	}
	require.True(t, entries[0].Location.IsFollowedBy(entries[1].Location, entries[0].Size))
	require.False(t, entries[0].Location.IsFollowedBy(entries[2].Location, entries[0].Size))
	require.False(t, entries[1].Location.IsFollowedBy(entries[0].Location, entries[1].Size))
	require.Equal(t, expected, ReadEntries(2, entries))
	entries[1].Term++
	require.Equal(t, expected[:1], ReadEntries(2, entries))
}
