package partition

import (
	"context"

	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// emptyLogTimeout and forcedRecoveryTimeout together are below the timeout of the operator's request.
const emptyLogTimeout = 4 * timing.AttemptTimeout

// CheckSurvivingLog refuses a forced recovery if the local replica of the commit log and all its running peers are empty.
// The group must not be created again: the directories of the lost one could return and continue their history beside
// the new one. See journal/bugs/recovery-without-any-log.md.
func (s *Set) CheckSurvivingLog(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, emptyLogTimeout)
	defer cancel()
	for {
		local, view := s.GetReplica(0), s.config.Cluster.GetView()
		if local == nil || view.Topology == nil || local.Log.GetStatus().Role != consensus.RoleUninitialized {
			return nil
		}
		remedy := view.GetAvailability().DescribeEmptyLog()
		if remedy == "" {
			return nil
		}
		// The report of a store that has just started may still show a log.
		if !wakeup.Sleep(ctx, timing.MaxRetryDelay) {
			return txn.ErrUnavailable.Withf("this store has not forced the recovery: %s", remedy)
		}
	}
}
