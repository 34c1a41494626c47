// Package proxy puts a TCP proxy in front of each internal listener of a cluster, so that a test
// can partition and delay the links between named processes.
package proxy

import (
	"bufio"
	"context"
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// maxQueuedFrames limits the frames that one direction of a connection holds.
	maxQueuedFrames = 4096
	dialTimeout     = 3 * time.Second
)

// Link is one direction of one connection.
type Link struct {
	// From and To are the names of the sending and the receiving process.
	From, To string
	// Service is the service that the dialer asked for.
	Service string
	// FrameType is the type of the frame that is about to pass, or zero for the end of the stream.
	// A frame that is held also holds those behind it.
	FrameType wire.Type
	// FrameBytes is the size of that frame.
	FrameBytes int
}

// Rule impairs the links that it matches.
type Rule struct {
	Matches func(Link) bool
	// Delay is added to each frame. If it is zero, frames and the end of the stream are held until
	// the rule is removed, as TCP retransmission does across a partition.
	Delay time.Duration
}

// Network is a set of proxies with common rules. Its methods are safe for concurrent use.
type Network struct {
	// ServerTLS and ClientTLS, if set before Listen, make each proxy terminate TLS on both sides.
	ServerTLS, ClientTLS *tls.Config

	ctx    context.Context
	cancel context.CancelFunc
	group  sync.WaitGroup

	mutex sync.Mutex
	rules []*Rule
	// changed is closed and replaced when a rule is removed.
	changed chan struct{}
	// resets has the function that closes the connection of each open link.
	resets map[*Link]context.CancelFunc
}

// NewNetwork returns a Network without proxies. The caller must call Close.
func NewNetwork() *Network {
	ctx, cancel := context.WithCancel(context.Background())
	return &Network{ctx: ctx, cancel: cancel, changed: make(chan struct{}), resets: make(map[*Link]context.CancelFunc)}
}

// Close closes every listener and connection.
func (n *Network) Close() {
	n.cancel()
	n.group.Wait()
}

// Listen starts a proxy for the process name, which listens on target, and returns its address.
func (n *Network) Listen(name, target string) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(n.ctx, func() { _ = listener.Close() })
	n.group.Go(func() {
		for {
			dialer, err := listener.Accept()
			if err != nil {
				return
			}
			n.group.Go(func() { n.serveConnection(dialer, name, target) })
		}
	})
	return listener.Addr().String(), nil
}

// AddRule applies rule until the returned function is called.
func (n *Network) AddRule(rule Rule) (remove func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.rules = append(n.rules, &rule)
	return func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.rules = slices.DeleteFunc(n.rules, func(other *Rule) bool { return other == &rule })
		close(n.changed)
		n.changed = make(chan struct{})
	}
}

// Reset closes each connection that has a matching link, and drops the frames that it holds.
func (n *Network) Reset(matches func(Link) bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for link, reset := range n.resets {
		if matches(*link) {
			reset()
		}
	}
}

// waitForDelivery blocks until the rules let a frame that arrived at arrival pass link.
func (n *Network) waitForDelivery(ctx context.Context, link Link, arrival time.Time) {
	for ctx.Err() == nil {
		var delay time.Duration
		isHeld := false
		n.mutex.Lock()
		for _, rule := range n.rules {
			if rule.Matches(link) {
				delay, isHeld = delay+rule.Delay, isHeld || rule.Delay == 0
			}
		}
		changed := n.changed
		n.mutex.Unlock()

		var timeout <-chan time.Time
		if !isHeld {
			remaining := delay - time.Since(arrival)
			if remaining <= 0 {
				return
			}
			timeout = time.After(remaining)
		}
		select {
		case <-timeout:
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func closeWhenDone(ctx context.Context, connection net.Conn) {
	context.AfterFunc(ctx, func() { _ = connection.Close() })
}

func (n *Network) serveConnection(dialer net.Conn, name, target string) {
	ctx, reset := context.WithCancel(n.ctx)
	defer reset()
	closeWhenDone(ctx, dialer)
	if n.ServerTLS != nil {
		dialer = tls.Server(dialer, n.ServerTLS)
	}
	reader := bufio.NewReader(dialer)
	var hello pb.Hello
	first, err := wire.ReadFrame(reader, wire.MaxFrameBytes)
	if err != nil || hello.UnmarshalVT(first.Body) != nil {
		return
	}
	forward := Link{From: hello.Name, To: name, Service: hello.Service}
	backward := Link{From: name, To: hello.Name, Service: hello.Service}
	n.mutex.Lock()
	n.resets[&forward], n.resets[&backward] = reset, reset
	n.mutex.Unlock()
	defer func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		delete(n.resets, &forward)
		delete(n.resets, &backward)
	}()

	n.waitForDelivery(ctx, forward, time.Now())
	acceptor, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", target)
	if err != nil {
		return
	}
	closeWhenDone(ctx, acceptor)
	if n.ClientTLS != nil {
		acceptor = tls.Client(acceptor, n.ClientTLS)
	}
	if _, err := acceptor.Write(wire.AppendFrame(nil, first, nil)); err != nil {
		return
	}
	var directions sync.WaitGroup
	// As with TCP, a process that writes to a closed peer gets a reset, but not before it has what
	// that peer sent. Otherwise an abandoned stream would run to its end.
	forwardEnded, endForward := context.WithCancel(ctx)
	directions.Go(func() {
		defer endForward()
		n.copyFrames(ctx, forward, reader, acceptor, func() {})
	})
	n.copyFrames(ctx, backward, bufio.NewReader(acceptor), dialer,
		sync.OnceFunc(func() { context.AfterFunc(forwardEnded, reset) }))
	directions.Wait()
}

type queuedFrame struct {
	// encoded is nil for the end of the stream.
	encoded   []byte
	frameType wire.Type
	arrival   time.Time
}

// copyFrames forwards one direction and then its end. Frames that were read are delivered even if
// their sender has closed the connection, so a held request can arrive late. It calls
// reportClosed when the destination has closed.
func (n *Network) copyFrames(
	ctx context.Context,
	link Link,
	source *bufio.Reader,
	destination net.Conn,
	reportClosed func(),
) {
	queue := make(chan queuedFrame, maxQueuedFrames)
	n.group.Go(func() {
		defer close(queue)
		for {
			frame, err := wire.ReadFrame(source, wire.MaxFrameBytes)
			if err != nil {
				queue <- queuedFrame{arrival: time.Now()}
				return
			}
			queue <- queuedFrame{encoded: wire.AppendFrame(nil, frame, nil), frameType: frame.Type, arrival: time.Now()}
		}
	})
	writer := bufio.NewWriter(destination)
	for frame := range queue {
		link.FrameType, link.FrameBytes = frame.frameType, len(frame.encoded)
		if !n.isUnimpaired(link) {
			_ = writer.Flush()
			n.waitForDelivery(ctx, link, frame.arrival)
		}
		if ctx.Err() != nil {
			continue
		}
		if _, err := writer.Write(frame.encoded); err != nil {
			reportClosed()
		}
		if len(queue) == 0 {
			_ = writer.Flush()
		}
	}
	_ = destination.(interface{ CloseWrite() error }).CloseWrite()
}

func (n *Network) isUnimpaired(link Link) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return !slices.ContainsFunc(n.rules, func(rule *Rule) bool { return rule.Matches(link) })
}
