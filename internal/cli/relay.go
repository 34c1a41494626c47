package cli

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"runtime"
	"slices"

	"github.com/spf13/cobra"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/buildinfo"
	"github.com/seqkv/seqkv/internal/node"
	"github.com/seqkv/seqkv/internal/platform"
	"github.com/seqkv/seqkv/internal/relayprocess"
	"github.com/seqkv/seqkv/internal/security"
)

const (
	defaultRelayAddress = "127.0.0.1:7450"
	// embeddedRelay is the value of a node's --relay that starts a relay in its process.
	embeddedRelay = "embedded"
)

func init() { registerCommand(newRelayCommand) }

func newRelayCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "relay",
		Short: "Run the relay for the nodes of this machine",
		Long: `Run the relay for the nodes of this machine, which find it through SEQKV_RELAY. It saves each
transaction two round trips, and keeps no state. While it cannot serve, the nodes use the stores.`,
		Example: "  seqkv relay --stores 127.0.0.1:7500,127.0.0.1:7501,127.0.0.1:7502",
		GroupID: groupProcess,
		Args:    cobra.NoArgs,
	}
	flags := command.Flags()
	storeAddresses := flags.StringSlice("stores", nil, "addresses of store processes (required)")
	name := flags.String("name", "", "process name in logs (default hostname-pid)")
	listenAddress := flags.String("listen", defaultRelayAddress, "address for nodes")
	nice := flags.Int("nice", defaultNodeNice,
		"nice value that the relay takes if it may and was started without one; counts only within its cgroup")
	adminFlags := addAdminFlags(command)
	_ = command.MarkFlagRequired("stores")
	command.RunE = func(command *cobra.Command, _ []string) error {
		for _, address := range *storeAddresses {
			if _, _, err := net.SplitHostPort(address); err != nil {
				return newUsageError("--stores has %q, expected HOST:PORT", address)
			}
		}
		relay, listener, err := app.openRelay(*name, *listenAddress, *storeAddresses)
		if err != nil {
			return err
		}
		defer listener.Close()
		stopAdmin, err := app.startAdmin(adminFlags, relay.CheckReady)
		if err != nil {
			return err
		}
		defer stopAdmin()
		if app.ownsProcess {
			platform.SetDefaultNice(*nice)
			go platform.GovernProcs(command.Context(), platform.MinRelayProcs)
		}
		defer runtime.KeepAlive(make([]byte, nodeBallastBytes))
		slog.Info("relay is listening", "address", listener.Addr().String(), "version", buildinfo.GetVersion())
		return relay.Serve(command.Context(), listener)
	}
	return command
}

func (app *application) openRelay(
	name, listenAddress string, storeAddresses []string,
) (*relayprocess.Relay, net.Listener, error) {
	endpoint, err := app.newEndpoint(cmp.Or(name, node.GetDefaultName()))
	if err != nil {
		return nil, nil, err
	}
	listener, err := app.listenInternal("--listen", listenAddress)
	return relayprocess.New(endpoint, storeAddresses), listener, err
}

// startEmbeddedRelay gives config a relay in this process, if its RelayAddress asks for that, or is empty and a store
// is on another machine. The relay outlasts ctx until stop is called, so that the node can finish its calls.
func (app *application) startEmbeddedRelay(ctx context.Context, config *seqkv.Config) (stop func(), err error) {
	isRemote := func(address string) bool { return security.CheckLoopback(address) != nil }
	if config.RelayAddress != embeddedRelay &&
		(config.RelayAddress != "" || !slices.ContainsFunc(config.StoreAddresses, isRemote)) {
		return func() {}, nil
	}
	relay, listener, err := app.openRelay(config.Name, "127.0.0.1:0", config.StoreAddresses)
	if err != nil {
		return nil, err
	}
	config.RelayAddress = listener.Addr().String()
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		if err := relay.Serve(ctx, listener); err != nil {
			slog.Warn("the embedded relay has stopped", "error", err)
		}
	}()
	return func() {
		cancel()
		<-stopped
	}, nil
}
