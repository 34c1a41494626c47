package bundled

import (
	"context"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/relay/router"
	"github.com/seqkv/seqkv/internal/txn"
)

// maxWarnings limits the warnings of a status.
const maxWarnings = 16

// GetStatus implements store.Backend. It answers from the latest reports.
func (b *Backend) GetStatus(ctx context.Context) *pb.StoreStatus {
	view, decision := b.cluster.FetchExactView(ctx), b.enqueuer.GetAdmission()
	status := &pb.StoreStatus{
		Backend: "bundled", ClusterId: view.Topology.GetClusterId(), Leader: view.GetLeader(0).Name,
		State: b.cluster.GetState(), QueueDepth: decision.QueueDepth,
	}
	if view.Topology == nil {
		status.Members = []*pb.Member{view.DescribeMember(b.name, b.config.Address)}
		return status
	}
	if local := b.replicas.GetReplica(0); local != nil && local.IsCurrent() {
		if status.State, _ = local.GetState(); len(view.Leaders) == 1 {
			status.QueueDepth, _ = local.MeasureQueue(store.GetCursor(status.State, 0))
		}
	}
	for _, process := range view.Topology.Processes {
		status.Members = append(status.Members, view.DescribeMember(process.Name, process.Address))
	}
	if remedy := view.GetAvailability().DescribeRemedy(); remedy != "" {
		status.Warnings = append(status.Warnings, remedy)
	}
	if decision.TransactionRefusal != nil {
		status.Warnings = append(status.Warnings, "refusing transactions: "+decision.TransactionRefusal.Error())
	}
	if store.IsBulkLoadOpen(status.State.GetBulkLoad()) {
		status.Warnings = append(status.Warnings, "a bulk load has not ended, so writes to its range are refused and no "+
			"shard is balanced; if it was interrupted, repeat its command or run 'seqkv cluster abandon-load'")
	}
	status.Warnings = append(status.Warnings, b.clock.GetWarnings(b.name)...)
	status.Warnings = append(status.Warnings, view.GetWarnings()...)
	status.Warnings = status.Warnings[:min(len(status.Warnings), maxWarnings)]
	return status
}

// IsAvoided reports whether nodes should prefer another process. Unlike CheckReady, it does not
// depend on peers, during whose absence this process is the one to use.
func (b *Backend) IsAvoided() bool {
	local := b.cluster.GetView().Local
	return !membership.IsReady(local) || local.Lag > router.MaxReadLag.Microseconds()
}

// IsLeaseAvoided reports whether the sequencer should run in another process.
func (b *Backend) IsLeaseAvoided() bool { return b.cluster.IsLeaseAvoided() }

// CheckReady implements store.Backend.
func (b *Backend) CheckReady() error {
	if err := b.checkServing(); err != nil {
		return err
	}
	return b.cluster.GetView().GetAvailability().CheckAnyStop()
}

// checkServing returns nil if this process is current and has loaded its cache.
func (b *Backend) checkServing() error {
	if b.ctx.Err() != nil {
		return txn.AsError(context.Cause(b.ctx))
	}
	if local := b.cluster.GetView().Local; !membership.IsReady(local) {
		return txn.ErrUnavailable.Withf("%s", local.Health)
	}
	return nil
}
