// Package network simulates TCP between machines. Bytes are delayed, but are neither lost nor
// reordered within a connection unless it is reset.
package network

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/seqkv/seqkv/internal/simulation/process"
	"github.com/seqkv/seqkv/internal/simulation/trace"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	loopbackLatency = 10 * time.Microsecond
	// connectRetryInterval and keepaliveInterval are those of Linux and of package net.
	connectRetryInterval = time.Second
	keepaliveInterval    = 15 * time.Second
	firstEphemeralPort   = 10000
	maxAcceptBacklog     = 4096
)

// Link is one direction of a connection between the machines From and To.
type Link struct {
	From, To string
	// ConnectionID is a random number that both directions share.
	ConnectionID uint64
	// frameTypes has the types of the frames with which the writes of the dialing end began.
	frameTypes *[1 << 8]bool
}

// HasCarried reports whether a write of the dialing end has begun with a frame of frameType.
func (l Link) HasCarried(frameType wire.Type) bool { return l.frameTypes[frameType] }

// GetPeer returns the other machine, or "" unless exactly one end is the machine name.
func (l Link) GetPeer(name string) string {
	switch {
	case l.From == l.To:
		return ""
	case l.From == name:
		return l.To
	case l.To == name:
		return l.From
	}
	return ""
}

// Rule delays the bytes of the links that it matches. Without a Delay it holds them until it is removed.
type Rule struct {
	Matches func(Link) bool
	Delay   time.Duration
}

// Network implements process.Network.
type Network struct {
	// Latency is the mean one-way latency between two machines.
	Latency time.Duration
	// SentBytes counts all writes.
	SentBytes int

	trace     *trace.Trace
	rules     []*Rule
	listeners map[netip.AddrPort]*listener // Also has closed ones, which name the machine of an address.
	conns     []*conn
	isOff     map[string]bool
	lastPort  uint16
}

// New returns a network without faults.
func New(events *trace.Trace) *Network {
	return &Network{
		trace: events, listeners: make(map[netip.AddrPort]*listener), isOff: make(map[string]bool),
		lastPort: firstEphemeralPort,
	}
}

// AddRule applies rule to every link between two different machines until remove is called.
func (n *Network) AddRule(rule Rule) (remove func()) {
	n.rules = append(n.rules, &rule)
	return func() {
		n.rules = slices.DeleteFunc(n.rules, func(other *Rule) bool { return other == &rule })
		for _, c := range n.conns {
			wakeup.Notify(c.readable)
		}
	}
}

// Reset breaks each connection with a direction that matches, and drops its bytes in flight.
func (n *Network) Reset(matches func(Link) bool) {
	for _, c := range n.conns {
		if c.link.From != c.link.To && (matches(c.link) || matches(c.peer.link)) {
			c.reset()
		}
	}
}

// SetPower turns machine off before its process is killed, or on before the next one starts. While
// it is off it sends nothing, so its peers see no connection close.
func (n *Network) SetPower(machine string, isOn bool) {
	wasOff := n.isOff[machine]
	n.isOff[machine] = !isOn
	for _, c := range n.conns {
		if isOn && wasOff && c.link.To == machine {
			time.AfterFunc(rand.N(keepaliveInterval), c.reset)
		}
	}
}

func (n *Network) isHeld(link Link) bool {
	return link.From != link.To &&
		slices.ContainsFunc(n.rules, func(rule *Rule) bool { return rule.Delay == 0 && rule.Matches(link) })
}

func (n *Network) drawLatency(link Link) time.Duration {
	if link.From == link.To {
		return process.DrawLatency(loopbackLatency)
	}
	latency := process.DrawLatency(n.Latency)
	for _, rule := range n.rules {
		if rule.Matches(link) {
			latency += rule.Delay
		}
	}
	return latency
}

func (n *Network) allocateAddress(host netip.Addr) netip.AddrPort {
	n.lastPort = max(n.lastPort+1, firstEphemeralPort)
	return netip.AddrPortFrom(host, n.lastPort)
}

func newError(operation string, errno syscall.Errno) error {
	return &net.OpError{Op: operation, Net: "tcp", Err: os.NewSyscallError(operation, errno)}
}

// sendHandshake waits until one packet of a handshake has crossed link.
func (n *Network) sendHandshake(ctx context.Context, link Link) error {
	for n.isHeld(link) || n.isOff[link.To] || n.isOff[link.From] {
		if !wakeup.Sleep(ctx, connectRetryInterval) {
			break
		}
	}
	if !wakeup.Sleep(ctx, n.drawLatency(link)) {
		return &net.OpError{Op: "dial", Net: "tcp", Err: ctx.Err()}
	}
	return nil
}

// Dial implements process.Network. address must have an IP address as its host.
func (n *Network) Dial(ctx context.Context, _, address string) (net.Conn, error) {
	remote, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	owner := process.GetCurrent()
	n.trace.Record("dial", address, nil)
	outbound := Link{From: owner.Name, ConnectionID: rand.Uint64(), frameTypes: new([1 << 8]bool)}
	if target := n.listeners[remote]; target != nil {
		outbound.To = target.owner.Name
	}
	inbound := outbound
	inbound.From, inbound.To = outbound.To, outbound.From
	for _, link := range []Link{outbound, inbound} {
		if err := n.sendHandshake(ctx, link); err != nil {
			return nil, err
		}
	}
	target := n.listeners[remote]
	if target == nil || target.ctx.Err() != nil || target.owner.Name != outbound.To ||
		len(target.backlog) == maxAcceptBacklog {
		return nil, newError("connect", syscall.ECONNREFUSED)
	}
	client := n.newConn(owner, outbound, n.allocateAddress(remote.Addr()))
	server := n.newConn(target.owner, inbound, remote)
	client.peer, server.peer, client.isDialed = server, client, true
	target.backlog <- server
	return client, nil
}

// Listen implements process.Network. All machines share one address space.
func (n *Network) Listen(_, address string) (net.Listener, error) {
	local, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	if local.Port() == 0 {
		local = n.allocateAddress(local.Addr())
	}
	if previous := n.listeners[local]; previous != nil && previous.ctx.Err() == nil {
		return nil, newError("bind", syscall.EADDRINUSE)
	}
	l := &listener{owner: process.GetCurrent(), address: local, backlog: make(chan *conn, maxAcceptBacklog)}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	l.owner.AddCleanup(l.cancel)
	n.listeners[local] = l
	return l, nil
}

type listener struct {
	owner   *process.Process
	address netip.AddrPort
	backlog chan *conn
	ctx     context.Context
	cancel  context.CancelFunc
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case accepted := <-l.backlog:
		return accepted, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.cancel()
	for len(l.backlog) > 0 {
		_ = (<-l.backlog).Close()
	}
	return nil
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.address) }
