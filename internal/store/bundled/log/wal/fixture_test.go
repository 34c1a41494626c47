package wal

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus/logpb"
)

const testDirectory = "/data/log"

// faultyDisk fails every sync of file data while isSyncFailing is set.
type faultyDisk struct {
	isSyncFailing atomic.Bool
}

func (d *faultyDisk) String() string { return "faultyDisk" }

func (d *faultyDisk) MaybeError(operation errorfs.Op) error {
	if operation.Kind == errorfs.OpFileSyncData && d.isSyncFailing.Load() {
		return syscall.EIO
	}
	return nil
}

// diskFixture writes random batches and keeps the log that they should produce.
type diskFixture struct {
	t      *testing.T
	random *rand.Rand
	disk   *WAL
	// Contents has Data for membership entries and for those whose batch is not synced.
	Contents
}

func openDiskFixture(t *testing.T, fs vfs.FS, random *rand.Rand) *diskFixture {
	disk, contents, err := Open(fs, testDirectory, slog.Default())
	require.NoError(t, err)
	return newDiskFixture(t, disk, contents, random)
}

func newDiskFixture(t *testing.T, disk *WAL, contents *Contents, random *rand.Rand) *diskFixture {
	return &diskFixture{
		t:        t,
		random:   random,
		disk:     disk,
		Contents: *cmp.Or(contents, &Contents{Snapshot: &logpb.Snapshot{}}),
	}
}

func newRaftEntry(index, term uint64, isMembership bool, data []byte) *raftpb.Entry {
	entry := &raftpb.Entry{Index: &index, Term: &term, Data: data}
	if isMembership {
		entry.Type = raftpb.EntryConfChange.Enum()
	}
	return entry
}

// describeLog returns the contents of the log, reading synced entries from disk.
func (f *diskFixture) describeLog() string {
	description := fmt.Sprintf("%v %d %d %q", f.State, f.Snapshot.Index, f.Snapshot.Term, f.Snapshot.Data)
	for offset, entry := range f.Entries {
		index := f.Snapshot.Index + 1 + uint64(offset)
		if entry.Location != (Location{}) {
			var err error
			entry.Data, err = entry.Location.ReadEntry(index, entry.Term, entry.Size)
			require.NoError(f.t, err)
		}
		description += fmt.Sprintf(" %d/%d/%d/%.1x", index, entry.Term, len(entry.Data), entry.Data)
	}
	return description
}

// changeLog makes one append, overwrite, compaction or reset.
func (f *diskFixture) changeLog() Write {
	state, baseIndex := &f.State, f.Snapshot.Index
	switch choice := f.random.IntN(20); {
	case choice == 0 || state.LastIndex == 0:
		state.Term++
		state.Commit += 1 + f.random.Uint64N(5)
		state.LastIndex, f.Entries = state.Commit, nil
		f.Snapshot = &logpb.Snapshot{Index: state.Commit, Term: state.Term, Membership: &logpb.Membership{}}
		return Write{Snapshot: f.Snapshot, IsReset: true}
	case choice < 5 && state.Commit > baseIndex:
		count := state.Commit - baseIndex - f.random.Uint64N(state.Commit-baseIndex)
		f.Snapshot = &logpb.Snapshot{
			Index: baseIndex + count, Term: f.Entries[count-1].Term, Membership: &logpb.Membership{},
			Data: []byte{byte(choice)},
		}
		f.Entries = f.Entries[count:]
		return Write{Snapshot: f.Snapshot}
	default:
		if choice < 8 {
			state.Term++
			state.LastIndex = state.Commit + f.random.Uint64N(state.LastIndex-state.Commit+1)
		}
		data := bytes.Repeat([]byte{byte(f.random.Uint32())}, f.random.IntN(3000))
		f.Entries = append(f.Entries[:state.LastIndex-baseIndex],
			StoredEntry{Term: state.Term, Size: len(data), Data: data})
		state.LastIndex++
		state.Commit += f.random.Uint64N(state.LastIndex - state.Commit + 1)
		return Write{Entry: newRaftEntry(state.LastIndex, state.Term, false, data)}
	}
}

// writeRandomBatch sometimes offers a small spare file, which ends the current segment.
func (f *diskFixture) writeRandomBatch() error {
	if len(f.disk.pool.spares) == 0 && f.random.IntN(3) == 0 {
		file, err := f.disk.pool.createFile()
		require.NoError(f.t, err)
		f.disk.pool.addSpare(file)
	}
	writes, batchBytes := make([]Write, 1+f.random.IntN(3)), 0
	for offset := range writes {
		writes[offset] = f.changeLog()
		batchBytes += recordHeaderBytes + entryHeaderBytes + len(writes[offset].Entry.GetData())
	}
	if err := f.disk.WriteBatch(writes, f.State, int64(batchBytes)); err != nil {
		return err
	}
	// Of several writes to one index, the last is the one in the log.
	for _, written := range writes {
		if index := written.Entry.GetIndex(); index > f.Snapshot.Index && index <= f.State.LastIndex {
			f.Entries[index-f.Snapshot.Index-1].Location = written.Location
		}
	}
	return nil
}

func (f *diskFixture) writeSyncedBatch() { require.NoError(f.t, f.writeRandomBatch()) }
