package archive

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/knownissue"
)

// The restored cluster has the consumer, but not its recorded range. A put stands for an expiry, which takes the same path.
func TestKnownIssueRestoreOmitsPreviousValuesUntilConsumerCalls(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	source := startCluster(t)
	config := seqkv.ConsumerConfig{Name: "auctions", Prefix: []byte("listing/"), PreviousValues: true}
	require.NoError(t, source.DB.CreateConsumer(ctx, config))
	source.put("listing/sword", "alice")
	target, baseVersion := restoreIntoNewCluster(t, source.takeBackup())
	target.put("listing/sword", "bob")

	watcher, err := target.DB.Watch(ctx,
		seqkv.WatchRequest{Prefix: config.Prefix, AfterVersion: baseVersion, HasAfterVersion: true, PreviousValues: true})
	require.NoError(t, err)
	defer watcher.Close()
	event := &seqkv.Event{}
	for len(event.Changes) == 0 {
		event, err = watcher.Next(ctx)
		require.NoError(t, err)
	}
	symptom := errors.New("the first change after the restore has no previous value, expected \"alice\"")
	if previous := event.Changes[0].Previous; previous != nil {
		require.Equal(t, "alice", string(previous.Value))
		symptom = nil
	}
	knownissue.ExpectFailure(t, "restore-omits-previous-values", symptom)
}
