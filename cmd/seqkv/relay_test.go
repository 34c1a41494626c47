package main

import (
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

func TestRelayWorksWithNodeCertificateAndCannotActAsStore(t *testing.T) {
	cli, clusterTLS, nodeTLS := newRunner(t), t.TempDir(), t.TempDir()
	cli.requireExit(0, "certs", "--tls-dir", clusterTLS)
	cli.requireExit(0, "certs", "--tls-dir", clusterTLS, "--output-dir", nodeTLS, "--role", "node")
	options := devcluster.Options{
		Binary: os.Args[0], Directory: t.TempDir(), NodeCount: 1, TLSDirectory: clusterTLS, StoreMemoryBytes: 256 << 20,
		Environment: []string{runMainVariable + "=1"},
	}
	cluster, err := devcluster.Start(t.Context(), options)
	require.NoError(t, err)
	defer cluster.Close()
	options.TLSDirectory = nodeTLS
	relays, err := devcluster.NewRelays(options, cluster.StoreAddresses, 1, 1)
	require.NoError(t, err)
	defer relays.Close()
	require.NoError(t, relays.Start(t.Context()))
	relay := relays.Processes[0]

	db, err := seqkv.Open(t.Context(), seqkv.Config{
		StoreAddresses: cluster.StoreAddresses, RelayAddress: relay.Address, TLSDirectory: nodeTLS, ExcludeFromLease: true,
	})
	require.NoError(t, err)
	defer db.Close()
	require.Eventually(t, func() bool {
		_, err := db.RunTransaction(t.Context(), func(tx *seqkv.Txn) error {
			tx.Put([]byte("key"), []byte("value"))
			return nil
		})
		metrics, _ := relay.Fetch(t.Context(), "/metrics")
		return err == nil && regexp.MustCompile(`(?m)^seqkv_store_enqueued_entries_total [1-9]`).Match(metrics)
	}, 45*time.Second, 50*time.Millisecond, "a commit must pass through the relay")

	identity, err := security.LoadIdentity(nodeTLS)
	require.NoError(t, err)
	endpoint := &wire.Endpoint{ClientTLS: identity.NewPeerClientConfig()}
	_, err = endpoint.Dial(t.Context(), relay.Address, store.Service)
	require.ErrorContains(t, err, security.PeerName, "the certificate of a relay must not pass for that of a store")
	_, err = endpoint.Dial(t.Context(), cluster.StoreAddresses[0], transport.ServiceName)
	require.ErrorIs(t, err, txn.ErrPermissionDenied)
}

func TestRelayRefusesBadAddresses(t *testing.T) {
	cli := newRunner(t)
	require.Contains(t, cli.requireExit(2, "relay", "--stores", "store-1"), "expected HOST:PORT")
	require.Contains(t, cli.requireExit(2, "relay", "--stores", "127.0.0.1:1", "--listen", ":0"), "--tls-dir")
	t.Setenv("SEQKV_RELAY", "relay-1")
	_, err := seqkv.Open(t.Context(), seqkv.Config{StoreAddresses: []string{"127.0.0.1:1"}})
	require.ErrorIs(t, err, seqkv.ErrInvalidArgument)
	require.ErrorContains(t, err, "SEQKV_RELAY")
}
