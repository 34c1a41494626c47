package barrier

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/partition"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// maxRoundQueryBytes limits the queries of one round.
	maxRoundQueryBytes = 256 << 10
	// maxProbeBytes is that limit for the receiver. It allows for the framing of each query.
	maxProbeBytes = 2 * maxRoundQueryBytes
)

// ErrQuorumUnreachable refuses a barrier at once.
var ErrQuorumUnreachable = txn.ErrUnavailable.Withf("store reaches neither the leader nor a quorum of the commit log")

// Barrier finds a batch at or after every batch that was acknowledged before the call, on any
// process. All fresh reads, backups and the start of storage depend on this interface only.
type Barrier interface {
	// Start does not block. It returns the round that serves request, and the index of the answer to its first query,
	// which is negative if the round has no room for the queries.
	Start(request Request) (round *Round, answerIndex int, err error)
	// GetMinInterval returns flow.Pacer.MinInterval for the frames of reads, at the current load of the cluster.
	GetMinInterval() time.Duration
}

// Request is what one caller needs from a round.
type Request struct {
	// IsFresh asks for a head that covers every batch acknowledged before the call. Otherwise it is only committed.
	IsFresh bool
	// MinSequence is a committed batch that the head should reach if it need not be fresh.
	MinSequence uint64
	// Queries are results of recent.Query.Encode.
	Queries [][]byte
	// isForwarded says that another process has asked, because it does not reach the leader.
	isForwarded bool
}

func (r Request) getQueryBytes() (byteCount int) {
	for _, query := range r.Queries {
		byteCount += len(query)
	}
	return byteCount
}

// FetchHead starts a fresh round of source and waits for its result.
func FetchHead(ctx context.Context, source Barrier) (partition.Head, error) {
	round, _, err := source.Start(Request{IsFresh: true})
	if err != nil {
		return partition.Head{}, err
	}
	result, err := round.Await(ctx)
	return result.Head, err
}

// Result is the last committed batch of one replica, and its writes.
type Result struct {
	partition.Head
	// Writes is nil if that replica has answered no query.
	Writes *clusterpb.RecentWrites
	// interval is the longest that the replies name, or zero.
	interval time.Duration
	// isWithoutLeader says that followers alone have confirmed the result.
	isWithoutLeader bool
	roleGeneration  uint64
}

// Round is one exchange with the commit log, shared by the requests that arrived before it was sent.
type Round struct {
	// start is when the first request joined.
	start time.Time
	// These fields combine the requests, and do not change once the round is sent.
	isFresh, mayForward bool
	minSequence         uint64
	queries             [][]byte
	queryBytes          int

	// isPaced is false for a round that sends no message.
	isPaced bool
	// roleGeneration, if set, is raised to that of the result before done is closed.
	roleGeneration *atomic.Uint64
	// duration is the time from sending a paced round to its end, or zero. Quorum.mutex guards it.
	duration time.Duration
	// onFinish runs after done is closed.
	onFinish   func()
	isFinished atomic.Bool
	done       chan struct{}
	result     Result
	err        error
}

func newRound() *Round {
	return &Round{done: make(chan struct{}), start: time.Now()}
}

// addRequest returns answerIndex as in Barrier.Start.
func (r *Round) addRequest(request Request) (answerIndex int) {
	r.isFresh, r.mayForward = r.isFresh || request.IsFresh, r.mayForward || !request.isForwarded
	r.minSequence = max(r.minSequence, request.MinSequence)
	queryBytes := r.queryBytes + request.getQueryBytes()
	if queryBytes > maxRoundQueryBytes {
		return -1
	}
	r.queries, r.queryBytes = append(r.queries, request.Queries...), queryBytes
	return len(r.queries) - len(request.Queries)
}

// isTooFullFor reports whether the queries of request fit an empty round, but not r.
func (r *Round) isTooFullFor(request Request) bool {
	byteCount := request.getQueryBytes()
	return byteCount <= maxRoundQueryBytes && r.queryBytes+byteCount > maxRoundQueryBytes
}

// finish has no effect after its first call.
func (r *Round) finish(result Result, err error) {
	if r.isFinished.Swap(true) {
		return
	}
	if r.isFresh {
		barrierDuration.Observe(time.Since(r.start).Seconds())
	}
	if r.roleGeneration != nil {
		raiseGeneration(r.roleGeneration, result.roleGeneration)
	}
	r.result, r.err = result, err
	close(r.done)
	r.onFinish()
}

// Done returns a channel that is closed once Await does not block.
func (r *Round) Done() <-chan struct{} { return r.done }

// Await returns the result of r, or an error once ctx ends.
func (r *Round) Await(ctx context.Context) (Result, error) {
	select {
	case <-r.done:
		return r.result, r.err
	case <-ctx.Done():
		return Result{}, txn.AsError(ctx.Err())
	}
}
