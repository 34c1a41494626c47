package shard

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// importSource is a peer with a current copy, which may lack loss.
type importSource struct {
	address string
	extents topology.ExtentSet
	loss    *clusterpb.Loss
	// isSlow is Report.HasSlowTables, or that the peer is cut off from the commit log.
	isSlow bool
}

// findSources returns the peers with a current copy of extent, in random order, but the slow ones last.
func (c *Config) findSources(extent *clusterpb.Extent) (sources []importSource) {
	view := c.Cluster.GetView()
	for name, report := range view.Reports {
		if name != c.Name && report.Lag != membership.LagReplaying &&
			topology.FindExtent(report.Extents, extent) != nil {
			sources = append(sources, importSource{
				address: view.Peers[name].Address, extents: report.Extents, loss: report.Loss,
				isSlow: report.HasSlowTables || view.GetAvailability().IsCutFromLog(name),
			})
		}
	}
	rand.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
	membership.MoveToEnd(sources, func(source importSource) bool { return source.isSlow })
	return sources
}

// watchSource returns a child of ctx that ends once address is no longer a source of extent, or becomes slow. The
// stream of a machine or a disk that has failed would otherwise hold up the import, and all that wait behind it, for
// timing.TransferTimeout.
func (c *Config) watchSource(
	ctx context.Context, extent *clusterpb.Extent, address string,
) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	// A source that is already slow was chosen for lack of another.
	wasSlow := slices.ContainsFunc(c.findSources(extent), func(source importSource) bool {
		return source.address == address && source.isSlow
	})
	isUsable := func(source importSource) bool { return source.address == address && (wasSlow || !source.isSlow) }
	go func() {
		for wakeup.Sleep(ctx, membership.TickInterval) {
			for _, p := range c.Cluster.GetView().Peers {
				if p.Address == address {
					// The digests do not show a fault between these two processes, but a link in use does.
					p.GetLink(membership.LinkRead)
				}
			}
			if !slices.ContainsFunc(c.findSources(extent), isUsable) {
				cancel()
			}
		}
	}()
	return ctx, cancel
}

// selectPart returns a source and the leading part of keyRange that it has. If every source has lost
// the start of keyRange, it returns no address and the leading part that all of them have lost.
func selectPart(
	sources []importSource,
	keyRange txn.Range,
	getLost func(*clusterpb.Loss) []*clusterpb.KeyRange,
) (address string, part txn.Range) {
	part = keyRange
	for _, source := range sources {
		switch lost := rangeSet(getLost(source.loss)).findOverlap(keyRange); {
		case lost == nil:
			return source.address, keyRange
		case bytes.Compare(lost.Start, keyRange.Start) > 0:
			return source.address, txn.Range{Start: keyRange.Start, End: lost.Start}
		case compareEnds(lost.End, part.End) < 0:
			part.End = lost.End
		}
	}
	return "", part
}
