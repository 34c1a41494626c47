package resolver

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// The requests of a round share a link, so all of them time out if their results exceed maxRoundBytes.
func TestLargePreviousValuesAreReadUpToTheLimitOverASlowLink(t *testing.T) {
	t.Parallel()
	const keyCount, maxRoundBytes = 80, 2 << 20
	previous, write, value := &PreviousValues{}, &pb.Batch{}, make([]byte, txn.MaxValueBytes)
	for index := range keyCount {
		previous.unreadKeys = append(previous.unreadKeys, fmt.Append(nil, index))
	}
	roundCount := 0
	for requests := previous.PlanReads(write); requests != nil; requests = previous.PlanReads(write) {
		roundCount++
		require.Less(t, roundCount, keyCount, "reads make no progress")
		roundBytes := 0
		for _, request := range requests {
			roundBytes += len(request.Keys) * len(value)
		}
		var results []*pb.ReadResult
		for _, request := range requests {
			result := &pb.ReadResult{}
			if request.MaxBytes > 0 && len(request.Keys)*len(value) > int(request.MaxBytes) {
				result = store.NewFailedResult(store.ErrLargeResult)
			} else if roundBytes > maxRoundBytes {
				result = store.NewFailedResult(txn.ErrDeadlineExceeded)
			} else {
				for range request.Keys {
					result.Values = store.AppendValue(result.Values, 1, value)
				}
			}
			results = append(results, result)
		}
		if err := previous.SupplyReads(results); err != nil {
			require.ErrorIs(t, err, txn.ErrDeadlineExceeded)
		}
	}
	const expectedCount = maxPreviousBytes/txn.MaxValueBytes - 1
	require.Equal(t, expectedCount, len(write.PreviousValues)/len(value))
	require.Equal(t, keyCount-expectedCount, previous.OmittedCount)
}
