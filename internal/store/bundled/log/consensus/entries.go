package consensus

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus/logpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/wal"
)

// entryOverheadBytes approximates the memory that a cached entry uses besides its data.
const entryOverheadBytes = 160

// placeholderData stands in for the data of entries that are only on disk, so that Raft accounts
// for their size while no read happens under the replica's mutex. Its pages are never touched.
var placeholderData [MaxEntryBytes]byte

func isPlaceholder(data []byte) bool { return len(data) > 0 && &data[0] == &placeholderData[0] }

// position identifies an entry. Positions compare as logs do in an election.
type position struct{ term, index uint64 }

func (p position) compare(other position) int {
	return cmp.Or(cmp.Compare(p.term, other.term), cmp.Compare(p.index, other.index))
}

// slot describes one entry of the log.
type slot struct {
	term uint64
	size int
	// endOffset is the running total of weights through this entry.
	endOffset int64
	// entry is nil once evicted. Membership entries are never evicted.
	entry *raftpb.Entry
	// location is zero until the entry is synced.
	location wal.Location
}

func getWeight(dataSize int) int64 { return int64(dataSize + entryOverheadBytes) }

// entryLog is the authoritative log in memory; the files trail it. It implements raft.Storage
// except for InitialState, and does no I/O.
type entryLog struct {
	// snapshot has index zero while the replica belongs to no group.
	snapshot *logpb.Snapshot
	slots    []slot
	// memberships are those established by slots, in order.
	memberships []*logpb.Membership
	// evictedIndex is the last entry that the cache has given up.
	evictedIndex uint64
}

func newEntryLog() *entryLog {
	return &entryLog{snapshot: &logpb.Snapshot{Membership: &logpb.Membership{}}}
}

// restoreEntryLog indexes contents, which is nil for an empty log.
func restoreEntryLog(contents *wal.Contents) (*entryLog, hardState, error) {
	if contents == nil {
		return newEntryLog(), hardState{}, nil
	}
	log := &entryLog{snapshot: contents.Snapshot}
	for _, stored := range contents.Entries {
		next := slot{term: stored.Term, size: stored.Size, location: stored.Location}
		if stored.IsMembership {
			next.entry = newRaftEntry(log.getLastIndex()+1, stored.Term, true, stored.Data)
		}
		if err := log.appendSlot(next); err != nil {
			return nil, hardState{}, err
		}
	}
	log.evictedIndex = log.getLastIndex()
	return log, hardState{term: contents.State.Term, vote: contents.State.Vote, commit: contents.State.Commit}, nil
}

func (l *entryLog) getLastIndex() uint64 { return l.snapshot.Index + uint64(len(l.slots)) }

func (l *entryLog) getSlot(index uint64) *slot { return &l.slots[index-l.snapshot.Index-1] }

// getTerm returns zero for an index outside [snapshot index, last index].
func (l *entryLog) getTerm(index uint64) uint64 {
	term, _ := l.Term(index)
	return term
}

// hasEntry is false for a compacted entry of a term before that of the snapshot, which is unknown.
func (l *entryLog) hasEntry(entry position) bool {
	return l.getTerm(max(entry.index, l.snapshot.Index)) == entry.term
}

func (l *entryLog) getLastPosition() position {
	return position{term: l.getTerm(l.getLastIndex()), index: l.getLastIndex()}
}

// getWeightAfter returns the weight of the entries above index.
func (l *entryLog) getWeightAfter(index uint64) int64 {
	index = max(index, l.snapshot.Index)
	if index >= l.getLastIndex() {
		return 0
	}
	first := l.getSlot(index + 1)
	return l.slots[len(l.slots)-1].endOffset - first.endOffset + getWeight(first.size)
}

// findChunkEnd returns the last index that Entries returns from the entry after previous with maxBytes.
func (l *entryLog) findChunkEnd(previous uint64, maxBytes int64) uint64 {
	slots := l.slots[previous-l.snapshot.Index:]
	count := sort.Search(len(slots), func(offset int) bool {
		return offset > 0 && slots[offset].endOffset-slots[0].endOffset+getWeight(slots[0].size) > maxBytes
	})
	return previous + uint64(count)
}

// countMemberships returns the number of memberships that are established at or below index.
func (l *entryLog) countMemberships(index uint64) int {
	count := len(l.memberships)
	for count > 0 && l.memberships[count-1].Index > index {
		count--
	}
	return count
}

// getMembership returns the membership in effect after index.
func (l *entryLog) getMembership(index uint64) *logpb.Membership {
	if count := l.countMemberships(index); count > 0 {
		return l.memberships[count-1]
	}
	return l.snapshot.Membership
}

// getMembershipsFrom returns the membership in effect after index, followed by all later ones.
func (l *entryLog) getMembershipsFrom(index uint64) []*logpb.Membership {
	return append([]*logpb.Membership{l.getMembership(index)}, l.memberships[l.countMemberships(index):]...)
}

// appendEntries replaces the log from the index of the first entry onward.
func (l *entryLog) appendEntries(entries []*raftpb.Entry) error {
	previous := entries[0].GetIndex() - 1
	l.slots = slices.Delete(l.slots, int(previous-l.snapshot.Index), len(l.slots))
	l.memberships = l.memberships[:l.countMemberships(previous)]
	l.evictedIndex = min(l.evictedIndex, previous)
	for _, entry := range entries {
		if err := l.appendSlot(slot{term: entry.GetTerm(), size: len(entry.Data), entry: entry}); err != nil {
			return err
		}
	}
	return nil
}

func (l *entryLog) appendSlot(next slot) error {
	if isMembershipEntry(next.entry) {
		_, membership, err := decodeMembershipChange(next.entry.Data)
		if err != nil {
			return fmt.Errorf("membership entry %d: %w", l.getLastIndex()+1, err)
		}
		membership.Index = l.getLastIndex() + 1
		l.memberships = append(l.memberships, membership)
	}
	next.endOffset = getWeight(next.size)
	if len(l.slots) > 0 {
		next.endOffset += l.slots[len(l.slots)-1].endOffset
	}
	l.slots = append(l.slots, next)
	return nil
}

// reset replaces the whole log with snapshot.
func (l *entryLog) reset(snapshot *logpb.Snapshot) {
	*l = entryLog{snapshot: snapshot, evictedIndex: snapshot.Index}
}

// compact discards the entries through index and returns the new snapshot.
func (l *entryLog) compact(index uint64, data []byte) *logpb.Snapshot {
	snapshot := &logpb.Snapshot{
		GroupId: l.snapshot.GroupId, Index: index, Term: l.getTerm(index),
		Membership: l.getMembership(index), Data: data,
	}
	count := index - l.snapshot.Index
	clear(l.slots[:count])
	l.slots = l.slots[count:]
	l.memberships = l.memberships[l.countMemberships(index):]
	l.snapshot = snapshot
	l.evictedIndex = max(l.evictedIndex, index)
	return snapshot
}

// setLocation records where entry was synced, unless it has left the log since.
func (l *entryLog) setLocation(entry *raftpb.Entry, stored wal.Location) {
	if index := entry.GetIndex(); index > l.snapshot.Index && index <= l.getLastIndex() &&
		l.getSlot(index).entry == entry {
		l.getSlot(index).location = stored
	}
}

// evictEntries drops the oldest synced entries until the cache is within limitBytes.
func (l *entryLog) evictEntries(limitBytes int64) {
	for l.getWeightAfter(l.evictedIndex) > limitBytes {
		oldest := l.getSlot(l.evictedIndex + 1)
		if oldest.location == (wal.Location{}) {
			return
		}
		if !isMembershipEntry(oldest.entry) {
			oldest.entry = nil
		}
		l.evictedIndex++
	}
}

// Entries implements raft.Storage. Evicted entries have placeholder data.
func (l *entryLog) Entries(from, to, maxBytes uint64) ([]*raftpb.Entry, error) {
	if from <= l.snapshot.Index {
		return nil, raft.ErrCompacted
	}
	if to > l.getLastIndex()+1 {
		return nil, raft.ErrUnavailable
	}
	var entries []*raftpb.Entry
	var totalBytes uint64
	for index := from; index < to; index++ {
		current := l.getSlot(index)
		totalBytes += uint64(getWeight(current.size))
		if totalBytes > maxBytes && index > from {
			break
		}
		entry := current.entry
		if entry == nil {
			entry = newRaftEntry(index, current.term, false, placeholderData[:current.size])
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// Term implements raft.Storage.
func (l *entryLog) Term(index uint64) (uint64, error) {
	switch {
	case index < l.snapshot.Index:
		return 0, raft.ErrCompacted
	case index == l.snapshot.Index:
		return l.snapshot.Term, nil
	case index > l.getLastIndex():
		return 0, raft.ErrUnavailable
	default:
		return l.getSlot(index).term, nil
	}
}

// LastIndex implements raft.Storage.
func (l *entryLog) LastIndex() (uint64, error) { return l.getLastIndex(), nil }

// FirstIndex implements raft.Storage.
func (l *entryLog) FirstIndex() (uint64, error) { return l.snapshot.Index + 1, nil }

// Snapshot implements raft.Storage.
func (l *entryLog) Snapshot() (*raftpb.Snapshot, error) { return newRaftSnapshot(l.snapshot), nil }

// collectEntries appends the entries in [from, to) to entries: at least one, and more while their
// data is within maxBytes. Evicted entries have placeholder data.
func (l *entryLog) collectEntries(entries []Entry, from, to uint64, maxBytes int) []Entry {
	for index := from; index < to; index++ {
		current := l.getSlot(index)
		maxBytes -= current.size
		if maxBytes < 0 && index > from {
			break
		}
		entry := Entry{Index: index, Term: current.term}
		if current.entry == nil {
			entry.Data = placeholderData[:current.size:current.size]
		} else if !isMembershipEntry(current.entry) {
			entry.Data = current.entry.Data
		}
		entries = append(entries, entry)
	}
	return entries
}
