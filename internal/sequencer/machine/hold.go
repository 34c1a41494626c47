package machine

import (
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
)

// Holder is an Environment that can send verdicts ahead, to relays that hold them until their batch is committed.
type Holder interface {
	// HoldVerdicts precedes the Commit of batch, which it may modify. state is of the same history. It must not retain
	// verdicts. Unless release is nil, it replaces the Publish of verdicts.
	HoldVerdicts(state *pb.State, batch *pb.Batch, verdicts []store.Verdict) (release func())
}

// holdVerdicts returns the function that publishes verdicts once write is committed.
func (m *Machine) holdVerdicts(write *pb.Batch, verdicts []store.Verdict) (release func()) {
	if holder, ok := m.environment.(Holder); ok {
		release = holder.HoldVerdicts(m.acquiredState, write, verdicts)
	}
	if release == nil {
		return func() { m.publish(verdicts) }
	}
	return release
}
