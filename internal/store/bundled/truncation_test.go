package bundled

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/txn"
)

// startUnevenLogs returns a cluster in which only the third process still has the first batches.
func startUnevenLogs(t *testing.T, rebuildDelay time.Duration) (*testCluster, *workload) {
	c := startCluster(t, withConfig(defaultLayout, func(config *Config) {
		useShortLog(config)
		config.RebuildDelay = rebuildDelay
		if config.Endpoint.Name == "store-3" {
			config.FeedRetention, config.LogRetentionBytes = time.Hour, DefaultLogRetentionBytes
		}
	}))
	w := c.startWorkload()
	w.applyUntil(func() error {
		return errors.Join(c.processes[0].Checkpoint(t.Context()), c.processes[1].Checkpoint(t.Context()),
			checkTruncated(c.processes[0], 4), checkTruncated(c.processes[1], 4))
	})
	w.checkAll()
	return c, w
}

// followHistory makes one attempt to read all batches through process.
func (w *workload) followHistory(process *testProcess) error {
	return process.FollowChanges(w.cluster.newContext(), 0, func(changes *store.Changes) error {
		if changes.Batch.Sequence == w.State.Sequence {
			return errors.New("the history is complete")
		}
		return nil
	})
}

func TestTruncationIsNotFinalWhileHolderIsUnreachable(t *testing.T) {
	t.Parallel()
	c, w := startUnevenLogs(t, time.Hour)
	reader, holder := c.processes[0], c.processes[2]
	c.stop(holder)
	err := w.followHistory(reader)
	require.ErrorIs(t, err, store.ErrHistoryStalled)
	require.ErrorIs(t, err, txn.ErrUnavailable)
	c.waitUntil(func() error {
		// The barrier fails during an election.
		sequence, err := reader.FindSequence(c.newContext(), 1)
		require.Error(t, err, "found batch %d", sequence)
		if errors.Is(err, store.ErrHistoryStalled) {
			return nil
		}
		return err
	})

	c.start(holder)
	c.waitUntilSettled(1)
	_, outcomes, err := w.ReadChanges(reader, 0)
	require.NoError(t, err)
	require.Len(t, outcomes, len(w.Records))
}

func TestKnownIssueTruncationWaitsForStoreThatIsDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, withConfig(defaultLayout, func(config *Config) {
		useLogUntilDurable(config)
		config.RebuildDelay = time.Hour
	}))
	w := c.startWorkload()
	w.writeMarkedRows()
	c.stop(c.processes[2])
	var symptom error
	if err := w.followHistory(c.processes[0]); !errors.Is(err, txn.ErrTruncated) {
		require.ErrorIs(t, err, store.ErrHistoryStalled)
		symptom = err
	}
	knownissue.ExpectFailure(t, "truncation-waits-for-store", symptom)
}

func TestTruncationIsFinalOnceHolderIsLost(t *testing.T) {
	t.Parallel()
	c, w := startUnevenLogs(t, 2*time.Second)
	c.stop(c.processes[2])
	w.applyUntil(func() error {
		if err := w.followHistory(c.processes[0]); !errors.Is(err, txn.ErrTruncated) {
			return fmt.Errorf("expected txn.ErrTruncated: %w", err)
		}
		return nil
	})
}

func TestEmptyStoreSkipsLogWhileHolderIsUnreachable(t *testing.T) {
	t.Parallel()
	c, w := startUnevenLogs(t, time.Hour)
	c.stop(c.processes[2])
	added := c.addProcess()
	c.start(added)
	// The batch commits only after any election.
	w.applyBatches(1)
	_, err := c.operator.Change(c.newContext(), &clusterpb.ChangeRequest{AddAddresses: []string{added.config.Address}})
	require.NoError(t, err)
	w.applyUntil(func() error {
		if added.cluster.GetView().Local.GetAppliedSequence() == 0 {
			return errors.New("the added store has applied no batch")
		}
		return nil
	})
}

func TestHistoryFailsWhilePartitionIsUnreachable(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterShape{processCount: 6, partitionCount: 2})
	w := c.startWorkload()
	w.applyBatches(2)
	require.NotZero(t, w.State.Cursors[1])
	for _, process := range c.processes[3:] {
		c.stop(process)
	}
	require.ErrorIs(t, w.followHistory(c.processes[0]), store.ErrHistoryStalled)
}
