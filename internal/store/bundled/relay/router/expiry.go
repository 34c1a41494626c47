package router

import (
	"bytes"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
)

// addExpiryParts adds one part of the request's ExpiryScan per shard, because each has its own index.
func (r *shardedRead) addExpiryParts(table *routingTable) {
	scan := r.request.ExpiryScan
	selected := txn.Range{Start: scan.KeyStart, End: scan.KeyEnd}
	first := table.shards.SearchKey(selected.Start)
	for offset, extent := range table.shards.FindOverlapping(selected) {
		part, keyRange := r.newPart(first+offset, false), topology.IntersectRanges(selected, topology.GetRange(extent))
		part.request.ExpiryScan = &pb.ExpiryScan{
			Start: scan.Start, End: scan.End, Limit: scan.Limit, KeyStart: keyRange.Start, KeyEnd: keyRange.End,
		}
		r.parts = append(r.parts, part)
	}
}

// mergeExpiryParts sets the entries up to the end of the shortest part.
func (r *shardedRead) mergeExpiryParts() {
	var entries [][]byte
	end := r.request.ExpiryScan.End
	for _, part := range r.parts {
		entries = append(entries, part.result.ExpiryEntries...)
		if bytes.Compare(part.result.ExpiryEnd, end) < 0 {
			end = part.result.ExpiryEnd
		}
	}
	store.SetExpiryEntries(r.result, r.request.ExpiryScan, entries, end)
}
