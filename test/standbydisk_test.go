//go:build unix

package test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/internal/standby"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/test/faultfs"
	"github.com/seqkv/seqkv/test/harness"
)

// setStandbyFreeBytes gives the only store of the standby a constant free space, or with zero that of the real disk.
func (p *clusterPair) setStandbyFreeBytes(freeBytes uint64) {
	require.NoError(p.t, p.standby.UpdateSettings(p.standby.Stores[0], func(settings *faultfs.Settings) {
		settings.CapacityBytes, settings.CountedDirectory = freeBytes, p.t.TempDir()
	}))
}

// startPairWithFullStandby returns a node of the primary, and a pair whose standby has stopped at a put.
func startPairWithFullStandby(t *testing.T) (*clusterPair, *seqkv.DB) {
	// freeBytes is below the least reserve.
	const freeBytes = 200 << 20
	p := startPair(t, singleStore, singleStore)
	p.startStandby()
	p.waitUntilCaughtUp()
	db := p.openNode("primary", p.primary, seqkv.Config{})
	p.setStandbyFreeBytes(freeBytes)
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		_, putErr := commitPut(ctx, db, "key", "value")
		status, err := fetchStandbyStatus(ctx, p.standby)
		if err == nil && status.State != standby.StateStopped {
			err = fmt.Errorf("status is %+v", status)
		}
		return errors.Join(putErr, err)
	}))
	return p, db
}

func TestStandbyReportsFullDisksAndContinuesWithSpace(t *testing.T) {
	t.Parallel()
	p, _ := startPairWithFullStandby(t)
	for _, cluster := range []*harness.Cluster{p.standby, p.primary} {
		status := p.waitForStatus(cluster, func(status standby.Status) bool { return status.State == standby.StateStopped })
		require.Contains(t, status.Failure, "the standby has no space")
	}
	p.setStandbyFreeBytes(0)
	p.waitUntilCaughtUp()
	p.requireEqualContent()
}

func TestKnownIssueFullStandbyDoesNotReachLaterDeletes(t *testing.T) {
	t.Parallel()
	// timeout covers two attempts of the follower.
	const timeout = 8 * time.Second
	p, db := startPairWithFullStandby(t)
	var deleted *seqkv.Outcome
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) (err error) {
		deleted, err = db.RunTransaction(ctx, func(tx *seqkv.Txn) error { tx.DeleteRange([]byte{1}, []byte{0xff}); return nil })
		return err
	}))
	wakeup.Sleep(t.Context(), timeout)
	var symptom error
	if status := p.waitForStatus(p.standby, func(standby.Status) bool { return true }); status.Version < deleted.Version {
		symptom = fmt.Errorf("the standby is at version %d, %s after the delete at version %d", status.Version, timeout, deleted.Version)
	}
	knownissue.ExpectFailure(t, "full-standby-does-not-reach-later-deletes", symptom)
}
