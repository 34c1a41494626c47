package frames

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/convert"
	"github.com/seqkv/seqkv/internal/wire"
)

// pingTimeout closes a connection that stays silent after a call has timed out.
const pingTimeout = 5 * time.Second

// ErrNotUpgraded means that the peer is reachable, but did not accept the protocol.
var ErrNotUpgraded = errors.New("peer did not upgrade the connection")

// Client is one upgraded connection. It is safe for concurrent use.
type Client struct {
	*wire.Caller
	coalescer
	isPinging atomic.Bool
	// activity is that of the deadline of the first call. All calls of a connection go to one node.
	activity atomic.Pointer[frontend.Activity]
}

// Upgrade starts the protocol on conn, a new connection to address. It closes conn if it fails.
func Upgrade(ctx context.Context, conn net.Conn, address, token string) (*Client, error) {
	stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
	err := requestUpgrade(ctx, conn, address, token)
	if !stop() {
		return nil, ctx.Err()
	}
	if err != nil {
		_ = conn.Close()
		return nil, fmt.Errorf("%w: %w", ErrNotUpgraded, err)
	}
	client, adopted := &Client{}, wire.Adopt(conn, serviceName, address)
	adopted.SetPartialReadHandler(func(byteCount int) {
		if activity := client.activity.Load(); activity != nil {
			activity.RecordPartialInput(byteCount)
		}
	})
	client.Caller = wire.NewCaller(adopted, nil)
	return client, nil
}

func requestUpgrade(ctx context.Context, conn net.Conn, address, token string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+Path, nil)
	if err != nil {
		return err
	}
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {protocolName}}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	if err := request.Write(conn); err != nil {
		return err
	}
	// A node sends no frame before the first request, so the reader buffers only the response.
	response, err := http.ReadResponse(bufio.NewReader(conn), request) //nolint:bodyclose // Closing would read it.
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusSwitchingProtocols || response.Header.Get("Upgrade") != protocolName {
		return fmt.Errorf("status is %.64q", response.Status)
	}
	return nil
}

type answer struct {
	body []byte
	err  error
}

// pendingCall is the reusable state of one call.
type pendingCall struct {
	answers chan answer
	timer   *time.Timer
	deliver func(wire.Frame, error)
}

var pendingCalls = sync.Pool{New: func() any {
	call := &pendingCall{answers: make(chan answer, 1), timer: time.NewTimer(time.Hour)}
	call.deliver = func(frame wire.Frame, err error) { call.answers <- answer{frame.Body, err} }
	return call
}}

// Call sends request, which has at most MaxRequestBytes, and fills response by deadline.
func (c *Client) Call(
	ctx context.Context, deadline frontend.Deadline, method frontend.Method, request, response convert.Message,
) error {
	c.callCount.Add(1)
	defer c.callCount.Add(-1)
	if c.activity.Load() == nil {
		c.activity.Store(deadline.GetActivity())
	}
	call := pendingCalls.Get().(*pendingCall)
	requestID := c.Start(wire.Frame{Type: wire.FirstServiceType + wire.Type(method)}, request, call.deliver)
	c.flush(c.Conn)
	answer, err := frontend.Wait(ctx, deadline, call.timer, call.answers)
	if err == nil {
		// Only here is it certain that no callback is pending, so the call is otherwise dropped.
		pendingCalls.Put(call)
		if answer.err != nil {
			return answer.err
		}
		return response.UnmarshalVTUnsafe(answer.body)
	}
	c.Forget(requestID)
	if !c.isPinging.Swap(true) {
		go c.closeIfSilent()
	}
	return err
}

// closeIfSilent detects a connection that the network has dropped without a reset.
func (c *Client) closeIfSilent() {
	defer c.isPinging.Store(false)
	ctx, cancel := context.WithTimeout(c.Context(), pingTimeout)
	defer cancel()
	startTime := time.Now()
	if c.Caller.Call(ctx, wire.TypePing, nil, nil) != nil && c.GetIdleTime() >= pingTimeout &&
		!c.HasLargeInputSince(startTime) {
		c.Close()
	}
}
