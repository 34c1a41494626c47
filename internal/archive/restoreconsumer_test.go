package archive

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/knownissue"
)

// restoreDividedConsumer restores a consumer whose member "a" has committed all its changes, and whose member "b" none.
// It returns the new cluster, and the versions of the changes of "a".
func restoreDividedConsumer(ctx context.Context, t *testing.T) (restored *seqkv.DB, appliedVersions []uint64) {
	source := startCluster(t)
	require.NoError(t, source.DB.CreateConsumer(ctx, seqkv.ConsumerConfig{Name: "payout", Prefix: []byte("match/")}))
	for index := range 30 {
		source.put(fmt.Sprint("match/", index), "won")
	}
	response := &seqkv.ConsumeResponse{}
	for _, member := range []string{"a", "b", "a"} {
		for isFirstCall := true; isFirstCall || member == "a" && len(response.Events) == 0; isFirstCall = false {
			var err error
			response, err = source.DB.Consume(ctx, seqkv.ConsumeRequest{Name: "payout", Member: member, Lease: time.Hour})
			require.NoError(t, err)
		}
	}
	_, err := source.DB.RunTransaction(ctx, func(tx *seqkv.Txn) error { tx.SetCheckpoint(response.Checkpoint); return nil })
	require.NoError(t, err)
	for _, event := range response.Events {
		appliedVersions = append(appliedVersions, event.Version)
	}
	target, _ := restoreIntoNewCluster(t, source.takeBackup())
	return target.DB, appliedVersions
}

// Each member has its own position, and a consumer can continue only from one version.
func TestKnownIssueRestoredConsumerHasAppliedChangesAfterItsVersion(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	db, appliedVersions := restoreDividedConsumer(ctx, t)
	statuses, err := db.ListConsumers(ctx, "payout")
	require.NoError(t, err)
	var symptom error
	if last := appliedVersions[len(appliedVersions)-1]; last > statuses[0].Version {
		symptom = fmt.Errorf("the changes after the listed version %d include version %d, which is applied", statuses[0].Version, last)
	}
	knownissue.ExpectFailure(t, "restored-consumer-repeats-changes", symptom)
}

func TestGapErrorNamesTheLowestPositionOfAConsumer(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	db, _ := restoreDividedConsumer(ctx, t)
	statuses, err := db.ListConsumers(ctx, "payout")
	require.NoError(t, err)
	for err == nil {
		_, err = db.Consume(ctx, seqkv.ConsumeRequest{Name: "payout", Member: "a", Lease: time.Hour})
	}
	require.ErrorIs(t, err, seqkv.ErrHistoryTruncated)
	require.ErrorContains(t, err, fmt.Sprintf("cannot continue after version %d, and has consumed some keys through", statuses[0].Version))
}
