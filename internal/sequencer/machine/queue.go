package machine

import (
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/sequencer/resolver"
	"github.com/seqkv/seqkv/internal/txn"
)

// partition buffers the drained entries at positions [cursor, end) of one queue partition.
type partition struct {
	stream      Stream
	segments    []segmentEvent
	cursor, end uint64
	// committed is that of the last segment.
	committed *pb.Guard
}

// queue buffers the drained entries of all partitions.
type queue struct {
	partitions   []*partition
	startCursors []uint64
	entryCount   int
	// nextPartition is the first partition of the next batch. It rotates so that the byte limit
	// of a batch does not favor any partition.
	nextPartition int
	// isDrainBehind is that of any segment in the last batch.
	isDrainBehind bool
	// guard names the last entries that were drained before they were durable. It is nil once a batch
	// with it has committed. See drainEarly.
	guard *pb.Guard
}

// openPartitions drains each of the first count partitions that is not being drained.
func (q *queue) openPartitions(environment Environment, count int) {
	for index := len(q.partitions); index < count; index++ {
		var cursor uint64
		if index < len(q.startCursors) {
			cursor = q.startCursors[index]
		}
		stream := environment.Drain(&pb.DrainRequest{Partition: uint32(index), Start: cursor})
		q.partitions = append(q.partitions, &partition{stream: stream, cursor: cursor, end: cursor})
	}
}

// drainEarly continues partition 0 with entries that may not be durable yet, so that their sync
// overlaps their resolution. Every batch then carries q.guard, and the store refuses it if a change
// of its leader has lost those entries. Only the holder may call it: a standby could not tell that it
// has replayed a batch over lost entries. See journal/early-drain.md.
func (q *queue) drainEarly(environment Environment) {
	p := q.partitions[0]
	p.stream.Stop()
	p.stream = environment.Drain(&pb.DrainRequest{Start: p.end, IsEarly: true})
}

func (q *queue) close() {
	for _, p := range q.partitions {
		p.stream.Stop()
	}
	*q = queue{}
}

// findPartition returns nil for a stream that was stopped.
func (q *queue) findPartition(stream Stream) *partition {
	for _, p := range q.partitions {
		if p.stream == stream {
			return p
		}
	}
	return nil
}

func (q *queue) push(p *partition, event segmentEvent) error {
	if event.start != p.end {
		return txn.ErrMalformed.Withf("drain delivered position %d, expected %d", event.start, p.end)
	}
	if event.guard != nil {
		q.guard = event.guard
	}
	p.segments, p.committed = append(p.segments, event), event.committed
	p.end += uint64(event.segment.Len())
	q.entryCount += event.segment.Len()
	return nil
}

// moveEntry moves the next entry of p, which must have one, to b.
func (q *queue) moveEntry(p *partition, b *resolver.Batch) (enqueueTime int64) {
	stream, segment := p.segments[0].stream, p.segments[0].segment
	enqueueTime = b.Add(segment)
	p.cursor++
	q.entryCount--
	if segment.Len() == 0 {
		p.segments[0], p.segments = segmentEvent{}, p.segments[1:]
		stream.Release(getMessageBytes(segment.GetSize()))
	}
	return enqueueTime
}

// hasEntries reports whether the drains have reached the end of each span.
func (q *queue) hasEntries(spans []*pb.Span) bool {
	for _, span := range spans {
		if int(span.Partition) >= len(q.partitions) ||
			q.partitions[span.Partition].end < span.Start+uint64(span.Count) {
			return false
		}
	}
	return true
}

// getFairShare returns the highest count such that taking up to that many entries from each
// partition yields at most maxEntries. It is at least 1.
func (q *queue) getFairShare(maxEntries int) uint64 {
	low, high := 1, maxEntries
	for low < high && q.entryCount > maxEntries {
		share, total := (low+high+1)/2, 0
		for _, p := range q.partitions {
			total += min(share, int(p.end-p.cursor))
		}
		if total <= maxEntries {
			low = share
		} else {
			high = share - 1
		}
	}
	return uint64(high)
}

// fill moves entries to b until it is full. It returns their spans and the oldest enqueue time.
func (q *queue) fill(b *resolver.Batch, maxEntries int, clusterTime int64) (spans []*pb.Span, oldestTime int64) {
	share := q.getFairShare(maxEntries)
	oldestTime, q.isDrainBehind = clusterTime, false
	for offset := range q.partitions {
		index := (q.nextPartition + offset) % len(q.partitions)
		p := q.partitions[index]
		start := p.cursor
		for end := min(p.end, start+share); p.cursor < end && b.CanAdd(p.segments[0].segment); {
			q.isDrainBehind = q.isDrainBehind || p.segments[0].isDrainBehind
			oldestTime = min(oldestTime, q.moveEntry(p, b))
		}
		if p.cursor > start {
			spans = append(spans, &pb.Span{
				Partition: uint32(index), Start: start, Count: uint32(p.cursor - start), Committed: p.committed,
			})
		}
	}
	q.nextPartition = (q.nextPartition + 1) % len(q.partitions)
	return spans, oldestTime
}
