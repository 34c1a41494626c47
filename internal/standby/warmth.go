package standby

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/admin"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

// The feed caches only the rows that change. So each store of a standby repeatedly asks the primary which ranges of its
// shards are in memory there, and loads those from its own disk. No row crosses the link, and a failure costs only misses.

const (
	// warmingInterval separates two passes.
	warmingInterval = 15 * time.Second
	// warmingPageInterval is the least time per page, which takes the primary about a millisecond.
	warmingPageInterval = 50 * time.Millisecond
)

// rowCache is the storage of a store process.
type rowCache interface {
	// ListServedRanges returns the keys of its complete copies.
	ListServedRanges() txn.RangeSet
	// RefreshCachePage loads the uncached ranges of a page of another store's cache list.
	RefreshCachePage(ctx context.Context, page []byte) error
}

// warmCache runs until ctx ends. The first pass follows the copy at once.
func (a *Agent) warmCache(ctx context.Context, cache rowCache) {
	for delay := timing.PersistentRetryDelay; wakeup.Sleep(ctx, delay); {
		state, served := a.view.Load().State, cache.ListServedRanges()
		if delay = timing.PersistentRetryDelay; !store.HasPromotableRows(state) || len(served) == 0 {
			continue
		}
		peer := state.Replication.GetPeer()
		if err := loadCachedRanges(ctx, newPeerEndpoint(a.config.Endpoint, peer.GetClusterId()), peer.GetAddresses(), served, cache); err != nil {
			slog.Debug("cannot load what the primary has cached", "error", err)
		}
		delay = warmingInterval
	}
}

// loadCachedRanges makes one pass over served. It continues with the other shards of the primary after an error.
func loadCachedRanges(ctx context.Context, endpoint *wire.Endpoint, addresses []string, served txn.RangeSet, cache rowCache) error {
	description, lastErr := admin.NewOperator(endpoint, addresses).Describe(ctx)
	if lastErr != nil {
		return lastErr
	} else if description.Topology == nil {
		return membership.ErrNotInitialized
	}
	for _, shard := range description.Topology.Shards {
		members := shard.Placement.Members
		for _, keyRange := range served.Intersect(txn.RangeSet{topology.GetRange(shard.Extent)}) {
			address := topology.FindProcess(description.Topology, members[rand.N(len(members))]).GetAddress()
			if err := loadCachePages(ctx, endpoint, address, keyRange, cache); err != nil {
				lastErr = err
			}
		}
	}
	return lastErr
}

func loadCachePages(ctx context.Context, endpoint *wire.Endpoint, address string, keyRange txn.Range, cache rowCache) error {
	conn, err := transport.Dial(ctx, endpoint, address, timing.LinkTimeout)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Close)()
	for remaining := (&clusterpb.KeyRange{Start: keyRange.Start, End: keyRange.End}); ; {
		start, page := time.Now(), &clusterpb.CachePage{}
		conn.Send(wire.Frame{Type: transport.TypeCachePage}, remaining)
		if err := transport.ReceiveReply(conn, page, timing.RequestTimeout); err != nil {
			return err
		} else if err := cache.RefreshCachePage(ctx, page.Ranges); err != nil || len(page.NextStart) == 0 {
			return err
		}
		remaining.Start = page.NextStart
		wakeup.Sleep(ctx, warmingPageInterval-time.Since(start))
	}
}
