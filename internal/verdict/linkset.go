package verdict

import (
	"context"
	"log/slog"
	"slices"
	"sync"

	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wire"
)

var unreachableLog = rate.Sometimes{Interval: timing.LogInterval}

// LinkSet keeps a verdict link to each of a changing set of store processes.
type LinkSet struct {
	// runLink returns nil after an established link has closed.
	runLink func(ctx context.Context, address string) error
	tasks   sync.WaitGroup

	mutex sync.Mutex
	// stops has one function per address. It is nil after Close.
	stops map[string]context.CancelFunc
}

func newLinkSet(runLink func(ctx context.Context, address string) error) *LinkSet {
	return &LinkSet{runLink: runLink, stops: make(map[string]context.CancelFunc)}
}

// SetAddresses opens and closes links without blocking. It ignores empty addresses.
func (s *LinkSet) SetAddresses(addresses []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for address, stop := range s.stops {
		if !slices.Contains(addresses, address) {
			stop()
			delete(s.stops, address)
		}
	}
	for _, address := range addresses {
		if address != "" && s.stops != nil && s.stops[address] == nil {
			var ctx context.Context
			ctx, s.stops[address] = context.WithCancel(context.Background())
			s.tasks.Go(func() { s.maintainLink(ctx, address) })
		}
	}
}

// Close closes the links and waits for their goroutines. Later calls of SetAddresses have no effect.
func (s *LinkSet) Close() {
	s.mutex.Lock()
	for _, stop := range s.stops {
		stop()
	}
	s.stops = nil
	s.mutex.Unlock()
	s.tasks.Wait()
}

// maintainLink repeats runLink until ctx ends. It logs a failure that persists, with a rate limit.
func (s *LinkSet) maintainLink(ctx context.Context, address string) {
	var redialer wire.Redialer
	redialer.Run(ctx, func() bool {
		err := s.runLink(ctx, address)
		if err != nil && redialer.IsFailing() && ctx.Err() == nil {
			unreachableLog.Do(func() {
				slog.Warn("cannot open the verdict link to a store", "address", address, "error", err)
			})
		}
		return err == nil
	})
}

// dialMember refuses an empty store: only the handshake compares cluster IDs, and it may join any cluster later.
func dialMember(ctx context.Context, endpoint *wire.Endpoint, address, service string) (*wire.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, timing.LinkTimeout)
	defer cancel()
	conn, err := endpoint.Dial(ctx, address, service)
	if err == nil && conn.Peer.ClusterId == "" {
		conn.Close()
		return nil, store.NewNotJoinedError(conn.Peer.Name)
	}
	return conn, err
}
