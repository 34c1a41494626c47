package main

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/devcluster"
)

// sendHTTPRequest posts body as JSON, or sends a GET if it is empty.
func sendHTTPRequest(t *testing.T, url, token, body string) (status int, text string) {
	method := http.MethodPost
	if body == "" {
		method = http.MethodGet
	}
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	require.NoError(t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/json"}}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(content)
}

func sendRESPCommand(t *testing.T, address, token, command string) string {
	conn, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer conn.Close()
	_, err = fmt.Fprintf(conn, "AUTH %s\r\n%s\r\nQUIT\r\n", token, command)
	require.NoError(t, err)
	replies, err := io.ReadAll(conn)
	require.NoError(t, err)
	return string(replies)
}

// The word "secret" is in a value, a conflicting key and the first key of a shard that lacks a copy.
func TestMonitorTokenSeesNoKeysOrValues(t *testing.T) {
	tokenPath := filepath.Join(t.TempDir(), "tokens")
	createToken := func(role string) string {
		return strings.TrimSpace(newRunner(t).requireExit(0, "token", role, "--tokens", tokenPath))
	}
	gameToken, token := createToken("read-write"), createToken("monitor")
	newRunner(t).requireExit(2, "token", "monitor", "--tokens", tokenPath, "--prefix", "a/")
	cluster, err := devcluster.Start(t.Context(), devcluster.Options{
		Binary: os.Args[0], Directory: t.TempDir(), NodeCount: 1, StoreMemoryBytes: 256 << 20, ServesRESP: true,
		SplitKeys: []string{"secret/shard"}, NodeFlags: []string{"--tokens", tokenPath},
		StoreFlags: []string{"--tokens", tokenPath}, Environment: []string{runMainVariable + "=1"},
	})
	require.NoError(t, err)
	defer cluster.Close()
	node := cluster.Nodes[0]
	game := newRunner(t, "SEQKV_ENDPOINT="+node.Address, "SEQKV_TOKEN="+gameToken)
	monitor := newRunner(t, "SEQKV_ENDPOINT="+node.Address, "SEQKV_TOKEN="+token)
	waitForStatus := func(pattern string) {
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			assert.Regexp(collect, pattern, game.runProgram(os.Args[0], "status").stdout)
		}, time.Minute, 20*time.Millisecond)
	}
	game.requireExit(0, "put", "secret/key", "secret")
	game.requireExit(0, "put", "secret/key", "secret")
	game.withStdin("read-version 1\nread-key secret/key\nput a b").requireExit(4, "txn")
	waitForStatus("secret/key")

	outputs := monitor.requireExit(0, "status") + monitor.requireExit(0, "status", "--json")
	outputs += monitor.requireExit(0, "top") + monitor.requireExit(0, "top", "secret/", "--json")
	require.Contains(t, game.requireExit(0, "top"), "secret/key")
	for _, arguments := range [][]string{{"get", "a"}, {"scan", ""}, {"watch", ""}, {"export", ""}, {"put", "a", "b"}} {
		outputs += monitor.requireExit(9, arguments...)
	}
	for method, expected := range map[string]int{"GetStatus": 200, "GetTop": 200, "Scan": 403} {
		status, text := sendHTTPRequest(t, "http://"+node.Address+"/seqkv.v1.KVService/"+method, token, "{}")
		require.Equal(t, expected, status, text)
		outputs += text
	}
	for _, command := range []string{"GET secret/key", "SCAN 0", "SET a b"} {
		require.Contains(t, sendRESPCommand(t, node.RESPAddress, token, command), "token has role monitor", command)
	}

	cluster.Stores[2].Kill()
	waitForStatus("shard .* has 2 of 3 copies")
	outputs += monitor.requireExit(0, "status") + monitor.requireExit(1, "top")
	for _, process := range []*devcluster.Process{node, cluster.Stores[0], cluster.Stores[1]} {
		status, metrics := sendHTTPRequest(t, "http://"+process.AdminAddress+"/metrics", token, "")
		require.Equal(t, http.StatusOK, status)
		_, readiness := fetchURL("http://" + process.AdminAddress + "/readyz")
		outputs += metrics + readiness
	}
	require.NotContains(t, outputs, "secret")
}
