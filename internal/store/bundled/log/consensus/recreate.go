package consensus

import (
	"context"
	"slices"

	"github.com/seqkv/seqkv/internal/txn"
)

// BootstrapAfterLoss is Bootstrap for a group that replaces one whose logs are all lost. Its first term follows lossCount
// recoveries that can have lost entries, and is durable with the snapshot. Only the replica with the lowest of addresses
// can call it, because a request to a peer has no term. It returns once this replica knows a group.
func (l *Log) BootstrapAfterLoss(ctx context.Context, addresses []string, snapshot []byte, lossCount uint64) error {
	if len(addresses) > maxMembers || slices.Min(addresses) != l.config.Address {
		return txn.ErrInvalidArgument.Withf("addresses %q must be at most %d, and the lowest must be %s", addresses, maxMembers, l.config.Address)
	} else if err := checkSnapshotSize(snapshot); err != nil {
		return err
	}
	return l.retryUntilDone(ctx, func(r *replica) error {
		r.requestBootstrapInTerm(addresses, snapshot, lossCount*lossyTermIncrement)
		if r.getGroupID() != 0 {
			return nil
		}
		return r.checkReady()
	})
}
