package barrier

import (
	"context"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/partition"
	"github.com/seqkv/seqkv/internal/txn"
)

// ErrQuorumUnreachable refuses a barrier at once.
var ErrQuorumUnreachable = txn.ErrUnavailable.Withf("store reaches neither the leader nor a quorum of the commit log")

// Barrier finds a batch at or after every batch that was acknowledged before the call, on any
// process. All fresh reads, backups and the start of storage depend on this interface only.
type Barrier interface {
	// Start does not block. The result of the round covers every batch acknowledged before the call.
	Start() (*Round, error)
}

// FetchHead starts a round of source and waits for its result.
func FetchHead(ctx context.Context, source Barrier) (partition.Head, error) {
	round, err := source.Start()
	if err != nil {
		return partition.Head{}, err
	}
	return round.AwaitHead(ctx)
}

// Round is one freshness barrier, shared by the reads that arrived before it was sent.
type Round struct {
	done chan struct{}
	head partition.Head
	err  error
	// start is when the first read joined.
	start time.Time
}

func newRound() *Round {
	return &Round{done: make(chan struct{}), start: time.Now()}
}

func (r *Round) finish(result partition.Head, err error) {
	barrierDuration.Observe(time.Since(r.start).Seconds())
	r.head, r.err = result, err
	close(r.done)
}

// AwaitHead returns the result of r, or an error once ctx ends.
func (r *Round) AwaitHead(ctx context.Context) (partition.Head, error) {
	select {
	case <-r.done:
		return r.head, r.err
	case <-ctx.Done():
		return partition.Head{}, txn.AsError(ctx.Err())
	}
}
