//go:build linux

package devcluster_test

import (
	"encoding/json"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/devcluster"
)

// newLiveEnvironment returns the variables of an operator's shell. All their addresses are that of
// one listener, and the test fails if anything connects to it.
func newLiveEnvironment(t *testing.T) []string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var connectionCount atomic.Int32
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			connectionCount.Add(1)
			_ = connection.Close()
		}
	}()
	t.Cleanup(func() {
		require.NoError(t, listener.Close())
		require.Zero(t, connectionCount.Load(), "connections to the cluster of the environment")
	})
	address := listener.Addr().String()
	environment := []string{"SEQKV_BACKEND=postgres", "SEQKV_POSTGRES_URL=postgres://seqkv:secret@" + address + "/game"}
	for _, name := range []string{"STORES", "PEERS", "ADVERTISE", "VERDICT_ADVERTISE", "ENDPOINT", "API_NODES"} {
		environment = append(environment, "SEQKV_"+name+"="+address)
	}
	return environment
}

func TestBenchAdoptsNoClusterFromEnvironment(t *testing.T) {
	t.Parallel()
	output, err := devcluster.NewCommand([]string{
		os.Args[0], "bench", "--nodes=2", "--players=500", "--duration=1s", "--warmup=0s", "--rate=50",
		"--store-memory-mib=256",
	}, newLiveEnvironment(t)).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "ignoring SEQKV_STORES")
	require.NotContains(t, string(output), "secret")
}

func TestDevAdoptsNoClusterFromEnvironment(t *testing.T) {
	t.Parallel()
	directory, logPath := t.TempDir(), filepath.Join(t.TempDir(), "output.log")
	arguments := []string{os.Args[0], "dev", "--dir", directory, "--nodes=1", "--base-port=0", `--split-keys="a,b",c`}
	dev, err := devcluster.StartChild(devcluster.NewCommand(arguments, newLiveEnvironment(t)), logPath)
	require.NoError(t, err)
	defer dev.Kill()
	var output []byte
	require.Eventually(t, func() bool {
		output, _ = os.ReadFile(logPath)
		return strings.Contains(string(output), "scan player/") || !dev.IsRunning()
	}, waitTimeout, 10*time.Millisecond)
	require.Contains(t, string(output), "ignoring SEQKV_POSTGRES_URL")
	content, err := os.ReadFile(filepath.Join(directory, "cluster.json"))
	require.NoError(t, err, "%s", output)
	require.NotContains(t, string(output)+string(content), "secret")

	var manifest struct{ Processes []manifestEntry }
	require.NoError(t, json.Unmarshal(content, &manifest))
	require.Contains(t, runClient(t, manifest.Processes[3], "cluster", "status"), "a,b")
	require.NoError(t, dev.Stop(syscall.SIGTERM, waitTimeout))
}
