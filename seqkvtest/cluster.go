// Package seqkvtest starts a seqkv cluster for the tests of a program that uses seqkv.
package seqkvtest

import (
	"context"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/grpc"
	"github.com/seqkv/seqkv/internal/frontend/resp"
	"github.com/seqkv/seqkv/internal/relay"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	storeCount        = 3
	storeMemoryBytes  = 256 << 20
	startTimeout      = time.Minute
	readyPollInterval = 2 * time.Millisecond
)

// Cluster is three store replicas and one node inside the test process. It is the production
// code, with loopback sockets, Raft and fsync, and needs no installed program.
type Cluster struct {
	// DB is the cluster's node, which is also its sequencer.
	DB *seqkv.DB
	// Endpoint is that node's gRPC and HTTP/JSON address, for seqkv.Dial or any other client.
	Endpoint string
	// RESPEndpoint is that node's RESP address.
	RESPEndpoint string
	// StoreAddresses is for seqkv.Config.
	StoreAddresses []string
}

// StartCluster starts an empty cluster on free ports and returns once it accepts commits. The
// cluster stops and its data is deleted when the test ends.
func StartCluster(t testing.TB) *Cluster {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	cluster := &Cluster{}
	var listeners []net.Listener
	for range storeCount {
		listener := listenOnLoopback(t)
		listeners, cluster.StoreAddresses = append(listeners, listener), append(cluster.StoreAddresses,
			listener.Addr().String())
	}
	var readyChecks []func() error
	for index, listener := range listeners {
		readyChecks = append(readyChecks,
			startStore(t, fmt.Sprint("store-", index+1), listener, cluster.StoreAddresses).CheckReady)
	}
	_, err := bundled.NewOperator(&wire.Endpoint{Name: "seqkvtest"}, cluster.StoreAddresses).Initialize(ctx,
		&clusterpb.InitRequest{ReplicaCount: storeCount})
	requireSuccess(t, "initialize the stores", err)
	for _, checkReady := range readyChecks {
		waitUntilReady(ctx, t, checkReady)
	}

	cluster.DB, err = seqkv.Open(ctx, seqkv.Config{Name: "node-1", StoreAddresses: cluster.StoreAddresses})
	closeOnCleanup(t, cluster.DB, err)
	waitUntilReady(ctx, t, cluster.DB.CheckReady)
	gateway, listener := frontend.NewGateway(security.Policy{}), listenOnLoopback(t)
	gateway.SetDatabase(cluster.DB)
	t.Cleanup(grpc.StartServer(listener, gateway).Close)
	cluster.Endpoint = listener.Addr().String()
	respListener := listenOnLoopback(t)
	t.Cleanup(resp.StartServer(respListener, gateway).Close)
	cluster.RESPEndpoint = respListener.Addr().String()
	return cluster
}

// Open returns another embedded node, as a second game server would have. It is closed when t ends.
func (c *Cluster) Open(t testing.TB) *seqkv.DB {
	t.Helper()
	db, err := seqkv.Open(t.Context(), seqkv.Config{StoreAddresses: c.StoreAddresses})
	closeOnCleanup(t, db, err)
	return db
}

// Dial returns a client of c.Endpoint. It is closed when t ends.
func (c *Cluster) Dial(t testing.TB) *seqkv.DB {
	t.Helper()
	db, err := seqkv.Dial(t.Context(), c.Endpoint)
	closeOnCleanup(t, db, err)
	return db
}

func startStore(t testing.TB, name string, listener net.Listener, peers []string) *bundled.Backend {
	t.Helper()
	endpoint := &wire.Endpoint{Name: name}
	backend, err := bundled.Open(bundled.Config{
		Endpoint: endpoint, Address: listener.Addr().String(), Peers: peers, Dir: t.TempDir(),
		MemoryBytes:   storeMemoryBytes,
		FeedRetention: store.DefaultFeedRetention,
	})
	requireSuccess(t, "open "+name, err)
	// t.Context ends before the cleanup functions, in which nodes still need the stores.
	ctx, cancel := context.WithCancel(context.WithoutCancel(t.Context()))
	storeServer := relay.New(endpoint, backend)
	var tasks sync.WaitGroup
	tasks.Go(func() { storeServer.Run(ctx) })
	tasks.Go(func() { endpoint.Serve(ctx, listener) })
	t.Cleanup(func() {
		cancel()
		tasks.Wait()
		requireSuccess(t, "close "+name, backend.Close())
	})
	return backend
}

func listenOnLoopback(t testing.TB) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireSuccess(t, "listen", err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func closeOnCleanup(t testing.TB, db *seqkv.DB, connectErr error) {
	t.Helper()
	requireSuccess(t, "connect", connectErr)
	t.Cleanup(func() { requireSuccess(t, "close DB", db.Close()) })
}

func waitUntilReady(ctx context.Context, t testing.TB, checkReady func() error) {
	t.Helper()
	err := checkReady()
	for ; err != nil && ctx.Err() == nil; err = checkReady() {
		time.Sleep(readyPollInterval)
	}
	requireSuccess(t, "start the cluster", err)
}

func requireSuccess(t testing.TB, action string, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("seqkvtest: cannot %s: %v", action, err)
	}
}
