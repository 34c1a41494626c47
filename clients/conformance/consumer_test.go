//go:build unix

package conformance

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/frontend/frontendtest"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/seqkvtest"
)

// A plan with a Consumer creates a consumer of that name for "p/", with previous values, and runs a member with at most
// two changes at a time. For each change, that adds 1 to "out/count" and puts the previous value, or "absent", at "out/"
// and the version. Its function fails at the key "p/stop".

func runGoConsumer(ctx context.Context, db *seqkv.DB, name string) result {
	if err := db.CreateConsumer(ctx, seqkv.ConsumerConfig{Name: name, Prefix: []byte("p/"), PreviousValues: true}); err != nil {
		return newGoResult(nil, err)
	}
	request := seqkv.ConsumeRequest{Name: name, MaxChanges: 2}
	return newGoResult(nil, db.RunConsumer(ctx, request, func(tx *seqkv.Txn, events []*seqkv.Event) error {
		for _, event := range events {
			change, previous := event.Changes[0], []byte("absent")
			if string(change.Key) == "p/stop" {
				return errPlanFails
			} else if change.Previous.Exists {
				previous = change.Previous.Value
			}
			tx.Add([]byte("out/count"), 1)
			tx.Put(fmt.Append(nil, "out/", event.Version), previous)
		}
		return nil
	}))
}

// unreliableConsumers is a node that fails every third call of Consume, and outdates the checkpoint of every third.
type unreliableConsumers struct {
	*seqkv.DB
	callCount atomic.Int64
}

func (u *unreliableConsumers) Consume(ctx context.Context, request txn.ConsumeRequest) (*txn.ConsumeResponse, error) {
	response, err := u.DB.Consume(ctx, request)
	if err != nil || len(response.Events) == 0 {
		return response, err
	}
	switch u.callCount.Add(1) % 3 {
	case 1:
		return nil, txn.ErrUnavailable
	case 2:
		_, err = u.RunTransaction(ctx, func(tx *seqkv.Txn) error {
			item, err := tx.Get(ctx, response.Checkpoint.Key)
			tx.Put(response.Checkpoint.Key, item.Value)
			return err
		})
	}
	return response, err
}

func TestConsumerAppliesEachEffectOnce(t *testing.T) {
	forEachLibrary(t, func(t *testing.T, tested library) {
		const commitCount = 7
		ctx, db := t.Context(), seqkvtest.StartCluster(t).DB
		policy, _ := frontendtest.NewPolicy(t, "read-write "+testToken+" prefix=p/ prefix=out/")
		run := tested.start(t, clientConfig{endpoints: []string{serve(t, tested, policy, &unreliableConsumers{DB: db})}, token: testToken})
		listMembers := func() []string {
			statuses, err := db.ListConsumers(ctx, "copier")
			if err != nil || len(statuses) == 0 {
				return nil
			}
			return statuses[0].Members
		}
		putValue := func(key, value string) uint64 {
			outcome, err := db.RunTransaction(ctx, func(tx *seqkv.Txn) error { tx.Put([]byte(key), []byte(value)); return nil })
			require.NoError(t, err)
			return outcome.Version
		}
		ended := make(chan result, 1)
		go func() { ended <- run(plan{Consumer: "copier"}) }()
		require.Eventually(t, func() bool { return len(listMembers()) > 0 || len(ended) > 0 }, time.Minute, 10*time.Millisecond)

		expected, previous := map[string]string{"out/count": fmt.Sprint(commitCount)}, "absent"
		for index := range commitCount {
			value := fmt.Sprint("a välue of more than twenty bytes\r\n", index)
			expected[fmt.Sprint("out/", putValue("p/key", value))], previous = previous, value
		}
		actual := map[string]string{}
		require.Eventually(t, func() bool {
			if page, err := db.Scan(ctx, seqkv.ScanRequest{Prefix: []byte("out/")}); err == nil {
				for _, item := range page.Entries {
					actual[string(item.Key)] = string(item.Value)
				}
			}
			return len(actual) == len(expected) || len(ended) > 0
		}, time.Minute, 10*time.Millisecond)
		putValue("p/stop", "")
		finished := <-ended
		require.Equal(t, reasonFunctionFailed, finished.Reason, finished.Message)
		require.Equal(t, expected, actual)
		require.Empty(t, listMembers(), "the member has left")

		require.NoError(t, db.CreateConsumer(ctx, seqkv.ConsumerConfig{Name: "other", Prefix: []byte("q/")}))
		require.Equal(t, "INVALID_ARGUMENT", run(plan{Consumer: "other"}).Reason)
	})
}
