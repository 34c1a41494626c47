package wire

import (
	"context"
	"errors"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

// Confirmed is the newest part of its cluster's history that a process has received. From it, a gateway that has
// restarted learns of commits that PostgreSQL has lost. It is safe for concurrent use.
type Confirmed struct {
	record  atomic.Pointer[pb.ConfirmedRecord]
	version atomic.Uint64
}

// ObserveRecord keeps record, which may be nil, if it has the highest position so far.
func (c *Confirmed) ObserveRecord(record *pb.ConfirmedRecord) {
	for known := c.record.Load(); known.GetPosition() < record.GetPosition(); known = c.record.Load() {
		c.record.CompareAndSwap(known, record)
	}
}

// ObserveVersion keeps version if it is the highest so far.
func (c *Confirmed) ObserveVersion(version uint64) {
	for known := c.version.Load(); known < version; known = c.version.Load() {
		c.version.CompareAndSwap(known, version)
	}
}

// FindClient refuses the handshakes on listener until ctx ends, and then returns nil. It returns early with the
// handshake of a client of service for which matches is true. It leaves listener open.
func (e *Endpoint) FindClient(
	ctx context.Context, listener *net.TCPListener, service string, matches func(*pb.Hello) bool,
) *pb.Hello {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var member atomic.Pointer[pb.Hello]
	temporary := &Endpoint{Name: e.Name, ServerTLS: e.ServerTLS, CheckHello: func(peer *pb.Hello) error {
		if peer.Service == service && matches(peer) {
			member.Store(peer)
			cancel()
		}
		return txn.ErrUnavailable.Withf("store %q has not found the data of a cluster", e.Name)
	}}
	temporary.nodeServices.Store(service, true)
	temporary.Serve(ctx, reusableListener{listener})
	_ = listener.SetDeadline(time.Time{})
	return member.Load()
}

// reusableListener implements Close by a deadline, which its owner can reset.
type reusableListener struct{ *net.TCPListener }

func (l reusableListener) Close() error { return l.SetDeadline(time.Now()) }

func (l reusableListener) Accept() (net.Conn, error) {
	conn, err := l.TCPListener.Accept()
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return nil, net.ErrClosed
	}
	return conn, err
}
