package bench

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/seqkv/seqkv/internal/devcluster"
)

func TestPageCacheLimitEvictsOnlyOldTables(t *testing.T) {
	directory := t.TempDir()
	if isInMemory(directory) {
		t.Skip("the pages of a file in tmpfs cannot be evicted")
	}
	const fileBytes = 1 << 16
	for index, name := range []string{"1.log", "3.sst", "2.sst"} {
		file, err := os.Create(filepath.Join(directory, name))
		require.NoError(t, err)
		_, err = file.Write(make([]byte, fileBytes))
		require.NoError(t, err)
		require.NoError(t, file.Sync())
		require.NoError(t, file.Close())
		require.NoError(t, os.Chtimes(file.Name(), time.Time{}, time.Unix(int64(index+1), 0)))
	}
	oldPath := filepath.Join(directory, "3.sst")
	require.Equal(t, []string{oldPath}, listOldTables(directory, fileBytes))

	file, err := os.Open(oldPath)
	require.NoError(t, err)
	defer file.Close()
	r := &runner{
		options: Options{PageCacheBytes: fileBytes},
		cluster: &devcluster.Cluster{Stores: []*devcluster.Process{{DataDirectory: directory}}},
	}
	require.NoError(t, r.startPageCacheLimit(t.Context()))
	require.Eventually(t, func() bool {
		var before, after unix.Rusage
		_ = unix.Getrusage(unix.RUSAGE_SELF, &before)
		_, _ = file.ReadAt(make([]byte, fileBytes), 0)
		_ = unix.Getrusage(unix.RUSAGE_SELF, &after)
		return after.Inblock > before.Inblock
	}, time.Minute, 10*time.Millisecond, "expected a read from the disk")
}
