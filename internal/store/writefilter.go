package store

import "github.com/zeebo/xxh3"

// The hash and the probe sequence of a WriteFilter are part of the stored format.
const (
	// With these two, about one lookup in 8,000 is a false positive.
	filterBytesPerKey = 3
	filterProbeCount  = 6
	// A few keys need more than their share for that rate, and beyond maxFilterBytes it rises.
	minFilterBytes = 32
	maxFilterBytes = 64 << 10
)

// WriteFilter is a Bloom filter of the keys that one batch writes. An empty one may contain any key.
type WriteFilter []byte

// NewWriteFilter returns a filter without keys that is sized for keyCount.
func NewWriteFilter(keyCount int) WriteFilter {
	return make(WriteFilter, min(max(keyCount*filterBytesPerKey, minFilterBytes), maxFilterBytes))
}

// HashFilterKey returns the form in which a WriteFilter takes key.
func HashFilterKey(key []byte) uint64 { return xxh3.Hash(key) }

// locateProbe returns the bit that hash selects, and the hash of the next probe.
func (f WriteFilter) locateProbe(hash uint64) (index uint64, mask byte, next uint64) {
	bit := hash >> 32 * uint64(len(f)) * 8 >> 32
	return bit / 8, 1 << (bit % 8), hash * 0x9e3779b97f4a7c15
}

// Add inserts the key with hash into f, which must not be empty.
func (f WriteFilter) Add(hash uint64) {
	for range filterProbeCount {
		index, mask, next := f.locateProbe(hash)
		f[index], hash = f[index]|mask, next
	}
}

// MayContain returns false only if the batch does not write the key with hash.
func (f WriteFilter) MayContain(hash uint64) bool {
	if len(f) == 0 {
		return true
	}
	for range filterProbeCount {
		index, mask, next := f.locateProbe(hash)
		if f[index]&mask == 0 {
			return false
		}
		hash = next
	}
	return true
}
