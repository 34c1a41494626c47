// Package resp serves the Redis serialization protocol: seqkv's own commands, which carry the whole
// transaction model, and a subset of Redis over the same keys. docs/resp.md is its specification.
//
// Each connection has one goroutine that parses commands and executes them in order. Only the
// commands inside SEQKV.ASYNC run concurrently.
package resp

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/workerpool"
)

const (
	handshakeTimeout = 5 * time.Second
	// acceptRetryDelay follows a failed accept, such as one at the limit of open files.
	acceptRetryDelay = 100 * time.Millisecond
)

// Server is a running RESP listener.
type Server struct {
	gateway  *frontend.Gateway
	listener *security.Listener
	// ctx ends with Close. It does not end with a connection, because a command that was received runs.
	ctx            context.Context
	cancel         context.CancelFunc
	resolveTimeout time.Duration

	inputPacer      *rate.Limiter
	workers         workerpool.Pool
	cursors         cursorTable
	sources         sourceCache
	connectionCount atomic.Int64
	// conns has each open net.Conn as a key.
	conns      sync.Map
	isDraining atomic.Bool
	// done is closed when the listener and all connections have ended.
	done chan struct{}
}

// StartServer serves gateway on listener, with the TLS and the tokens of its policy.
func StartServer(listener net.Listener, gateway *frontend.Gateway) *Server {
	return startServer(listener, gateway, defaultResolveTimeout)
}

func startServer(listener net.Listener, gateway *frontend.Gateway, resolveTimeout time.Duration) *Server {
	s := &Server{
		gateway: gateway, listener: gateway.Policy.Listen(listener), resolveTimeout: resolveTimeout,
		done: make(chan struct{}), inputPacer: rate.NewLimiter(unauthenticatedByteRate, unauthenticatedByteRate),
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	go s.acceptConnections()
	return s
}

func (s *Server) acceptConnections() {
	var tasks sync.WaitGroup
	for {
		conn, err := s.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			break
		}
		if err != nil {
			slog.Warn("cannot accept a RESP connection", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		tasks.Go(func() { s.serveConn(conn) })
	}
	tasks.Wait()
	s.workers.Close()
	close(s.done)
}

func (s *Server) serveConn(conn net.Conn) {
	s.conns.Store(conn, nil)
	defer s.conns.Delete(conn)
	defer s.listener.Release(conn)
	defer conn.Close()
	defer context.AfterFunc(s.ctx, func() { _ = conn.Close() })()
	if tlsConn, ok := conn.(*tls.Conn); ok {
		ctx, cancel := context.WithTimeout(s.ctx, handshakeTimeout)
		err := tlsConn.HandshakeContext(ctx)
		cancel()
		if plaintextErr, ok := errors.AsType[tls.RecordHeaderError](err); ok && plaintextErr.Conn != nil {
			_, _ = plaintextErr.Conn.Write([]byte("-ERR this port requires TLS\r\n"))
		}
		if err != nil {
			return
		}
	}
	c := newConnection(s, conn)
	if refusal := s.listener.GetRefusal(conn); refusal != nil {
		// Redis clients recognize this text.
		c.replies.writeErrorLine("ERR max number of clients reached; " + refusal.Message)
		c.isQuitting = true
	}
	c.serve()
}

// Drain stops reading commands, waits until the received ones are answered or ctx ends, and closes s.
func (s *Server) Drain(ctx context.Context) {
	s.isDraining.Store(true)
	_ = s.listener.Close()
	for conn := range s.conns.Range {
		_ = conn.(net.Conn).SetReadDeadline(time.Now())
	}
	select {
	case <-s.done:
	case <-ctx.Done():
	}
	s.Close()
}

// Close closes the listener and every connection.
func (s *Server) Close() {
	_ = s.listener.Close()
	s.cancel()
	<-s.done
}
