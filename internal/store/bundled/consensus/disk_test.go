package consensus

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/seqkv/seqkv/internal/store/bundled/consensus/logpb"
)

const testDirectory = "/data/log"

var isUpdatingGolden = flag.Bool("update", false, "rewrite the golden files")

// diskFixture writes random batches through a replica's write path.
type diskFixture struct {
	t      *testing.T
	random *rand.Rand
	disk   *diskLog
	*replica
}

func openDiskFixture(t *testing.T, fs vfs.FS, random *rand.Rand) *diskFixture {
	disk, log, state, err := loadDiskLog(fs, testDirectory, slog.Default())
	require.NoError(t, err)
	r := &replica{log: log, hardState: state, logger: slog.Default(), cacheBytes: 2000, writeState: writeState{open: &batch{}}}
	return &diskFixture{t: t, random: random, disk: disk, replica: r}
}

// describeLog returns the contents of the log, reading evicted entries from disk.
func (f *diskFixture) describeLog() string {
	description := fmt.Sprint(f.hardState, f.log.snapshot.Index, f.log.snapshot.Term) + fmt.Sprintf(" %q", f.log.snapshot.Data)
	for _, entry := range f.log.collectEntries(nil, f.log.snapshot.Index+1, f.log.getLastIndex()+1, 1<<30) {
		if isPlaceholder(entry.Data) {
			var err error
			entry.Data, err = readEntry(f.log.getSlot(entry.Index).location, position{term: entry.Term, index: entry.Index}, len(entry.Data))
			require.NoError(f.t, err)
		}
		description += fmt.Sprintf(" %d/%d/%d/%.1x", entry.Index, entry.Term, len(entry.Data), entry.Data)
	}
	return description
}

// changeLog makes one append, overwrite, compaction or reset.
func (f *diskFixture) changeLog() {
	lastIndex := f.log.getLastIndex()
	switch choice := f.random.IntN(20); {
	case choice == 0 || lastIndex == 0:
		f.term++
		f.installSnapshot(&logpb.Snapshot{Index: f.commit + 1 + f.random.Uint64N(5), Term: f.term, Membership: &logpb.Membership{}})
	case choice < 5 && f.commit > f.log.snapshot.Index:
		require.NoError(f.t, f.compact(f.commit-f.random.Uint64N(f.commit-f.log.snapshot.Index), []byte{byte(choice)}))
	default:
		if choice < 8 {
			f.term++
			lastIndex = f.commit + f.random.Uint64N(lastIndex-f.commit+1)
		}
		data := bytes.Repeat([]byte{byte(f.random.Uint32())}, f.random.IntN(3000))
		f.appendEntries([]*raftpb.Entry{newRaftEntry(lastIndex+1, f.term, false, data)})
		f.commit += f.random.Uint64N(f.log.getLastIndex() - f.commit + 1)
	}
}

// writeRandomBatch sometimes offers a small spare file, which ends the current segment.
func (f *diskFixture) writeRandomBatch() error {
	if len(f.disk.pool.spares) == 0 && f.random.IntN(3) == 0 {
		file, err := f.disk.pool.createFile()
		require.NoError(f.t, err)
		f.disk.pool.addSpare(file)
	}
	for range 1 + f.random.IntN(3) {
		f.changeLog()
	}
	return f.disk.writeBatch(f.takeBatch())
}

func (f *diskFixture) writeSyncedBatch() {
	require.NoError(f.t, f.writeRandomBatch())
	for _, written := range f.writing.writes {
		if written.entry != nil {
			f.log.setLocation(written.entry, written.location)
		}
	}
	f.writing = nil
	f.log.evictEntries(f.cacheBytes)
}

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
	require.NoError(t, f.disk.close())

	f = openDiskFixture(t, memory, random)
	f.open.isDirty = true
	require.NoError(t, f.disk.writeBatch(f.takeBatch()))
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
		require.NoError(t, f.disk.close())
		if random.IntN(4) == 0 {
			require.NoError(t, memory.Remove(damaged.file.path))
		}
		f = openDiskFixture(t, memory, random)
		require.Contains(t, versions, f.describeLog(), "seed %d", seed)

		f.writeSyncedBatch()
		expected := f.describeLog()
		require.NoError(t, f.disk.close())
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
	_, _, _, err := loadDiskLog(memory, testDirectory, slog.Default())
	require.ErrorContains(t, err, "another process")
}

func newGoldenSnapshot() *logpb.Snapshot {
	return &logpb.Snapshot{GroupId: 7, Index: 1, Term: 1, Data: []byte("state"), Membership: &logpb.Membership{
		Index: 1, LastId: 1, Members: []*logpb.Member{{Id: 1, Name: "store-0", Address: "127.0.0.1:7500"}},
	}}
}

func encodeGoldenSegment() []byte {
	const salt = 0x1122334455667789
	compaction := newGoldenSnapshot()
	compaction.Index, compaction.Term = 2, 2
	data := encodeSegmentHeader(nil, segmentHeader{sequence: 3, salt: salt, previousSalt: 5, previousLength: 100, firstSequence: 3})
	for _, change := range []write{
		{snapshot: newGoldenSnapshot(), isReset: true},
		{entry: newRaftEntry(2, 2, false, nil)},
		{entry: newRaftEntry(3, 2, false, []byte("data"))},
		// A raftpb.ConfChange that adds learner 2.
		{entry: newRaftEntry(4, 2, true, []byte("\x10\x03\x18\x02\x22\x02\x18\x02"))},
		{snapshot: compaction},
	} {
		data = appendWriteRecord(data, salt, &change)
	}
	return appendStateRecord(data, salt, storedState{hardState: hardState{term: 2, vote: 1, commit: 3}, lastIndex: 4})
}

func newGoldenMessage() *logpb.Message {
	return &logpb.Message{
		Kind: logpb.Kind_KIND_RAFT, GroupId: 7, Health: uint32(healthCatchingUp | healthStopping), Sequence: 9,
		RaftType: int32(raftpb.MsgApp), From: 1, To: 2, Term: 3, LogTerm: 4, Index: 5, Commit: 6,
		Entries: []*logpb.Entry{{Term: 3, IsMembership: true, Data: []byte("data")}}, Reject: true, RejectHint: 8,
		Context: []byte("context"), Snapshot: newGoldenSnapshot(), IsCommitOnly: true, LastIndex: 10, LastTerm: 11, Name: "store-0",
		Memberships: []*logpb.Membership{{Index: 12, Members: []*logpb.Member{{IsLearner: true}}}}, IsForced: true, Addresses: []string{"a"},
	}
}

func readGoldenFile(t *testing.T, name string, expected []byte) []byte {
	path := filepath.Join("testdata", name)
	if *isUpdatingGolden {
		require.NoError(t, os.WriteFile(path, expected, 0o644))
	}
	stored, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, stored, expected)
	return stored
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

func TestGoldenBytes(t *testing.T) {
	f := openDiskFixture(t, newSegmentDirectory(t, readGoldenFile(t, "segment-v1.bin", encodeGoldenSegment())), nil)
	require.Equal(t, `{2 1 3} 2 2 "state" 3/2/4/64 4/2/0/`, f.describeLog())
	require.Equal(t, uint64(2), f.log.getMembership(4).LastId)

	encoded, err := newGoldenMessage().MarshalVT()
	require.NoError(t, err)
	decoded, err := decodeMessage(readGoldenFile(t, "message-v1.bin", encoded))
	require.NoError(t, err)
	require.True(t, decoded.EqualVT(newGoldenMessage()))
}

func TestIntactButUnknownFormatIsRefused(t *testing.T) {
	newer := encodeGoldenSegment()
	newer[8]++
	binary.LittleEndian.PutUint32(newer[12:], computeHeaderChecksum(newer))
	_, _, _, err := loadDiskLog(newSegmentDirectory(t, newer), testDirectory, slog.Default())
	require.ErrorContains(t, err, "format version 2")

	header, err := decodeSegmentHeader(encodeGoldenSegment())
	require.NoError(t, err)
	_, _, _, err = loadDiskLog(newSegmentDirectory(t, appendRecord(encodeGoldenSegment(), header.salt, 99, nil)), testDirectory, slog.Default())
	require.ErrorContains(t, err, "record of kind 99")
}

// FuzzSegment appends records with valid checksums, which random bytes would never have.
func FuzzSegment(f *testing.F) {
	f.Add(encodeGoldenSegment(), byte(recordEntry), appendUint64s(nil, 5, 2), uint64(3), uint64(5))
	f.Add(encodeGoldenSegment()[:segmentHeaderBytes], byte(recordReset), []byte("\x10\x01\x22\x00"), uint64(1), uint64(1))
	f.Fuzz(func(t *testing.T, prefix []byte, kind byte, payload []byte, commit, lastIndex uint64) {
		header, _ := decodeSegmentHeader(prefix)
		data := appendRecord(slices.Clone(prefix), header.salt, recordKind(kind), payload)
		data = appendStateRecord(data, header.salt, storedState{hardState: hardState{commit: commit}, lastIndex: lastIndex})
		disk, log, state, err := loadDiskLog(newSegmentDirectory(t, data), testDirectory, slog.Default())
		if err == nil {
			require.LessOrEqual(t, state.commit, log.getLastIndex())
			(&diskFixture{t: t, disk: disk, replica: &replica{log: log}}).describeLog()
		}
	})
}

func FuzzMessage(f *testing.F) {
	encoded, _ := newGoldenMessage().MarshalVT()
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, body []byte) {
		if message, err := decodeMessage(body); err == nil && message.Kind == logpb.Kind_KIND_RAFT {
			converted := encodeRaftMessage(decodeRaftMessage(message))
			require.Equal(t, message.Term, converted.Term)
			require.Len(t, converted.Entries, len(message.Entries))
		}
	})
}
