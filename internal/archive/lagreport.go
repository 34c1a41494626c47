package archive

import (
	"context"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/client"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

// RunLagReports records the progress of a in the state of cluster, for its status, until ctx ends.
func (a *Archiver) RunLagReports(ctx context.Context, cluster *client.Client) {
	log := cluster.OpenLog()
	defer log.Close()
	failureLog := rate.Sometimes{Interval: timing.Cooldown}
	for wakeup.Sleep(ctx, segmentInterval) {
		coveredTime := a.coveredTime.Load()
		if coveredTime == nil || cluster.GetView().GetState().GetClusterVersion() < wire.ClusterVersion7 {
			continue
		}
		progress := &pb.ArchiveProgress{
			CoveredTime: cluster.Now() - time.Since(*coveredTime).Microseconds(), HasBase: a.checkRestorable() == nil,
		}
		updateContext, cancel := context.WithTimeout(ctx, timing.CallTimeout)
		_, err := log.Update(updateContext, &pb.Update{Kind: pb.Update_KIND_ARCHIVE_PROGRESS, Archive: progress})
		if cancel(); err != nil && ctx.Err() == nil {
			failureLog.Do(func() { slog.Warn("cannot report the lag of the archive to the cluster", "error", err) })
		}
	}
}
