package grpc

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/convert"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// maxWatchRequestBytes holds two range bounds in base64.
	maxWatchRequestBytes = 8 << 10
	// finalWriteTimeout is how long a watch whose client does not read delays a drain.
	finalWriteTimeout = 250 * time.Millisecond
)

var errWatchDrained = txn.ErrUnavailable.Withf("node is shutting down")

// watchStream is the response of one Watch call. It sends the events that are ready together.
type watchStream struct {
	*httpCall
	server *Server
	// hasMore says that another event follows at once.
	hasMore bool
}

// watchStreamKey is the context key of the *watchStream of a request.
type watchStreamKey struct{}

// Write implements http.ResponseWriter. data is an encoded copy of an event, which counts besides the event.
func (w *watchStream) Write(data []byte) (int, error) {
	w.Charge.Force(len(data))
	defer w.Charge.Force(-len(data))
	return w.httpCall.Write(data)
}

// Flush implements http.Flusher.
func (w *watchStream) Flush() {
	if !w.hasMore {
		w.httpCall.Flush()
	}
}

// requestErrorInterceptor gives a reason to the errors with which connect refuses the request of a stream.
type requestErrorInterceptor struct{ connect.UnaryInterceptorFunc }

func (requestErrorInterceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		err := next(ctx, conn)
		refusal, ok := errors.AsType[*connect.Error](err)
		if ok && len(refusal.Details()) == 0 &&
			(refusal.Code() == connect.CodeResourceExhausted || refusal.Code() == connect.CodeInvalidArgument) {
			return convert.EncodeError(txn.ErrInvalidArgument.Withf("cannot read the request: %s", refusal.Message()))
		}
		return err
	}
}

// registerWatch adds KVService.Watch, as a stream of gRPC or Connect, and as JSON lines.
func (s *Server) registerWatch() {
	const method = frontend.MethodWatch
	serve := func(ctx context.Context, request *envelope, stream *connect.ServerStream[envelope]) error {
		return convert.EncodeError(ctx.Value(watchStreamKey{}).(*watchStream).sendEvents(ctx, request, stream.Send))
	}
	options := newHandlerOptions(method, maxWatchRequestBytes)
	handler := connect.NewServerStreamHandlerSimple(method.GetPath(), serve, options, withCompressedRequests,
		connect.WithInterceptors(requestErrorInterceptor{}))
	s.addRoute(method, func(call *httpCall, request *http.Request) {
		stream := &watchStream{httpCall: call, server: s}
		request = call.WrapRequest(context.WithValue(request.Context(), watchStreamKey{}, stream), request)
		if strings.HasPrefix(request.Header.Get("Content-Type"), "application/json") {
			stream.serveLines(request)
		} else {
			handler.ServeHTTP(stream, request)
		}
	})
}

// sendEvents passes each event of the watch in request to send. It always ends with an error.
func (w *watchStream) sendEvents(ctx context.Context, request *envelope, send func(*envelope) error) error {
	if request.err != nil {
		return request.err
	}
	// connect does not call the codec for an empty message.
	message, _ := request.message.(*seqkvv1.WatchRequest)
	if message == nil {
		message = &seqkvv1.WatchRequest{}
	}
	controller := http.NewResponseController(w.ResponseWriter)
	_, _ = controller.SetReadDeadline(time.Time{}), controller.SetWriteDeadline(time.Time{})
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(w.server.draining, func() {
		_ = controller.SetWriteDeadline(time.Now().Add(finalWriteTimeout))
		cancel()
	})()
	decoded := convert.DecodeWatchRequest(message)
	// Watch reports an invalid range.
	keyRange, _ := decoded.GetRange()
	watcher, err := w.GetSession().Watch(ctx, decoded)
	if err == nil {
		defer watcher.Close()
	}
	for err == nil {
		var event *txn.Event
		if event, err = watcher.Next(ctx); err == nil {
			w.hasMore = watcher.Buffered() > 0
			// The event leaves the buffer of the watch, for which it was admitted.
			byteCount := frontend.GetEventBytes(event)
			w.Charge.Force(byteCount)
			err = send(&envelope{message: encodeBoundedEvent(event, keyRange)})
			w.Charge.Force(-byteCount)
		}
	}
	w.hasMore = false
	if w.server.draining.Err() != nil {
		return errWatchDrained
	}
	return err
}

// serveLines answers a plain JSON request with one line per event, and a last line with the error.
func (w *watchStream) serveLines(request *http.Request) {
	codec, decoded := jsonCodec{method: frontend.MethodWatch}, &envelope{}
	body, err := io.ReadAll(http.MaxBytesReader(w.ResponseWriter, request.Body, maxWatchRequestBytes))
	if err != nil {
		decoded.err = txn.ErrInvalidArgument.Withf("cannot read a request of at most %d bytes: %v",
			maxWatchRequestBytes, err)
	} else {
		_ = codec.Unmarshal(body, decoded)
	}
	hasStarted := false
	err = w.sendEvents(request.Context(), decoded, func(response *envelope) error {
		if !hasStarted {
			w.Header().Set("Content-Type", "application/jsonl")
		}
		hasStarted = true
		defer w.Flush()
		// The whole encoded size counts, as in Write, although only a part of it exists at a time.
		event := response.message.(*seqkvv1.WatchResponse)
		encodedBytes := base64.StdEncoding.EncodedLen(event.SizeVT())
		w.Charge.Force(encodedBytes)
		defer w.Charge.Force(-encodedBytes)
		return writeEventLine(w.httpCall, event)
	})
	if !hasStarted {
		writeError(w, request, err)
		return
	}
	failure := txn.AsError(err)
	_ = json.NewEncoder(w).Encode(map[string]any{"error": map[string]string{
		"code": connect.Code(failure.Code).String(), "reason": failure.Reason, "message": failure.Message,
	}})
}
