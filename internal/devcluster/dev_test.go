//go:build linux

package devcluster_test

import (
	"encoding/json"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/cli/clitest"
	"github.com/seqkv/seqkv/internal/devcluster"
)

const waitTimeout = 2 * time.Minute

func TestMain(m *testing.M) { clitest.Main(m) }

type manifestEntry struct {
	Name, Role, Address string
	PID                 int
	DataDirectory       string `json:"data_dir"`
	Command             []string
}

func startChild(t *testing.T, arguments ...string) *devcluster.Child {
	child, err := devcluster.StartChild(devcluster.NewCommand(arguments, nil), filepath.Join(t.TempDir(), "output.log"))
	require.NoError(t, err)
	t.Cleanup(child.Kill)
	return child
}

// startDev runs "seqkv dev" with one node, which is the last entry.
func startDev(t *testing.T, directory string) (*devcluster.Child, []manifestEntry) {
	path := filepath.Join(directory, "cluster.json")
	require.NoError(t, os.RemoveAll(path))
	child := startChild(t, os.Args[0], "dev", "--dir", directory, "--nodes=1", "--base-port=0")
	var manifest struct{ Processes []manifestEntry }
	require.Eventually(t, func() bool {
		content, err := os.ReadFile(path)
		return err == nil && json.Unmarshal(content, &manifest) == nil || !child.IsRunning()
	}, waitTimeout, 10*time.Millisecond)
	require.Len(t, manifest.Processes, 4)
	return child, manifest.Processes
}

func isListening(address string) bool {
	connection, err := net.Dial("tcp", address)
	if err == nil {
		_ = connection.Close()
	}
	return err == nil
}

func waitUntilListening(t *testing.T, address string, expected bool) {
	require.Eventually(t, func() bool {
		return isListening(address) == expected
	}, waitTimeout, 10*time.Millisecond, address)
}

func runClient(t *testing.T, node manifestEntry, arguments ...string) string {
	output, err := exec.Command(os.Args[0], append(arguments, "--endpoint", node.Address)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func TestDevKeepsDataAndStopsARestartedChild(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	dev, before := startDev(t, directory)
	store := before[0]
	require.DirExists(t, store.DataDirectory)
	runClient(t, before[3], "put", "key", "value")

	require.NoError(t, syscall.Kill(store.PID, syscall.SIGKILL))
	require.Eventually(t, func() bool { return syscall.Kill(store.PID, 0) != nil }, waitTimeout, 10*time.Millisecond)
	restarted := startChild(t, store.Command...)
	waitUntilListening(t, store.Address, true)
	require.True(t, dev.IsRunning())
	require.NoError(t, dev.Stop(syscall.SIGTERM, waitTimeout))
	require.Eventually(t, func() bool { return !restarted.IsRunning() }, waitTimeout, 10*time.Millisecond)

	dev, after := startDev(t, directory)
	for index := range before {
		require.Equal(t, before[index].Command, after[index].Command)
	}
	require.Contains(t, runClient(t, after[3], "get", "key"), "value")
	require.NoError(t, dev.Stop(syscall.SIGINT, waitTimeout))
}

func TestChildrenEndWithAKilledParent(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	dev, processes := startDev(t, directory)
	_, err := devcluster.New(devcluster.Options{Binary: os.Args[0], Directory: directory})
	require.ErrorIs(t, err, devcluster.ErrPortInUse, "a second cluster must not use the directory")

	dev.Kill()
	for _, process := range processes {
		waitUntilListening(t, process.Address, false)
	}
}

func TestDevNamesABusyPort(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	port := strconv.Itoa(listener.Addr().(*net.TCPAddr).Port)
	output, err := exec.Command(os.Args[0], "dev", "--base-port", port).CombinedOutput()
	require.Error(t, err)
	require.Regexp(t, "node-1: port is not available.*"+port+".*--base-port", string(output))
}

func TestStartReportsTheLogOfAFailedProcess(t *testing.T) {
	t.Parallel()
	_, err := devcluster.Start(t.Context(),
		devcluster.Options{Binary: os.Args[0], Directory: t.TempDir(), StoreFlags: []string{"--no-such-flag"}})
	require.ErrorContains(t, err, "unknown flag: --no-such-flag")
}

func TestReservedPortIsExclusiveButCanBeBound(t *testing.T) {
	port, err := devcluster.ReservePort(0)
	require.NoError(t, err)
	defer port.Release()
	_, err = devcluster.ReservePort(port.Number)
	require.ErrorIs(t, err, devcluster.ErrPortInUse)
	require.Less(t, port.Number, 32768)
	// A child that a parallel test is starting holds the probe's listener until its exec.
	require.Eventually(t, func() bool {
		listener, err := net.Listen("tcp", port.Address)
		return err == nil && listener.Close() == nil
	}, waitTimeout, time.Millisecond)
}
