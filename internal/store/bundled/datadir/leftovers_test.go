package datadir

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestFindLeftover(t *testing.T) {
	for path, isLeftover := range map[string]bool{
		"data/storage": false, "data/log-0/000001.segment": false, "data/log-notes": false,
		"data/storage.quarantined-1": true, "data/log-0/000001.segment.quarantined": true,
		"data/log-1": true, "data/log-0.removed": true,
	} {
		directory, _, err := Open(vfs.NewMem(), "data", "store")
		require.NoError(t, err)
		require.NoError(t, directory.FS.MkdirAll(path, 0o700))
		actual, err := directory.FindLeftover([]uint32{0})
		require.NoError(t, err)
		require.Equal(t, isLeftover, actual == path, "%s: %q", path, actual)
		require.Equal(t, isLeftover, actual != "", path)
	}
}
