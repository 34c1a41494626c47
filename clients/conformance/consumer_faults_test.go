//go:build unix

package conformance

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/seqkvtest"
)

// delayingNode fails its first CreateConsumer or DeleteConsumer, and keeps that call for later, as a paused node does.
// Its Consume ends the member.
type delayingNode struct {
	*seqkv.DB
	delayedCall atomic.Pointer[func() error]
	// abortsID makes it abort the ID of that call.
	abortsID bool
}

func (n *delayingNode) runCall(ctx context.Context, call func(context.Context) error) error {
	delayed := func() error { return call(context.WithoutCancel(ctx)) }
	if !n.delayedCall.CompareAndSwap(nil, &delayed) {
		return call(ctx)
	} else if n.abortsID {
		if _, err := n.GetOutcome(ctx, txn.GetConsumerCallID(ctx)); err != nil {
			return err
		}
	}
	return txn.ErrUnavailable
}

func (n *delayingNode) CreateConsumer(ctx context.Context, config txn.ConsumerConfig) error {
	// The frontend reuses the memory of a request.
	config.Prefix = append([]byte{}, config.Prefix...)
	return n.runCall(ctx, func(ctx context.Context) error { return n.DB.CreateConsumer(ctx, config) })
}

func (n *delayingNode) DeleteConsumer(ctx context.Context, name string) error {
	return n.runCall(ctx, func(ctx context.Context) error { return n.DB.DeleteConsumer(ctx, name) })
}

func (n *delayingNode) Consume(context.Context, txn.ConsumeRequest) (*txn.ConsumeResponse, error) {
	return nil, txn.ErrHistoryTruncated
}

func countConsumers(t *testing.T, db *seqkv.DB) int {
	statuses, err := db.ListConsumers(t.Context(), "")
	require.NoError(t, err)
	return len(statuses)
}

func TestDelayedDeleteKeepsTheNextConsumer(t *testing.T) {
	t.Parallel()
	ctx, db, config := t.Context(), seqkvtest.StartCluster(t).DB, seqkv.ConsumerConfig{Name: "mailer"}
	require.NoError(t, db.CreateConsumer(ctx, config))
	for _, abortsID := range []bool{false, true} {
		node := &delayingNode{DB: db, abortsID: abortsID}
		client, err := seqkv.Dial(ctx, serve(t, library{}, security.Policy{}, node))
		require.NoError(t, err)
		t.Cleanup(func() { _ = client.Close() })
		require.NoError(t, client.DeleteConsumer(ctx, config.Name))
		require.Zero(t, countConsumers(t, db))
		require.NoError(t, client.CreateConsumer(ctx, config))
		t.Log("the delayed call returns", (*node.delayedCall.Load())())
		require.Equal(t, 1, countConsumers(t, db))
	}
}

func TestDelayedCreateDoesNotRestoreADeletedConsumer(t *testing.T) {
	forEachLibrary(t, func(t *testing.T, tested library) {
		ctx, db := t.Context(), seqkvtest.StartCluster(t).DB
		for _, testCase := range []struct{ exists, abortsID bool }{{}, {exists: true}, {abortsID: true}} {
			if testCase.exists {
				require.NoError(t, db.CreateConsumer(ctx, seqkv.ConsumerConfig{Name: "copier", Prefix: []byte("p/"), PreviousValues: true}))
			}
			node := &delayingNode{DB: db, abortsID: testCase.abortsID}
			finished := tested.start(t, clientConfig{endpoints: []string{serve(t, tested, security.Policy{}, node)}})(plan{Consumer: "copier"})
			require.Equal(t, txn.ErrHistoryTruncated.Reason, finished.Reason, finished.Message)
			require.Equal(t, 1, countConsumers(t, db), "%+v", testCase)
			require.NoError(t, db.DeleteConsumer(ctx, "copier"))
			t.Log("the delayed call returns", (*node.delayedCall.Load())())
			require.Zero(t, countConsumers(t, db), "%+v", testCase)
		}
	})
}

// standbyNode answers its first Consume as a standby, and then ends the member.
type standbyNode struct {
	*seqkv.DB
	hasAnswered atomic.Bool
}

func (n *standbyNode) Consume(context.Context, txn.ConsumeRequest) (*txn.ConsumeResponse, error) {
	if n.hasAnswered.Swap(true) {
		return nil, txn.ErrHistoryTruncated
	}
	return nil, txn.ErrStandby
}

func TestMemberOutlastsTheAnswerOfAStandby(t *testing.T) {
	forEachLibrary(t, func(t *testing.T, tested library) {
		address := serve(t, tested, security.Policy{}, &standbyNode{DB: seqkvtest.StartCluster(t).DB})
		finished := tested.start(t, clientConfig{endpoints: []string{address}})(plan{Consumer: "copier"})
		require.Equal(t, txn.ErrHistoryTruncated.Reason, finished.Reason, finished.Message)
	})
}
