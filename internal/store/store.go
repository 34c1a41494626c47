// Package store defines the interface of the backing database and the logic that its backends
// share: the fence, the lease record and the expansion of a batch into its writes.
//
// Any store process serves any request, forwarding it if necessary. A store never checks
// conflicts or assigns versions.
package store

import (
	"context"

	"github.com/seqkv/seqkv/internal/flow"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/clustertime"
	"github.com/seqkv/seqkv/internal/txn"
)

// Log is the part of the store that the sequencer uses. Backends implement it, and so does the
// network client, which adds retries.
//
// Arguments and emitted messages are immutable and may be retained. Errors are txn.Error values.
// An error other than those named for a method leaves the effect of the call unknown.
type Log interface {
	// Now returns cluster time in Unix microseconds. It runs on a monotonic clock, and a wall
	// clock jump on a running cluster does not move it. It is zero while it is unknown.
	Now() int64
	// ReadClock is Now with the monotonic time of that reading.
	ReadClock() clustertime.Reading

	// Update durably applies update with ApplyUpdate and returns the state just after it. If
	// ApplyUpdate refuses, Update returns that error together with the current state. Across a
	// leader change the update may be applied again, and the result is then that of the repetition.
	Update(ctx context.Context, update *pb.Update) (*pb.State, error)

	// Drain emits the durable entries of one partition in order, from request.Start, as they
	// arrive, until ctx ends or emit fails. A chunk has at most MaxChunkEntries entries. It returns
	// txn.ErrTruncated only if a committed batch has consumed the entry at the next position.
	// With request.IsEarly it may emit entries that are not durable yet, in a chunk with a guard.
	Drain(ctx context.Context, request *pb.DrainRequest, emit func(*pb.Chunk) error) error

	// Follow emits the committed batches in order, as they commit, until ctx ends or emit fails.
	// It returns txn.ErrTruncated if the next batch is gone. Drain and Follow retain at least the
	// last two seconds of a running cluster.
	Follow(ctx context.Context, request *pb.FollowRequest, emit func(*pb.Batch) error) error

	// Commit applies batch with ApplyBatch, atomically with its writes and outcomes. It does not
	// block. Consecutive calls are applied in call order unless one of them fails. done is called
	// exactly once and must not block; nil means that the batch is synced on a quorum. A batch may
	// be sent again. The definite errors are txn.ErrFenced, txn.ErrBatchGap and that of
	// ValidateBatch. A batch whose guard is not in the log gets txn.ErrFenced.
	Commit(batch *pb.Batch, done func(error))

	// Read returns one result per request. The requests without version and min_sequence share
	// one freshness barrier. Read also serves as the wait for a batch (min_sequence) or for a
	// version that another store process returned. A process that cannot serve soon, because it
	// is cut off or far behind, answers txn.ErrUnavailable so that the client moves on.
	Read(ctx context.Context, requests []*pb.ReadRequest) []*pb.ReadResult
}

// Backend is a backing database as seen by the server of one store process.
type Backend interface {
	Log
	History

	// Enqueue durably appends entry, which is valid, to some partition. It does not block. done is
	// called exactly once, within a few seconds, and must not block. The backend retries across
	// leader changes. A ResendCounter may then append entry more than once. txn.ErrOverloaded and
	// txn.ErrDiskFull mean that this call appended nothing. Queries have their own allowance.
	Enqueue(entry txn.Entry, done func(error))

	// Watch emits the current view and then a new one after each applied Update and each change
	// of addresses, until ctx ends. It may skip intermediate views. Watch survives outages.
	Watch(ctx context.Context, emit func(*pb.View))

	// Backup emits every row and outcome of one snapshot. The last chunk has Last set.
	Backup(ctx context.Context, emit func(*pb.Dump) error) error

	// ReadPages emits the rows or outcomes of a valid range, in pages with ascending resume keys. A page has
	// the version and the sequence of its snapshot. The last one has Last set.
	ReadPages(ctx context.Context, request *pb.PageRequest, emit func(*pb.Dump) error) error

	// ManageSnapshot creates or releases a long snapshot, or returns txn.ErrIncompatible.
	ManageSnapshot(ctx context.Context, request *pb.SnapshotRequest) (*pb.SnapshotResult, error)

	// NewPurge returns the purge of this process for a valid erasure. It does no I/O.
	NewPurge(erasure Erasure) Purge

	// GetStatus reports on all store processes. It answers even without a quorum. Its texts contain no key,
	// because every token may read them.
	GetStatus(ctx context.Context) *pb.StoreStatus

	// MeasureQueues returns the delays of all resources of a store but the sequencer. The server calls it once per
	// flow.Interval. It does not block.
	MeasureQueues() flow.Delays

	// CheckReady returns nil if this process serves reads and stopping another one is safe.
	CheckReady() error

	// PrepareShutdown waits until the other processes can do without this one and hands over its
	// leaderships. The backend keeps serving until Close.
	PrepareShutdown(ctx context.Context) error

	Close() error
}

// ResendCounter is a backend whose Enqueue can append an entry more than once.
type ResendCounter interface {
	// GetResendCount returns a value that differs between the call of Enqueue and that of its done, if the entry
	// may have been appended twice. It does not block.
	GetResendCount() uint64
}

// Limits of drain streams and batches.
const (
	MaxChunkEntries = 2048
	// MaxChunkBytes is the size after which no further entry is added to a chunk.
	MaxChunkBytes = 1 << 20
	// MaxPartitions is the highest queue partition count.
	MaxPartitions = 64
)

// Verdict is an outcome addressed to the node that enqueued the entry.
type Verdict struct {
	Origin uint64
	Record txn.Record
}
