package archive

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/archive/objectstore/s3test"
)

// An erasure does not wait for a process without a record, so that must read the fence after writing its record.
func TestRowsAreFencedIfErasurePrecedesRecordOfWriter(t *testing.T) {
	t.Parallel()
	server, objects := openMockBucket(t)
	a := NewArchiver(disconnectedCluster{}, objects, testConfig)
	a.clusterID = "00000000-0000-0000-0000-000000000001"
	require.NoError(t, a.claimDestination(t.Context()))
	paused, reportPause := context.WithCancel(t.Context())
	defer reportPause()
	resumed, resume := context.WithCancel(t.Context())
	defer resume()
	server.SetFaults(func(method, key string) s3test.Fault {
		if method == http.MethodPut && strings.HasPrefix(key, writerDirectory) {
			reportPause()
			<-resumed.Done()
		}
		return s3test.None
	})
	result := make(chan error, 1)
	go func() {
		defer reportPause()
		result <- a.putRows(t.Context(), "log/1", []byte("hidden"), 1, a.cluster.Now())
	}()
	<-paused.Done()
	require.NoError(t, fenceArchive(t, objects, 2).WaitForWriters(t.Context(), 2, 0, io.Discard))
	resume()
	require.ErrorIs(t, <-result, errFenced)
	require.ErrorIs(t, objects.CheckExists(t.Context(), "log/1"), fs.ErrNotExist)
}

// offsetClockCluster adds offset to the cluster time.
type offsetClockCluster struct {
	Cluster
	offset time.Duration
}

func (c *offsetClockCluster) Now() int64 { return c.Cluster.Now() + c.offset.Microseconds() }

// checkLatePutAfterRetention returns an error if a PUT undoes an erasure. The PUT is sent writerLag after its segment
// has left a retention of zero, and is executed shortly before it expires. waitErr is set if the erasure waits for it.
func checkLatePutAfterRetention(t *testing.T, writerLag time.Duration) (waitErr, symptom error) {
	source := startCluster(t)
	server, objects := openMockBucket(t)
	clock := &offsetClockCluster{Cluster: source.client}
	a := &steppedArchiver{Archiver: NewArchiver(clock, objects, testConfig), t: t, source: source}
	require.NoError(t, a.findStart(t.Context()))
	secretVersion := source.put("secret/1", "hidden").Version
	a.extendLog()
	name := a.findSegmentName(secretVersion)
	data, err := objects.Get(t.Context(), name)
	require.NoError(t, err)
	version := deleteSecrets(source)
	a.extendLog()
	a.addBase()

	clock.offset += writerLag
	delayFirstPut(server, name)
	s, _ := parseSegmentName(name)
	require.NoError(t, a.writeSegment(t.Context(), s, data))
	a.writer.release(t.Context())
	clock.offset += objectstore.RequestLifetime - time.Minute
	require.NoError(t, a.expireOlderBases())
	eraser := fenceArchive(t, objects, version)
	eraser.Now = clock.Now
	if waitErr = eraser.WaitForWriters(t.Context(), version, 0, io.Discard); waitErr != nil {
		require.Equal(t, 1, server.ApplyDelayedRequests())
		clock.offset += time.Minute + time.Second
		require.NoError(t, eraser.WaitForWriters(t.Context(), version, 0, io.Discard))
	}
	_, err = eraser.EraseRows(t.Context(), secretRanges, version, io.Discard)
	require.NoError(t, err)
	require.Zero(t, countObjectsWith(t, objects, "hidden"))
	server.ApplyDelayedRequests()
	if countObjectsWith(t, objects, "hidden") > 0 {
		symptom = errors.New("the bucket has the erased value again")
	}

	clock.offset += minBucketRetention
	require.NoError(t, a.expireOlderBases())
	require.ErrorIs(t, objects.CheckExists(t.Context(), name), fs.ErrNotExist)
	return waitErr, symptom
}

func TestRetentionKeepsSegmentUntilItsPutsHaveExpired(t *testing.T) {
	t.Parallel()
	for _, writerLag := range []time.Duration{0, objectstore.RequestLifetime - 2*time.Minute} {
		waitErr, symptom := checkLatePutAfterRetention(t, writerLag)
		require.NoError(t, symptom, "writerLag is %s", writerLag)
		require.NoError(t, waitErr, "writerLag is %s", writerLag)
	}
}

func TestErasureWaitsForPutOfSegmentThatRetentionMayDelete(t *testing.T) {
	t.Parallel()
	for _, writerLag := range []time.Duration{objectstore.RequestLifetime + 2*time.Minute, minBucketRetention} {
		t.Run(writerLag.String(), func(t *testing.T) {
			t.Parallel()
			waitErr, symptom := checkLatePutAfterRetention(t, writerLag)
			require.NoError(t, symptom)
			require.ErrorContains(t, waitErr, "got no answer")
		})
	}
}

func TestErasureWaitsForPutOfPartOnlyIfRetentionMayDeleteIt(t *testing.T) {
	t.Parallel()
	source := startCluster(t)
	for _, baseAge := range []time.Duration{0, objectstore.RequestLifetime} {
		server, objects := openMockBucket(t)
		clock := &offsetClockCluster{Cluster: source.client}
		a := NewArchiver(clock, objects, testConfig)
		require.NoError(t, a.findStart(t.Context()))
		clock.offset = baseAge + time.Second
		delayFirstPut(server, baseDirectory)
		base := newManifest(*a.archived.Load(), clock.Now())
		base.Pending = base.Pending[:1]
		require.NoError(t, a.writeParts(t.Context(), base))
		a.writer.release(t.Context())
		eraser := fenceArchive(t, objects, 1)
		eraser.Now = clock.Now
		if err := eraser.WaitForWriters(t.Context(), 1, 0, io.Discard); baseAge == 0 {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "got no answer")
		}
	}
}
