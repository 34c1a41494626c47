package postgres

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pgcluster/pgtest"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/storetest"
	"github.com/seqkv/seqkv/internal/txn"
)

// A gateway that starts after a checkpoint has the earlier batches only in the log tables.
func TestHistoryIsReadFromLogTables(t *testing.T) {
	t.Parallel()
	config := newConfig(pgtest.StartCluster(t))
	config.timing = timing{
		segmentDuration: 10 * time.Millisecond, flushDelay: 10 * time.Millisecond, rotationInterval: time.Hour,
	}
	d := storetest.NewDriver(t, openGateways(t, config, 1))
	for index := range 30 {
		key := fmt.Sprint("key/", index)
		d.Apply(d.NewWinner(storetest.Put(key, "1")), d.NewLoser(), d.NewWinner(storetest.Delete(key)))
	}
	require.Eventually(t, func() bool {
		return d.Backends[0].(*Gateway).membership.Load().checkpoint.state.GetSequence() == d.State.Sequence
	}, storetest.Timeout, 5*time.Millisecond)
	d.Apply(d.NewWinner(storetest.Put("last", "1")))

	late := openGateway(t, config, "late")
	_, err := late.replica.Load().getBatch(1)
	require.Error(t, err)
	events, outcomes, err := d.ReadChanges(late, 0)
	require.NoError(t, err)
	require.Len(t, events, int(d.State.Version))
	require.Len(t, outcomes, len(d.Records))
	for _, version := range []uint64{0, 1, 2, 31, d.State.Version - 1} {
		d.CheckHistory(late, version, events)
	}
}

func TestLogIsKeptForTheFeedRetention(t *testing.T) {
	t.Parallel()
	config := newConfig(pgtest.StartCluster(t))
	config.FeedRetention, config.timing = 5*time.Second, timing{
		segmentDuration: 10 * time.Millisecond, flushDelay: 10 * time.Millisecond,
		rotationInterval: 20 * time.Millisecond,
	}
	d := storetest.NewDriver(t, openGateways(t, config, 1))
	start := time.Now()
	require.Eventually(t, func() bool {
		d.Apply(d.NewWinner(storetest.Put("key", "value")))
		events, _, err := d.ReadChanges(d.Backends[0], 0)
		if errors.Is(err, txn.ErrTruncated) {
			return true
		}
		assert.NoError(t, err)
		assert.Len(t, events, int(d.State.Version))
		return false
	}, storetest.Timeout, 100*time.Millisecond)
	// The first batch may follow the first record of the log by the time of a few commits.
	require.Greater(t, time.Since(start), config.FeedRetention*3/4)
}

func TestLogIsKeptForFeedsAfterAllGatewaysRestart(t *testing.T) {
	t.Parallel()
	servers := pgtest.StartCluster(t)
	config := newConfig(servers)
	config.FeedRetention, config.timing = time.Hour, timing{
		segmentDuration: 10 * time.Millisecond, flushDelay: 10 * time.Millisecond,
		rotationInterval: 20 * time.Millisecond,
	}
	config.Name, config.Address = "first", "first:1"
	first, err := initializeAndOpen(t, config)
	require.NoError(t, err)
	d := storetest.NewDriver(t, []store.Backend{first})
	d.Apply(d.NewWinner(storetest.Put("key", "value")))
	first.feedCount.Add(1)
	waitForCondition(t, servers.GetPrimary(), "SELECT last_value = 1 FROM "+config.Schema+".feed_marker")
	require.NoError(t, first.Close())

	// The outage is longer than the retention.
	config.WallClock = func() time.Time { return time.Now().Add(2 * config.FeedRetention) }
	second := openGateway(t, config, "second")
	waitForReady(t, second)
	d.Backends = []store.Backend{second}
	d.ExceedIdleFeedBytes()
	require.Eventually(t, func() bool {
		return second.membership.Load().checkpoint.state.GetSequence() == d.State.Sequence
	}, storetest.Timeout, 5*time.Millisecond)
	// An expected absence has no condition to wait for. A slow machine can only make the test pass.
	time.Sleep(2 * time.Second)
	_, outcomes, err := d.ReadChanges(openGateway(t, config, "third"), 0)
	require.NoError(t, err)
	require.Len(t, outcomes, len(d.Records))
}
