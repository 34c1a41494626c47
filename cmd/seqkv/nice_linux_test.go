package main

import (
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func getNice(t *testing.T, pid int) int {
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, pid)
	require.NoError(t, err)
	return 20 - priority
}

func TestNodeTakesNiceValueUnlessStartedWithOne(t *testing.T) {
	expected := getNice(t, os.Getpid())
	if expected == 0 {
		// A positive value needs no privilege.
		expected = 1
	}
	address := reserveAddress(t)
	node := newRunner(t).newProcess(os.Args[0], "node", "--stores", reserveAddress(t), "--listen", address, "--nice=1")
	require.NoError(t, node.Start())
	defer func() { _, _ = node.Process.Kill(), node.Wait() }()
	require.Eventually(t, func() bool {
		status, _ := fetchURL("http://" + address + "/healthz")
		return status == http.StatusOK
	}, 30*time.Second, 10*time.Millisecond)
	require.Equal(t, expected, getNice(t, node.Process.Pid))
}
