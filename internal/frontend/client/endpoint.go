package client

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/seqkv/seqkv/gen/seqkv/v1/seqkvv1connect"
	"github.com/seqkv/seqkv/internal/frontend/convert"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// maxResponseBytes covers the values and the keys of the largest read.
	maxResponseBytes = txn.MaxReadBytes + txn.MaxOperations*(txn.MaxKeyBytes+32)
	// One goroutine on each side handles all frames of an HTTP/2 connection, which limits it to about
	// 9,000 calls per second. Calls therefore spread over several connections; see journal/network-api.md.
	maxConnections = 8
	busyCallCount  = 4
	// A connection that is silent for pingInterval and then for pingTimeout after a ping is replaced.
	pingInterval = 10 * time.Second
	pingTimeout  = 5 * time.Second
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
}

// endpoint is the HTTP/2 connections to one node.
type endpoint struct {
	address     string
	connections [maxConnections]connection
	// ctx ends on close, which closes every connection.
	ctx   context.Context
	close context.CancelFunc
}

// connection is one HTTP/2 connection, which is opened by its first call.
type connection struct {
	service   service
	callCount atomic.Int32
}

// connectError is a failure to connect, after which no request has been sent.
type connectError struct{ error }

func (e *connectError) Unwrap() error { return e.error }

func newEndpoints(config Config) ([]*endpoint, error) {
	if len(config.Endpoints) == 0 {
		return nil, txn.ErrInvalidArgument.Withf("at least one endpoint is required")
	}
	var endpoints []*endpoint
	for _, address := range config.Endpoints {
		if _, _, err := net.SplitHostPort(address); err != nil || strings.Contains(address, "/") {
			return nil, txn.ErrInvalidArgument.Withf("endpoint is %q, expected host:port", address)
		}
		if config.Token != "" && config.NewTLSConfig == nil && !config.Insecure {
			if err := security.CheckLoopback(address); err != nil {
				return nil, txn.ErrInvalidArgument.Withf("cannot send a token without TLS: %w", err)
			}
		}
		endpoints = append(endpoints, newEndpoint(address, config.NewTLSConfig))
	}
	return endpoints, nil
}

func newEndpoint(address string, newTLSConfig func() *tls.Config) *endpoint {
	e := &endpoint{address: address}
	e.ctx, e.close = context.WithCancel(context.Background())
	// The dial function adds TLS itself, so the transport sees plain HTTP/2 in both modes.
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	dialContext := func(context.Context, string, string) (net.Conn, error) {
		conn, err := e.dial(newTLSConfig)
		if err != nil {
			return nil, &connectError{err}
		}
		return &ownedConn{Conn: conn, stop: context.AfterFunc(e.ctx, func() { _ = conn.Close() })}, nil
	}
	for index := range e.connections {
		transport := &http.Transport{
			Protocols: &protocols, DialContext: dialContext, DisableCompression: true, MaxConnsPerHost: 1,
			HTTP2: &http.HTTP2Config{SendPingTimeout: pingInterval, PingTimeout: pingTimeout},
		}
		e.connections[index].service = seqkvv1connect.NewKVServiceClient(&http.Client{Transport: transport}, "http://"+address,
			connect.WithGRPC(), connect.WithCodec(convert.ProtoCodec{}), connect.WithReadMaxBytes(maxResponseBytes),
			connect.WithAcceptCompression("gzip", nil, nil))
	}
	return e
}

// selectConnection returns the first connection that is not busy, or else the least busy one. A
// client with few concurrent calls therefore opens only one.
func (e *endpoint) selectConnection() *connection {
	selected := &e.connections[0]
	for index := 1; index < maxConnections && selected.callCount.Load() >= busyCallCount; index++ {
		if other := &e.connections[index]; other.callCount.Load() < selected.callCount.Load() {
			selected = other
		}
	}
	return selected
}

func (e *endpoint) dial(newTLSConfig func() *tls.Config) (net.Conn, error) {
	dialer := &net.Dialer{Timeout: callTimeout}
	if newTLSConfig == nil {
		return dialer.DialContext(e.ctx, "tcp", e.address)
	}
	config := newTLSConfig()
	config.NextProtos = []string{"h2"}
	return (&tls.Dialer{NetDialer: dialer, Config: config}).DialContext(e.ctx, "tcp", e.address)
}

// ownedConn is a connection that is closed with its endpoint.
type ownedConn struct {
	net.Conn
	stop func() bool
}

func (c *ownedConn) Close() error {
	c.stop()
	return c.Conn.Close()
}
