package bundled

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
)

func TestLogIsKeptForFeedsWithinLimits(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		retention, minAge time.Duration
		maxBytes          int64
	}{
		"time":  {retention: 8 * time.Second, minAge: 8 * time.Second, maxBytes: DefaultLogRetentionBytes},
		"bytes": {retention: time.Hour, maxBytes: 64 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, withConfig(defaultLayout, func(config *Config) {
				useShortLog(config)
				config.FeedRetention, config.LogRetentionBytes = test.retention, test.maxBytes
			}))
			w, start := c.startWorkload(), time.Now()
			w.applyUntil(func() error {
				time.Sleep(testPollInterval)
				_, outcomes, err := w.ReadChanges(c.processes[0], 0)
				if errors.Is(err, txn.ErrTruncated) {
					return nil
				}
				require.NoError(t, err)
				require.Len(t, outcomes, len(w.Records))
				return errors.Join(c.processes[0].Checkpoint(t.Context()), c.processes[1].Checkpoint(t.Context()),
					c.processes[2].Checkpoint(t.Context()), errors.New("the first batch is retained"))
			})
			require.Greater(t, time.Since(start), test.minAge)
		})
	}
}

func TestLogIsKeptForFeedsAfterAllStoresRestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, withConfig(defaultLayout, func(config *Config) {
		config.minLogAge, config.FeedRetention = time.Millisecond, time.Hour
	}))
	w := c.startWorkload()
	endFeed := c.processes[0].retention.BeginFeed()
	c.waitUntil(func() error {
		for _, process := range c.processes {
			if !process.directory.HasFeedMarker() {
				return errors.New("a store has not recorded the feed")
			}
		}
		return nil
	})
	endFeed()
	for _, process := range c.processes {
		c.stop(process)
	}
	for _, process := range c.processes {
		c.start(process)
	}
	c.waitUntilSettled(1)
	w.Backends = c.getBackends()
	w.ExceedIdleFeedBytes()
	for _, process := range c.processes {
		require.NoError(t, process.Checkpoint(t.Context()))
	}
	// An expected absence has no condition to wait for. A slow machine can only make the test pass.
	time.Sleep(8 * timing.MaintenanceInterval)
	_, outcomes, err := w.ReadChanges(c.processes[0], 0)
	require.NoError(t, err)
	require.Len(t, outcomes, len(w.Records))
}
