package archive

import (
	"context"
	"net/http"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/archive/objectstore/s3test"
	"github.com/seqkv/seqkv/internal/knownissue"
)

// fullDirectory refuses each new file, like a full XFS volume.
type fullDirectory struct {
	objectstore.Store
	objectstore.Renamer
}

func (fullDirectory) Put(context.Context, string, []byte) error { return syscall.ENOSPC }

// expireBaseOfFullArchive archives two bases, calls fill, lets the retention delete the first, and verifies the archive.
func expireBaseOfFullArchive(t *testing.T, objects objectstore.Store, fill func(*Archiver)) (retentionErr, verifyErr error) {
	source := startCluster(t)
	clock := &offsetClockCluster{Cluster: source.client}
	a := &steppedArchiver{Archiver: NewArchiver(clock, objects, testConfig), t: t, source: source}
	require.NoError(t, a.findStart(t.Context()))
	for range 2 {
		source.put("key", "value")
		a.extendLog()
		a.addBase()
		a.listCatalog()
	}
	fill(a.Archiver)
	clock.offset = 2 * minBucketRetention
	retentionErr = a.expireOlderBases()
	require.Len(t, a.listCatalog().bases, 1)
	return retentionErr, a.verifyAllVersions()
}

func TestRetentionOnFullVolumeIsNoLoss(t *testing.T) {
	t.Parallel()
	objects := openDirectory(t)
	retentionErr, verifyErr := expireBaseOfFullArchive(t, objects, func(a *Archiver) {
		a.objects = fullDirectory{objects, objects.(objectstore.Renamer)}
	})
	require.NoError(t, verifyErr)
	require.NoError(t, retentionErr)
}

func TestKnownIssueRetentionOfFullBucketIsReportedAsLoss(t *testing.T) {
	t.Parallel()
	server, objects := openMockBucket(t)
	_, symptom := expireBaseOfFullArchive(t, objects, func(*Archiver) {
		server.SetFaults(func(method, _ string) s3test.Fault {
			if method == http.MethodPut {
				return s3test.Deny
			}
			return s3test.None
		})
	})
	if symptom != nil {
		require.ErrorContains(t, symptom, "cannot restore versions")
	}
	knownissue.ExpectFailure(t, "false-gap-in-full-bucket", symptom)
}
