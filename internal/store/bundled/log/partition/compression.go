package partition

import (
	"sync"

	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// The process that collects entries into a record compresses it. The record then stays compressed
// on the links and in the log. See journal/compression.md.

const (
	// maxExpandedBytes limits the elements of a compressed record. It exceeds a block that is almost
	// full plus the largest entry.
	maxExpandedBytes = 2 * txn.MaxTransactionBytes
	// The expanded records that a replica keeps for its other readers take 1/expansionCacheDivisor of the log's cache.
	expansionCacheDivisor = 3
)

// compress returns the recordCompressedEntries form of r, which has kind recordEntries, or r itself
// if that saves too little.
func (r record) compress() record {
	compressed, isSmaller := wire.AppendCompressed(r[:recordHeaderBytes:recordHeaderBytes], r[recordHeaderBytes:])
	if !isSmaller || len(r) > maxExpandedBytes {
		return r
	}
	record(compressed).setKind(recordCompressedEntries)
	return compressed
}

// getExpandedBytes returns the size of the result of Replica.expandRecord, or 0 if r is malformed.
func (r record) getExpandedBytes() int {
	if r.getKind() == recordAssembly {
		size, _ := r.parseAssembly()
		return size
	}
	if r.getKind() != recordCompressedEntries {
		return len(r)
	}
	size, err := wire.GetDecompressedBytes(r[recordHeaderBytes:], maxExpandedBytes)
	if err != nil {
		return 0
	}
	return recordHeaderBytes + size
}

// expand is the inverse of compress. It returns a record of any other kind unchanged.
func (r record) expand() (expanded record, err error) {
	if r.getKind() != recordCompressedEntries {
		return r, nil
	}
	expanded, err = wire.AppendDecompressed(r[:recordHeaderBytes], r[recordHeaderBytes:], maxExpandedBytes)
	if err != nil {
		return nil, err
	}
	expandedRecords.Inc()
	expanded.setKind(recordEntries)
	_, err = expanded.decode()
	return expanded, err
}

// expansionCache has the expanded forms of recent committed records, so that storage, the
// sequencer and the streams to peers share one decompression. The zero value is ready to use.
type expansionCache struct {
	mutex      sync.Mutex
	byLogIndex map[uint64]func() (record, error)
	// items are in the order of insertion, which is the order of eviction.
	items     []cacheItem
	byteCount int
}

type cacheItem struct {
	logIndex  uint64
	byteCount int
}

// load returns the result of expand for the record at logIndex, which has byteCount bytes, and evicts others
// above maxBytes. Concurrent calls share one call of expand.
func (c *expansionCache) load(logIndex uint64, byteCount, maxBytes int, expand func() (record, error)) (record, error) {
	c.mutex.Lock()
	cached := c.byLogIndex[logIndex]
	if cached == nil {
		if c.byLogIndex == nil {
			c.byLogIndex = make(map[uint64]func() (record, error))
		}
		byteCount += recordOverheadBytes
		for c.byteCount += byteCount; c.byteCount > maxBytes && len(c.items) > 0; c.items = c.items[1:] {
			delete(c.byLogIndex, c.items[0].logIndex)
			c.byteCount -= c.items[0].byteCount
		}
		cached = sync.OnceValues(expand)
		c.byLogIndex[logIndex], c.items = cached, append(c.items, cacheItem{logIndex, byteCount})
	}
	c.mutex.Unlock()
	return cached()
}

func (r *Replica) getExpansionCacheBytes() int {
	return r.config.GetCacheBytes(1) / expansionCacheDivisor
}

// addExpansion stores expanded, which the leader has from its validation of the record at logIndex.
func (r *Replica) addExpansion(logIndex uint64, expanded record) {
	_, _ = r.expansions.load(logIndex, len(expanded), r.getExpansionCacheBytes(), func() (record, error) { return expanded, nil })
}

// expandRecord returns the elements of data, the committed record at logIndex, in uncompressed form.
func (r *Replica) expandRecord(logIndex uint64, data record) (record, error) {
	expand := data.expand
	if data.getKind() == recordAssembly {
		expand = func() (record, error) { return r.readAssembly(data) }
	} else if data.getKind() != recordCompressedEntries {
		return data, nil
	}
	return r.expansions.load(logIndex, data.getExpandedBytes(), r.getExpansionCacheBytes(), expand)
}
