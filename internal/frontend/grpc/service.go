// Package grpc serves seqkv.v1.KVService as gRPC and HTTP/JSON on one port.
package grpc

import (
	"context"
	"fmt"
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
	"github.com/seqkv/seqkv/internal/frontend/kvservice"
	"github.com/seqkv/seqkv/internal/security"
)

// maxMetadataRequestBytes limits a request of the health and reflection services.
const maxMetadataRequestBytes = 4 << 10

// Server is the running API port of a node.
type Server struct {
	http    *security.Server
	frames  *frames.Server
	service *kvservice.Service
	mux     *http.ServeMux
}

// StartServer serves gateway on listener.
func StartServer(listener net.Listener, gateway *frontend.Gateway) *Server {
	s := &Server{service: &kvservice.Service{Gateway: gateway}, mux: http.NewServeMux()}
	for method := range frontend.MethodCount {
		s.registerMethod(method)
	}
	s.frames = frames.NewServer(s.service)
	s.mux.Handle("GET "+frames.Path, s.frames)

	options := connect.WithHandlerOptions(connect.WithReadMaxBytes(maxMetadataRequestBytes), withoutCompression)
	reflector := grpcreflect.NewStaticReflector(seqkvv1connect.KVServiceName, grpchealth.HealthV1ServiceName)
	s.mux.Handle(grpcreflect.NewHandlerV1(reflector, options))
	s.mux.Handle(grpcreflect.NewHandlerV1Alpha(reflector, options))
	s.mux.Handle(grpchealth.NewHandler(s, options))
	admin.RegisterHealth(s.mux, gateway.CheckReady)
	s.http = gateway.Policy.StartServer(listener, s.mux)
	return s
}

// Drain refuses new calls, waits until the running ones finish or ctx ends, and closes s.
func (s *Server) Drain(ctx context.Context) {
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

// Check implements grpchealth.Checker.
func (s *Server) Check(_ context.Context, request *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	if request.Service != "" && request.Service != seqkvv1connect.KVServiceName {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("unknown service %.64q", request.Service))
	}
	if s.service.Gateway.CheckReady() != nil {
		return &grpchealth.CheckResponse{Status: grpchealth.StatusNotServing}, nil
	}
	return &grpchealth.CheckResponse{Status: grpchealth.StatusServing}, nil
}
