package engine

import (
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// listNames returns the sorted names in the directory of the engine that have prefix.
func listNames(t *testing.T, disk vfs.FS, prefix string) []string {
	names, err := disk.List("storage")
	require.NoError(t, err)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) })
}

func TestDamageToOneCopyOfTheManifestLosesNothing(t *testing.T) {
	c := newStoredContent(t)
	for _, name := range append(listNames(t, c.disk, "MANIFEST-"), listNames(t, c.disk, "mirror-")...) {
		for _, damage := range []func([]byte) []byte{
			flipByte(0), flipByte(50), flipByte(100), func([]byte) []byte { return nil },
			func(content []byte) []byte { return content[:len(content)/2] },
		} {
			disk := c.disk.CrashClone(vfs.CrashCloneCfg{})
			rewriteFile(t, disk, disk.PathJoin("storage", name), damage)
			c.checkRepaired(t, openEngine(t, Options{FS: disk}), Loss{})
		}
	}
}

func TestMirrorsAreDeletedWithTheirManifests(t *testing.T) {
	e := openEngine(t, Options{})
	for range 5 {
		applyWrites(t, e, makePuts(0, 1, 1)...)
		e = reopenEngine(t, e)
	}
	require.NoError(t, e.Close())
	require.Len(t, listNames(t, e.options.FS, "mirror-"), len(listNames(t, e.options.FS, "MANIFEST-")))
}

func TestDamagedManifestWithoutMirrorDeletesNoTable(t *testing.T) {
	c := newStoredContent(t)
	for _, name := range listNames(t, c.disk, "mirror-") {
		require.NoError(t, c.disk.Remove(c.disk.PathJoin("storage", name)))
	}
	manifests, names := listNames(t, c.disk, "MANIFEST-"), listNames(t, c.disk, "")
	for percent := range 101 {
		rewriteFile(t, c.disk, c.disk.PathJoin("storage", manifests[len(manifests)-1]), flipByte(percent))
		_, err := Open(Options{FS: c.disk, Dir: "storage", Logger: discardLogger})
		require.ErrorIs(t, err, ErrCorrupt, "damage at %d%%", percent)
		require.Equal(t, names, listNames(t, c.disk, ""))
		rewriteFile(t, c.disk, c.disk.PathJoin("storage", manifests[len(manifests)-1]), flipByte(percent))
	}
}
