package standby

import (
	"context"
	"slices"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
)

// copyRecordings gives standby the recorded ranges of primary, so that its first batch as the primary has previous values.
func copyRecordings(ctx context.Context, standby Cluster, primary *pb.State) error {
	// An update leaves its own range in the list, so a cluster with an empty one has never recorded.
	if len(primary.RecordedRanges) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timing.CallTimeout)
	defer cancel()
	state, err := standby.FetchState(ctx)
	if err != nil {
		return err
	}
	now := standby.log.Now()
	// getExpireTime returns now for a range that is absent or has expired.
	getExpireTime := func(state *pb.State, recorded *pb.RecordedRange) int64 {
		index := slices.IndexFunc(state.RecordedRanges, func(other *pb.RecordedRange) bool { return store.IsSameRecording(other, recorded) })
		if index < 0 {
			return now
		}
		return max(state.RecordedRanges[index].ExpireTime, now)
	}
	// The standby's own ranges come first, so that those which have ended make room.
	for _, recorded := range slices.Concat(state.RecordedRanges, primary.RecordedRanges) {
		request := recorded.CloneVT()
		if request.RequestTime, request.ExpireTime = now, getExpireTime(primary, recorded); request.ExpireTime != getExpireTime(state, recorded) {
			if state, err = standby.log.Update(ctx, &pb.Update{Kind: pb.Update_KIND_RECORD, RecordedRange: request}); err != nil {
				return err
			}
		}
	}
	return nil
}
