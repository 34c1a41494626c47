package partition

import (
	"context"
	"math"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/waitlist"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
)

// AwaitRecords is AwaitChunk for entries, but returns their records as they are stored, so that a stream needs no
// compression, and one time per record. It waits only for timing.TickInterval, because its receiver detects a failure by
// silence.
func (r *Replica) AwaitRecords(ctx context.Context, position uint64) (chunk *pb.Chunk, end uint64, err error) {
	if err := r.entries.published.WaitFor(ctx, position+1, timing.TickInterval); waitlist.IsTimeout(err) {
		return nil, position, nil
	} else if err != nil {
		return nil, position, err
	}
	refs, entries, err := r.readRecords(&r.entries, position, math.MaxUint64)
	if len(refs) == 0 {
		return nil, position, err
	}
	chunk = &pb.Chunk{Partition: r.partition, Start: position, SkippedCount: uint32(position - refs[0].start)}
	for offset, ref := range refs {
		data := record(entries[offset].Data)
		if data.getKind() == recordAssembly {
			if data, err = r.expandRecord(ref.logIndex, data); err != nil {
				return nil, position, err
			}
		}
		chunk.Records, chunk.Times = append(chunk.Records, data), append(chunk.Times, ref.time)
	}
	last := entries[len(entries)-1]
	chunk.Committed = &pb.Guard{Index: last.Index, Term: last.Term}
	return chunk, refs[len(refs)-1].end, nil
}

// ExpandRecords replaces the records of chunk, which a peer has from AwaitRecords, with their entries and the time of each.
func ExpandRecords(chunk *pb.Chunk) error {
	if len(chunk.Times) != len(chunk.Records) {
		return txn.ErrMalformed.Withf("chunk has %d times for %d records", len(chunk.Times), len(chunk.Records))
	}
	var times []int64
	for index, data := range chunk.Records {
		expanded := record(data)
		_, err := expanded.decode()
		if err == nil {
			expanded, err = expanded.expand()
		}
		if err != nil {
			return err
		} else if expanded.getKind() != recordEntries {
			return txn.ErrMalformed.Withf("stream of entries has a record of kind %d", expanded.getKind())
		}
		elements := expanded.getElements()
		for range expanded.getCount() {
			chunk.Entries, times = append(chunk.Entries, elements.ReadBytes()), append(times, chunk.Times[index])
		}
	}
	if int(chunk.SkippedCount) > len(chunk.Entries) {
		return txn.ErrMalformed.Withf("chunk skips %d of %d entries", chunk.SkippedCount, len(chunk.Entries))
	}
	chunk.Entries, chunk.Times = chunk.Entries[chunk.SkippedCount:], times[chunk.SkippedCount:]
	chunk.Records, chunk.SkippedCount = nil, 0
	return nil
}
