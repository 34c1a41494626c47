package shard

import (
	"bytes"
	"slices"
	"sync"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// writeSet is the keys that batches have written in the part of a range that an import has yet to reach.
type writeSet struct {
	mutex    sync.Mutex
	keyRange txn.Range
	keys     map[string]struct{}
	ranges   []txn.Range
}

func newWriteSet(keyRange txn.Range) *writeSet {
	return &writeSet{keyRange: keyRange, keys: make(map[string]struct{})}
}

func (s *writeSet) add(writes []store.Write) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range writes {
		write := &writes[index]
		if write.Kind != txn.MutationDeleteRange {
			if s.keyRange.Contains(write.Key) {
				s.keys[string(write.Key)] = struct{}{}
			}
		} else if s.keyRange.Overlaps(txn.Range{Start: write.Key, End: write.Value}) {
			deleted := txn.Range{Start: bytes.Clone(write.Key), End: bytes.Clone(write.Value)}
			index, _ := slices.BinarySearchFunc(s.ranges, deleted, func(a, b txn.Range) int {
				return bytes.Compare(a.Start, b.Start)
			})
			s.ranges = slices.Insert(s.ranges, index, deleted)
		}
	}
}

// contains must be called with ascending keys. It retains key.
func (s *writeSet) contains(key []byte) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.keyRange.Start = key
	// The ranges are in the order of their starts, so one that starts at or below key has it or is past.
	for ; len(s.ranges) > 0 && bytes.Compare(s.ranges[0].Start, key) <= 0; s.ranges = s.ranges[1:] {
		if s.ranges[0].Contains(key) {
			return true
		}
	}
	_, isWritten := s.keys[string(key)]
	return isWritten
}
