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
