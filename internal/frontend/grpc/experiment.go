package grpc

import (
	"context"
	"encoding/binary"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"connectrpc.com/connect"
	grpcgo "google.golang.org/grpc"

	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/convert"
	"github.com/seqkv/seqkv/internal/frontend/kvservice"
)

// This file measures alternatives for journal/network-api.md. It has no tokens, TLS or error encoding.

// ExperimentPath is a bidirectional stream of calls: request ID (8) | method (1) | message.
const ExperimentPath = "/seqkv.experiment.Stream/Call"

// RawMessage is a message of that stream.
type RawMessage []byte

func (m *RawMessage) MarshalVT() ([]byte, error)          { return *m, nil }
func (m *RawMessage) UnmarshalVTUnsafe(data []byte) error { *m = data; return nil }

func (s *Server) serveRaw(ctx context.Context, method frontend.Method, data []byte) (convert.Message, error) {
	call, err := s.service.BeginCall(method, s.service.Gateway.NewSession("", ""))
	defer call.End()
	if err != nil {
		return nil, err
	}
	request, err := kvservice.DecodeProto(method, data)
	if err != nil {
		return nil, err
	}
	return call.Serve(ctx, request)
}

func (s *Server) serveStream(ctx context.Context, receive func() (*RawMessage, error), send func(*RawMessage) error) error {
	var mutex sync.Mutex
	var calls sync.WaitGroup
	defer calls.Wait()
	for {
		request, err := receive()
		if err != nil {
			return nil
		}
		calls.Go(func() {
			data := *request
			response, err := s.serveRaw(ctx, frontend.Method(data[8]), data[9:])
			answer := RawMessage(append(binary.LittleEndian.AppendUint64(nil, binary.LittleEndian.Uint64(data)), 1))
			if err == nil {
				answer = append(answer, make([]byte, response.SizeVT())...)
				answer[8] = 0
				_, _ = response.MarshalToSizedBufferVT(answer[9:])
			}
			mutex.Lock()
			defer mutex.Unlock()
			_ = send(&answer)
		})
	}
}

// startExperiment reports whether grpc-go has taken listener.
func (s *Server) startExperiment(listener net.Listener) bool {
	handler := (connect.NewBidiStreamHandler(ExperimentPath,
		func(ctx context.Context, stream *connect.BidiStream[RawMessage, RawMessage]) error {
			return s.serveStream(ctx, stream.Receive, stream.Send)
		}, connect.WithCodec(convert.ProtoCodec{})))
	s.mux.HandleFunc(ExperimentPath, func(writer http.ResponseWriter, request *http.Request) {
		controller := http.NewResponseController(writer)
		_, _ = controller.SetReadDeadline(time.Time{}), controller.SetWriteDeadline(time.Time{})
		handler.ServeHTTP(writer, request)
	})
	if os.Getenv("SEQKV_EXPERIMENT") != "grpc-go" {
		return false
	}
	server := grpcgo.NewServer(grpcgo.ForceServerCodec(convert.ProtoCodec{}), grpcgo.NumStreamWorkers(256),
		grpcgo.StaticStreamWindowSize(1<<20), grpcgo.StaticConnWindowSize(1<<20))
	unary := &grpcgo.ServiceDesc{ServiceName: "seqkv.v1.KVService"}
	for method := range frontend.MethodCount {
		unary.Methods = append(unary.Methods, grpcgo.MethodDesc{MethodName: method.String(),
			Handler: func(_ any, ctx context.Context, decode func(any) error, _ grpcgo.UnaryServerInterceptor) (any, error) {
				var request RawMessage
				if err := decode(&request); err != nil {
					return nil, err
				}
				return s.serveRaw(ctx, method, request)
			}})
	}
	server.RegisterService(unary, nil)
	server.RegisterService(&grpcgo.ServiceDesc{ServiceName: "seqkv.experiment.Stream", Streams: []grpcgo.StreamDesc{{
		StreamName: "Call", ServerStreams: true, ClientStreams: true,
		Handler: func(_ any, stream grpcgo.ServerStream) error {
			return s.serveStream(stream.Context(), func() (*RawMessage, error) {
				request := new(RawMessage)
				return request, stream.RecvMsg(request)
			}, func(answer *RawMessage) error { return stream.SendMsg(answer) })
		},
	}}}, nil)
	go func() { _ = server.Serve(listener) }()
	return true
}
