package api

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/seqkv/seqkv/gen/seqkv/v1/seqkvv1connect"
	"github.com/seqkv/seqkv/internal/api/convert"
	"github.com/seqkv/seqkv/internal/metrics"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
)

// maxConcurrentRequests is per method, so that a flood of commits leaves room for outcome queries.
const maxConcurrentRequests = 4096

var (
	requestSeconds = metrics.Factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "seqkv_api_request_seconds", Help: "Duration of network API calls.", Buckets: metrics.LatencyBuckets,
	}, []string{"method"})
	errorCount = metrics.Factory.NewCounterVec(prometheus.CounterOpts{
		Name: "seqkv_api_errors_total", Help: "Network API calls that returned an error.",
	}, []string{"method", "reason"})
)

// withoutCompression keeps the memory of a request proportional to the bytes that its client sent.
var withoutCompression = connect.WithCompression("gzip", nil, nil)

// registerMethod adds one method of KVService with its authorization, limits, error encoding and metrics.
func registerMethod[Request, Response any](
	s *Service, name string, role security.Role, serve func(context.Context, Database, *Request) (*Response, error),
) {
	procedure := "/" + seqkvv1connect.KVServiceName + "/" + name
	encodeError := func(err error) error {
		errorCount.WithLabelValues(name, txn.AsError(err).Reason).Inc()
		return convert.EncodeError(err)
	}
	options := connect.WithHandlerOptions(
		withoutCompression,
		// requestBody refuses a longer body first; this bounds what a gRPC length prefix can claim.
		connect.WithReadMaxBytes(maxRequestBytes),
		connect.WithCodec(protoCodec{}), connect.WithCodec(jsonCodec("json")), connect.WithCodec(jsonCodec("json; charset=utf-8")),
	)
	handler := connect.NewUnaryHandlerSimple(procedure, func(ctx context.Context, request *decodedRequest[Request]) (*Response, error) {
		if request.err != nil {
			return nil, encodeError(request.err)
		}
		database, err := s.getDatabase()
		if err != nil {
			return nil, encodeError(attachRequestID(err, &request.message))
		}
		response, err := serve(ctx, database, &request.message)
		if err != nil {
			return nil, encodeError(err)
		}
		return response, nil
	}, options)

	errorWriter, duration := connect.NewErrorWriter(options), requestSeconds.WithLabelValues(name)
	var requestCount atomic.Int32
	s.HandleFunc("POST "+procedure, func(writer http.ResponseWriter, request *http.Request) {
		defer requestCount.Add(-1)
		var refusal *txn.Error
		if requestCount.Add(1) > maxConcurrentRequests {
			refusal = txn.ErrOverloaded.Withf("node is serving its limit of %d concurrent %s calls", maxConcurrentRequests, name)
		} else if refusal = s.policy.Authorize(request.Header, role); refusal == nil {
			refusal = checkHeaders(request)
		}
		if refusal != nil {
			_ = errorWriter.Write(writer, request, encodeError(refusal))
			return
		}
		startTime := time.Now()
		body := &requestBody{ReadCloser: request.Body, serviceBytes: &s.bufferedBytes, encodeError: encodeError}
		defer body.releaseCharge()
		request = request.WithContext(context.WithValue(request.Context(), requestBodyKey{}, body))
		request.Body = body
		handler.ServeHTTP(writer, request)
		duration.Observe(time.Since(startTime).Seconds())
	})
}

// checkHeaders refuses the content types that a web page may send without a CORS preflight, among
// them the default of curl, and a declared length over the limit.
func checkHeaders(request *http.Request) *txn.Error {
	contentType := strings.ToLower(request.Header.Get("Content-Type"))
	if !strings.HasPrefix(contentType, "application/") || strings.HasPrefix(contentType, "application/x-www-form-urlencoded") {
		return txn.ErrInvalidArgument.Withf("header Content-Type is %.64q, expected application/json or application/grpc", contentType)
	}
	if request.ContentLength > maxRequestBytes {
		return errRequestTooLarge
	}
	return nil
}

// attachRequestID adds the transaction_id of request, if it has a valid one, to err.
func attachRequestID(err error, request any) error {
	if withID, ok := request.(interface{ GetTransactionId() string }); ok {
		if id, parseErr := txn.ParseID(withID.GetTransactionId()); parseErr == nil {
			return txn.AsError(err).WithID(id)
		}
	}
	return err
}
