//go:build unix

package objectstore

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnrelatedDirectoryDoesNotDetermineOwner(t *testing.T) {
	for ownerID, unrelatedID := range map[int]int{0: 1000, 1000: 0} {
		objects := &directory{root: t.TempDir()}
		for name, userID := range map[string]int{".snapshots": unrelatedID, "cluster": ownerID} {
			require.NoError(t, os.Mkdir(objects.getPath(name), 0o700))
			if err := os.Chown(objects.getPath(name), userID, userID); err != nil || os.Geteuid() != 0 {
				t.Skip("the test must be able to change the owner of a file")
			}
		}
		require.NoError(t, objects.Put(t.Context(), "log/segment", nil))
		for _, name := range []string{"log", "log/segment"} {
			info, err := os.Stat(filepath.Join(objects.root, name))
			require.NoError(t, err)
			require.EqualValues(t, ownerID, info.Sys().(*syscall.Stat_t).Uid, name)
		}
	}
}
