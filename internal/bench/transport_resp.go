package bench

import (
	"bufio"
	"context"
	"crypto/tls"
	"net"
	"runtime"
	"strconv"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/client"
	"github.com/seqkv/seqkv/internal/frontend/convert"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	transportRESP = "resp"
	// respWriteTimeout closes a connection whose node does not read.
	respWriteTimeout = 5 * time.Second
	// minCoalescedCalls is the concurrency from which other goroutines are likely to be about to write.
	minCoalescedCalls = 4
)

func getRESPAddress(node *devcluster.Process) string { return node.RESPAddress }

func dialRESP(ctx context.Context, config client.Config) (client.Backend, error) {
	config.NewLink = func(address string, config client.Config) client.Link {
		return &respLink{address: address, config: config}
	}
	return client.Dial(ctx, config)
}

// respLink is a client.Link that multiplexes calls on one RESP connection, as the C++ and C# libraries do.
type respLink struct {
	address string
	config  client.Config

	mutex      sync.Mutex
	connection *respConnection
}

func (l *respLink) getConnection() *respConnection {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.connection == nil || l.connection.ctx.Err() != nil {
		l.connection = &respConnection{calls: map[uint64]*respCall{}, isWriting: true}
		l.connection.ctx, l.connection.cancel = context.WithCancelCause(context.Background())
		go l.connection.run(l.address, l.config)
	}
	return l.connection
}

func (l *respLink) Close() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.connection != nil {
		l.connection.cancel(net.ErrClosed)
	}
}

// respCall is the reusable state of one call.
type respCall struct {
	command  respCommand
	response convert.Message
	done     chan error
	timer    *time.Timer
}

var respCallPool = sync.Pool{New: func() any {
	return &respCall{done: make(chan error, 1), timer: time.NewTimer(time.Hour)}
}}

func (l *respLink) Call(
	ctx context.Context, deadline frontend.Deadline, method frontend.Method, request, response convert.Message,
) error {
	call := respCallPool.Get().(*respCall)
	defer respCallPool.Put(call)
	call.response = response
	if err := call.command.encodeRequest(method, request); err != nil {
		return err
	}
	connection := l.getConnection()
	tag := connection.startCall(call)
	answerErr, err := frontend.Wait(ctx, deadline, call.timer, call.done)
	if err == nil {
		if answerErr == nil {
			copyReadKeys(request, response)
		}
		return answerErr
	}
	if connection.takeCall(tag) == nil {
		// The reply is being decoded into response. Closing the connection bounds the wait for it.
		connection.cancel(err)
		<-call.done //nolint:errcheck // The call has failed already.
	}
	return err
}

type respConnection struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	// conn and raw are set before isWriting is first cleared.
	conn net.Conn
	raw  wire.RawIO

	mutex sync.Mutex
	// calls is nil after the connection has ended.
	calls          map[uint64]*respCall
	lastTag        uint64
	pending, spare []byte
	isWriting      bool
}

func (c *respConnection) startCall(call *respCall) (tag uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.calls == nil {
		call.done <- context.Cause(c.ctx)
		return 0
	}
	c.lastTag++
	tag, c.calls[c.lastTag] = c.lastTag, call
	var digits [20]byte
	c.pending = appendRESPLength(c.pending, '*', call.command.argumentCount+2)
	c.pending = appendRESPBulk(appendRESPBulk(c.pending, "SEQKV.ASYNC"), strconv.AppendUint(digits[:0], tag, 10))
	c.pending = append(c.pending, call.command.data...)
	if !c.isWriting {
		c.isWriting = true
		if len(c.calls) >= minCoalescedCalls {
			c.mutex.Unlock()
			runtime.Gosched()
			c.mutex.Lock()
		}
		c.writePending()
	}
	return tag
}

// writePending empties pending, with the mutex held except during writes.
func (c *respConnection) writePending() {
	for len(c.pending) > 0 {
		data := c.pending
		c.pending = c.spare[:0]
		c.mutex.Unlock()
		if unsent := data[c.raw.WriteNonblocking(data):]; len(unsent) > 0 {
			_ = c.conn.SetWriteDeadline(time.Now().Add(respWriteTimeout))
			if _, err := c.conn.Write(unsent); err != nil {
				c.cancel(err)
			}
		}
		c.mutex.Lock()
		c.spare = data
	}
	c.isWriting = false
}

func (c *respConnection) takeCall(tag uint64) *respCall {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	call := c.calls[tag]
	delete(c.calls, tag)
	return call
}

// run connects, delivers replies until the connection fails, and then fails the remaining calls.
func (c *respConnection) run(address string, config client.Config) {
	c.cancel(c.receiveReplies(address, config))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, call := range c.calls {
		call.done <- context.Cause(c.ctx)
	}
	c.calls = nil
}

func (c *respConnection) receiveReplies(address string, config client.Config) (err error) {
	dialer := &net.Dialer{Timeout: respWriteTimeout}
	if config.NewTLSConfig == nil {
		c.conn, err = dialer.DialContext(c.ctx, "tcp", address)
	} else {
		c.conn, err = (&tls.Dialer{NetDialer: dialer, Config: config.NewTLSConfig()}).DialContext(c.ctx, "tcp", address)
	}
	if err != nil {
		return err
	}
	context.AfterFunc(c.ctx, func() { _ = c.conn.Close() })
	c.raw = wire.NewRawIO(c.conn)
	decoder := respDecoder{reader: bufio.NewReaderSize(c.raw, 16<<10)}
	if config.Token != "" {
		auth := appendRESPBulk(appendRESPLength(nil, '*', 3), "AUTH")
		auth = appendRESPBulk(appendRESPBulk(auth, "default"), config.Token)
		if _, err := c.conn.Write(auth); err != nil {
			return err
		}
		if err := decoder.readError(); err != nil {
			return txn.ErrUnauthenticated.Withf("%v", err)
		}
		decoder.readLine()
	}
	go func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.writePending()
	}()
	for decoder.err == nil {
		decoder.readNumber()
		tag, _ := strconv.ParseUint(string(decoder.readBulk()), 10, 64)
		if call := c.takeCall(tag); call != nil {
			call.done <- decoder.decodeResponse(call.response)
		} else {
			decoder.skipReply()
		}
	}
	return decoder.err
}
