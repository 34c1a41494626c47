package postings

import (
	"cmp"
	"encoding/binary"
	"slices"
)

// digitBytes of a key are compared as one integer, whose last byte has the remaining length of the key.
const digitBytes = 7

type sortEntry struct {
	digit, version uint64
	// The key is keys[start:end] of its Sorter.
	start, end uint32
}

// Sorter sorts postings whose keys have less than 4 GiB. It copies the keys next to each other and compares them as
// integers, because a comparison of keys that lie between their values misses the cache. See journal/history-index.md.
type Sorter struct {
	keys    []byte
	entries []sortEntry
}

// Add does not retain key.
func (s *Sorter) Add(key []byte, version uint64) {
	start := len(s.keys)
	s.keys = append(s.keys, key...)
	s.entries = append(s.entries, sortEntry{version: version, start: uint32(start), end: uint32(len(s.keys))})
}

// sortEntries sorts entries, whose keys have the same first depth bytes.
func (s *Sorter) sortEntries(entries []sortEntry, depth int) {
	for index := range entries {
		var digit [digitBytes + 1]byte
		suffix := s.keys[entries[index].start:entries[index].end][depth:]
		copy(digit[:digitBytes], suffix)
		digit[digitBytes] = byte(min(len(suffix), digitBytes+1))
		entries[index].digit = binary.BigEndian.Uint64(digit[:])
	}
	slices.SortFunc(entries, func(a, b sortEntry) int {
		if a.digit != b.digit {
			return cmp.Compare(a.digit, b.digit)
		}
		return cmp.Compare(a.version, b.version)
	})
	for len(entries) > 1 {
		count := 1
		for count < len(entries) && entries[count].digit == entries[0].digit {
			count++
		}
		if count > 1 && byte(entries[0].digit) > digitBytes {
			s.sortEntries(entries[:count], depth+digitBytes)
		}
		entries = entries[count:]
	}
}

// Finish returns the sorted postings, and leaves s empty with its memory.
func (s *Sorter) Finish() Source {
	s.sortEntries(s.entries, 0)
	var writer Writer
	var blocks [][]byte
	for _, entry := range s.entries {
		if writer.Add(Posting{Key: s.keys[entry.start:entry.end], Version: entry.version}); writer.IsFull() {
			blocks = append(blocks, writer.TakeBlock().Data)
		}
	}
	s.keys, s.entries, blocks = s.keys[:0], s.entries[:0], append(blocks, writer.TakeBlock().Data)
	return func() (block []byte, _ error) {
		if len(blocks) > 0 {
			block, blocks = blocks[0], blocks[1:]
		}
		return block, nil
	}
}
