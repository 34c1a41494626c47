package seqkv_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/seqkvtest"
	"github.com/seqkv/seqkv/test/workload"
)

func commitChanges(t *testing.T, db *seqkv.DB, change func(*seqkv.Txn)) uint64 {
	outcome, err := db.RunTransaction(t.Context(), func(tx *seqkv.Txn) error { change(tx); return nil })
	require.NoError(t, err)
	return outcome.Version
}

func getConsumer(t *testing.T, db *seqkv.DB, name string) seqkv.ConsumerStatus {
	statuses, err := db.ListConsumers(t.Context(), name)
	require.NoError(t, err)
	require.Len(t, statuses, 1)
	return statuses[0]
}

func waitForConsumer(t *testing.T, db *seqkv.DB, name string, isReached func(seqkv.ConsumerStatus) bool) {
	for deadline := time.Now().Add(time.Minute); !isReached(getConsumer(t, db, name)); time.Sleep(10 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "consumer is %+v", getConsumer(t, db, name))
	}
}

// consumeChanges returns the first response with changes.
func consumeChanges(t *testing.T, db *seqkv.DB, request seqkv.ConsumeRequest) *seqkv.ConsumeResponse {
	for deadline := time.Now().Add(time.Minute); ; {
		response, err := db.Consume(t.Context(), request)
		require.NoError(t, err)
		if len(response.Events) > 0 {
			return response
		}
		require.True(t, time.Now().Before(deadline), "member %s gets no changes", request.Member)
	}
}

func commitCheckpoint(t *testing.T, db *seqkv.DB, response *seqkv.ConsumeResponse) error {
	_, err := db.RunTransaction(t.Context(), func(tx *seqkv.Txn) error { tx.SetCheckpoint(response.Checkpoint); return nil })
	return err
}

func TestMembersCopyARangeInOrder(t *testing.T) {
	t.Parallel()
	cluster, recorder := seqkvtest.StartCluster(t), workload.NewRecorder()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	run, err := workload.StartConsumerRun(ctx, []*workload.Client{
		workload.NewClient("embedded", cluster.Open(t), recorder), workload.NewClient("dialed", cluster.Dial(t), recorder),
	}, time.Millisecond)
	require.NoError(t, err)
	waitForConsumer(t, cluster.DB, "", func(status seqkv.ConsumerStatus) bool { return status.Version > 3000 && len(status.Members) > 2 })
	_, err = run.Finish(ctx)
	require.NoError(t, err)
}

func TestSilentMemberIsReplacedAndFenced(t *testing.T) {
	t.Parallel()
	runOnBothTransports(t, func(t *testing.T, db, other *seqkv.DB) {
		require.NoError(t, db.CreateConsumer(t.Context(), seqkv.ConsumerConfig{Name: "all"}))
		version := putValue(t, db, "key", "value").Version
		first := seqkv.ConsumeRequest{Name: "all", Member: "first", Lease: 3 * time.Second}
		require.Equal(t, consumeChanges(t, db, first).Events, consumeChanges(t, other, first).Events, "an uncommitted response is repeated")
		stale := consumeChanges(t, db, first)

		current := consumeChanges(t, other, seqkv.ConsumeRequest{Name: "all", Member: "second"})
		require.Equal(t, stale.Events, current.Events)
		require.Equal(t, version, current.Events[0].Version)
		status := getConsumer(t, db, "all")
		require.Equal(t, []string{"second"}, status.Members)
		require.Less(t, status.Version, version)
		require.Greater(t, status.Lag, 2*time.Second)

		require.ErrorIs(t, commitCheckpoint(t, db, stale), seqkv.ErrConditionFailed)
		require.NoError(t, commitCheckpoint(t, db, current))
		require.ErrorIs(t, commitCheckpoint(t, db, current), seqkv.ErrConditionFailed)
		waitForConsumer(t, db, "all", func(status seqkv.ConsumerStatus) bool {
			response, err := other.Consume(t.Context(), seqkv.ConsumeRequest{Name: "all", Member: "second"})
			require.NoError(t, err)
			require.Empty(t, response.Events, "a consumer does not get the changes of its own position")
			return status.Lag == 0 && status.LagVersions == 0
		})
	})
}

func TestLargeTransactionIsConsumedInSteps(t *testing.T) {
	t.Parallel()
	const keyCount, maxChanges = 5000, 500
	db := seqkvtest.StartCluster(t).DB
	require.NoError(t, db.CreateConsumer(t.Context(), seqkv.ConsumerConfig{Name: "steps"}))
	commitChanges(t, db, func(tx *seqkv.Txn) {
		for index := range keyCount {
			tx.Put(fmt.Append(nil, index), nil)
		}
	})
	for seen := map[string]bool{}; len(seen) < keyCount; {
		response := consumeChanges(t, db, seqkv.ConsumeRequest{Name: "steps", Member: "only", MaxChanges: maxChanges})
		require.LessOrEqual(t, len(response.Events[0].Changes), maxChanges)
		for _, change := range response.Events[0].Changes {
			require.False(t, seen[string(change.Key)])
			seen[string(change.Key)] = true
		}
		require.NoError(t, commitCheckpoint(t, db, response))
	}
}

func TestConsumerLifeCycleAndRefusals(t *testing.T) {
	t.Parallel()
	runOnBothTransports(t, func(t *testing.T, db, _ *seqkv.DB) {
		ctx, request := t.Context(), seqkv.ConsumeRequest{Name: "mail", Member: "m"}
		first, second := putValue(t, db, "m/1", "").Version, putValue(t, db, "m/2", "").Version
		config := seqkv.ConsumerConfig{Name: "mail", Prefix: []byte("m/"), AfterVersion: second + 100, HasAfterVersion: true}
		require.ErrorIs(t, db.CreateConsumer(ctx, config), seqkv.ErrSnapshotUnknown)
		config.AfterVersion = first
		require.NoError(t, db.CreateConsumer(ctx, config))
		require.NoError(t, db.CreateConsumer(ctx, seqkv.ConsumerConfig{Name: "mail", Prefix: []byte("m/")}))
		require.ErrorContains(t, db.CreateConsumer(ctx, seqkv.ConsumerConfig{Name: "mail"}), "another prefix")
		require.ErrorContains(t, db.CreateConsumer(ctx, seqkv.ConsumerConfig{Name: "a/b"}), `name is "a/b"`)
		_, err := db.Consume(ctx, seqkv.ConsumeRequest{Name: "mail", Member: "m", Lease: time.Second})
		require.ErrorContains(t, err, "lease is 1s")

		response := consumeChanges(t, db, request)
		require.Len(t, response.Events, 1)
		require.Equal(t, second, response.Events[0].Version)
		require.Nil(t, response.Events[0].Changes[0].Previous)
		require.NoError(t, db.DeleteConsumer(ctx, "mail"))
		require.ErrorContains(t, db.RunConsumer(ctx, request, nil), "does not exist")
		require.NoError(t, db.CreateConsumer(ctx, config))
		require.ErrorIs(t, commitCheckpoint(t, db, response), seqkv.ErrConditionFailed)

		response = consumeChanges(t, db, request)
		commitChanges(t, db, func(tx *seqkv.Txn) { tx.Delete(response.Checkpoint.Key) })
		_, err = db.Consume(ctx, request)
		require.ErrorContains(t, err, "a partition has no position")
	})
}
