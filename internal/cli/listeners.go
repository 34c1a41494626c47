package cli

import (
	"fmt"
	"log/slog"
	"net"

	"github.com/spf13/cobra"

	"github.com/seqkv/seqkv/internal/admin"
	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/resp"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/wire"
)

// newEndpoint returns the identity of this process on internal links, with mutual TLS if
// --tls-dir is set.
func (app *application) newEndpoint(name string) (*wire.Endpoint, error) {
	return app.newEndpointWith(name, security.LoadIdentity)
}

// newEndpointWith is newEndpoint with loadIdentity for the certificates.
func (app *application) newEndpointWith(name string, loadIdentity func(directory string) (*security.Identity, error)) (*wire.Endpoint, error) {
	endpoint := &wire.Endpoint{Name: name}
	if app.tlsDirectory != "" {
		identity, err := loadIdentity(app.tlsDirectory)
		if err != nil {
			return nil, fmt.Errorf("--tls-dir: %w", err)
		}
		endpoint.ClientTLS, endpoint.ServerTLS = identity.NewPeerClientConfig(), identity.NewPeerServerConfig()
	}
	return endpoint, nil
}

// listenInternal opens the listener for wire.Endpoint.Serve. It refuses an address beyond
// loopback unless --tls-dir or --insecure is set. flagName, such as "--listen", appears in errors.
func (app *application) listenInternal(flagName, address string) (net.Listener, error) {
	if err := app.checkInternalAddress(flagName, address); err != nil {
		return nil, err
	}
	return listenTCP(flagName, address)
}

func (app *application) checkInternalAddress(flagName, address string) error {
	if app.tlsDirectory != "" || app.insecure {
		return nil
	}
	return requireLoopback(flagName, address, "--tls-dir")
}

func requireLoopback(flagName, address, requiredFlags string) error {
	if err := security.CheckLoopback(address); err != nil {
		return newUsageError("%s: %w; set %s, or --insecure on a trusted network", flagName, err, requiredFlags)
	}
	return nil
}

func listenTCP(flagName, address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", flagName, err)
	}
	return listener, nil
}

// adminFlags are the flags of a long-running process that configure its admin listener.
type adminFlags struct {
	address     string
	enablePprof bool
	tokenFile   string
}

func addAdminFlags(command *cobra.Command) *adminFlags {
	flags := &adminFlags{}
	command.Flags().StringVar(&flags.address, "admin-listen", "", "address that serves /metrics, /healthz and /readyz")
	// Profiles are off by default because they cost CPU and expose the command line. Turn them on to diagnose latency or
	// memory use.
	command.Flags().BoolVar(&flags.enablePprof, "pprof", false, "serve /debug/pprof/ on --admin-listen")
	command.Flags().StringVar(&flags.tokenFile, "tokens", "", "file of accepted bearer tokens (see 'seqkv token')")
	return flags
}

// openHTTPListener opens a listener for the network API or the admin endpoints. It refuses an
// address beyond loopback unless both --tls-dir and --tokens, or --insecure, are set.
func (app *application) openHTTPListener(
	flagName, address string,
	flags *adminFlags,
) (net.Listener, security.Policy, error) {
	policy := security.Policy{AllowAnyHost: app.insecure}
	var err error
	if err = app.checkClientAddress(flagName, address, flags); err != nil {
		return nil, policy, err
	}
	if app.tlsDirectory != "" {
		if policy.Identity, err = security.LoadIdentity(app.tlsDirectory); err != nil {
			return nil, policy, fmt.Errorf("--tls-dir: %w", err)
		}
	}
	if flags.tokenFile != "" {
		if policy.Tokens, err = security.LoadTokens(flags.tokenFile); err != nil {
			return nil, policy, fmt.Errorf("--tokens: %w", err)
		}
	}
	listener, err := listenTCP(flagName, address)
	return listener, policy, err
}

func (app *application) checkClientAddress(flagName, address string, flags *adminFlags) error {
	if app.insecure || app.tlsDirectory != "" && flags.tokenFile != "" {
		return nil
	}
	return requireLoopback(flagName, address, "--tls-dir and --tokens")
}

// startRESP serves --resp-listen under the same rules as --listen. It returns nil without that flag.
func (app *application) startRESP(address string, gateway *frontend.Gateway, flags *adminFlags) (*resp.Server, error) {
	if address == "" {
		return nil, nil
	}
	if err := app.checkClientAddress("--resp-listen", address, flags); err != nil {
		return nil, err
	}
	listener, err := listenTCP("--resp-listen", address)
	if err != nil {
		return nil, err
	}
	slog.Info("RESP listener is open", "address", listener.Addr().String())
	return resp.StartServer(listener, gateway), nil
}

// startAdmin serves --admin-listen, if set, until stop is called. /readyz reports checkReady.
func (app *application) startAdmin(flags *adminFlags, checkReady func() error) (stop func(), err error) {
	if flags.address == "" {
		if flags.enablePprof {
			return nil, newUsageError("--pprof requires --admin-listen")
		}
		return func() {}, nil
	}
	listener, policy, err := app.openHTTPListener("--admin-listen", flags.address, flags)
	if err != nil {
		return nil, err
	}
	if security.CheckLoopback(flags.address) == nil {
		// Local probes and scrapers need no certificate authority.
		policy.Identity = nil
	}
	server := policy.StartServer(listener, admin.NewHandler(policy, checkReady, flags.enablePprof))
	return server.Close, nil
}
