//go:build unix

package archive

import (
	"bytes"
	"context"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/platform/sharedfile"
)

// backUpSecret returns a cluster at version 2, and the path of its backup.
func backUpSecret(t *testing.T) (*testCluster, string) {
	source, path := startCluster(t), filepath.Join(t.TempDir(), "daily.backup")
	source.put("secret/1", "hidden")
	source.put("other", "visible")
	require.NoError(t, os.WriteFile(path, source.takeBackup(), 0o600))
	return source, path
}

func eraseBackup(t *testing.T, path string, version uint64, timeout time.Duration, progressOutput io.Writer) error {
	eraser, err := OpenBackupEraser(path, timeout)
	require.NoError(t, err)
	_, err = eraser.EraseRows(t.Context(), secretRanges, version, progressOutput)
	return err
}

// pausedSource calls pause after the last chunk of a backup, when the stores no longer know of that.
type pausedSource struct {
	Source
	pause func()
}

func (s pausedSource) Backup(ctx context.Context, emit func(*pb.Dump) error) error {
	defer s.pause()
	return s.Source.Backup(ctx, emit)
}

// waitObserver is a progress output that is called for each report of a wait.
type waitObserver func()

func (observe waitObserver) Write(line []byte) (int, error) {
	if bytes.HasPrefix(line, []byte("waiting")) {
		observe()
	}
	return len(line), nil
}

func TestErasureWaitsForBackupThatIsBeingWritten(t *testing.T) {
	t.Parallel()
	source, path := backUpSecret(t)
	var backup sync.WaitGroup
	defer backup.Wait()
	pause, resume := context.WithCancel(t.Context())
	defer resume()
	paused := make(chan struct{})
	backup.Go(func() {
		_, err := Create(t.Context(), pausedSource{source.client, func() { close(paused); <-pause.Done() }}, path, 0, io.Discard)
		assert.NoError(t, err)
	})
	<-paused
	_, err := Create(t.Context(), source.client, path, 0, io.Discard)
	require.NoError(t, err)
	require.NoError(t, eraseBackup(t, path, 1, 0, io.Discard), "the running backup follows version 1")
	require.ErrorIs(t, eraseBackup(t, path, 3, 0, io.Discard), sharedfile.ErrLocked)

	require.NoError(t, eraseBackup(t, path, 3, time.Minute, waitObserver(resume)))
	resume()
	backup.Wait()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NotContains(t, string(content), "hidden")
	require.Contains(t, string(content), "visible")
}

func TestFileOfKilledBackupIsDeleted(t *testing.T) {
	t.Parallel()
	source, path := backUpSecret(t)
	for name, runCommand := range map[string]func() error{
		"erase": func() error { return eraseBackup(t, path, 3, time.Minute, io.Discard) },
		"backup": func() error {
			_, err := Create(t.Context(), source.client, path, 0, io.Discard)
			return err
		},
	} {
		content := source.takeBackup()
		for _, suffix := range []string{".partial-123", ".partial-notes"} {
			require.NoError(t, os.WriteFile(path+suffix, content[:len(content)-1], 0o600))
		}
		require.NoError(t, runCommand(), name)
		require.NoFileExists(t, path+".partial-123", name)
		require.FileExists(t, path+".partial-notes", name)
	}
}

func TestErasuresOfOneBackupExcludeEachOther(t *testing.T) {
	t.Parallel()
	_, path := backUpSecret(t)
	locked, err := sharedfile.OpenLocked(t.Context(), path, 0)
	require.NoError(t, err)
	require.ErrorIs(t, eraseBackup(t, path, 3, 0, io.Discard), sharedfile.ErrLocked)
	require.NoError(t, locked.Close())
	require.NoError(t, eraseBackup(t, path, 3, time.Minute, io.Discard))
}

func TestErasureBySuperuserKeepsOwners(t *testing.T) {
	t.Parallel()
	const ownerID = 12345
	if err := os.Chown(t.TempDir(), ownerID, ownerID); err != nil || os.Geteuid() != 0 {
		t.Skip("the test needs the superuser")
	}
	source, backupPath := backUpSecret(t)
	directory := filepath.Dir(backupPath)
	objects, err := objectstore.Open(filepath.Join(directory, "archive"), objectstore.BucketOptions{})
	require.NoError(t, err)
	archiver := NewArchiver(source.client, objects, testConfig)
	stop := runArchiver(t, archiver)
	waitForVersion(t, objects, 2)
	stop()
	require.NoError(t, objects.Delete(t.Context(), identityName))
	require.NoError(t, filepath.Walk(directory, func(path string, _ fs.FileInfo, _ error) error {
		return os.Chown(path, ownerID, ownerID)
	}))

	source.put("secret/2", "hidden")
	head, err := archiver.fetchHead(t.Context())
	require.NoError(t, err)
	eraser, err := OpenEraser(t.Context(), objects)
	require.NoError(t, err)
	require.NoError(t, eraser.ExtendLog(t.Context(), source.client, head.Sequence))
	rewrittenCount, err := eraser.EraseRows(t.Context(), secretRanges, 4, io.Discard)
	require.NoError(t, err)
	require.NotZero(t, rewrittenCount)
	require.NoError(t, eraseBackup(t, backupPath, 4, time.Minute, io.Discard))
	require.NoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		require.NoError(t, err)
		owner := info.Sys().(*syscall.Stat_t)
		assert.Equal(t, [2]uint32{ownerID, ownerID}, [2]uint32{owner.Uid, owner.Gid}, path)
		return nil
	}))
}
