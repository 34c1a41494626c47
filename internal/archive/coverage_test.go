package archive

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"math"
	"path"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/metrics"
	"github.com/seqkv/seqkv/internal/pb"
)

// steppedArchiver is an archiver whose tasks a test calls one at a time.
type steppedArchiver struct {
	*Archiver
	t      *testing.T
	source *testCluster
	hooks  *hookedCluster
}

func newSteppedArchiver(t *testing.T) *steppedArchiver {
	source := startCluster(t)
	source.put("key", "1")
	hooks := &hookedCluster{Cluster: source.client}
	a := &steppedArchiver{Archiver: NewArchiver(hooks, openDirectory(t), testConfig), t: t, source: source, hooks: hooks}
	require.NoError(t, a.findStart(t.Context()))
	return a
}

// extendLog archives the log through the present.
func (a *steppedArchiver) extendLog() {
	head, err := a.fetchHead(a.t.Context())
	require.NoError(a.t, err)
	if start := *a.archived.Load(); start.Sequence < head.Sequence {
		require.NoError(a.t, a.archiveLog(a.t.Context(), start, head.Sequence, a.setArchived))
	}
	require.NoError(a.t, a.putHead(a.t.Context(), head))
}

func (a *steppedArchiver) completeBase(base *manifest) {
	ctx, cancel := context.WithCancel(a.t.Context())
	var task sync.WaitGroup
	task.Go(func() { _ = a.archiveLog(ctx, *a.archived.Load(), math.MaxUint64, a.setArchived) })
	defer func() { cancel(); task.Wait() }()
	require.NoError(a.t, a.takeBase(ctx, base))
}

func (a *steppedArchiver) addBase() { a.completeBase(newManifest(*a.archived.Load(), a.cluster.Now())) }

func (a *steppedArchiver) listCatalog() *catalog {
	c, err := a.updateInventory(a.t.Context())
	require.NoError(a.t, err)
	return c
}

func (a *steppedArchiver) findSegmentName(version uint64) string {
	segments := a.listCatalog().segments
	return segments[slices.IndexFunc(segments, func(s segment) bool { return s.end.Version == version })].getName()
}

func (a *steppedArchiver) requireRestorable(version uint64) {
	require.Equal(a.t, state{"key": fmt.Sprintf("%d:%[1]d", version)},
		replayState(a.t, a.objects, RestorePoint{Version: &version}, 1))
}

func (a *steppedArchiver) verifyAllVersions() error {
	plan, err := PlanRestore(a.t.Context(), a.objects, RestorePoint{}, io.Discard)
	require.NoError(a.t, err)
	return plan.VerifyEarlierVersions(a.t.Context(), io.Discard)
}

// archiveTwoBases returns an archive with bases at the versions 1 and 4, and one segment for each version between.
func archiveTwoBases(t *testing.T) *steppedArchiver {
	a := newSteppedArchiver(t)
	a.addBase()
	for _, value := range []string{"2", "3", "4"} {
		a.source.put("key", value)
		a.extendLog()
	}
	a.addBase()
	a.listCatalog()
	require.NoError(t, a.verifyAllVersions())
	return a
}

// getGapCount is for tests that are not parallel, because all archivers share the counter.
func getGapCount(t *testing.T) (count int) {
	families, err := metrics.Registry.Gather()
	require.NoError(t, err)
	for _, family := range families {
		if family.GetName() == "seqkv_archive_gaps_total" {
			count = int(family.Metric[0].Counter.GetValue())
		}
	}
	return count
}

func TestResumedBaseKeepsEarlierManifest(t *testing.T) {
	t.Parallel()
	a := newSteppedArchiver(t)
	base := newManifest(*a.archived.Load(), a.cluster.Now())
	require.NoError(t, a.putJSON(t.Context(), path.Join(base.Directory, progressName), base))
	resumed := a.listCatalog().unfinished[0]
	a.completeBase(base)
	a.source.put("key", "2")
	a.completeBase(resumed)
	a.requireRestorable(1)
	a.requireRestorable(2)
	require.Empty(t, a.listCatalog().unfinished)
	require.NoError(t, a.probeObjects(t.Context()))
}

// Without conditional writes or hard links, the copy of a resumed base's manifest can replace manifestName.
func TestReplacedManifestLosesNoVersion(t *testing.T) {
	t.Parallel()
	a := newSteppedArchiver(t)
	base := newManifest(*a.archived.Load(), a.cluster.Now())
	require.NoError(t, a.putJSON(t.Context(), path.Join(base.Directory, progressName), base))
	resumed := a.listCatalog().unfinished[0]
	a.completeBase(base)
	a.source.put("key", "2")
	a.completeBase(resumed)
	require.NoError(t, a.putJSON(t.Context(), path.Join(base.Directory, manifestName), resumed))
	a.requireRestorable(1)
}

// keepSingleManifest deletes all manifests of base but one, and returns the name of that.
func keepSingleManifest(t *testing.T, objects objectstore.Store, base *manifest) string {
	kept := path.Join(base.Directory, manifestName)
	waitUntil(t, "the manifest is copied", func() bool { return objects.CheckExists(t.Context(), kept) == nil })
	names, err := objects.List(t.Context(), base.Directory, kept)
	require.NoError(t, err)
	for _, name := range names {
		if isManifest(name) {
			require.NoError(t, objects.Delete(t.Context(), name))
		}
	}
	return kept
}

func TestLostSegmentBeforeNewestBaseIsRewritten(t *testing.T) {
	a, initialCount := archiveTwoBases(t), getGapCount(t)
	require.NoError(t, a.objects.Delete(t.Context(), a.findSegmentName(2)))
	_, err := a.updateInventory(t.Context())
	require.ErrorContains(t, err, "had lost batches")
	require.Error(t, a.checkRestorable())
	a.listCatalog()
	require.NoError(t, a.checkRestorable())
	require.Equal(t, initialCount, getGapCount(t))
	a.requireRestorable(3)
}

func TestIrreparableLossBeforeNewestBaseIsCountedOnce(t *testing.T) {
	for expected, selectName := range map[string]func(*steppedArchiver) string{
		"versions 2 to 3": func(a *steppedArchiver) string { return a.findSegmentName(2) },
		"versions 1 to 3": func(a *steppedArchiver) string { return keepSingleManifest(t, a.objects, a.listCatalog().bases[0]) },
	} {
		a, initialCount := archiveTwoBases(t), getGapCount(t)
		a.hooks.truncateLog(t)
		require.NoError(t, a.objects.Delete(t.Context(), selectName(a)))
		for range 2 {
			a.listCatalog()
			require.Equal(t, initialCount+1, getGapCount(t))
		}
		require.ErrorContains(t, a.verifyAllVersions(), expected)
	}
}

func TestVerificationReadsObjectsBeforeNewestBase(t *testing.T) {
	t.Parallel()
	a := archiveTwoBases(t)
	require.NoError(t, a.objects.Put(t.Context(), a.findSegmentName(3), []byte("damaged")))
	require.ErrorContains(t, a.verifyAllVersions(), "cannot restore versions 3 to 3")
	require.NoError(t, a.objects.Put(t.Context(), a.listCatalog().bases[0].Parts[0], []byte("damaged")))
	require.ErrorContains(t, a.verifyAllVersions(), "cannot restore versions 1 to 3")
}

// silentCluster never answers a request for its log, as while the only store that may have that is down.
type silentCluster struct{ Cluster }

func (silentCluster) FollowChanges(ctx context.Context, _ uint64, _ func(*pb.ChangeBatch) error) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestUnansweredRepairOfEarlierLogEnds(t *testing.T) {
	t.Parallel()
	a := archiveTwoBases(t)
	require.NoError(t, a.objects.Delete(t.Context(), a.findSegmentName(2)))
	a.cluster = silentCluster{a.cluster}
	a.listCatalog()
	require.Equal(t, []versionRange{{2, 3}}, a.knownGaps)
	require.NoError(t, a.checkRestorable())
}

// brieflyAbsentManifests is an object store whose manifests are listed, but not found until endTime.
type brieflyAbsentManifests struct {
	objectstore.Store
	endTime time.Time
}

func (s brieflyAbsentManifests) Get(ctx context.Context, name string) ([]byte, error) {
	if isManifest(name) && time.Now().Before(s.endTime) {
		return nil, fs.ErrNotExist
	}
	return s.Store.Get(ctx, name)
}

func TestBrieflyAbsentManifestIsNoGap(t *testing.T) {
	t.Parallel()
	a := newSteppedArchiver(t)
	a.addBase()
	a.objects = brieflyAbsentManifests{a.objects, time.Now().Add(time.Second)}
	require.NoError(t, a.listCatalog().damage)
	require.NoError(t, a.checkRestorable())
}
