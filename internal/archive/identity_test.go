package archive

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/knownissue"
)

func requireArchiveID(t *testing.T, objects objectstore.Store, location string) string {
	archiveID, err := (&repository{objects: objects, clusterID: "cluster"}).ensureID(t.Context(), location)
	require.NoError(t, err)
	return archiveID
}

func TestEquivalentLocationKeepsArchiveID(t *testing.T) {
	t.Parallel()
	objects := openDirectory(t)
	absolutePath, err := filepath.Abs("archive")
	require.NoError(t, err)
	for first, second := range map[string]string{"archive/": "archive", "./archive": absolutePath, "s3://b/p/": "s3://b/p"} {
		require.Equal(t, requireArchiveID(t, objects, first), requireArchiveID(t, objects, second), first)
	}
}

func TestKnownIssueSecondPathChangesArchiveID(t *testing.T) {
	t.Parallel()
	directory, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	if err := os.Symlink(directory, link); err != nil {
		t.Skip("cannot create a symbolic link:", err)
	}
	objects, err := objectstore.Open(directory, objectstore.BucketOptions{})
	require.NoError(t, err)
	var symptom error
	if requireArchiveID(t, objects, directory) != requireArchiveID(t, objects, link) {
		symptom = errors.New("the archive has a new ID, so an erasure waits for the archiver of the former one")
	}
	knownissue.ExpectFailure(t, "second-path-changes-archive-id", symptom)
}
