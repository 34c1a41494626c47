package security

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
