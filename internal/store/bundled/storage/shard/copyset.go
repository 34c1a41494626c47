package shard

import (
	"slices"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
)

// copySet is an immutable description of what the engine contains.
type copySet struct {
	// served are the complete copies.
	served topology.ExtentSet
	// applied are the extents whose writes are applied: served, and those being copied or dropped.
	applied          topology.ExtentSet
	servesEverything bool
	// fromVersion is the highest FromVersion in served.
	fromVersion uint64
}

func newCopySet(served topology.ExtentSet, unserved ...*clusterpb.Extent) *copySet {
	c := &copySet{served: served, applied: served.Merge(unserved...), servesEverything: served.IsEverything()}
	for _, extent := range served {
		c.fromVersion = max(c.fromVersion, extent.FromVersion)
	}
	return c
}

// getDurableExtents returns the served extents that a crash would not lose.
func (c *copySet) getDurableExtents(durableSequence uint64) []*clusterpb.Extent {
	return slices.DeleteFunc(
		slices.Clone(c.served),
		func(extent *clusterpb.Extent) bool { return extent.FromSequence > durableSequence },
	)
}

// hasKept reports whether c has the same copies of extents as earlier, which must have had them.
func (c *copySet) hasKept(earlier *copySet, extents topology.ExtentSet) bool {
	return c == earlier || !slices.ContainsFunc(extents, func(extent *clusterpb.Extent) bool {
		kept := topology.FindExtent(c.served, extent)
		return kept == nil || kept.FromSequence != topology.FindExtent(earlier.served, extent).FromSequence
	})
}

// checkServes returns nil if c has all that request reads, at the snapshot that it names.
func (c *copySet) checkServes(request *pb.ReadRequest) error {
	switch {
	case c.canServe(request, request.Version):
		return nil
	case c.canServe(request, nil):
		// As after a restart, other copies may still have the snapshot.
		return txn.ErrSnapshotExpired.Withf("the copy of the shard begins after version %d", request.GetVersion())
	}
	return errNotHeld
}

// canServe reports whether c has all that request reads, at version or else at the latest snapshot.
func (c *copySet) canServe(request *pb.ReadRequest, version *uint64) bool {
	if c.servesEverything {
		return version == nil || *version >= c.fromVersion
	}
	isReadable := func(extent *clusterpb.Extent) bool {
		return extent != nil && (version == nil || *version >= extent.FromVersion)
	}
	for _, key := range request.Keys {
		if !isReadable(c.served.FindKey(key)) {
			return false
		}
	}
	for _, id := range request.OutcomeIds {
		if !c.served.ContainsID(id) {
			return false
		}
	}
	if scan := request.Scan; scan != nil {
		return isReadable(c.served.FindRange(txn.Range{Start: scan.Start, End: scan.End}))
	}
	if scan := request.ExpiryScan; scan != nil {
		return isReadable(c.served.FindRange(txn.Range{Start: scan.KeyStart, End: scan.KeyEnd}))
	}
	return true
}
