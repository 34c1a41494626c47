package archive

import (
	"context"
	"io"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/clustertime"
)

func TestResumedBaseHasManifestForEarlierReleases(t *testing.T) {
	t.Parallel()
	a := newSteppedArchiver(t)
	base := newManifest(*a.archived.Load(), a.cluster.Now())
	require.NoError(t, a.putJSON(t.Context(), path.Join(base.Directory, progressName), base))
	resumed := a.listCatalog().unfinished[0]
	a.completeBase(resumed)
	var stored manifest
	require.NoError(t, a.getJSON(t.Context(), path.Join(base.Directory, manifestName), &stored))
	require.Equal(t, resumed.Parts, stored.Parts)
	require.Equal(t, resumed.End, stored.End)
	require.Len(t, a.listCatalog().bases, 1)
}

// The second release refuses an archive that has another object in clusterDirectory.
func TestHoldIsOutsideClusterDirectory(t *testing.T) {
	t.Parallel()
	a := archiveTwoBases(t)
	release, err := SuspendRetention(t.Context(), a.objects)
	require.NoError(t, err)
	defer release()
	names, err := a.objects.List(t.Context(), clusterDirectory, "")
	require.NoError(t, err)
	require.Equal(t, []string{a.getMarkerName()}, names)
}

// deleteOldestBase deletes like the retention of an earlier release, which does not raise the start.
func (a *steppedArchiver) deleteOldestBase() {
	c := a.listCatalog()
	require.NoError(a.t, a.deleteObjects(a.t.Context(), c.baseObjects[c.bases[0].Directory]))
}

func TestRetentionAfterRollbackIsNoLoss(t *testing.T) {
	t.Parallel()
	a := archiveTwoBases(t)
	a.deleteOldestBase()
	require.NoError(t, a.putJSON(t.Context(), headName, a.archived.Load()))
	require.NoError(t, a.verifyAllVersions())
}

func TestRetentionOfConcurrentEarlierArchiverIsNoLoss(t *testing.T) {
	t.Parallel()
	a := archiveTwoBases(t)
	a.deleteOldestBase()
	waitUntil(t, "the head of this release reports the earlier one", func() bool {
		return a.putJSON(t.Context(), headName, a.archived.Load()) == nil &&
			a.putHead(t.Context(), *a.archived.Load()) == nil && a.verifyAllVersions() == nil
	})

	a.earlierHeadTime.Store(new(time.Now().Add(-2 * earlierArchiverTimeout)))
	a.listCatalog()
	a.extendLog()
	require.Equal(t, []uint64{1, 4}, a.listCatalog().startVersions)
	require.NoError(t, a.verifyAllVersions())
}

// No head shows the earlier archiver yet, as when it has just started.
func TestKnownIssueRetentionOfConcurrentEarlierArchiverIsReportedAsLoss(t *testing.T) {
	t.Parallel()
	a := archiveTwoBases(t)
	a.deleteOldestBase()
	err := a.verifyAllVersions()
	if err != nil {
		require.ErrorContains(t, err, "cannot restore versions 1 to 3")
	}
	knownissue.ExpectFailure(t, "false-gap-with-mixed-archivers", err)
}

// secondReleaseCluster does not report the lag of its expiry clock, which is zero.
type secondReleaseCluster struct{ Cluster }

func (c secondReleaseCluster) FollowChanges(ctx context.Context, after uint64, emit func(*pb.ChangeBatch) error) error {
	return c.Cluster.FollowChanges(ctx, after, func(batch *pb.ChangeBatch) error {
		batch.ExpiryClockLag = nil
		return emit(batch)
	})
}

func TestKnownIssueRestoreByTimeRefusesSecondReleaseWithoutLag(t *testing.T) {
	t.Parallel()
	a := newSteppedArchiver(t)
	a.addBase()
	a.cluster = secondReleaseCluster{a.cluster}
	// The commit must follow the end of the base, which is dated by another estimate of cluster time.
	time.Sleep(2 * clustertime.MaxError)
	outcome := a.source.put("key", "2")
	a.extendLog()
	_, err := PlanRestore(t.Context(), a.objects, RestorePoint{Time: new(time.UnixMicro(outcome.CommitTime))}, io.Discard)
	if err != nil {
		require.ErrorIs(t, err, errUnknownLag)
		require.ErrorContains(t, err, "--until-version 2")
	}
	knownissue.ExpectFailure(t, "restore-time-of-second-release", err)
}
