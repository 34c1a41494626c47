// Package relayprocess composes the relay of a host, for 'seqkv relay' and 'seqkv node'.
package relayprocess

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"

	"github.com/seqkv/seqkv/internal/relay"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled"
	"github.com/seqkv/seqkv/internal/store/client"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

var errStarting = txn.ErrUnavailable.Withf("the relay has not reached a store yet")

// Relay is the relay of a host. It keeps no state that matters.
type Relay struct {
	endpoint *wire.Endpoint
	// stores is an ordinary client. It identifies the cluster as a node does, and gets the settings of a store.
	stores      *client.Client
	seeds       []string
	isConnected atomic.Bool
	// server is nil until the cluster can have relays on hosts.
	server atomic.Pointer[relay.Server]
}

// New returns a relay for the cluster of storeAddresses. It makes endpoint that of a relay.
func New(endpoint *wire.Endpoint, storeAddresses []string) *Relay {
	endpoint.IsRelay = true
	return &Relay{endpoint: endpoint, seeds: storeAddresses, stores: client.New(client.Config{
		Endpoint: &wire.Endpoint{Name: endpoint.Name, ClientTLS: endpoint.ClientTLS}, Addresses: storeAddresses,
	})}
}

// CheckReady returns the reason why the nodes use the stores instead, or nil.
func (r *Relay) CheckReady() error {
	if server := r.server.Load(); server != nil {
		return server.CheckServing()
	}
	if r.isConnected.Load() {
		if err := store.CheckHostRelays(r.stores.GetView()); err != nil {
			return err
		}
	}
	return errStarting
}

// Serve serves nodes on listener until ctx ends, and then sends them to the stores. It refuses them while the cluster
// cannot have relays on hosts. It fails only if a store refuses the first handshake.
func (r *Relay) Serve(ctx context.Context, listener net.Listener) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	serveContext, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServing()
	tasks.Go(func() { r.endpoint.Serve(serveContext, listener) })
	if shared, err := wire.ListenShared(listener.Addr()); err == nil {
		tasks.Go(func() { r.endpoint.Serve(serveContext, shared) })
	} else if !errors.Is(err, errors.ErrUnsupported) {
		slog.Warn("the relay cannot offer shared memory to its nodes", "error", err)
	}
	if err := r.stores.Start(ctx); ctx.Err() != nil {
		r.stores.Close()
		return nil
	} else if err != nil {
		return err
	}
	defer r.stores.Close()
	r.isConnected.Store(true)
	if !r.waitForSupport(ctx) {
		return nil
	}
	r.endpoint.SetClusterID(r.stores.GetEndpoint().GetClusterID())
	seeds := append(store.ListAddresses(r.stores.GetView()), r.seeds...)
	backend := bundled.NewRelayBackend(serveContext, r.endpoint, seeds, r.stores.GetView)
	server := relay.New(r.endpoint, backend)
	tasks.Go(func() { backend.Run(serveContext) })
	tasks.Go(func() { server.Run(serveContext) })
	r.server.Store(server)
	<-ctx.Done()
	server.MoveNodes(serveContext)
	server.Drain(serveContext)
	return nil
}

// waitForSupport reports whether the cluster can have relays on hosts before ctx ends.
func (r *Relay) waitForSupport(ctx context.Context) bool {
	if err := store.CheckHostRelays(r.stores.GetView()); err != nil {
		slog.Info("the relay is idle, and nodes use the stores", "cause", err)
		if errors.Is(err, store.ErrGatewaysAreRelays) {
			// Each heartbeat would cost a query.
			r.stores.Close()
		}
	}
	for store.CheckHostRelays(r.stores.GetView()) != nil {
		if !wakeup.Sleep(ctx, timing.MaintenanceInterval) {
			return false
		}
	}
	return true
}
