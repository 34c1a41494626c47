package grpc

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"

	"github.com/seqkv/seqkv/gen/seqkv/v1/seqkvv1connect"
)

const (
	// healthPollInterval is how soon a Watch of the health service reports a change.
	healthPollInterval = 500 * time.Millisecond
	// finalHealthDelay is the time that a Watch has to report a drain before it ends.
	finalHealthDelay = 50 * time.Millisecond
)

// healthService is a grpchealth.Watcher.
type healthService struct {
	server *Server
}

func (s *Server) registerHealth(options connect.HandlerOption) {
	health := &healthService{server: s}
	path, handler := grpchealth.NewHandler(health, options)
	s.mux.Handle(path, handler)
	s.mux.HandleFunc(path+"Watch", func(writer http.ResponseWriter, request *http.Request) {
		_ = http.NewResponseController(writer).SetWriteDeadline(time.Time{})
		ctx, cancel := context.WithCancel(request.Context())
		defer cancel()
		defer context.AfterFunc(s.draining, func() { time.AfterFunc(finalHealthDelay, cancel) })()
		handler.ServeHTTP(writer, request.WithContext(ctx))
	})
}

func (h *healthService) Check(_ context.Context, request *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	if request.Service != "" && request.Service != seqkvv1connect.KVServiceName {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("unknown service %.64q", request.Service))
	}
	if h.server.draining.Err() != nil || h.server.gateway.CheckReady() != nil {
		return &grpchealth.CheckResponse{Status: grpchealth.StatusNotServing}, nil
	}
	return &grpchealth.CheckResponse{Status: grpchealth.StatusServing}, nil
}

func (h *healthService) Watch(ctx context.Context, _ *grpchealth.CheckRequest, onChange func()) (func(), error) {
	ctx, stop := context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		ticker := time.NewTicker(healthPollInterval)
		defer ticker.Stop()
		for h.server.draining.Err() == nil {
			select {
			case <-ticker.C:
			case <-h.server.draining.Done():
			case <-ctx.Done():
				return
			}
			onChange()
		}
	}()
	return stop, nil
}
