package client

import (
	"context"
	"crypto/tls"
	"net"
	"strings"

	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/convert"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// Config configures Dial.
type Config struct {
	// Endpoints are host:port addresses.
	Endpoints []string
	// NewTLSConfig, if set, returns the TLS configuration of each new connection.
	NewTLSConfig func() *tls.Config
	Token        string
	// Insecure allows sending Token beyond loopback without TLS.
	Insecure bool
	// NewLink, if set, replaces the default protocol.
	NewLink func(address string, config Config) Link

	// floor is shared by the links of a Client.
	floor *versionFloor
}

// Link carries calls to one node. It connects on demand, and is safe for concurrent use.
type Link interface {
	// Call sends request and fills response by deadline. It does not refer to either afterwards. The
	// error has a *txn.Error if it is the node's answer, and a *ConnectError if nothing was sent.
	Call(
		ctx context.Context, deadline frontend.Deadline, method frontend.Method, request, response convert.Message,
	) error
	// Close fails the calls in progress.
	Close()
}

// ConnectError is a failure to connect, after which no request has been sent.
type ConnectError struct{ error }

func (e *ConnectError) Unwrap() error { return e.error }

func (c Config) validate() error {
	if len(c.Endpoints) == 0 {
		return txn.ErrInvalidArgument.Withf("at least one endpoint is required")
	}
	for _, address := range c.Endpoints {
		if _, _, err := net.SplitHostPort(address); err != nil || strings.Contains(address, "/") {
			return txn.ErrInvalidArgument.Withf("endpoint is %q, expected host:port", address)
		}
		if c.Token != "" && c.NewTLSConfig == nil && !c.Insecure {
			if err := security.CheckLoopback(address); err != nil {
				return txn.ErrInvalidArgument.Withf("cannot send a token without TLS: %w", err)
			}
		}
	}
	return nil
}

// dial connects to address, with TLS if c says so. protocols are offered with ALPN.
func (c Config) dial(ctx context.Context, address string, protocols []string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	conn, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, &ConnectError{err}
	}
	if c.NewTLSConfig == nil {
		return conn, nil
	}
	config := c.NewTLSConfig()
	config.NextProtos = protocols
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(address)
	}
	secured := tls.Client(wire.NewRawConn(conn), config)
	if err := secured.HandshakeContext(ctx); err != nil {
		_ = conn.Close()
		return nil, &ConnectError{err}
	}
	return secured, nil
}
