package consumer_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/consumer"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/seqkvtest"
)

// slowDatabase takes longer for a scan than a call waits for changes.
type slowDatabase struct{ *seqkv.DB }

func (d slowDatabase) Scan(ctx context.Context, request txn.ScanRequest) (*txn.ScanResponse, error) {
	time.Sleep(1100 * time.Millisecond)
	return d.DB.Scan(ctx, request)
}

func (slowDatabase) RecordPreviousValues(context.Context, string, txn.Range, time.Duration) error {
	return nil
}

func TestSlowReadsDoNotStarveAMember(t *testing.T) {
	t.Parallel()
	ctx, db := t.Context(), seqkvtest.StartCluster(t).DB
	require.NoError(t, db.CreateConsumer(ctx, txn.ConsumerConfig{Name: "all"}))
	_, err := db.RunTransaction(ctx, func(tx *seqkv.Txn) error { tx.Put([]byte("key"), nil); return nil })
	require.NoError(t, err)
	coordinator := consumer.NewCoordinator(slowDatabase{db})
	require.Eventually(t, func() bool {
		response, err := coordinator.Consume(ctx, txn.ConsumeRequest{Name: "all", Member: "m"})
		return err == nil && len(response.Events) > 0
	}, time.Minute, time.Millisecond)
}

func TestImportedPositionIsRefused(t *testing.T) {
	t.Parallel()
	ctx, db := t.Context(), seqkvtest.StartCluster(t).DB
	_, err := db.RunTransaction(ctx, func(tx *seqkv.Txn) error {
		tx.Put([]byte(consumer.KeyPrefix+"all/"), []byte(`{"positions":[{"version":2,"partitions":18446744073709551615}]}`))
		return nil
	})
	require.NoError(t, err)
	_, err = db.Consume(ctx, txn.ConsumeRequest{Name: "all", Member: "m"})
	require.ErrorContains(t, err, "not a version of this cluster")
}

// observedDatabase calls beforeScan with the number of earlier scans.
type observedDatabase struct {
	slowDatabase
	scanCount  int
	beforeScan func(scanCount int)
}

func (d *observedDatabase) Scan(ctx context.Context, request txn.ScanRequest) (*txn.ScanResponse, error) {
	d.beforeScan(d.scanCount)
	d.scanCount++
	return d.DB.Scan(ctx, request)
}

// A call over the network can outlast its caller's context, and so the call with which that caller leaves.
func TestAbandonedCallDoesNotRejoinAfterLeave(t *testing.T) {
	t.Parallel()
	ctx, db := t.Context(), seqkvtest.StartCluster(t).DB
	require.NoError(t, db.CreateConsumer(ctx, txn.ConsumerConfig{Name: "all"}))
	listMembers := func() []string {
		statuses, err := db.ListConsumers(ctx, "all")
		require.NoError(t, err)
		return statuses[0].Members
	}
	request := txn.ConsumeRequest{Name: "all", Member: "m", Lease: time.Hour}
	// The first round of a call joins, so it has a second one.
	database := &observedDatabase{slowDatabase: slowDatabase{db}, beforeScan: func(scanCount int) {
		if scanCount == 1 {
			require.Equal(t, []string{"m"}, listMembers())
			_, err := db.Consume(ctx, txn.ConsumeRequest{Name: "all", Member: "m", Leave: true})
			require.NoError(t, err)
		}
	}}
	coordinator := consumer.NewCoordinator(database)
	_, err := coordinator.Consume(ctx, request)
	require.NoError(t, err)
	require.Empty(t, listMembers())

	_, err = coordinator.Consume(ctx, request)
	require.NoError(t, err)
	require.Equal(t, []string{"m"}, listMembers(), "a new call joins again")
}
