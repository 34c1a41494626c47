package security

import (
	"context"
	"crypto/subtle"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv/internal/h2"
	"github.com/seqkv/seqkv/internal/tlsgate"
	"github.com/seqkv/seqkv/internal/txn"
)

// Limits of an HTTP listener.
const (
	maxConnections       = 4096
	maxHeaderBytes       = 16 << 10
	maxConcurrentStreams = 1024
	// unauthenticatedStreamRate, per second, keeps the calls without a token to a fraction of one core.
	unauthenticatedStreamRate = 2048
	// maxReceiveBufferBytes limits the request bytes that one HTTP/2 connection buffers unread.
	maxReceiveBufferBytes = 512 << 10
	headerTimeout         = 5 * time.Second
	// requestTimeout limits receiving a request, and responseTimeout the whole call.
	requestTimeout  = 10 * time.Second
	responseTimeout = 25 * time.Second
	// writeStallTimeout closes an HTTP/2 connection whose client has stopped reading.
	writeStallTimeout = 10 * time.Second
	idleTimeout       = 5 * time.Minute
)

// http2Preface is the part of the client's preface that net/http takes for a request.
const http2Preface = "PRI * HTTP/2.0\r\n\r\n"

// Server is a running HTTP listener.
type Server struct {
	policy     Policy
	handler    http.Handler
	limiter    *connectionLimiter
	server     *http.Server
	http1Pacer *rate.Limiter
	http2      h2.Server
	done       chan struct{}
}

// RefusalWriter is a handler that has its own encoding of errors.
type RefusalWriter interface {
	WriteRefusal(http.ResponseWriter, *http.Request, *txn.Error)
}

// connHandler serves the requests of one connection of a Server.
type connHandler struct {
	server *Server
	conn   net.Conn
	// hasHTTP1Request is set once the first request of HTTP/1 has arrived.
	hasHTTP1Request bool
	// token is the last one that was accepted, or nil.
	token atomic.Pointer[string]
}

// connKey is the context key of the connHandler of an HTTP/1 request.
type connKey struct{}

// StartServer serves handler on listener as HTTP/1.1 and HTTP/2, with TLS if p has an Identity. A
// connection that handler hijacks counts toward the limit until handler returns.
func (p Policy) StartServer(listener net.Listener, handler http.Handler) *Server {
	return p.startServer(listener, handler, maxConnections)
}

func (p Policy) startServer(listener net.Listener, handler http.Handler, connectionLimit int) *Server {
	started := &Server{
		policy:     p,
		handler:    handler,
		limiter:    newConnectionLimiter(connectionLimit),
		http1Pacer: rate.NewLimiter(unauthenticatedStreamRate, unauthenticatedStreamRate),
		done:       make(chan struct{}),
	}
	started.http2.Limits = h2.Limits{
		MaxStreams: maxConcurrentStreams, MaxHeaderBytes: maxHeaderBytes, ReceiveWindowBytes: maxReceiveBufferBytes,
		HandshakeTimeout: headerTimeout, RequestTimeout: requestTimeout, ResponseTimeout: responseTimeout,
		WriteStallTimeout: writeStallTimeout, IdleTimeout: idleTimeout,
		UnauthenticatedStreamRate: unauthenticatedStreamRate,
	}
	started.http2.HasValidToken = p.hasValidToken
	server := &http.Server{
		Handler: http.HandlerFunc(started.serveHTTP1),
		TLSNextProto: map[string]func(*http.Server, *tls.Conn, http.Handler){
			"h2": func(_ *http.Server, conn *tls.Conn, _ http.Handler) {
				started.http2.ServeConn(conn, conn, &connHandler{server: started, conn: conn})
			},
		},
		MaxHeaderBytes:    maxHeaderBytes,
		ReadHeaderTimeout: headerTimeout,
		ReadTimeout:       requestTimeout,
		WriteTimeout:      responseTimeout,
		IdleTimeout:       idleTimeout,
		ConnState:         started.limiter.trackState,
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(ctx, connKey{}, &connHandler{server: started, conn: conn})
		},
		// Any client can cause these messages, such as failed handshakes, at any rate.
		ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
	started.server = server
	go func() {
		defer close(started.done)
		var err error
		if p.Identity == nil {
			err = server.Serve(listener)
		} else {
			server.TLSConfig = p.newServerTLSConfig()
			err = server.ServeTLS(tlsgate.NewListener(listener), "", "")
		}
		if !errors.Is(err, http.ErrServerClosed) {
			slog.Error("HTTP listener failed", "address", listener.Addr().String(), "error", err)
		}
	}()
	return started
}

// serveHTTP1 serves a request of net/http, which may be the preface of HTTP/2 without TLS.
func (s *Server) serveHTTP1(writer http.ResponseWriter, request *http.Request) {
	handler := request.Context().Value(connKey{}).(*connHandler)
	defer s.limiter.releaseIfHijacked(handler.conn)
	if request.Method != "PRI" || request.ProtoMajor != 2 {
		handler.paceHTTP1Request(request)
		handler.ServeHTTP(writer, request)
		return
	}
	conn, buffers, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return
	}
	buffered, _ := buffers.Peek(buffers.Reader.Buffered())
	input := io.MultiReader(strings.NewReader(http2Preface+string(buffered)), conn)
	s.http2.ServeConn(conn, input, handler)
}

// paceHTTP1Request applies unauthenticatedStreamRate to all but the first request of the connection.
func (h *connHandler) paceHTTP1Request(request *http.Request) {
	if h.hasHTTP1Request && !h.server.policy.hasValidToken(request.Header) {
		ctx, cancel := context.WithTimeout(request.Context(), headerTimeout)
		defer cancel()
		if h.server.http1Pacer.Wait(ctx) != nil {
			panic(http.ErrAbortHandler)
		}
	}
	h.hasHTTP1Request = true
}

func (h *connHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	s := h.server
	err := s.policy.checkBrowserRequest(request)
	if err == nil && h.token.Load() == nil {
		err = s.limiter.getRefusal(h.conn)
	}
	if err == nil {
		h.observeToken(request.Header)
		s.handler.ServeHTTP(writer, request)
	} else if encoder, ok := s.handler.(RefusalWriter); ok {
		encoder.WriteRefusal(writer, request, err)
	} else {
		WriteRefusal(writer, err)
	}
}

// observeToken keeps the connection from being displaced once header has a valid token, or needs none.
func (h *connHandler) observeToken(header http.Header) {
	token := ParseBearerToken(header.Get("Authorization"))
	if accepted := h.token.Load(); accepted != nil && subtle.ConstantTimeCompare([]byte(*accepted), []byte(token)) == 1 {
		return
	}
	credential := h.server.policy.NewCredential(token)
	if _, err := credential.GetPrincipal(); err == nil {
		h.token.Store(new(token))
		h.server.limiter.markAuthenticated(h.conn, credential)
	}
}

// Drain refuses new requests, waits until the running ones finish or ctx ends, and closes s.
func (s *Server) Drain(ctx context.Context) {
	var drains sync.WaitGroup
	// A client that is told to go away dials again, which must find the listener closed.
	drains.Add(1)
	s.server.RegisterOnShutdown(sync.OnceFunc(func() {
		defer drains.Done()
		s.http2.Drain(ctx)
	}))
	_ = s.server.Shutdown(ctx)
	drains.Wait()
	_ = s.server.Close()
	<-s.done
}

// Close closes the listener and every connection.
func (s *Server) Close() {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	s.Drain(ctx)
}
