package relay

import (
	"context"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

// raiseClusterVersion returns once the cluster has at least version wire.MinVersion, or ctx has ended. This release
// opens the data of every earlier version, but writes the formats of wire.MinVersion, so older processes must be refused.
func (s *Server) raiseClusterVersion(ctx context.Context) {
	for wakeup.Sleep(ctx, timing.HeartbeatInterval) {
		view := s.view.Load()
		if view.GetState().GetClusterVersion() >= wire.MinVersion {
			return
		}
		if view != nil {
			attemptContext, cancel := context.WithTimeout(ctx, timing.AttemptTimeout)
			_, _ = s.store.Update(attemptContext,
				&pb.Update{Kind: pb.Update_KIND_FINALIZE, ClusterVersion: wire.MinVersion})
			cancel()
		}
	}
}
