package admin

import (
	"context"
	"errors"
	"slices"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/partition"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// Spread places the range of the bulk load that is beginning, and returns the version of that topology. The moves
// continue afterwards.
func (o *Operator) Spread(ctx context.Context, request *clusterpb.SpreadRequest) (uint64, error) {
	var result clusterpb.Topology
	err := o.call(ctx, changeTimeout, transport.TypeSpread, request, &result)
	return result.Version, err
}

// ServeSpread answers Operator.Spread. It blocks for up to changeTimeout.
func (c *Controller) ServeSpread(ctx context.Context, conn *wire.Conn, frame wire.Frame) error {
	var request clusterpb.SpreadRequest
	if err := conn.Parse(frame, &request); err != nil {
		return err
	}
	if err := conn.AuthorizeAction("bulk load", "byte_count", request.ByteCount); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	planner := requestPlanner{cluster: c.config.Cluster, isAwaited: isReportLate}
	layout, next, err := planner.planTopology(ctx, func(next *clusterpb.Topology, view *membership.View, presumedNames []string) error {
		switch load := c.config.Cluster.GetState().GetBulkLoad(); load.GetRequestedPhase() {
		case pb.BulkLoad_PHASE_STAGING:
			// Another process of the load has placed it.
			return nil
		case pb.BulkLoad_PHASE_RESERVED:
			return topology.PlanSpread(next, load.Number, &request, c.config.MinShardBytes, func(name string) bool {
				return view.GetAvailability().CanTakeOver(name) || slices.Contains(presumedNames, name)
			})
		default:
			return txn.ErrUnavailable.Withf("the store knows of no bulk load that is beginning")
		}
	})
	if err != nil {
		return err
	}
	if len(next.Shards) > len(layout.Shards) {
		if err := c.commitTopology(ctx, next); errors.Is(err, partition.ErrTopologyChanged) {
			return txn.ErrUnavailable.Withf("%v", err)
		} else if err != nil {
			return err
		}
	}
	conn.Reply(frame, &clusterpb.Topology{Version: next.Version}, nil)
	return nil
}
