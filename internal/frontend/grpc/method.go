package grpc

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"

	"connectrpc.com/connect"

	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/convert"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
)

// withoutCompression keeps the memory of a request proportional to the bytes that its client sent.
var withoutCompression = connect.WithCompression("gzip", nil, nil)

// call is the state of one HTTP request.
type call struct {
	session *frontend.Session
	charge  frontend.Charge
}

type callKey struct{}

func getCall(ctx context.Context) *call { return ctx.Value(callKey{}).(*call) }

// encodeRefusal counts and encodes the error of a request that has not reached its session.
func encodeRefusal(method frontend.Method, err error) error {
	return convert.EncodeError(method.CountError(err))
}

// registerMethod adds one method of KVService with its authorization, limits and error encoding.
func registerMethod[Request, Response any](
	s *Server, method frontend.Method, serve func(context.Context, *frontend.Session, *Request) (*Response, error),
) {
	procedure := method.GetPath()
	options := connect.WithHandlerOptions(
		withoutCompression,
		// requestBody refuses a longer body first; this bounds what a gRPC length prefix can claim.
		connect.WithReadMaxBytes(frontend.MaxRequestBytes),
		connect.WithCodec(protoCodec{}), connect.WithCodec(jsonCodec("json")), connect.WithCodec(jsonCodec("json; charset=utf-8")),
	)
	handler := connect.NewUnaryHandlerSimple(procedure, func(ctx context.Context, request *decodedRequest[Request]) (*Response, error) {
		if request.err != nil {
			return nil, encodeRefusal(method, request.err)
		}
		response, err := serve(ctx, getCall(ctx).session, &request.message)
		if err != nil {
			return nil, convert.EncodeError(err)
		}
		return response, nil
	}, options)

	errorWriter := connect.NewErrorWriter(options)
	// requestCount includes the requests whose body is still arriving, which a session does not count.
	var requestCount atomic.Int32
	s.mux.HandleFunc("POST "+procedure, func(writer http.ResponseWriter, request *http.Request) {
		defer requestCount.Add(-1)
		token := security.ParseBearerToken(request.Header.Get("Authorization"))
		current := &call{session: s.gateway.NewSession(token, request.RemoteAddr), charge: s.gateway.NewCharge()}
		defer current.charge.Release()
		var refusal *txn.Error
		if requestCount.Add(1) > frontend.MaxConcurrentCalls {
			refusal = txn.ErrOverloaded.Withf("node is receiving its limit of %d %s calls", frontend.MaxConcurrentCalls, method)
		} else if _, refusal = current.session.Authorize(method); refusal == nil {
			refusal = checkHeaders(request)
		}
		if refusal != nil {
			_ = errorWriter.Write(writer, request, encodeRefusal(method, refusal))
			return
		}
		request = request.WithContext(context.WithValue(request.Context(), callKey{}, current))
		request.Body = &requestBody{ReadCloser: request.Body, method: method, charge: &current.charge}
		handler.ServeHTTP(writer, request)
	})
}

// checkHeaders refuses the content types that a web page may send without a CORS preflight, among
// them the default of curl, and a declared length over the limit.
func checkHeaders(request *http.Request) *txn.Error {
	contentType := strings.ToLower(request.Header.Get("Content-Type"))
	if !strings.HasPrefix(contentType, "application/") || strings.HasPrefix(contentType, "application/x-www-form-urlencoded") {
		return txn.ErrInvalidArgument.Withf("header Content-Type is %.64q, expected application/json or application/grpc", contentType)
	}
	if request.ContentLength > frontend.MaxRequestBytes {
		return frontend.ErrRequestTooLarge
	}
	return nil
}
