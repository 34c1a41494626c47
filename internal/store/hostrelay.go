package store

import (
	"errors"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// ErrGatewaysAreRelays is the permanent result of CheckHostRelays on PostgreSQL.
var ErrGatewaysAreRelays = errors.New("the cluster uses PostgreSQL, whose gateways are its relays")

// CheckHostRelays returns the reason why the cluster of view has relays only in its store processes, or nil.
func CheckHostRelays(view *pb.View) error {
	if len(view.GetLogAddresses()) == 0 {
		return ErrGatewaysAreRelays
	}
	if version := view.GetState().GetClusterVersion(); version < wire.ClusterVersion6 {
		return txn.ErrUnavailable.Withf("a relay needs cluster version %d, and the cluster has version %d; "+
			"run 'seqkv upgrade finalize'", wire.ClusterVersion6, version)
	}
	return nil
}
