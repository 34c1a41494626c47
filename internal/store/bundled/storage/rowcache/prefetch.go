package rowcache

import (
	"bytes"
	"slices"
	"unsafe"
)

const (
	// MaxSiblingSuffixBytes is the suffix in which keys that are probably fields of one entity differ.
	MaxSiblingSuffixBytes = 6
	cacheLineBytes        = 64
	// maxPrefetchedLeaves keeps the leaves of one group within the CPU's level 2 cache.
	maxPrefetchedLeaves = 24
)

// prefetcher loads the segments and leaves of a group of keys into the CPU's caches. A search takes
// its cache and TLB misses one after the other. Here each level is loaded for all keys in one tight
// loop, so that the misses overlap. Nothing depends on the values that it loads.
type prefetcher struct {
	count    int
	keys     [maxPrefetchedLeaves][]byte
	segments [maxPrefetchedLeaves]*segment
	leaves   [maxPrefetchedLeaves]*page
	// sum keeps the compiler from removing the loads.
	sum byte
}

// isSibling reports whether two keys differ only in a short suffix. Such keys are probably fields
// of one entity, and in one leaf.
func isSibling(a, b []byte) bool {
	length := max(len(a), len(b)) - MaxSiblingSuffixBytes
	return length > 0 && length <= min(len(a), len(b)) && bytes.Equal(a[:length], b[:length])
}

// add adds key to the group. It returns false if the group is full.
func (p *prefetcher) add(key []byte) bool {
	for _, recent := range p.keys[max(p.count-2, 0):p.count] {
		if isSibling(key, recent) {
			return true
		}
	}
	if p.count == maxPrefetchedLeaves {
		return false
	}
	p.keys[p.count] = key
	p.count++
	return true
}

// run loads the group's leaves in t and empties the group. The caller holds no segment lock.
func (p *prefetcher) run(t *Table) {
	keys, segments, leaves := p.keys[:p.count], p.segments[:p.count], p.leaves[:0]
	p.count = 0
	for index, key := range keys {
		segments[index] = t.findSegment(key, false)
	}
	p.sum += loadLines(segments)
	for index, s := range segments {
		if s.mutex.TryLock() {
			if !s.isReplaced {
				// A tie of heads is left to the real search, because it reads another leaf.
				leafIndex := searchHeads(
					s.heads[:s.leafCount],
					keys[index],
					s.prefixLength,
					false,
					func(int) []byte { return nil },
				)
				leaves = append(leaves, t.pool.getPage(s.leaves[leafIndex]))
			}
			s.mutex.Unlock()
		}
	}
	p.sum += loadLines(leaves)
	clear(keys)
}

// loadLeaves prefetches leaves that are about to be read in full.
func (p *prefetcher) loadLeaves(pool *pagePool, ids []pageID) {
	for group := range slices.Chunk(ids, maxPrefetchedLeaves) {
		for index, id := range group {
			p.leaves[index] = pool.getPage(id)
		}
		p.sum += loadLines(p.leaves[:len(group)])
	}
}

// loadLines loads the first byte of all targets, which fills the TLB, and then each cache line. It
// takes no lock, because the result is meaningless.
//
//go:norace
func loadLines[T any](targets []*T) (sum byte) {
	for _, target := range targets {
		sum += *(*byte)(unsafe.Pointer(target))
	}
	for _, target := range targets {
		for offset := uintptr(cacheLineBytes); offset < unsafe.Sizeof(*target); offset += cacheLineBytes {
			sum += *(*byte)(unsafe.Add(unsafe.Pointer(target), offset))
		}
	}
	return sum
}
