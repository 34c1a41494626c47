package grpc

import (
	"context"
	"net/http"
	"strings"

	"connectrpc.com/connect"

	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/convert"
	"github.com/seqkv/seqkv/internal/frontend/kvservice"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
)

// withoutCompression is for connect, which would not charge the bytes that it decompresses.
var withoutCompression = connect.WithCompression("gzip", nil, nil)

var errorWriter = connect.NewErrorWriter()

// writeError answers request with err, in the protocol of request.
func writeError(writer http.ResponseWriter, request *http.Request, err error) {
	_ = errorWriter.Write(writer, request, convert.EncodeError(err))
}

// callKey is the context key of the *kvservice.Call of a request.
type callKey struct{}

func serveUnary(ctx context.Context, method frontend.Method, request *envelope) (*envelope, error) {
	if request.message == nil && request.err == nil {
		// connect does not call the codec for an empty message.
		request.message, request.err = kvservice.DecodeProto(method, nil)
	}
	if request.err != nil {
		return nil, convert.EncodeError(request.err)
	}
	response, err := ctx.Value(callKey{}).(*kvservice.Call).Serve(ctx, request.message)
	if err != nil {
		return nil, convert.EncodeError(err)
	}
	return &envelope{message: response}, nil
}

func newHandlerOptions(method frontend.Method, maxRequestBytes int) connect.HandlerOption {
	return connect.WithHandlerOptions(
		withoutCompression, connect.WithReadMaxBytes(maxRequestBytes), connect.WithCodec(protoCodec{method: method}),
		connect.WithCodec(jsonCodec{"json", method}), connect.WithCodec(jsonCodec{"json; charset=utf-8", method}),
	)
}

// registerMethod adds one method of KVService with its authorization, limits and error encoding.
func (s *Server) registerMethod(method frontend.Method) {
	// requestBody refuses a longer body first; this bounds what a gRPC length prefix can claim.
	options := newHandlerOptions(method, frontend.MaxRequestBytes)
	serve := func(ctx context.Context, request *envelope) (*envelope, error) {
		return serveUnary(ctx, method, request)
	}
	handler := connect.NewUnaryHandlerSimple(method.GetPath(), serve, options)
	s.unaryPaths[method.GetPath()] = func(writer http.ResponseWriter, request *http.Request) {
		token := security.ParseBearerToken(request.Header.Get("Authorization"))
		call, err := s.service.BeginCall(method, s.service.Gateway.NewSession(token, request.RemoteAddr))
		defer call.End()
		if refusal := checkHeaders(request); err == nil && refusal != nil {
			err = method.CountError(refusal)
		}
		if err != nil {
			writeError(writer, request, err)
			return
		}
		if isBinaryGRPC(request) {
			serveBinaryGRPC(writer, request, method, &call)
			return
		}
		request = request.WithContext(context.WithValue(request.Context(), callKey{}, &call))
		request.Body = &requestBody{ReadCloser: request.Body, method: method, charge: &call.Charge}
		handler.ServeHTTP(writer, request)
	}
	s.mux.Handle("POST "+method.GetPath(), s.unaryPaths[method.GetPath()])
}

// checkHeaders refuses the content types that a web page may send without a CORS preflight, among
// them the default of curl, an encoding that connect would refuse without a reason, and a declared
// length over the limit.
func checkHeaders(request *http.Request) *txn.Error {
	contentType := strings.ToLower(request.Header.Get("Content-Type"))
	if !strings.HasPrefix(contentType, "application/") ||
		strings.HasPrefix(contentType, "application/x-www-form-urlencoded") {
		return txn.ErrInvalidArgument.Withf(
			"header Content-Type is %.64q, expected application/json or application/grpc",
			contentType,
		)
	}
	for _, name := range [...]string{"Content-Encoding", "Grpc-Encoding"} {
		if encoding := request.Header.Get(name); encoding != "" && encoding != "identity" && !isBinaryGRPC(request) {
			return txn.ErrInvalidArgument.Withf(
				"header %s is %.64q, but only binary gRPC may be compressed",
				name,
				encoding,
			)
		}
	}
	if request.ContentLength > frontend.MaxRequestBytes {
		return frontend.ErrRequestTooLarge
	}
	return nil
}
