package feed

import (
	"slices"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// splitCacheLength covers several intervals of a pacer at the rate that fills a partition.
	splitCacheLength = 4096
	// maxCachedSplitBytes limits the memory of an element of the cache. A larger entry is split by each stream.
	maxCachedSplitBytes = 4 << 10
	// entryPartBytes is the size of an entryPart.
	entryPartBytes = 16
)

// entryPart is consecutive mutations of an entry that write the same shards.
type entryPart struct {
	// The part writes the shards with indexes in [startShard, endShard).
	startShard, endShard uint16
	// isAdd marks adds. Their results are matched by position, so a receiver of the entry gets all of them.
	isAdd         bool
	mutationCount uint32
	// end is the offset in splitEntry.mutations after the part.
	end uint32
}

// splitKey identifies an entry, and the topology by whose shards it is split.
type splitKey struct {
	layout    *clusterpb.Topology
	partition uint32
	position  uint64
	id        txn.ID
}

// splitEntry is the writes of a queue entry by shard, from which the form for any store is copied without decoding.
type splitEntry struct {
	idempotencyKey   []byte
	idempotencyTTL   time.Duration
	idempotencyShard int
	parts            []entryPart
	mutations        []byte
}

func (s *splitEntry) getMemoryBytes() int {
	return cap(s.idempotencyKey) + cap(s.parts)*entryPartBytes + cap(s.mutations)
}

// setWrites replaces the content of s with the writes of t.
func (s *splitEntry) setWrites(t *txn.Transaction, shards topology.ExtentSet) {
	s.idempotencyKey, s.idempotencyTTL = append(s.idempotencyKey[:0], t.IdempotencyKey...), t.IdempotencyTTL
	s.idempotencyShard, s.parts, s.mutations = shards.SearchKey(t.IdempotencyKey), s.parts[:0], s.mutations[:0]
	for index := range t.Mutations {
		mutation := &t.Mutations[index]
		startShard, shardCount := shards.SearchKey(mutation.Key), 1
		if mutation.Kind == txn.MutationDeleteRange {
			shardCount = len(shards.FindOverlapping(txn.Range{Start: mutation.Key, End: mutation.End}))
		}
		part := entryPart{
			startShard: uint16(startShard), endShard: uint16(startShard + shardCount), isAdd: mutation.Kind == txn.MutationAdd,
		}
		if last := len(s.parts) - 1; last >= 0 {
			part.mutationCount = s.parts[last].mutationCount
			if part == s.parts[last] {
				s.parts = s.parts[:last]
			} else {
				part.mutationCount = 0
			}
		}
		part.mutationCount++
		s.parts = append(s.parts, part)
	}
	remaining := t.Mutations
	for index := range s.parts {
		part := &s.parts[index]
		s.mutations = txn.AppendMutations(s.mutations, remaining[:part.mutationCount])
		part.end, remaining = uint32(len(s.mutations)), remaining[part.mutationCount:]
	}
}

// splitCache lets the streams of a process share the split of a recent entry.
type splitCache [splitCacheLength]struct {
	mutex sync.Mutex
	key   splitKey
	splitEntry
}

// entryRouter reduces queue entries to what the holder of extents needs for store.Changes.Expand. That may include
// writes next to extents, if the holder has another topology. It is not safe for concurrent use.
type entryRouter struct {
	feed    *Feed
	extents topology.ExtentSet

	// shards are those of layout, and isNeeded says which of them overlap extents.
	layout   *clusterpb.Topology
	shards   topology.ExtentSet
	isNeeded []bool

	decoder     txn.Decoder
	transaction txn.Transaction
	uncached    splitEntry
}

// routeChunk replaces each entry of chunk with its reduced form, which is empty if extents contain neither its
// outcome nor any of its writes.
func (r *entryRouter) routeChunk(chunk *pb.Chunk) error {
	if layout := r.feed.cluster.GetTopology(); layout != r.layout || r.shards == nil {
		r.setLayout(layout)
	}
	cache := r.feed.getSplitCache()
	key := splitKey{layout: r.layout, partition: chunk.Partition, position: chunk.Start}
	return transformEntries(chunk.Entries, func(buffer []byte, entry txn.Entry) ([]byte, error) {
		key.position, key.id = key.position+1, entry.ID()
		if len(entry) > maxCachedSplitBytes/2 {
			return r.splitAndAppend(buffer, entry, &r.uncached)
		}
		cached := &cache[key.position%splitCacheLength]
		cached.mutex.Lock()
		defer cached.mutex.Unlock()
		if cached.key == key {
			return r.appendReduced(buffer, entry, &cached.splitEntry), nil
		}
		buffer, err := r.splitAndAppend(buffer, entry, &cached.splitEntry)
		cached.key = key
		if err != nil || cached.getMemoryBytes() > maxCachedSplitBytes {
			cached.key, cached.splitEntry = splitKey{}, splitEntry{}
		}
		return buffer, err
	})
}

func (r *entryRouter) setLayout(layout *clusterpb.Topology) {
	r.layout, r.shards, r.isNeeded = layout, nil, nil
	for _, shard := range layout.GetShards() {
		r.shards = append(r.shards, shard.Extent)
	}
	if layout == nil {
		r.shards = topology.ExtentSet{{}}
	}
	for _, shard := range r.shards {
		r.isNeeded = append(r.isNeeded, len(r.extents.FindOverlapping(topology.GetRange(shard))) > 0)
	}
}

// splitAndAppend overwrites split with that of entry, and then calls appendReduced.
func (r *entryRouter) splitAndAppend(buffer []byte, entry txn.Entry, split *splitEntry) ([]byte, error) {
	r.decoder.Reset()
	if err := r.decoder.DecodeWrites(entry, &r.transaction); err != nil {
		return buffer, err
	}
	split.setWrites(&r.transaction, r.shards)
	return r.appendReduced(buffer, entry, split), nil
}

func (r *entryRouter) isPartNeeded(part entryPart) bool {
	return slices.Contains(r.isNeeded[part.startShard:part.endShard], true)
}

// appendReduced appends the reduced form of entry, which split has the writes of.
func (r *entryRouter) appendReduced(buffer []byte, entry txn.Entry, split *splitEntry) []byte {
	var reduced txn.Transaction
	if len(split.idempotencyKey) > 0 && r.isNeeded[split.idempotencyShard] {
		reduced.IdempotencyKey, reduced.IdempotencyTTL = split.idempotencyKey, split.idempotencyTTL
	}
	if id := entry.ID(); reduced.IdempotencyKey == nil && !slices.ContainsFunc(split.parts, r.isPartNeeded) &&
		!r.extents.ContainsID(id[:]) {
		return buffer
	}
	mutationCount := 0
	for _, part := range split.parts {
		if part.isAdd || r.isPartNeeded(part) {
			mutationCount += int(part.mutationCount)
		}
	}
	entryStart, partStart := len(buffer), uint32(0)
	buffer = entry.AppendWithoutMutations(buffer, &reduced, mutationCount)
	for _, part := range split.parts {
		if part.isAdd || r.isPartNeeded(part) {
			buffer = append(buffer, split.mutations[partStart:part.end]...)
		}
		partStart = part.end
	}
	// Parts share no key prefixes, so many of them can exceed the limit of an entry.
	if len(buffer)-entryStart > len(entry) {
		return append(buffer[:entryStart], entry...)
	}
	return buffer
}
