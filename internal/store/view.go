package store

import (
	"slices"

	"github.com/seqkv/seqkv/internal/pb"
)

// IsEquivalentView reports whether a node would act on the two views in the same way. Renewals
// and batches make no difference.
func IsEquivalentView(left, right *pb.View) bool {
	leftState, rightState := left.GetState(), right.GetState()
	return leftState.GetEpoch() == rightState.GetEpoch() &&
		leftState.GetHolder().GetCandidate().GetOrigin() == rightState.GetHolder().GetCandidate().GetOrigin() &&
		leftState.GetStandby().GetCandidate().GetOrigin() == rightState.GetStandby().GetCandidate().GetOrigin() &&
		leftState.GetClusterVersion() == rightState.GetClusterVersion() &&
		leftState.GetRestoring() == rightState.GetRestoring() &&
		GetRoleGeneration(leftState) == GetRoleGeneration(rightState) &&
		left.GetIsSharded() == right.GetIsSharded() &&
		slices.Equal(left.GetStoreAddresses(), right.GetStoreAddresses()) &&
		slices.Equal(left.GetLogAddresses(), right.GetLogAddresses()) &&
		slices.Equal(left.GetLeaderAddresses(), right.GetLeaderAddresses())
}

// ListAddresses returns the address of each store process of view once, in ascending order.
func ListAddresses(view *pb.View) []string {
	addresses := slices.Concat(view.GetStoreAddresses(), view.GetLogAddresses())
	slices.Sort(addresses)
	return slices.Compact(addresses)
}
