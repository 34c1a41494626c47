package erase

import (
	"context"
	"fmt"

	"github.com/seqkv/seqkv/internal/standby"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// checkStandbyHas returns nil unless the standby of the cluster still needs the log through sequence.
func (p *purge) checkStandbyHas(sequence uint64) error {
	if appliedSequence, hasStandby := store.FindPeerSequence(p.state); hasStandby && appliedSequence < sequence {
		return fmt.Errorf("the standby cluster %q is at batch %d, and must reach batch %d", p.state.Replication.Peer.ClusterId,
			appliedSequence, sequence)
	}
	return nil
}

// purgeOtherCluster runs p, which has completed, on the other cluster of its pair. It returns the number of its stores,
// which is zero if there is none.
func (p *purge) purgeOtherCluster(ctx context.Context) (storeCount int, err error) {
	peer := p.state.GetReplication().GetPeer()
	if unfenced := store.ListUnfenced(p.state.GetReplication()); len(unfenced) > 0 {
		return 0, txn.ErrUnavailable.Withf("the former primary %q has not been deposed since the promotion, and may have the "+
			"values; destroy its disks, and run 'seqkv standby remove --cluster-id %[1]s'", unfenced[0].Predecessor.ClusterId)
	} else if peer == nil {
		return 0, nil
	}
	defer func() {
		if err != nil {
			err = fmt.Errorf("standby cluster %q: %w", peer.ClusterId, err)
		}
	}()
	connection, err := standby.Connect(ctx, p.stores.GetEndpoint(), peer.ClusterId, peer.Addresses)
	if err != nil {
		return 0, err
	}
	defer connection.Client.Close()
	other := &purge{stores: connection.Client, config: p.config, clusterID: peer.ClusterId, erasure: p.erasure, targets: p.targets}
	waitContext, cancel := context.WithTimeout(ctx, p.config.Timeout)
	defer cancel()
	for {
		state, err := connection.FetchState(waitContext)
		if err != nil {
			return 0, err
		} else if state.Version >= p.erasure.Version {
			other.erasure = store.Erasure{Ranges: p.erasure.Ranges, Version: p.erasure.Version, Sequence: state.Sequence}
			return other.run(ctx)
		} else if !wakeup.Sleep(waitContext, timing.MaintenanceInterval) {
			return 0, txn.ErrUnavailable.Withf("it is at version %d, and has not applied the delete", state.Version)
		}
	}
}
