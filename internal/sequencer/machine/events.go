package machine

import (
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
)

// Environment performs the I/O of a Machine. No method may block or call the Machine. Each request
// is answered by the named events, in a later Step.
type Environment interface {
	// Update is answered by one UpdateEvent.
	Update(*pb.Update)
	// Drain is answered by ChunkEvents, and by a StreamErrorEvent if the stream ends.
	Drain(*pb.DrainRequest) Stream
	// Follow is answered by BatchEvents, and by a StreamErrorEvent if the stream ends.
	Follow(*pb.FollowRequest) Stream
	// Read is answered by one ReadEvent with the same sequence.
	Read(sequence uint64, requests []*pb.ReadRequest)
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
	// Release gives back the GetChunkBytes or GetBatchBytes of a consumed message.
	Release(size int)
	// Stop ends the stream. Events that are under way may still arrive.
	Stop()
}

// MaxStreamBytes bounds the buffer of one Stream. It exceeds the entries of the largest batch plus
// two of the largest chunks, so a standby can always buffer the entries of its next batch.
const MaxStreamBytes = 24 << 20

// messageOverheadBytes is the memory of a stream message apart from its content.
const messageOverheadBytes = 256

// GetChunkBytes returns the size of chunk for flow control.
func GetChunkBytes(chunk *pb.Chunk) int {
	size := messageOverheadBytes
	for _, entry := range chunk.Entries {
		size += len(entry) + 32
	}
	return min(size, MaxStreamBytes)
}

// GetBatchBytes returns the size of batch for flow control.
func GetBatchBytes(batch *pb.Batch) int {
	return min(messageOverheadBytes+len(batch.Results), MaxStreamBytes)
}

// Event is an input of a Machine.
type Event interface{ applyTo(*Machine) }

// ViewEvent reports a view, which may be stale.
type ViewEvent struct{ View *pb.View }

// ShutdownEvent asks for a planned handoff.
type ShutdownEvent struct{}

// UpdateEvent has the results of store.Log.Update.
type UpdateEvent struct {
	Update *pb.Update
	State  *pb.State
	Err    error
}

// ChunkEvent has the next chunk of a Drain.
type ChunkEvent struct {
	Stream Stream
	Chunk  *pb.Chunk
}

// BatchEvent has the next batch of a Follow.
type BatchEvent struct {
	Stream Stream
	Batch  *pb.Batch
}

// StreamErrorEvent reports the end of a stream.
type StreamErrorEvent struct {
	Stream Stream
	Err    error
}

// ReadEvent has the results of the prefetch for the batch with Sequence.
type ReadEvent struct {
	Sequence uint64
	Results  []*pb.ReadResult
}

// CommitEvent has the result of store.Log.Commit.
type CommitEvent struct {
	Sequence uint64
	Err      error
}
