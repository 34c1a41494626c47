package partition

import (
	"context"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/waitlist"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
)

// CommitLog appends batches, updates and topologies to partition 0, in the order of the calls.
type CommitLog struct {
	queue recordQueue
}

// NewCommitLog returns a CommitLog that follows the leader in the result of GetView.
func NewCommitLog(getView func() *membership.View, replicas Source) *CommitLog {
	selectLeader := func() membership.Leader { return getView().GetLeader(0) }
	return &CommitLog{queue: recordQueue{
		Route: &proposer{link: membership.LinkControl, selectLeader: selectLeader, getReplica: replicas.GetReplica},
	}}
}

func (c *CommitLog) submitRecord(data record, done resultFunc) {
	c.queue.Submit(data, time.Now().Add(timing.RequestTimeout), done)
}

// CommitBatch calls done once batch is committed, refused or in doubt.
func (c *CommitLog) CommitBatch(batch *pb.Batch, done func(error)) {
	c.submitRecord(newMessageRecord(recordBatch, batch), func(_ *pb.State, err error) { done(err) })
}

// CommitUpdate returns the state just after update, also if that is refused.
func (c *CommitLog) CommitUpdate(ctx context.Context, update *pb.Update) (*pb.State, error) {
	return c.commitRecord(ctx, newMessageRecord(recordUpdate, update))
}

// CommitTopology returns ErrTopologyChanged if another topology has the version of topology.
func (c *CommitLog) CommitTopology(ctx context.Context, layout *clusterpb.Topology) error {
	_, err := c.commitRecord(ctx, newMessageRecord(recordTopology, layout))
	return err
}

// commitRecord appends data to partition 0 and waits for its result.
func (c *CommitLog) commitRecord(ctx context.Context, data record) (*pb.State, error) {
	var state *pb.State
	result := make(chan error, 1)
	c.submitRecord(data, func(resultState *pb.State, err error) {
		state = resultState
		result <- err
	})
	select {
	case err := <-result:
		return state, err
	case <-ctx.Done():
		return nil, txn.AsError(ctx.Err())
	}
}

// Tick follows a change of the leader and fails the records that have timed out. Call it after each view.
func (c *CommitLog) Tick(now time.Time) { c.queue.Tick(now) }

// Close fails all current and future records.
func (c *CommitLog) Close() { c.queue.Close(waitlist.ErrClosed) }
