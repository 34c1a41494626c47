package cli

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/archive"
	"github.com/seqkv/seqkv/internal/budget"
	"github.com/seqkv/seqkv/internal/buildinfo"
	"github.com/seqkv/seqkv/internal/consumer"
	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/grpc"
	"github.com/seqkv/seqkv/internal/platform"
)

const (
	defaultEndpoint = "127.0.0.1:7400"
	// apiDrainTimeout exceeds the 5 s within which every call returns.
	apiDrainTimeout = 6 * time.Second
	// openRetryDelay separates two attempts to reach a store.
	openRetryDelay = 100 * time.Millisecond
	// nodeBallastBytes is the least allocation between two garbage collections. A node keeps a few
	// megabytes, so it would otherwise collect after every few hundred transactions. Unlike a higher GOGC,
	// this does not multiply the memory of large requests. See journal/network-api.md.
	nodeBallastBytes = 32 << 20
	// defaultNodeNice lets a node run before the clients on its machine, which all wait for it, and keeps a
	// store there from starving it. See journal/network-api.md.
	defaultNodeNice = defaultStoreNice
)

func init() { registerCommand(newNodeCommand) }

func newNodeCommand(app *application) *cobra.Command {
	config := seqkv.Config{AdmissionTimeout: frontend.AdmissionTimeout}
	var listenAddress, respAddress string
	budgetBytes := int64(frontend.DefaultBudgetBytes)
	command := &cobra.Command{
		Use:   "node",
		Short: "Run a node that serves the gRPC and HTTP/JSON API",
		Long: "Run a node that serves the gRPC and HTTP/JSON API. It keeps no state on disk.\n" +
			"SIGTERM finishes the calls in progress and hands over the sequencer lease.",
		Example: "  seqkv node --stores 127.0.0.1:7500,127.0.0.1:7501,127.0.0.1:7502",
		GroupID: groupProcess,
		Args:    cobra.NoArgs,
	}
	flags := command.Flags()
	flags.StringSliceVar(&config.StoreAddresses, "stores", nil, "addresses of store processes (required)")
	flags.StringVar(&config.Name, "name", "", "process name in status reports (default hostname-pid)")
	flags.StringVar(&config.RelayAddress, "relay", "", "address of this host's 'seqkv relay', \""+embeddedRelay+
		"\" for one in this process, or \"none\" (default \""+embeddedRelay+"\", unless all --stores are on loopback)")
	flags.StringVar(&listenAddress, "listen", defaultEndpoint, "address of the API")
	flags.StringVar(&respAddress, "resp-listen", "",
		"address of the Redis protocol, for client libraries (default off)")
	flags.Uint32Var(&config.Priority, "priority", 1, "higher is preferred as sequencer; 0 excludes this node")
	flags.IntVar(&config.MaxProcs, "max-procs", 0, "GOMAXPROCS while neither sequencer nor standby; 0 follows the load")
	flags.Var((*byteSize)(&budgetBytes), "api-memory", "limit on the calls, replies and events of all clients")
	nice := flags.Int("nice", defaultNodeNice,
		"nice value that the node takes if it may and was started without one; counts only within its cgroup")
	flags.StringSliceVar(&config.StandbyStoreAddresses, "standby-stores", nil,
		"addresses of store processes of the other cluster of a pair; the node uses whichever is the primary")
	flags.StringVar(&config.StandbyRelayAddress, "standby-relay", "", "--relay for the cluster of --standby-stores")
	flags.BoolVar(&config.AcceptLag, "accept-lag", false, "let a standby cluster serve reads, which may miss the latest commits")
	command.MarkFlagsMutuallyExclusive("standby-stores", "accept-lag")
	archiveFlags, adminFlags := addLocationFlags(command, "archive"), addAdminFlags(command)
	_ = command.MarkFlagRequired("stores")
	command.RunE = func(command *cobra.Command, _ []string) error {
		config.ExcludeFromLease, config.TLSDirectory = config.Priority == 0, app.tlsDirectory
		if archiveFlags.location != "" {
			objects, err := archiveFlags.openStore()
			if err != nil {
				return err
			}
			config.Archive = archive.NewReader(objects)
		}
		if app.ownsProcess {
			platform.SetDefaultNice(*nice)
		}
		defer runtime.KeepAlive(make([]byte, nodeBallastBytes))
		return app.runNode(command.Context(), config, listenAddress, respAddress, budgetBytes, adminFlags)
	}
	return command
}

func (app *application) runNode(
	ctx context.Context, config seqkv.Config, listenAddress, respAddress string, budgetBytes int64,
	adminFlags *adminFlags,
) error {
	if budgetBytes < frontend.MinBudgetBytes {
		return newUsageError("--api-memory is %s, minimum is %s", (*byteSize)(&budgetBytes),
			new(byteSize(frontend.MinBudgetBytes)))
	}
	if app.ownsProcess && os.Getenv("GOMEMLIMIT") == "" {
		// The process may take three times the budget. The rest of that is for memory that the runtime does not count.
		debug.SetMemoryLimit(budgetBytes / 4 * 11)
	}
	listener, policy, err := app.openHTTPListener("--listen", listenAddress, adminFlags)
	if err != nil {
		return err
	}
	gateway := frontend.NewGateway(policy)
	gateway.Budget = budget.New(budgetBytes)
	server := grpc.StartServer(listener, gateway)
	defer server.Close()
	respServer, err := app.startRESP(respAddress, gateway, adminFlags)
	if err != nil {
		return err
	}
	if respServer != nil {
		defer respServer.Close()
	}
	stopAdmin, err := app.startAdmin(adminFlags, func() error {
		if ctx.Err() != nil {
			return errors.New("node is shutting down")
		}
		return gateway.CheckReady()
	})
	if err != nil {
		return err
	}
	defer stopAdmin()

	if app.ownsProcess && config.MaxProcs == 0 {
		go platform.GovernProcs(ctx, platform.MinProcs)
	}
	stopRelay, err := app.startEmbeddedRelay(ctx, &config)
	if err != nil {
		return err
	}
	defer stopRelay()
	stopStandbyRelay, err := app.startStandbyRelay(ctx, &config)
	if err != nil {
		return err
	}
	defer stopStandbyRelay()
	db, err := openWithRetry(ctx, config)
	if db == nil {
		return err
	}
	gateway.SetDatabase(db)
	defer consumer.ExportMetrics(db.Scan)()
	slog.Info("node is serving", "name", config.Name, "address", listener.Addr().String(), "version",
		buildinfo.GetVersion(),
		"tls", policy.Identity != nil, "tokens", policy.Tokens != nil)

	<-ctx.Done()
	slog.Info("node is draining")
	drainCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), apiDrainTimeout)
	defer cancel()
	var drains sync.WaitGroup
	if respServer != nil {
		drains.Go(func() { respServer.Drain(drainCtx) })
	}
	server.Drain(drainCtx)
	drains.Wait()
	return db.Close()
}

// openWithRetry waits for a store, so that processes may start in any order. It returns nil, nil
// if ctx ends first.
func openWithRetry(ctx context.Context, config seqkv.Config) (*seqkv.DB, error) {
	for ctx.Err() == nil {
		db, err := seqkv.Open(ctx, config)
		if !errors.Is(err, seqkv.ErrUnavailable) && !errors.Is(err, seqkv.ErrDeadlineExceeded) &&
			(err == nil || ctx.Err() == nil) {
			return db, err
		}
		if ctx.Err() == nil {
			slog.Warn("waiting for a store", "stores", config.StoreAddresses, "error", err)
			time.Sleep(openRetryDelay)
		}
	}
	return nil, nil
}
