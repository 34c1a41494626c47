//go:build unix

package faultfs

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestDropUnsynced(t *testing.T) {
	contents, vanishedCount := map[string]bool{}, 0
	for seed := range uint64(40) {
		control, data := t.TempDir(), t.TempDir()
		disk, err := New(control)
		require.NoError(t, err)
		log, err := disk.Create(filepath.Join(data, "log"), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = log.Write([]byte("synced"))
		require.NoError(t, errors.Join(err, log.Sync()))
		parent, err := disk.OpenDir(data)
		require.NoError(t, err)
		require.NoError(t, errors.Join(parent.Sync(), parent.Close()))

		_, overwriteError := log.WriteAt([]byte("SYN"), 0)
		_, appendError := log.Write([]byte("+tail"))
		require.NoError(t, errors.Join(overwriteError, appendError, log.Close()))
		unlinked, err := disk.Create(filepath.Join(data, "unlinked"), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		require.NoError(t, errors.Join(unlinked.Sync(), unlinked.Close()))

		require.NoError(t, DropUnsynced(control, data, rand.New(rand.NewPCG(seed, 0))))
		content, err := os.ReadFile(filepath.Join(data, "log"))
		require.NoError(t, err)
		contents[string(content)] = true
		if _, err := os.Stat(filepath.Join(data, "unlinked")); errors.Is(err, fs.ErrNotExist) {
			vanishedCount++
		}
	}
	require.Equal(t, map[string]bool{"synced": true, "SYNced": true}, contents)
	require.Positive(t, vanishedCount)
}

func TestSettingsCauseErrors(t *testing.T) {
	control, path := t.TempDir(), filepath.Join(t.TempDir(), "log")
	require.NoError(t, os.WriteFile(path, []byte("old"), 0o600))
	require.NoError(t, WriteSettings(control, Settings{FailSync: true, IsFull: true}))
	disk, err := New(control)
	require.NoError(t, err)
	log, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer log.Close()

	_, err = log.Write([]byte("new"))
	require.NoError(t, err, "an overwrite needs no space")
	_, err = log.Write([]byte("more"))
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.ErrorIs(t, log.Sync(), syscall.EIO)
}
