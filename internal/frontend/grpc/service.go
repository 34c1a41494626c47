// Package grpc serves seqkv.v1.KVService as gRPC and HTTP/JSON on one port.
package grpc

import (
	"context"
	"net"
	"net/http"
	"sync"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"

	"github.com/seqkv/seqkv/gen/seqkv/v1/seqkvv1connect"
	"github.com/seqkv/seqkv/internal/admin"
	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/frames"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// maxMetadataRequestBytes limits a request of the health and reflection services.
const maxMetadataRequestBytes = 4 << 10

// Server is the running API port of a node.
type Server struct {
	http    *security.Server
	frames  *frames.Server
	gateway *frontend.Gateway
	mux     *http.ServeMux
	// routes has the handlers of KVService, which charge their own calls.
	routes map[string]http.HandlerFunc
	// draining ends when Drain is called. Handlers of endless streams then return.
	draining   context.Context
	beginDrain context.CancelFunc
}

// StartServer serves gateway on listener.
func StartServer(listener net.Listener, gateway *frontend.Gateway) *Server {
	s := &Server{
		gateway: gateway,
		mux:     http.NewServeMux(),
		routes:  map[string]http.HandlerFunc{},
	}
	s.draining, s.beginDrain = context.WithCancel(context.Background())
	for method := range frontend.MethodCount {
		s.registerMethod(method)
	}
	s.registerWatch()
	s.frames = frames.NewServer(gateway)
	s.mux.Handle("GET "+frames.Path, s.frames)

	options := connect.WithHandlerOptions(connect.WithReadMaxBytes(maxMetadataRequestBytes), withCompressedRequests)
	reflector := grpcreflect.NewStaticReflector(seqkvv1connect.KVServiceName, grpchealth.HealthV1ServiceName)
	s.mux.Handle(grpcreflect.NewHandlerV1(reflector, options))
	s.mux.Handle(grpcreflect.NewHandlerV1Alpha(reflector, options))
	s.registerHealth(options)
	admin.RegisterHealth(s.mux, gateway.CheckReady)
	s.http = gateway.Policy.StartServer(rawListener{listener}, s)
	return s
}

// rawListener accepts connections with cheap system calls.
type rawListener struct{ net.Listener }

func (l rawListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return wire.NewRawConn(conn), err
}

// ServeHTTP implements http.Handler.
func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if handler := s.routes[request.URL.Path]; handler != nil && request.Method == http.MethodPost {
		handler(writer, request)
	} else if request.URL.Path == frames.Path && request.ProtoMajor == 1 {
		// The handler lasts as long as the connection, and charges each call on it.
		s.mux.ServeHTTP(writer, request)
	} else {
		s.gateway.UnauthenticatedBudget.ServeUnauthenticated(writer, request, s.mux)
	}
}

// WriteRefusal implements security.RefusalWriter, so that a gRPC client gets a status with a reason.
func (s *Server) WriteRefusal(writer http.ResponseWriter, request *http.Request, err *txn.Error) {
	refuse := func(writer http.ResponseWriter, request *http.Request) { writeError(writer, request, err) }
	s.gateway.UnauthenticatedBudget.ServeUnauthenticated(writer, request, http.HandlerFunc(refuse))
}

// Drain refuses new calls, waits until the running ones finish or ctx ends, and closes s.
func (s *Server) Drain(ctx context.Context) {
	s.beginDrain()
	var drains sync.WaitGroup
	drains.Go(func() { s.http.Drain(ctx) })
	s.frames.Drain(ctx)
	drains.Wait()
}

// Close closes the listener and every connection.
func (s *Server) Close() {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	s.Drain(ctx)
}
