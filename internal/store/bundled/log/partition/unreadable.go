package partition

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus"
	"github.com/seqkv/seqkv/internal/store/bundled/log/wal"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
)

// tryOpenReplica is openReplica, but leaves a log with an unreadable file to the next call. The next read may succeed,
// so the file is set aside as damaged only after Config.DemotionDelay, and while the group works without this replica.
func (s *Set) tryOpenReplica(ctx context.Context, partition uint32, layout *clusterpb.Topology) error {
	err := s.openReplica(ctx, partition, layout)
	unreadable, isUnreadable := errors.AsType[*wal.UnreadableError](err)
	switch since := &s.unreadableSince[partition]; {
	case !isUnreadable:
		since.Store(nil)
		return err
	case since.CompareAndSwap(nil, new(time.Now())):
		slog.Warn("cannot read a log and will retry", "partition", partition, "error", err)
	case time.Since(*since.Load()) >= s.config.DemotionDelay && s.hasCurrentLeader(partition):
		slog.Warn("setting an unreadable log file aside until the replica has recovered", "error", err)
		return unreadable.QuarantineFile(s.config.Directory.FS)
	}
	return nil
}

func (s *Set) hasCurrentLeader(partition uint32) bool {
	for _, report := range s.config.Cluster.GetView().Reports {
		if replica := topology.FindReplicaReport(report, partition); replica.GetIsCurrent() &&
			replica.Role == string(consensus.RoleLeader) {
			return true
		}
	}
	return false
}

// DescribeUnreadableLog returns "" unless a log that layout assigns to this process has an unreadable file.
func (s *Set) DescribeUnreadableLog(layout *clusterpb.Topology) string {
	for index, group := range layout.GetPartitions() {
		if s.unreadableSince[index].Load() != nil && topology.IsHolder(group.Placement, s.name) {
			return fmt.Sprintf("the log of partition %d has a file that cannot be read", index)
		}
	}
	return ""
}
