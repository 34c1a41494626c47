//go:build unix

package test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/test/faultfs"
	"github.com/seqkv/seqkv/test/harness"
)

func fetchEpoch(t *testing.T, cluster *harness.Cluster) (epoch uint64) {
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		status, err := cluster.GetStatus(ctx)
		epoch = status.GetEpoch()
		return err
	}))
	return epoch
}

func TestKnownIssueLeaseMovesRepeatedlyAfterRestartOfAllStores(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	db := cluster.Clients[0].DB
	putRows(t, db, "lock/", 1, nil, db.NewID().Time()+time.Hour.Microseconds())
	waitForSettledSequencer(t, cluster)
	initialEpoch := fetchEpoch(t, cluster)
	killAll(cluster.Stores)
	time.Sleep(10 * time.Second)
	for _, store := range cluster.Stores {
		require.NoError(t, cluster.UpdateSettings(store, func(s *faultfs.Settings) { s.BootCount = 1 }))
	}
	require.NoError(t, cluster.WaitForRecovery(t.Context()))
	waitForSettledSequencer(t, cluster)
	var symptom error
	if changeCount := fetchEpoch(t, cluster) - initialEpoch; changeCount > 1 {
		symptom = fmt.Errorf("the sequencer has changed %d times, expected once", changeCount)
	}
	knownissue.ExpectFailure(t, "lease-moves-after-restart", symptom)
}
