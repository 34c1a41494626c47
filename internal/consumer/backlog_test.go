package consumer_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/consumer"
	"github.com/seqkv/seqkv/internal/frontend/convert"
	"github.com/seqkv/seqkv/internal/txn"
)

// memoryDatabase has only the rows of consumers, and checks no condition. A watch buffers all of events when it starts.
type memoryDatabase struct {
	consumer.Database
	rows       map[string]txn.Item
	version    uint64
	events     []*txn.Event
	watchCount int
}

func newMemoryConsumer(t *testing.T) (*memoryDatabase, *consumer.Coordinator) {
	database := &memoryDatabase{rows: map[string]txn.Item{}}
	coordinator := consumer.NewCoordinator(database)
	require.NoError(t, coordinator.CreateConsumer(t.Context(), txn.ConsumerConfig{Name: "all"}))
	return database, coordinator
}

func (d *memoryDatabase) NewID() txn.ID { return txn.NewID(time.Now().UnixMicro()) }

func (d *memoryDatabase) Scan(context.Context, txn.ScanRequest) (*txn.ScanResponse, error) {
	response := &txn.ScanResponse{}
	response.ReadVersion, response.TransactionID = d.version, d.NewID()
	for _, key := range slices.Sorted(maps.Keys(d.rows)) {
		response.Entries = append(response.Entries, d.rows[key])
	}
	return response, nil
}

func (d *memoryDatabase) putRow(key, value []byte) {
	d.version++
	d.rows[string(key)] = txn.Item{Key: key, Value: value, Version: d.version, Exists: true}
}

func (d *memoryDatabase) Commit(_ context.Context, transaction *txn.Transaction) (*txn.Outcome, error) {
	for _, mutation := range transaction.Mutations {
		d.putRow(mutation.Key, mutation.Value)
	}
	return &txn.Outcome{Status: txn.StatusCommitted, Version: d.version}, nil
}

func (d *memoryDatabase) appendEvent(key, label string) {
	d.version++
	d.events = append(d.events, &txn.Event{
		Version: d.version, ID: d.NewID(), CommitTime: time.Now().UnixMicro(), Label: label,
		Changes: []txn.Change{{Kind: txn.MutationPut, Key: []byte(key)}},
	})
}

func (d *memoryDatabase) Watch(_ context.Context, request txn.WatchRequest) (txn.Watcher, error) {
	d.watchCount++
	events := slices.DeleteFunc(slices.Clone(d.events), func(event *txn.Event) bool { return event.Version <= request.AfterVersion })
	return &bufferedWatcher{events: events}, nil
}

type bufferedWatcher struct{ events []*txn.Event }

func (w *bufferedWatcher) Next(ctx context.Context) (*txn.Event, error) {
	if len(w.events) == 0 {
		<-ctx.Done()
		return nil, txn.AsError(ctx.Err())
	}
	event := w.events[0]
	w.events = w.events[1:]
	return event, nil
}

func (w *bufferedWatcher) Buffered() int { return len(w.events) }

func (w *bufferedWatcher) Close() {}

func TestSlowMemberGetsNoErasedChangeFromItsStream(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		database, coordinator := newMemoryConsumer(t)
		var expected, actual []string
		for index := range 30 {
			expected = append(expected, fmt.Sprint(index))
			database.appendEvent(expected[index], "")
		}
		database.appendEvent("erased", "")
		for {
			response, err := coordinator.Consume(t.Context(), txn.ConsumeRequest{Name: "all", Member: "m", MaxChanges: 1})
			require.NoError(t, err)
			if len(response.Events) == 0 {
				break
			} else if actual = append(actual, string(response.Events[0].Changes[0].Key)); len(actual) == 25 {
				database.events = database.events[:len(expected)]
			}
			time.Sleep(time.Second)
			database.putRow(response.Checkpoint.Key, response.Checkpoint.Value)
		}
		require.Equal(t, expected, actual)
		require.LessOrEqual(t, database.watchCount, 7, "a stream lasts for 5 s")
	})
}

func TestEncodedResponseOfSmallTransactionsStaysWithinItsLimit(t *testing.T) {
	t.Parallel()
	for _, label := range []string{"", strings.Repeat("l", 128)} {
		synctest.Test(t, func(t *testing.T) {
			database, coordinator := newMemoryConsumer(t)
			for index := range 50_000 {
				database.appendEvent(fmt.Sprint(index), label)
			}
			response, err := coordinator.Consume(t.Context(), txn.ConsumeRequest{Name: "all", Member: "m", MaxChanges: txn.MaxConsumeChanges})
			require.NoError(t, err)
			byteCount := convert.EncodeConsumeResponse(response).SizeVT()
			require.LessOrEqual(t, byteCount, 2<<20)
			require.Greater(t, byteCount, 1<<20)
		})
	}
}

func TestLagOfANewConsumerIsTheAgeOfItsVersion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		database := &memoryDatabase{rows: map[string]txn.Item{}}
		database.appendEvent("key", "")
		time.Sleep(20 * time.Second)
		coordinator := consumer.NewCoordinator(database)
		require.NoError(t, coordinator.CreateConsumer(t.Context(), txn.ConsumerConfig{Name: "all", HasAfterVersion: true}))
		statuses, err := coordinator.ListConsumers(t.Context(), "")
		require.NoError(t, err)
		require.Equal(t, 20*time.Second, statuses[0].Lag)
	})
}
