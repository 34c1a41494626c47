package main

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/devcluster"
)

func reserveAddress(t *testing.T) string {
	port, err := devcluster.ReservePort(0)
	require.NoError(t, err)
	t.Cleanup(port.Release)
	return port.Address
}

// fetchURL returns the status and the body, or 0 if there is no answer.
func fetchURL(url string) (int, string) {
	response, err := http.Get(url)
	if err != nil {
		return 0, ""
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(body)
}

func TestListenersBeyondLoopbackAreRefused(t *testing.T) {
	cli, directory := newRunner(t), t.TempDir()
	tokenPath := filepath.Join(directory, "tokens")
	cli.requireExit(0, "certs", "--tls-dir", directory)
	cli.requireExit(0, "token", "admin", "--tokens", tokenPath)
	node := []string{"node", "--stores", reserveAddress(t), "--listen", "127.0.0.1:0"}
	for _, flags := range [][]string{
		{"--listen", ":0"}, {"--listen", "0.0.0.0:0", "--tls-dir", directory},
		{"--listen", ":0", "--tokens", tokenPath},
		{"--admin-listen", ":0"},
	} {
		require.Regexp(t, flags[0]+": .* is not a loopback address; .*--insecure",
			cli.requireExit(2, append(node, flags...)...))
	}
	address := reserveAddress(t)
	require.Contains(t, cli.requireExit(2, "store", "--name", "a", "--data-dir", t.TempDir(), "--listen", ":0",
		"--advertise", address, "--peers", address), "--insecure")
}

func TestNodeWaitsForStoreAndStopsOnSIGTERM(t *testing.T) {
	address := reserveAddress(t)
	node := newRunner(t).newProcess(os.Args[0], "node", "--stores", reserveAddress(t), "--listen", address)
	require.NoError(t, node.Start())
	require.Eventually(t, func() bool {
		status, _ := fetchURL("http://" + address + "/healthz")
		return status == http.StatusOK
	}, 30*time.Second, 10*time.Millisecond)
	status, _ := fetchURL("http://" + address + "/readyz")
	require.Equal(t, http.StatusServiceUnavailable, status)
	require.NoError(t, node.Process.Signal(syscall.SIGTERM))
	require.NoError(t, node.Wait())
	require.Contains(t, newRunner(t).requireExit(7, "get", "a", "--endpoint", address), "seqkv dev")
}

func TestStatusExplainsStoreThatCannotServe(t *testing.T) {
	cli, address := newRunner(t), reserveAddress(t)
	store := cli.newProcess(os.Args[0], "store", "--name", "store-1", "--listen", address, "--peers", address,
		"--data-dir", t.TempDir(), "--memory", "256MiB")
	require.NoError(t, store.Start())
	defer func() { _, _ = store.Process.Kill(), store.Wait() }()
	require.Eventually(t, func() bool {
		return cli.runProgram(os.Args[0], "status", "--ask-stores", address).exitCode == 0
	}, 30*time.Second, 50*time.Millisecond)
	require.Regexp(t, `(?s)Health +unavailable.*seqkv init`,
		cli.requireExit(1, "status", "--ask-stores", address, "--check"))
}

func TestSecuredCluster(t *testing.T) {
	cli, directory, tlsDirectory := newRunner(t), t.TempDir(), t.TempDir()
	tokenPath := filepath.Join(tlsDirectory, "tokens")
	cli.requireExit(0, "certs", "--tls-dir", tlsDirectory)
	createToken := func(role string) string {
		return strings.TrimSpace(cli.requireExit(0, "token", role, "--tokens", tokenPath))
	}
	readToken := createToken("read-only")
	cluster, err := devcluster.Start(t.Context(), devcluster.Options{
		Binary: os.Args[0], Directory: directory, NodeCount: 2, TLSDirectory: tlsDirectory, StoreMemoryBytes: 256 << 20,
		NodeFlags:   []string{"--tokens", tokenPath, "--log-level", "debug"},
		Environment: []string{runMainVariable + "=1"},
	})
	require.NoError(t, err)
	defer cluster.Close()
	endpoint := "SEQKV_ENDPOINT=" + strings.Join(cluster.GetNodeAddresses(), ",")
	withToken := func(token string) runner {
		return newRunner(t, endpoint, "SEQKV_TLS_DIR="+tlsDirectory, "SEQKV_TOKEN="+token)
	}
	withToken("").requireExit(9, "get", "a")
	withToken(readToken).requireExit(9, "put", "a", "1")
	withToken(readToken).requireExit(3, "get", "a")
	require.Contains(t, newRunner(t, endpoint).requireExit(7, "get", "a"), "--tls-dir")
	require.NotZero(t, cli.runProgram(os.Args[0], "status", "--ask-stores", cluster.StoreAddresses[0]).exitCode)

	// A new token and a renewed certificate take effect without a restart.
	writeToken := createToken("read-write")
	cli.requireExit(0, "certs", "--tls-dir", tlsDirectory)
	require.Eventually(t, func() bool {
		return withToken(writeToken).runProgram(os.Args[0], "put", "a", "1").exitCode == 0
	}, 30*time.Second, 100*time.Millisecond)
	require.Equal(t, "1\n", withToken(readToken).requireExit(0, "get", "a"))

	for _, node := range cluster.Nodes {
		log, err := os.ReadFile(node.LogPath)
		require.NoError(t, err)
		require.Contains(t, string(log), "tls=true tokens=true")
		require.NotContains(t, string(log), readToken)
		require.NotContains(t, string(log), writeToken)
	}
}

func TestNodeLimitsItsHeapByTheBudget(t *testing.T) {
	address := reserveAddress(t)
	node := newRunner(t).newProcess(os.Args[0], "node", "--stores", reserveAddress(t), "--listen", "127.0.0.1:0",
		"--admin-listen", address, "--api-memory", "256MiB")
	require.NoError(t, node.Start())
	defer func() { _, _ = node.Process.Kill(), node.Wait() }()
	var status int
	var body string
	require.Eventually(t, func() bool {
		status, body = fetchURL("http://" + address + "/metrics")
		return status == http.StatusOK
	}, 30*time.Second, 10*time.Millisecond)
	require.Contains(t, body, fmt.Sprintln("go_gc_gomemlimit_bytes", float64(704<<20)))
}
