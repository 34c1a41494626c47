package archive

import (
	"context"
	"io"
	"io/fs"
	"path"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/knownissue"
)

// deletionHookStore calls beforeDelete before each deletion, which its error prevents.
type deletionHookStore struct {
	objectstore.Store
	beforeDelete func(name string) error
}

func (s deletionHookStore) Delete(ctx context.Context, name string) error {
	if err := s.beforeDelete(name); err != nil {
		return err
	}
	return s.Store.Delete(ctx, name)
}

// expireOlderBases runs a retention that keeps only the newest base.
func (a *steppedArchiver) expireOlderBases() error {
	a.config.Retention = 0
	defer func() { a.config.Retention = testConfig.Retention }()
	return a.deleteExpired(a.t.Context(), a.listCatalog())
}

func TestRetentionIsNoLoss(t *testing.T) {
	a, initialCount := archiveTwoBases(t), getGapCount(t)
	plan := waitForVersion(t, a.objects, 4)
	require.NoError(t, a.expireOlderBases())
	require.Len(t, a.listCatalog().bases, 1)
	require.Equal(t, initialCount, getGapCount(t))
	require.NoError(t, plan.VerifyEarlierVersions(t.Context(), io.Discard))
}

func TestRetentionWaitsForRestore(t *testing.T) {
	t.Parallel()
	a := archiveTwoBases(t)
	release, err := SuspendRetention(t.Context(), a.objects)
	require.NoError(t, err)
	defer release()
	require.NoError(t, a.expireOlderBases())
	a.requireRestorable(2)
	release()
	require.NoError(t, a.expireOlderBases())
	require.Len(t, a.listCatalog().baseObjects, 1)
}

func TestRestoreThatStartsDuringRetentionKeepsItsObjects(t *testing.T) {
	t.Parallel()
	a := archiveTwoBases(t)
	objects := a.objects
	planRestore := sync.OnceValue(func() *Plan {
		release, err := SuspendRetention(t.Context(), objects)
		require.NoError(t, err)
		t.Cleanup(release)
		plan, err := PlanRestore(t.Context(), objects, RestorePoint{Version: new(uint64(2))}, io.Discard)
		require.NoError(t, err)
		return plan
	})
	a.objects = deletionHookStore{objects, func(string) error { planRestore(); return nil }}
	require.NoError(t, a.expireOlderBases())
	require.NoError(t, objects.CheckExists(t.Context(), planRestore().base.Parts[0]))
	require.NoError(t, objects.CheckExists(t.Context(), planRestore().segments[0].getName()))
}

func TestOnlyRenewedHoldOutlastsTimeout(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		a := NewArchiver(nil, openDirectory(t), testConfig)
		a.clusterID = "00000000-0000-0000-0000-000000000001"
		require.NoError(t, a.claimDestination(t.Context()))
		requireHeld := func(expected bool) {
			isHeld, err := a.checkHolds(t.Context())
			require.NoError(t, err)
			require.Equal(t, expected, isHeld)
		}
		require.NoError(t, a.objects.Put(t.Context(), holdPrefix+"ABANDONED", nil))
		requireHeld(true)
		release, err := SuspendRetention(t.Context(), a.objects)
		require.NoError(t, err)
		requireHeld(true)
		time.Sleep(holdTimeout + time.Second)
		requireHeld(true)
		release()
		requireHeld(false)
	})
}

func TestAbandonedHoldTimesOutAcrossRestarts(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		objects := openDirectory(t)
		require.NoError(t, objects.Put(t.Context(), holdPrefix+"ABANDONED", nil))
		var actual []bool
		for range 2 {
			a := NewArchiver(nil, objects, testConfig)
			for _, delay := range []time.Duration{0, holdTimeout * 2 / 3} {
				time.Sleep(delay)
				isHeld, err := a.checkHolds(t.Context())
				require.NoError(t, err)
				actual = append(actual, isHeld)
			}
		}
		require.Equal(t, []bool{true, true, true, false}, actual)
	})
}

func TestRetentionKeepsUnrelatedFiles(t *testing.T) {
	t.Parallel()
	a := archiveTwoBases(t)
	names := []string{"base/notes.txt", "base/0/data", path.Join(a.listCatalog().bases[0].Directory, "range-notes.txt")}
	for _, name := range names {
		require.NoError(t, a.objects.Put(t.Context(), name, nil))
	}
	require.NoError(t, a.expireOlderBases())
	require.Len(t, a.listCatalog().bases, 1)
	for _, name := range names {
		require.NoError(t, a.objects.CheckExists(t.Context(), name))
	}
}

func TestRetentionContinuesAfterUndeletableObject(t *testing.T) {
	t.Parallel()
	a := archiveTwoBases(t)
	base, segmentName := a.listCatalog().bases[0], a.findSegmentName(2)
	a.objects = deletionHookStore{a.objects, func(name string) error {
		if name == base.Parts[0] {
			return fs.ErrPermission
		}
		return nil
	}}
	require.ErrorIs(t, a.expireOlderBases(), fs.ErrPermission)
	require.ErrorIs(t, a.objects.CheckExists(t.Context(), segmentName), fs.ErrNotExist)
	require.Equal(t, base.Parts[:1], a.listCatalog().baseObjects[base.Directory])
}

func TestKnownIssueRetentionIgnoresReadOnlyRestore(t *testing.T) {
	t.Parallel()
	a := archiveTwoBases(t)
	readOnly := &failingStore{Store: a.objects}
	readOnly.isFailing.Store(true)
	release, err := SuspendRetention(t.Context(), readOnly)
	require.NoError(t, err)
	defer release()
	plan, err := PlanRestore(t.Context(), readOnly, RestorePoint{Version: new(uint64(2))}, io.Discard)
	require.NoError(t, err)
	require.NoError(t, a.expireOlderBases())
	if err = readOnly.CheckExists(t.Context(), plan.base.Parts[0]); err != nil {
		require.ErrorIs(t, err, fs.ErrNotExist)
	}
	knownissue.ExpectFailure(t, "retention-ignores-read-only-restore", err)
}
