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
	"github.com/seqkv/seqkv/internal/knownissue"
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
		result <- a.putRows(t.Context(), "log/1", []byte("hidden"), 1)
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
// has left a retention of zero, and is executed shortly before it expires.
func checkLatePutAfterRetention(t *testing.T, writerLag time.Duration) (symptom error) {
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
	require.NoError(t, a.putRows(t.Context(), name, data, secretVersion))
	a.writer.release(t.Context())
	clock.offset += objectstore.RequestLifetime - time.Second
	require.NoError(t, a.expireOlderBases())
	eraser := fenceArchive(t, objects, version)
	eraser.Now = clock.Now
	require.NoError(t, eraser.WaitForWriters(t.Context(), version, 0, io.Discard))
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
	return symptom
}

func TestRetentionKeepsSegmentUntilItsPutsHaveExpired(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkLatePutAfterRetention(t, 0))
}

func TestKnownIssueLatePutOfExpiredSegmentUndoesErasure(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "late-put-of-expired-segment", checkLatePutAfterRetention(t, minBucketRetention))
}
