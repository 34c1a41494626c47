package machine

import (
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/sequencer/resolver"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// Environment performs the I/O of a Machine. No method may block or call the Machine. Each request
// is answered by the named events, in a later Step.
type Environment interface {
	// Update is answered by one UpdateEvent.
	Update(*pb.Update)
	// Drain is answered through DeliverChunk, and by a StreamErrorEvent if the stream ends.
	Drain(*pb.DrainRequest) Stream
	// Follow is answered through DeliverBatch, and by a StreamErrorEvent if the stream ends.
	Follow(*pb.FollowRequest) Stream
	// Read starts requests in order, a few at a time, and is answered by one ReadEvent with the same sequence.
	// After timeout it starts no further one and reports the unfinished ones as failed.
	Read(sequence uint64, requests []*pb.ReadRequest, timeout time.Duration)
	// Commit is answered by one CommitEvent.
	Commit(*pb.Batch)
	// Publish pushes durable verdicts. It must not retain them.
	Publish([]store.Verdict)
	// ReportPhase reports a change of phase. cause is nil for a change in the normal life cycle.
	ReportPhase(phase Phase, epoch uint64, cause error)
}

// Stream is a running Drain or Follow. It pauses while the messages that it has delivered and that
// are not released have MaxStreamBytes. Implementations are comparable.
type Stream interface {
	// Release gives back the size of a consumed message.
	Release(size int)
	// Stop ends the stream. Events that are under way may still arrive.
	Stop()
}

const (
	// MaxStreamBytes bounds the buffer of one Stream. A standby must be able to buffer the entries
	// of its next batch, so it exceeds the sum of Limits.BatchBytes, resolver.SegmentBytes,
	// maxMessageBytes and one messageOverheadBytes for each of Limits.BatchEntries.
	MaxStreamBytes = 8 << 20
	// maxMessageBytes is the size that a larger message counts for.
	maxMessageBytes = 2 << 20
	// messageOverheadBytes is the memory of a stream message apart from its content.
	messageOverheadBytes = 1 << 10
	// minBacklogEntries is the size of a chunk that shows a backlog before the drain. A full chunk of trades has about
	// 1,100, which is less than a full batch.
	minBacklogEntries = 512
)

func getMessageBytes(contentBytes int) int {
	return min(messageOverheadBytes+contentBytes, maxMessageBytes)
}

func getBatchBytes(batch *pb.Batch) int {
	contentBytes := len(batch.Results) + len(batch.PreviousValues)
	for _, key := range batch.ExpiredKeys {
		contentBytes += len(key)
	}
	return getMessageBytes(contentBytes)
}

// DeliverChunk decodes chunk, a message of stream, and passes each resulting event to deliver with
// its size for flow control. It runs outside the serial stage and is safe for concurrent use, also with Step.
func (m *Machine) DeliverChunk(stream Stream, chunk *pb.Chunk, deliver func(event Event, size int) error) error {
	if len(chunk.Times) != len(chunk.Entries) {
		return txn.ErrMalformed.Withf("chunk of partition %d has %d entries and %d times", chunk.Partition,
			len(chunk.Entries), len(chunk.Times))
	}
	for index := 0; index < len(chunk.Entries); {
		segment := resolver.DecodeSegment(chunk.Entries[index:], chunk.Times[index:])
		segment.HashPrefixes(m.prefixRules.Load())
		event := segmentEvent{
			stream: stream, start: chunk.Start + uint64(index), segment: segment,
			guard: chunk.Guard, committed: chunk.Committed, isDrainBehind: len(chunk.Entries) >= minBacklogEntries,
		}
		index += segment.Len()
		if err := deliver(event, getMessageBytes(segment.GetSize())); err != nil {
			return err
		}
	}
	return nil
}

// DeliverBatch is DeliverChunk for a message of a Follow.
func DeliverBatch(stream Stream, batch *pb.Batch, deliver func(event Event, size int) error) error {
	return deliver(batchEvent{stream: stream, batch: batch}, getBatchBytes(batch))
}

// Event is an input of a Machine.
type Event interface{ applyTo(*Machine) }

// ViewEvent reports a view, which may be stale.
type ViewEvent struct{ View *pb.View }

// CandidateEvent replaces Config.Candidate with one of the same origin.
type CandidateEvent struct{ Candidate *pb.Candidate }

// ShutdownEvent asks for a planned handoff.
type ShutdownEvent struct{}

// UpdateEvent has the results of store.Log.Update.
type UpdateEvent struct {
	Update *pb.Update
	State  *pb.State
	Err    error
	// RoundTrip is the duration of the update, without the wait of this event for the serial stage.
	RoundTrip time.Duration
	// LossRate is the share of this node's recent packets that were lost.
	LossRate float64
}

// segmentEvent has the entries of a Drain from position start.
type segmentEvent struct {
	stream  Stream
	start   uint64
	segment *resolver.Segment
	// guard is set if the entries are not durable yet.
	guard *pb.Guard
	// committed is pb.Chunk.Committed.
	committed *pb.Guard
	// isDrainBehind says that the chunk had minBacklogEntries.
	isDrainBehind bool
}

// batchEvent has the next batch of a Follow.
type batchEvent struct {
	stream Stream
	batch  *pb.Batch
}

// StreamErrorEvent reports the end of a stream.
type StreamErrorEvent struct {
	Stream Stream
	Err    error
}

// ReadEvent has the results of the prefetch for the batch with Sequence, or of a read of deadlines.
type ReadEvent struct {
	Sequence uint64
	Results  []*pb.ReadResult
}

// CommitEvent has the result of store.Log.Commit.
type CommitEvent struct {
	Sequence uint64
	Err      error
}
