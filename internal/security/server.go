package security

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"
)

// Limits of an HTTP listener.
const (
	maxConnections       = 4096
	maxHeaderBytes       = 16 << 10
	maxConcurrentStreams = 1024
	maxFrameBytes        = 64 << 10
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

// Server is a running HTTP listener.
type Server struct {
	server *http.Server
	done   chan struct{}
}

// StartServer serves handler on listener as HTTP/1.1 and HTTP/2, with TLS if p has an Identity.
func (p Policy) StartServer(listener net.Listener, handler http.Handler) *Server {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	server := &http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if err := p.checkBrowserRequest(request); err != nil {
				WriteRefusal(writer, err)
				return
			}
			handler.ServeHTTP(writer, request)
		}),
		Protocols:         &protocols,
		MaxHeaderBytes:    maxHeaderBytes,
		ReadHeaderTimeout: headerTimeout,
		ReadTimeout:       requestTimeout,
		WriteTimeout:      responseTimeout,
		ConnState:         newConnectionLimiter(maxConnections).trackState,
		IdleTimeout:       idleTimeout,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams:          maxConcurrentStreams,
			MaxReadFrameSize:              maxFrameBytes,
			MaxReceiveBufferPerConnection: maxReceiveBufferBytes,
			WriteByteTimeout:              writeStallTimeout,
		},
		// Any client can cause these messages, such as failed handshakes, at any rate.
		ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
	started := &Server{server: server, done: make(chan struct{})}
	go func() {
		defer close(started.done)
		var err error
		if p.Identity == nil {
			err = server.Serve(listener)
		} else {
			server.TLSConfig = p.newServerTLSConfig()
			err = server.ServeTLS(listener, "", "")
		}
		if !errors.Is(err, http.ErrServerClosed) {
			slog.Error("HTTP listener failed", "address", listener.Addr().String(), "error", err)
		}
	}()
	return started
}

// Drain refuses new requests, waits until the running ones finish or ctx ends, and closes s.
func (s *Server) Drain(ctx context.Context) {
	_ = s.server.Shutdown(ctx)
	s.Close()
}

// Close closes the listener and every connection.
func (s *Server) Close() {
	_ = s.server.Close()
	<-s.done
}
