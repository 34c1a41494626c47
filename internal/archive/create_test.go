package archive

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/engine"
	"github.com/seqkv/seqkv/internal/txn"
)

// damagedSource fails its first backup after one chunk, like a store that finds damage in its copy.
type damagedSource struct {
	*fixedSource
	hasFailed bool
}

func (s *damagedSource) Backup(ctx context.Context, emit func(*pb.Dump) error) error {
	if s.hasFailed {
		return s.fixedSource.Backup(ctx, emit)
	}
	s.hasFailed = true
	return errors.Join(emit(s.dumps[0].CloneVT()), engine.ErrCorrupt)
}

func TestBackupStartsAgainAfterDamagedCopy(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "daily.backup")
	_, err := Create(t.Context(), &damagedSource{fixedSource: newFixedSource()}, path, 0, io.Discard)
	require.NoError(t, err)
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, encodeSource(t, newFixedSource()), actual)
}

// silentSource fails its first backup like a store whose reads hang.
type silentSource struct{ damagedSource }

func (s *silentSource) Backup(ctx context.Context, emit func(*pb.Dump) error) error {
	if err := s.damagedSource.Backup(ctx, emit); err != nil {
		return txn.ErrUnavailable.Withf("i/o timeout")
	}
	return nil
}

func TestBackupStartsAgainAfterUnavailableStore(t *testing.T) {
	t.Parallel()
	source := &silentSource{damagedSource{fixedSource: newFixedSource()}}
	_, err := Create(t.Context(), source, filepath.Join(t.TempDir(), "daily.backup"), 0, io.Discard)
	require.NoError(t, err)
}

func TestKnownIssueStreamedBackupFailsAtDamagedCopy(t *testing.T) {
	_, err := Write(t.Context(), &damagedSource{fixedSource: newFixedSource()}, io.Discard, 0, io.Discard)
	if err != nil {
		require.ErrorIs(t, err, engine.ErrCorrupt)
	}
	knownissue.ExpectFailure(t, "streamed-backup-damaged-copy", err)
}

func TestKnownIssueStreamedBackupFailsIfItsStoreIsLost(t *testing.T) {
	_, err := Write(t.Context(), &silentSource{damagedSource{fixedSource: newFixedSource()}}, io.Discard, 0, io.Discard)
	if err != nil {
		require.ErrorIs(t, err, txn.ErrUnavailable)
	}
	knownissue.ExpectFailure(t, "streamed-backup-lost-store", err)
}

// syncFailingFileSystem fails the syncs of directories after the first successCount.
type syncFailingFileSystem struct {
	vfs.FS
	successCount int
}

func (f *syncFailingFileSystem) OpenDir(path string) (vfs.File, error) {
	f.successCount--
	if f.successCount < 0 {
		return nil, syscall.EIO
	}
	return f.FS.OpenDir(path)
}

// checkRenameWithFailedSync returns an error if the rename happens although a sync fails after successCount others.
func checkRenameWithFailedSync(t *testing.T, successCount int) (symptom error) {
	path := filepath.Join(t.TempDir(), "daily.backup")
	require.ErrorIs(t, renameDurably(&syncFailingFileSystem{vfs.Default, successCount}, path, func() error {
		symptom = errors.New("a failed backup has replaced the earlier file")
		return nil
	}), syscall.EIO)
	return symptom
}

func TestDirectoryThatCannotBeSyncedKeepsEarlierFile(t *testing.T) {
	require.NoError(t, checkRenameWithFailedSync(t, 0))
}

func TestKnownIssueFailedSyncAfterRenameReplacesEarlierFile(t *testing.T) {
	knownissue.ExpectFailure(t, "backup-sync-after-rename", checkRenameWithFailedSync(t, 1))
}
