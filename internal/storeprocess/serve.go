// Package storeprocess composes a store process from a backend, its server and its own candidate
// for the lease.
package storeprocess

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/consumer"
	"github.com/seqkv/seqkv/internal/node"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/relay"
	"github.com/seqkv/seqkv/internal/standby"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// handoffTimeout limits the wait of a shutdown for new leaders. It includes safeStopTimeout, the wait
	// until the cluster stays available without this process.
	handoffTimeout  = time.Minute
	safeStopTimeout = 55 * time.Second
	// checkpointTimeout limits the checkpoint that shortens the next start.
	checkpointTimeout = 20 * time.Second
)

// Config configures Serve.
type Config struct {
	Endpoint *wire.Endpoint
	Listener net.Listener
	// Address is where other processes reach Listener.
	Address string
	// Backend stays open. If it has a method Context() context.Context, Serve returns the cause at
	// once when that context ends.
	Backend store.Backend
	// SequencerPriority and SequencerMemoryBytes are those of node.EmbeddedConfig.
	SequencerPriority    uint32
	SequencerMemoryBytes int64
	// PrimaryArchive is that of standby.Config.
	PrimaryArchive objectstore.Store
}

// localNode passes the views to the candidate and to the agent of a standby cluster.
type localNode struct {
	*node.Embedded
	agent *standby.Agent
}

func (n localNode) ObserveView(view *pb.View) {
	n.Embedded.ObserveView(view)
	n.agent.ObserveView(view)
}

// Serve serves the backend until that fails, or until ctx ends and the process has handed over its roles.
func Serve(ctx context.Context, config Config) error {
	backend, backendContext := config.Backend, context.WithoutCancel(ctx)
	if failable, ok := backend.(interface{ Context() context.Context }); ok {
		backendContext = failable.Context()
	}
	embedded := node.NewEmbedded(node.EmbeddedConfig{
		Endpoint: config.Endpoint, Address: config.Address, Log: backend,
		Priority: config.SequencerPriority, MemoryBytes: config.SequencerMemoryBytes,
	})
	storeServer := relay.New(config.Endpoint, backend)
	agent := standby.NewAgent(standby.Config{
		Endpoint: config.Endpoint, Address: config.Address, Log: backend, PrimaryArchive: config.PrimaryArchive,
	})
	defer agent.Close()
	defer consumer.ExportMetrics(consumer.NewLogScan(backend))()
	storeServer.SetLocalNode(localNode{Embedded: embedded, agent: agent})
	serveContext, stopServing := context.WithCancel(backendContext)
	defer stopServing()
	var tasks sync.WaitGroup
	tasks.Go(func() { storeServer.Run(serveContext) })
	tasks.Go(func() { config.Endpoint.Serve(serveContext, config.Listener) })
	select {
	case <-backendContext.Done():
		embedded.Close(backendContext)
		return context.Cause(backendContext)
	case <-ctx.Done():
	}

	slog.Info("store is shutting down")
	handoffContext, cancel := context.WithTimeout(backendContext, handoffTimeout)
	defer cancel()
	if replicated, ok := backend.(interface{ AwaitSafeStop(context.Context) }); ok {
		safeStopContext, cancel := context.WithTimeout(handoffContext, safeStopTimeout)
		defer cancel()
		replicated.AwaitSafeStop(safeStopContext)
	}
	// The nodes leave first, so that their moves do not coincide with the backlog of the handover.
	storeServer.MoveNodes(backendContext)
	embedded.Close(backendContext)
	if err := backend.PrepareShutdown(handoffContext); err != nil {
		slog.Warn("shutting down without a complete handoff", "error", err)
	}
	storeServer.Drain(backendContext)
	if restartable, ok := backend.(interface{ PrepareRestart(context.Context) error }); ok {
		checkpointContext, cancel := context.WithTimeout(backendContext, checkpointTimeout)
		defer cancel()
		if err := restartable.PrepareRestart(checkpointContext); err != nil {
			slog.Warn("shutting down without a checkpoint; the next start replays the log", "error", err)
		}
	}
	stopServing()
	tasks.Wait()
	return nil
}
