package seqkv_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/metrics"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/seqkvtest"
)

func TestInvalidDeadlinesAreRefused(t *testing.T) {
	t.Parallel()
	db := seqkvtest.StartCluster(t).DB
	for expected, option := range map[string]seqkv.PutOption{
		"ttl is 0s":         seqkv.WithTTL(0),
		"ttl is -1s":        seqkv.WithTTL(-time.Second),
		"ttl is 999µs":      seqkv.WithTTL(seqkv.MinTTL - time.Microsecond),
		"ttl is 876001h":    seqkv.WithTTL(seqkv.MaxTTL + time.Hour),
		"expire_time is -1": seqkv.WithExpireTime(-1),
	} {
		_, err := db.RunTransaction(t.Context(), func(tx *seqkv.Txn) error {
			tx.Put([]byte("key"), nil, option)
			return nil
		})
		require.ErrorIs(t, err, seqkv.ErrInvalidArgument)
		require.ErrorContains(t, err, expected)
	}
	response, err := db.Read(t.Context(), seqkv.ReadRequest{Keys: [][]byte{[]byte("key")}})
	require.NoError(t, err)
	require.Zero(t, response.ReadVersion)
}

// Many more keys are expired than a batch deletes, and a fresh read still returns none of them.
func TestFreshReadOmitsExpiredKeys(t *testing.T) {
	t.Parallel()
	db := seqkvtest.StartCluster(t).DB
	formatKey := func(index int) []byte { return fmt.Appendf(nil, "%05d", index) }
	for range 5 {
		outcome, err := db.RunTransaction(t.Context(), func(tx *seqkv.Txn) error {
			for index := range seqkv.MaxOperations {
				tx.Put(formatKey(index), nil, seqkv.WithExpireTime(1))
			}
			return nil
		})
		require.NoError(t, err)
		readVersion := outcome.Version
		// Cluster time, as this node knows it, must have reached the deadline.
		require.Eventually(t, func() bool { return db.NewID().Time() > outcome.CommitTime },
			time.Minute, time.Microsecond)
		request := seqkv.ReadRequest{Keys: [][]byte{formatKey(0), formatKey(seqkv.MaxOperations - 1)}}
		response, err := db.Read(t.Context(), request)
		require.NoError(t, err)
		require.False(t, response.Entries[0].Exists || response.Entries[1].Exists)
		request.ReadVersion, request.HasReadVersion = readVersion, true
		if response, err = db.Read(t.Context(), request); err == nil {
			require.Equal(t, outcome.CommitTime+1, response.Entries[1].ExpireTime, "a snapshot keeps its keys")
		}
	}
}

func getSequencerMetric(b *testing.B, name string) float64 {
	families, err := metrics.Registry.Gather()
	require.NoError(b, err)
	for _, family := range families {
		if metric := family.GetMetric()[0]; family.GetName() == "seqkv_sequencer_"+name {
			return metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
		}
	}
	return 0
}

// BenchmarkExpiringIdempotencyKeys offers 60,000 commits per second for 40 s. Each has an idempotency key
// with a TTL of 5 s. Run it with -benchtime 1x.
func BenchmarkExpiringIdempotencyKeys(b *testing.B) {
	const commitsPerSecond, duration, ttl, workerCount = 60_000, 40 * time.Second, 5 * time.Second, 2000
	db := seqkvtest.StartCluster(b).DB
	ctx, cancel := context.WithTimeout(b.Context(), duration)
	defer cancel()
	var arrivalCount, commitCount atomic.Int64
	start := time.Now()
	// The schedule is fixed, so the workers make up for a stall.
	waitForArrival := func() bool {
		arrival := start.Add(time.Duration(arrivalCount.Add(1)) * time.Second / commitsPerSecond)
		return wakeup.Sleep(ctx, time.Until(arrival)) && ctx.Err() == nil
	}
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for waitForArrival() {
				id := db.NewID()
				key := fmt.Appendf(nil, "trade/%x", id[8:])
				transaction := &seqkv.Transaction{ID: id, IdempotencyKey: key, IdempotencyTTL: ttl}
				if _, err := db.Commit(b.Context(), transaction); err == nil {
					commitCount.Add(1)
				}
			}
		})
	}
	maxLag := 0.0
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		maxLag = max(maxLag, getSequencerMetric(b, "expiry_lag_seconds"))
	}
	workers.Wait()
	b.ReportMetric(float64(commitCount.Load())/duration.Seconds(), "commits/s")
	b.ReportMetric(getSequencerMetric(b, "expired_keys_total")/(duration-ttl).Seconds(), "expiries/s")
	b.ReportMetric(maxLag, "max-lag-s")
	b.ReportMetric(getSequencerMetric(b, "expiry_checked_batches_total"), "checked-batches")
}
