package security

import (
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/knownissue"
)

func TestBlockedReadOfTheTokenFileBlocksNoCall(t *testing.T) {
	token, line := GenerateToken(RoleReadWrite)
	file := newReloadedTokens(t, line)
	require.NoError(t, syscall.Mkfifo(file.path+".fifo", 0o600))
	writer, err := os.OpenFile(file.path+".fifo", os.O_RDWR, 0)
	require.NoError(t, err)
	defer writer.Close()
	require.NoError(t, os.Rename(file.path+".fifo", file.path))
	time.Sleep(reloadInterval)
	require.Eventually(t, func() bool { return file.isAccepted(token) }, 5*time.Second, time.Millisecond)
}

func TestKnownIssueBlockedReadStopsTokenReloads(t *testing.T) {
	t.Parallel()
	_, oldLine := GenerateToken(RoleReadWrite)
	file := newReloadedTokens(t, oldLine)
	require.NoError(t, syscall.Mkfifo(file.path+".fifo", 0o600))
	require.NoError(t, os.Rename(file.path+".fifo", file.path))
	// This returns once the reloader has opened the FIFO. Its read then blocks until writer is closed.
	writer, err := os.OpenFile(file.path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer writer.Close()
	token, line := GenerateToken(RoleReadWrite)
	require.NoError(t, os.Remove(file.path))
	file.writeLines(line)
	time.Sleep(reloadTimeout + reloadInterval)
	var symptom error
	if !file.isAccepted(token) {
		symptom = errors.New("the token of the file that has replaced the blocked one is refused")
	}
	require.NoError(t, writer.Close())
	require.Eventually(t, func() bool { return file.isAccepted(token) }, time.Minute, time.Millisecond)
	knownissue.ExpectFailure(t, "blocked-token-reload", symptom)
}
