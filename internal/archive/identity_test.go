package archive

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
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

func TestSecondPathKeepsArchiveID(t *testing.T) {
	t.Parallel()
	directory, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	if err := os.Symlink(directory, link); err != nil {
		t.Skip("cannot create a symbolic link:", err)
	}
	objects, err := objectstore.Open(directory, objectstore.BucketOptions{})
	require.NoError(t, err)
	require.Equal(t, requireArchiveID(t, objects, directory), requireArchiveID(t, objects, link))
}

func TestArchiversOnDifferentMachinesShareArchiveID(t *testing.T) {
	t.Parallel()
	source, objects := startCluster(t), openDirectory(t)
	start := func(location string) *Archiver {
		config := testConfig
		config.Location = location
		a := NewArchiver(source.client, objects, config)
		runArchiver(t, a)
		waitUntil(t, "the archiver has an ID", func() bool { return a.archiveID.Load() != nil })
		return a
	}
	first, second := start("first mount"), start("second mount")
	waitUntil(t, "both locations are recorded", func() bool {
		var stored identity
		return first.getJSON(t.Context(), identityName, &stored) == nil && len(stored.Locations) == 2
	})
	expected := second.archiveID.Load()
	require.Equal(t, expected, first.archiveID.Load())
	require.Equal(t, expected, start("first mount").archiveID.Load())
}
