package client

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"connectrpc.com/connect"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/convert"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	// watchTimeout is the silence after which a watch moves to the next endpoint.
	watchTimeout = 2 * frontend.WatchHeartbeatInterval
	// maxWatchRetryDelay limits the pause after every endpoint has failed.
	maxWatchRetryDelay = 500 * time.Millisecond
	// maxBufferedEvents limits the events that are decoded before Next is called.
	maxBufferedEvents = 8
	// watchWindowBytes is the HTTP/2 window of one watch. Those of all streams of a connection are less than
	// the connection's window, so that stalled watches cannot stop the others.
	watchWindowBytes = 512 << 10
	// maxWatchConnections carry txn.MaxWatches streams.
	maxWatchConnections = 64
)

// watchStubs has a gRPC client per endpoint, whose connections carry only watches. It is created on first use.
type watchStubs struct {
	once  sync.Once
	stubs []*connect.Client[seqkvv1.WatchRequest, seqkvv1.WatchResponse]
}

func (c *Client) getWatchStub(index int64) *connect.Client[seqkvv1.WatchRequest, seqkvv1.WatchResponse] {
	c.watches.once.Do(func() {
		for _, address := range c.addresses {
			transport := newTransport(c.ctx, address, c.config)
			transport.MaxConnsPerHost, transport.HTTP2.MaxReceiveBufferPerStream = maxWatchConnections, watchWindowBytes
			c.watches.stubs = append(c.watches.stubs, connect.NewClient[seqkvv1.WatchRequest, seqkvv1.WatchResponse](
				newProgressClient(transport), "http://"+address+frontend.MethodWatch.GetPath(), grpcOptions))
		}
	})
	return c.watches.stubs[index]
}

// watcher implements txn.Watcher with one goroutine, which resumes after the last event that it has received.
type watcher struct {
	client  *Client
	request txn.WatchRequest
	ctx     context.Context
	cancel  context.CancelCauseFunc
	// started is closed at the first event.
	started    chan struct{}
	hasStarted bool
	// events is closed after err is set.
	events chan *txn.Event
	err    error
}

// Watch calls KVService.Watch. ctx limits only the start.
func (c *Client) Watch(ctx context.Context, request txn.WatchRequest) (txn.Watcher, error) {
	if _, err := request.GetRange(); err != nil {
		return nil, err
	}
	request = convert.DecodeWatchRequest(convert.EncodeWatchRequest(request).CloneVT())
	w := &watcher{
		client: c, request: request, started: make(chan struct{}), events: make(chan *txn.Event, maxBufferedEvents),
	}
	w.ctx, w.cancel = context.WithCancelCause(c.ctx)
	failed := make(chan struct{})
	go func() {
		defer close(failed)
		defer close(w.events)
		w.err = w.run()
	}()
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	select {
	case <-w.started:
		return w, nil
	case <-failed:
	case <-ctx.Done():
		w.Close()
		<-failed
		return nil, txn.AsError(ctx.Err()).Withf("%w; %s", ctx.Err(), w.err.Error())
	}
	if w.hasStarted {
		return w, nil
	}
	w.Close()
	return nil, w.err
}

// run returns the first error that another attempt cannot avoid, or the last one once w.ctx has ended.
func (w *watcher) run() error {
	endpointCount := int64(len(w.client.addresses))
	firstIndex := w.client.selectEndpoint()
	for attempt := int64(0); ; attempt++ {
		index := (firstIndex + attempt) % endpointCount
		firstEventTimeout := watchTimeout
		if !w.hasStarted && attempt < endpointCount-1 {
			// Watch must reach the last endpoint within callTimeout.
			firstEventTimeout = firstAttemptTimeout
		}
		failure := convert.DecodeError(w.receiveEvents(index, firstEventTimeout))
		if !w.client.isEndpointFailure(failure) && (failure.Code != txn.CodeResourceExhausted || !w.hasStarted) {
			return failure
		}
		if !w.hasStarted {
			w.client.leaveEndpointIfFailed(index)
		}
		if (attempt+1)%endpointCount == 0 {
			wakeup.Sleep(w.ctx, rand.N(maxWatchRetryDelay))
		}
		if w.ctx.Err() != nil {
			return txn.ErrCanceled.Withf("endpoint %s: %s", w.client.addresses[index], failure.Message)
		}
	}
}

// receiveEvents runs one stream, and returns the error that ends it.
func (w *watcher) receiveEvents(index int64, firstEventTimeout time.Duration) error {
	// A stream has a connection of its own, which no link has compared with the floor.
	if w.client.config.floor.Load() != 0 {
		if err := w.client.probeEndpoint(index, firstEventTimeout); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithCancel(w.ctx)
	defer cancel()
	silence := time.AfterFunc(firstEventTimeout, cancel)
	defer silence.Stop()
	ctx = withProgress(ctx, func(int) { silence.Reset(watchTimeout) })
	request := connect.NewRequest(convert.EncodeWatchRequest(w.request))
	if token := w.client.config.Token; token != "" {
		request.Header().Set("Authorization", "Bearer "+token)
	}
	stream, err := w.client.getWatchStub(index).CallServerStream(ctx, request)
	if err != nil {
		return err
	}
	defer stream.Close()
	defer cancel()
	for stream.Receive() {
		silence.Stop()
		event, err := convert.DecodeEvent(stream.Msg())
		if err != nil {
			return err
		}
		// A heartbeat, and the first mark of a stream that resumes, repeat the last version.
		if !w.hasStarted || len(event.Changes) > 0 || event.Version > w.request.AfterVersion {
			select {
			case w.events <- event:
			case <-w.ctx.Done():
				return w.ctx.Err()
			}
			w.request.AfterVersion, w.request.HasAfterVersion = event.Version, true
		}
		if !w.hasStarted {
			w.hasStarted = true
			close(w.started)
		}
		silence.Reset(watchTimeout)
	}
	switch err := stream.Err(); {
	case err == nil:
		return txn.ErrUnavailable.Withf("stream ended without a status")
	case connect.CodeOf(err) == connect.CodeUnimplemented && !w.hasStarted:
		return txn.ErrIncompatible.Withf("endpoint %s does not serve Watch", w.client.addresses[index])
	default:
		return err
	}
}

// Next implements txn.Watcher.
func (w *watcher) Next(ctx context.Context) (*txn.Event, error) {
	for ctx.Err() == nil && w.ctx.Err() == nil {
		select {
		case event, ok := <-w.events:
			if ok {
				return event, nil
			}
			w.cancel(w.err)
		case <-ctx.Done():
		}
	}
	if ctx.Err() != nil {
		return nil, txn.AsError(ctx.Err())
	}
	return nil, txn.AsError(context.Cause(w.ctx))
}

// Buffered implements txn.Watcher.
func (w *watcher) Buffered() int { return len(w.events) }

// Close implements txn.Watcher.
func (w *watcher) Close() { w.cancel(txn.ErrWatchClosed) }
