package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/store/client"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

func readLogs(t *testing.T, processes []*devcluster.Process) (logs string) {
	for _, process := range processes {
		log, err := os.ReadFile(process.LogPath)
		require.NoError(t, err)
		logs += string(log)
	}
	return logs
}

func TestNodeCertificateAndScopedTokenHaveLeastPrivilege(t *testing.T) {
	cli, clusterTLS, nodeTLS := newRunner(t), t.TempDir(), t.TempDir()
	tokenPath, backupPath := filepath.Join(t.TempDir(), "tokens"), filepath.Join(t.TempDir(), "backup")
	cli.requireExit(0, "certs", "--tls-dir", clusterTLS, "--holder", "operators")
	cli.requireExit(0, "certs", "--tls-dir", clusterTLS, "--output-dir", nodeTLS, "--role", "node", "--holder", "game")
	token := cli.requireExit(
		0,
		"token",
		"read-write",
		"--tokens",
		tokenPath,
		"--comment",
		"shop",
		"--prefix",
		"a/",
		"b/",
	)
	cli.requireExit(2, "token", "read-write", "--tokens", tokenPath, "--prefix", "")
	cli.requireExit(2, "token", "read-write", "--tokens", tokenPath, "a/")
	// The stores do not sequence, so the node's certificate must allow that.
	cluster, err := devcluster.Start(t.Context(), devcluster.Options{
		Binary:           os.Args[0],
		Directory:        t.TempDir(),
		NodeCount:        1,
		TLSDirectory:     clusterTLS,
		StoreMemoryBytes: 256 << 20,
		NodeFlags: []string{
			"--tokens",
			tokenPath,
			"--tls-dir",
			nodeTLS,
		},
		StoreFlags:  []string{"--sequencer-priority", "0"},
		Environment: []string{runMainVariable + "=1"},
	})
	require.NoError(t, err)
	defer cluster.Close()

	shop := newRunner(
		t,
		"SEQKV_ENDPOINT="+cluster.Nodes[0].Address,
		"SEQKV_TLS_DIR="+nodeTLS,
		"SEQKV_TOKEN="+strings.TrimSpace(token),
	)
	shop.requireExit(0, "put", "a/1", "1")
	shop.requireExit(0, "put", "b/1", "1")
	shop.requireExit(9, "put", "c/1", "1")
	shop.requireExit(9, "scan", "")
	scriptPath := filepath.Join(t.TempDir(), "script")
	require.NoError(t, os.WriteFile(scriptPath, []byte("delete-range a/ b0"), 0o600))
	shop.requireExit(9, "txn", scriptPath)
	require.NoError(t, os.WriteFile(scriptPath, []byte("delete-range a/ a0"), 0o600))
	shop.requireExit(0, "txn", scriptPath)
	require.Regexp(
		t,
		`range delete requested" principal="shop \(sha256:.* start="a/" end="a0"`,
		readLogs(t, cluster.Nodes),
	)

	stores := "SEQKV_STORES=" + strings.Join(cluster.StoreAddresses, ",")
	operator, game := newRunner(t, stores, "SEQKV_TLS_DIR="+clusterTLS), newRunner(t, stores, "SEQKV_TLS_DIR="+nodeTLS)
	operator.requireExit(0, "backup", "--output", backupPath)
	operator.requireExit(0, "cluster", "split", "m")
	for _, arguments := range [][]string{
		{"backup", "--output", backupPath + "2"}, {"init"}, {"erase", "a/"},
		{"cluster", "split", "n"}, {"cluster", "remove", "store-3"},
	} {
		require.Contains(t, game.requireExit(9, arguments...), "node certificate", arguments)
	}
	// The commands that send these updates stop earlier on a current cluster with data.
	identity, err := security.LoadIdentity(nodeTLS)
	require.NoError(t, err)
	endpoint := &wire.Endpoint{ClientTLS: identity.NewPeerClientConfig()}
	storeClient, err := client.Open(t.Context(), client.Config{Endpoint: endpoint, Addresses: cluster.StoreAddresses})
	require.NoError(t, err)
	defer storeClient.Close()
	for _, kind := range []pb.Update_Kind{pb.Update_KIND_FINALIZE, pb.Update_KIND_BEGIN_RESTORE} {
		_, err = storeClient.OpenLog().Update(t.Context(), &pb.Update{Kind: kind})
		require.ErrorIs(t, err, txn.ErrPermissionDenied)
	}
	logs := readLogs(t, cluster.Stores)
	require.Regexp(t, `action requested" principal="operators \(serial [0-9A-F]+\)".* action=backup`, logs)
	require.Regexp(t, `action requested" principal="operators .* action="cluster change" request=.*split_keys`, logs)
	require.Regexp(t, `action refused" principal="game `, logs)
	require.NotRegexp(t, `action requested" principal="game `, logs)
}

func TestLostRestrictionGivesNoCredential(t *testing.T) {
	tokenPath, tlsDirectory := filepath.Join(t.TempDir(), "tokens"), t.TempDir()
	message := newRunner(t, "SEQKV_PREFIX=").requireExit(2, "token", "read-write", "--tokens", tokenPath)
	require.Contains(t, message, "SEQKV_PREFIX is empty")
	newRunner(t).requireExit(2, "token", "read-write", "--tokens", tokenPath, "--comment", "shop prefix=shop/")
	require.NoFileExists(t, tokenPath)

	newRunner(t).requireExit(0, "certs", "--tls-dir", tlsDirectory)
	arguments := []string{"certs", "--tls-dir", tlsDirectory, "--output-dir", filepath.Join(t.TempDir(), "node")}
	require.Contains(t, newRunner(t, "SEQKV_ROLE=").requireExit(2, arguments...), "SEQKV_ROLE is empty")
	require.Contains(t, newRunner(t).requireExit(2, append(arguments, "--role", "")...), "--role is empty")
}
