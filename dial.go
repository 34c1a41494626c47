package seqkv

import (
	"context"
	"crypto/tls"

	"github.com/seqkv/seqkv/internal/frontend/client"
	"github.com/seqkv/seqkv/internal/security"
)

type backend = client.Backend

func init() { client.NewDB = func(target backend) any { return &DB{backend: target} } }

// DialConfig configures [DialWithConfig].
type DialConfig struct {
	// Endpoints are the host:port addresses of `seqkv node` processes. Calls go to the first one,
	// move to the next when it fails or is silent for 500 ms, and return once the first serves again.
	Endpoints []string
	// TLSDirectory has the ca.crt that signed the nodes' certificates, and turns TLS on.
	TLSDirectory string
	// TLS turns TLS on with a configuration of the caller's. It excludes TLSDirectory.
	TLS *tls.Config
	// Token is the bearer token.
	Token string
	// Insecure allows sending Token beyond loopback without TLS.
	Insecure bool
}

// Dial connects to the API port of one or several nodes, without TLS or a token.
func Dial(ctx context.Context, endpoints ...string) (*DB, error) {
	return DialWithConfig(ctx, DialConfig{Endpoints: endpoints})
}

// DialWithConfig connects to nodes. It returns once one has answered and accepted the
// token. ctx limits only the dialing.
func DialWithConfig(ctx context.Context, config DialConfig) (*DB, error) {
	clientConfig := client.Config{Endpoints: config.Endpoints, Token: config.Token, Insecure: config.Insecure}
	switch {
	case config.TLS != nil && config.TLSDirectory != "":
		return nil, ErrInvalidArgument.Withf("DialConfig.TLS cannot be combined with TLSDirectory")
	case config.TLS != nil:
		clientConfig.NewTLSConfig = config.TLS.Clone
	case config.TLSDirectory != "":
		authority, err := security.LoadAuthority(config.TLSDirectory)
		if err != nil {
			return nil, ErrInvalidArgument.Withf("cannot load TLS directory: %w", err)
		}
		clientConfig.NewTLSConfig = authority.NewAPIClientConfig
	}
	remote, err := client.Dial(ctx, clientConfig)
	if err != nil {
		return nil, err
	}
	return &DB{backend: remote, consumers: remote}, nil
}
