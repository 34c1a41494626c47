package grpc

import (
	"context"
	"net/http"
	"strings"

	"connectrpc.com/connect"

	"github.com/seqkv/seqkv/internal/budget"
	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/convert"
	"github.com/seqkv/seqkv/internal/frontend/kvservice"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
)

// withoutCompression is for unary calls through connect, which would not charge the bytes that it decompresses.
var withoutCompression = connect.WithCompression("gzip", nil, nil)

var errorWriter = connect.NewErrorWriter()

// writeError answers request with err, in the protocol of request.
func writeError(writer http.ResponseWriter, request *http.Request, err error) {
	_ = errorWriter.Write(writer, request, convert.EncodeError(err))
}

// callKey is the context key of the *httpCall of a request.
type callKey struct{}

func serveUnary(ctx context.Context, method frontend.Method, request *envelope) (*envelope, error) {
	if request.message == nil && request.err == nil {
		// connect does not call the codec for an empty message.
		request.message, request.err = kvservice.DecodeProto(method, nil)
	}
	if request.err != nil {
		return nil, convert.EncodeError(request.err)
	}
	call := ctx.Value(callKey{}).(*httpCall)
	// The message is a copy of the body, which connect keeps in a pool.
	if err := call.Charge.Add(request.message.SizeVT()); err != nil {
		return nil, convert.EncodeError(method.CountError(err))
	}
	response, err := call.Serve(ctx, request.message)
	if err != nil {
		return nil, convert.EncodeError(err)
	}
	return &envelope{message: response}, nil
}

func newHandlerOptions(method frontend.Method, maxRequestBytes int) connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithReadMaxBytes(maxRequestBytes), connect.WithCodec(protoCodec{method: method}),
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
	handler := connect.NewUnaryHandlerSimple(method.GetPath(), serve, options, withoutCompression)
	s.addRoute(method, func(call *httpCall, request *http.Request) {
		if isBinaryGRPC(request) {
			serveBinaryGRPC(call, request, method)
			return
		}
		request = call.WrapRequest(context.WithValue(request.Context(), callKey{}, call), request)
		request.Body = &requestBody{ReadCloser: request.Body, method: method, charge: &call.Charge}
		handler.ServeHTTP(call, request)
	})
}

// httpCall is an admitted call of KVService, and its http.ResponseWriter.
type httpCall struct {
	budget.HTTPCall
	kvservice.Call
}

// addRoute passes the calls of method that are authorized and fit the budget to serve.
func (s *Server) addRoute(method frontend.Method, serve func(*httpCall, *http.Request)) {
	route := func(writer http.ResponseWriter, request *http.Request) {
		token := security.ParseBearerToken(request.Header.Get("Authorization"))
		call := &httpCall{}
		var err error
		call.Call, err = kvservice.BeginCall(s.gateway, method, s.gateway.NewSession(token, request.RemoteAddr))
		if err != nil {
			s.WriteRefusal(writer, request, txn.AsError(err))
			return
		}
		call.Begin(writer, request, &call.Charge)
		defer call.End()
		if refusal := checkHeaders(request); refusal != nil {
			writeError(call, request, method.CountError(refusal))
			return
		}
		serve(call, request)
	}
	s.routes[method.GetPath()] = route
	// mux answers the other HTTP methods with 405.
	s.mux.HandleFunc("POST "+method.GetPath(), route)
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
