package archive

import (
	"context"
	"io"
	"io/fs"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/archive/objectstore/s3test"
	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/internal/wakeup"
)

func fenceArchive(t *testing.T, objects objectstore.Store, version uint64) *Eraser {
	eraser, err := OpenEraser(t.Context(), objects)
	require.NoError(t, err)
	require.NoError(t, eraser.FenceArchivers(t.Context(), version))
	return eraser
}

func TestErasureCancelsFileWriteThatHasPassedTheFence(t *testing.T) {
	t.Parallel()
	r := &repository{objects: openDirectory(t), clusterID: "00000000-0000-0000-0000-000000000001"}
	require.NoError(t, r.claimDestination(t.Context()))
	paused, resumed, result := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	go func() {
		result <- objectstore.CreateObject(t.Context(), r.objects, "log/1", []byte("hidden"), func() error {
			close(paused)
			<-resumed
			return nil
		})
	}()
	<-paused
	fenceArchive(t, r.objects, 2)
	close(resumed)
	require.Error(t, <-result)
	require.ErrorIs(t, r.objects.CheckExists(t.Context(), "log/1"), fs.ErrNotExist)
}

func TestErasureWaitsForPutThatBucketMayExecuteLate(t *testing.T) {
	t.Parallel()
	source := startCluster(t)
	server, objects := openMockBucket(t)
	server.IgnoresConditions.Store(true)
	stop := startArchiver(t, source.client, objects, testConfig)
	waitForVersion(t, objects, 0)
	var isDelayed atomic.Bool
	delay, endDelay := context.WithCancel(t.Context())
	defer endDelay()
	server.SetFaults(func(method, key string) s3test.Fault {
		if s, _ := parseSegmentName(key); method == http.MethodPut && s.end.Version > 0 && !isDelayed.Swap(true) {
			<-delay.Done()
		}
		return s3test.None
	})
	source.put("secret/1", "hidden")
	version := deleteSecrets(source)
	waitForVersion(t, objects, version)
	eraser := fenceArchive(t, objects, version)
	waitUntil(t, "the archiver reports its request", func() bool {
		err := eraser.WaitForWriters(t.Context(), version, 0, io.Discard)
		return err != nil && strings.Contains(err.Error(), "got no answer")
	})
	stop()
	require.ErrorContains(t, eraser.WaitForWriters(t.Context(), version, 0, io.Discard), "got no answer")
	eraser.Now = func() int64 { return source.client.Now() + (objectstore.RequestLifetime + time.Second).Microseconds() }
	require.NoError(t, eraser.WaitForWriters(t.Context(), version, 0, io.Discard))
}

// disconnectedCluster has only a clock.
type disconnectedCluster struct{ Cluster }

func (disconnectedCluster) Now() int64 { return time.Now().UnixMicro() }

func TestErasureWaitsForBucketWriterThatNoStoreKnows(t *testing.T) {
	t.Parallel()
	_, objects := openMockBucket(t)
	a := NewArchiver(disconnectedCluster{}, objects, testConfig)
	a.clusterID = "00000000-0000-0000-0000-000000000001"
	require.NoError(t, a.claimDestination(t.Context()))
	require.NoError(t, a.putRows(t.Context(), "log/1", nil, 1, a.cluster.Now()))
	// The archiver is paused in another putRows.
	activeVersion := new(uint64(1))
	a.fence.activeVersions.Store(activeVersion, nil)
	eraser := fenceArchive(t, objects, 2)
	ctx, cancel := context.WithCancel(t.Context())
	var task sync.WaitGroup
	task.Go(func() { a.acknowledgeFences(ctx) })
	defer func() { cancel(); task.Wait() }()
	require.ErrorContains(t, eraser.WaitForWriters(ctx, 2, fencePollInterval*3/2, io.Discard), "has not confirmed")
	a.fence.activeVersions.Delete(activeVersion)
	require.NoError(t, eraser.WaitForWriters(ctx, 2, time.Minute, io.Discard))
	require.ErrorIs(t, a.putRows(ctx, "log/2", nil, 1, a.cluster.Now()), errFenced)

	require.ErrorContains(t, eraser.WaitForWriters(ctx, 3, 0, io.Discard), "has not confirmed")
	a.writer.release(ctx)
	require.NoError(t, eraser.WaitForWriters(ctx, 3, 0, io.Discard))
}

// startBucketWriter returns an archiver that does not run, and has a record in a mock bucket.
func startBucketWriter(t *testing.T) (*s3test.Server, *Archiver) {
	server, objects := openMockBucket(t)
	a := NewArchiver(disconnectedCluster{}, objects, testConfig)
	a.clusterID = "00000000-0000-0000-0000-000000000001"
	require.NoError(t, a.claimDestination(t.Context()))
	require.NoError(t, a.putRows(t.Context(), "log/1", nil, 1, a.cluster.Now()))
	return server, a
}

func TestLaterRepetitionEndsWaitForUnansweredPut(t *testing.T) {
	t.Parallel()
	for _, ignoresConditions := range []bool{false, true} {
		server, a := startBucketWriter(t)
		server.IgnoresConditions.Store(ignoresConditions)
		names := []string{"log/2", "log/3"}
		for _, name := range names {
			ctx, cancel := context.WithCancel(t.Context())
			server.SetFaults(func(method, key string) s3test.Fault {
				if method != http.MethodPut || !strings.HasSuffix(key, name) {
					return s3test.None
				}
				cancel()
				return s3test.Unavailable
			})
			require.Error(t, a.putRows(ctx, name, nil, 2, a.cluster.Now()))
			cancel()
		}
		server.SetFaults(func(string, string) s3test.Fault { return s3test.None })
		eraser := fenceArchive(t, a.objects, 2)
		checkWriters := func() error {
			require.NoError(t, a.writer.acknowledgeFence(t.Context(), 2))
			return eraser.WaitForWriters(t.Context(), 2, 0, io.Discard)
		}
		for _, name := range names {
			require.ErrorContains(t, checkWriters(), "got no answer")
			require.NoError(t, a.putRows(t.Context(), name, nil, 2, a.cluster.Now()))
		}
		if ignoresConditions {
			require.ErrorContains(t, checkWriters(), "got no answer")
		} else {
			require.NoError(t, checkWriters())
		}
	}
}

// releaseBeforeLatePut returns what an erasure waits for once a bucket has executed the first PUT of a released record.
func releaseBeforeLatePut(t *testing.T, ignoresConditions bool) error {
	server, objects := openMockBucket(t)
	server.IgnoresConditions.Store(ignoresConditions)
	a := NewArchiver(disconnectedCluster{}, objects, testConfig)
	a.clusterID = "00000000-0000-0000-0000-000000000001"
	require.NoError(t, a.claimDestination(t.Context()))
	delayFirstPut(server, writerDirectory)
	require.NoError(t, a.putRows(t.Context(), "log/1", nil, 1, a.cluster.Now()))
	a.writer.release(t.Context())
	eraser := fenceArchive(t, objects, 2)
	require.NoError(t, eraser.WaitForWriters(t.Context(), 2, 0, io.Discard))
	require.Equal(t, 1, server.ApplyDelayedRequests())
	return eraser.WaitForWriters(t.Context(), 2, 0, io.Discard)
}

func TestLatePutDoesNotRestoreReleasedWriterRecord(t *testing.T) {
	t.Parallel()
	require.NoError(t, releaseBeforeLatePut(t, false))
}

func TestKnownIssueLatePutWithoutConditionsDelaysErasure(t *testing.T) {
	t.Parallel()
	symptom := releaseBeforeLatePut(t, true)
	if symptom != nil {
		require.ErrorContains(t, symptom, "has not confirmed")
	}
	knownissue.ExpectFailure(t, "late-put-delays-erasure", symptom)
}

func TestDamagedWriterRecordExpires(t *testing.T) {
	t.Parallel()
	_, a := startBucketWriter(t)
	require.NoError(t, a.objects.Put(t.Context(), a.writer.name, []byte("damaged")))
	now := time.Now().UnixMicro()
	checkWritersAfter := func(elapsed time.Duration) error {
		eraser := fenceArchive(t, a.objects, 2)
		eraser.Now = func() int64 { return now + elapsed.Microseconds() }
		return eraser.WaitForWriters(t.Context(), 2, 0, io.Discard)
	}
	require.ErrorContains(t, checkWritersAfter(0), a.writer.name)
	require.ErrorContains(t, checkWritersAfter(MaxWriterWait-time.Second), a.writer.name)
	require.NoError(t, checkWritersAfter(MaxWriterWait))
}

// slowDeleteStore delays each Delete beyond writerReleaseTimeout. Delete does not fail, because the release would
// then use the shared compressor, whose channels a synctest bubble must not create.
type slowDeleteStore struct{ objectstore.Store }

func (slowDeleteStore) Delete(ctx context.Context, _ string) error {
	wakeup.Sleep(ctx, 2*writerReleaseTimeout)
	return nil
}

func TestReleaseOfWriterTimesOutOnlyAfterCancellation(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		measureRelease := func(ctx context.Context) time.Duration {
			writer := writerRegistration{
				repository: &repository{objects: slowDeleteStore{}}, now: disconnectedCluster{}.Now, name: "writer/A",
			}
			start := time.Now()
			writer.release(ctx)
			return time.Since(start)
		}
		ctx, cancel := context.WithCancel(t.Context())
		require.Equal(t, 2*writerReleaseTimeout, measureRelease(ctx))
		cancel()
		require.Equal(t, writerReleaseTimeout, measureRelease(ctx))
	})
}

// badSectorStore fails each read of the head and the fence with EIO.
type badSectorStore struct{ objectstore.Store }

func (s badSectorStore) Get(ctx context.Context, name string) ([]byte, error) {
	if name == fenceName || name == headName {
		return nil, syscall.EIO
	}
	return s.Store.Get(ctx, name)
}

func TestUnreadableFenceStopsOnlyEarlierRows(t *testing.T) {
	t.Parallel()
	objects := openDirectory(t)
	source := archiveSecrets(t, objects)
	eraser, err := OpenEraser(t.Context(), badSectorStore{objects})
	require.NoError(t, err)
	require.ErrorIs(t, eraser.FenceArchivers(t.Context(), 3), syscall.EIO)
	a := NewArchiver(source.client, badSectorStore{objects}, testConfig)
	runArchiver(t, a)
	waitForVersion(t, objects, source.put("other", "later").Version)
	require.ErrorIs(t, a.putRows(t.Context(), "log/1", nil, 2, a.cluster.Now()), errFenced)
}
