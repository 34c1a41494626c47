package archive

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/platform"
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

func TestRenamedDirectoryKeepsArchiveID(t *testing.T) {
	t.Parallel()
	parent := t.TempDir()
	if platform.ReadBirthTime(parent) == 0 {
		t.Skip("the file system reports no creation time")
	}
	first, second, third := filepath.Join(parent, "first"), filepath.Join(parent, "second"), filepath.Join(parent, "third")
	loadID := func(directory string) string {
		objects, err := objectstore.Open(directory, objectstore.BucketOptions{})
		require.NoError(t, err)
		return requireArchiveID(t, objects, directory)
	}
	require.NoError(t, os.Mkdir(first, 0o700))
	originalID := loadID(first)
	require.NoError(t, os.Rename(first, second))
	require.Equal(t, originalID, loadID(second))

	// Creation times have the resolution of a timer tick.
	waitUntil(t, "a copy has a later creation time", func() bool {
		require.NoError(t, os.RemoveAll(first))
		require.NoError(t, os.CopyFS(first, os.DirFS(second)))
		return platform.ReadBirthTime(first) != platform.ReadBirthTime(second)
	})
	require.NoError(t, os.Rename(second, third))
	require.NotEqual(t, originalID, loadID(first), "a copy whose original is not at its recorded location")

	require.NoError(t, os.Mkdir(second, 0o700))
	require.NotEqual(t, originalID, loadID(third), "it may be a snapshot of the recorded location")
}

// The directory has the stamp of its original, whose mount point is on another file system and is now empty.
func TestSnapshotOfUnmountedVolumeGetsNewArchiveID(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	if platform.ReadBirthTime(directory) == 0 {
		t.Skip("the file system reports no creation time")
	}
	objects, err := objectstore.Open(directory, objectstore.BucketOptions{})
	require.NoError(t, err)
	original := identity{ID: "original", DirectoryStamp: readDirectoryStamp(directory)}
	require.NoError(t, (&repository{objects: objects, clusterID: "cluster"}).putIdentity(t.Context(), original, "/proc/volume/archive"))
	require.NotEqual(t, original.ID, requireArchiveID(t, objects, directory))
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
