package postgres

import (
	"hash/maphash"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/tidwall/btree"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	maxArenaBlockBytes = 1 << 20
	// indexBytes estimates the memory that one write or outcome takes besides its bytes.
	indexBytes = 128
	noIndex    = -1
	// A filter has 8 to 16 bits per expected write, and at least minFilterWords.
	minFilterWords = 1 << 10
	// maxKeysPerLock limits how long orderKeys delays a scan.
	maxKeysPerLock = 256
)

var hashSeed = maphash.MakeSeed()

func hashKey(key string) uint64 { return maphash.String(hashSeed, key) }

// viewString returns data as a string without copying. data must not change while that is in use.
func viewString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

// arena copies byte strings into shared blocks. A copy is immutable and never nil.
type arena []byte

func (a *arena) clone(data []byte) []byte {
	if *a == nil || cap(*a)-len(*a) < len(data) {
		*a = make([]byte, 0, max(len(data), min(2*cap(*a)+1024, maxArenaBlockBytes)))
	}
	start := len(*a)
	*a = append(*a, data...)
	return (*a)[start:len(*a):len(*a)]
}

// cell is a value and the version that wrote it, in the form of store.PackValue. Version 0 means absent.
type cell struct {
	value   []byte
	version uint64
}

type pointWrite struct {
	cell
	key      string
	sequence uint64
	// previous is the index of the next older write whose key has the same hash.
	previous int32
}

type storedOutcome struct {
	record   txn.Record
	sequence uint64
}

// segment has the changes of consecutive batches. It is the unit that is flushed and dropped.
// The mutex of the overlay guards it until it is full.
type segment struct {
	startTime, lastApplyTime time.Time
	// states has the state after each batch.
	states    []*pb.State
	byteCount int64

	keyArena, valueArena arena
	writes               []pointWrite
	// newestWrites maps the hash of a key to an index in writes.
	newestWrites map[uint64]int32
	// filter has a bit set for each key in newestWrites. Unlike the map it fits in the CPU's cache.
	filter []uint64
	// newKeys has each key, in the order of its first write.
	newKeys []string
	// intervalVersions has one element per batch with a range delete, oldest first.
	intervalVersions []intervalVersion
	outcomes         map[txn.ID]storedOutcome
	// expiries has the entries of the expiry index.
	expiries btree.Set[string]
	buffer   []byte

	// keys has the first orderedCount of newKeys. Only scans and flushes need it, so it is updated
	// in the background.
	keysMutex    sync.RWMutex
	keys         btree.Set[string]
	orderedCount atomic.Int64
}

// newSegment returns a segment with capacity for the given counts.
func newSegment(writeCount, outcomeCount int) *segment {
	return &segment{
		writes:       make([]pointWrite, 0, writeCount),
		newKeys:      make([]string, 0, writeCount),
		filter:       make([]uint64, max(minFilterWords, 1<<bits.Len(uint(writeCount/8)))),
		newestWrites: make(map[uint64]int32, writeCount), outcomes: make(map[txn.ID]storedOutcome, outcomeCount),
	}
}

func (s *segment) getLastState() *pb.State { return s.states[len(s.states)-1] }

func (s *segment) apply(changes *store.Changes, state *pb.State) {
	for index := range changes.Writes {
		write := &changes.Writes[index]
		s.byteCount += int64(len(write.Key) + len(write.Value) + indexBytes)
		switch write.Kind {
		case txn.MutationDeleteRange:
			s.deleteRange(string(write.Key), string(write.Value), state.Sequence)
		case txn.MutationDelete:
			s.addWrite(write.Key, cell{}, state.Sequence)
		default:
			s.addPut(write, state.Sequence)
		}
	}
	for _, record := range changes.Outcomes {
		s.byteCount += int64(len(record) + indexBytes)
		s.outcomes[record.ID()] = storedOutcome{s.valueArena.clone(record), state.Sequence}
	}
	s.states, s.lastApplyTime = append(s.states, state), time.Now()
	s.byteCount += 2 * indexBytes
}

func (s *segment) addWrite(key []byte, content cell, sequence uint64) {
	hash := hashKey(viewString(key))
	write := pointWrite{cell: content, sequence: sequence, previous: noIndex}
	if newest := s.findNewestWrite(hash); newest != noIndex {
		write.previous = newest
		if older := &s.writes[newest]; older.key == viewString(key) {
			write.key = older.key
			// No snapshot lies inside a batch, so lookups can skip its earlier writes.
			if older.sequence == sequence {
				write.previous = older.previous
			}
		}
	}
	if write.key == "" {
		write.key = viewString(s.keyArena.clone(key))
		s.newKeys = append(s.newKeys, write.key)
	}
	word, mask := s.locateFilterBit(hash)
	*word |= mask
	s.newestWrites[hash] = int32(len(s.writes))
	s.writes = append(s.writes, write)
}

func (s *segment) locateFilterBit(hash uint64) (word *uint64, mask uint64) {
	return &s.filter[(hash>>6)&uint64(len(s.filter)-1)], 1 << (hash & 63)
}

// findNewestWrite returns the index of the last write whose key has hash, or noIndex.
func (s *segment) findNewestWrite(hash uint64) int32 {
	if word, mask := s.locateFilterBit(hash); *word&mask != 0 {
		if index, ok := s.newestWrites[hash]; ok {
			return index
		}
	}
	return noIndex
}

// orderKeys makes s.keys include newKeys, which is a current or earlier value of s.newKeys.
func (s *segment) orderKeys(newKeys []string) {
	for int(s.orderedCount.Load()) < len(newKeys) {
		s.keysMutex.Lock()
		start := int(s.orderedCount.Load())
		for index := start; index < min(len(newKeys), start+maxKeysPerLock); index++ {
			s.keys.Insert(newKeys[index])
			s.orderedCount.Add(1)
		}
		s.keysMutex.Unlock()
	}
}

// visitKeys calls visit for the keys from pivot on, in either direction, until it returns false.
// No batch may be applied to s meanwhile.
func (s *segment) visitKeys(pivot string, reverse bool, visit func(key string) bool) {
	s.orderKeys(s.newKeys)
	s.keysMutex.RLock()
	defer s.keysMutex.RUnlock()
	if reverse {
		s.keys.Descend(pivot, visit)
	} else {
		s.keys.Ascend(pivot, visit)
	}
}

// findWrite returns the last point write of key up to batch sequence, unless a range delete
// followed it. isChanged reports whether there was either.
func (s *segment) findWrite(key string, hash, sequence uint64) (write *pointWrite, isChanged bool) {
	var deleted *rangeDelete
	if len(s.intervalVersions) > 0 {
		_, deleted = findInterval(s.getIntervals(sequence), key)
	}
	for index := s.findNewestWrite(hash); index != noIndex &&
		(deleted == nil || index >= deleted.writeCount); index = s.writes[index].previous {
		if write := &s.writes[index]; write.sequence <= sequence && write.key == key {
			return write, true
		}
	}
	return nil, deleted != nil
}
