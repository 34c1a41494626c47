package upgrade

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wire"
)

func TestNodeThatOneListOmitsBlocksFinalization(t *testing.T) {
	expected := []string{"1 nodes"}
	results := [][]string{nil, expected, nil, {"2 nodes"}, expected, expected}
	blockers, err := listUntilStable(t.Context(), func() (result []string, _ error) {
		result, results = results[0], results[1:]
		return result, nil
	})
	require.NoError(t, err)
	require.Equal(t, expected, blockers)

	ctx, cancel := context.WithCancel(t.Context())
	_, err = listUntilStable(ctx, func() ([]string, error) {
		cancel()
		return nil, nil
	})
	require.ErrorIs(t, err, context.Canceled)
}

func TestFinalizationWaitsForStatusOfRestartedStore(t *testing.T) {
	for name, test := range map[string]struct {
		// The status has storeVersion until statusDelay has passed, and then wire.MaxVersion.
		storeVersion, clusterVersion uint32
		statusDelay, expectedWait    time.Duration
		expectedBlockerCount         int
	}{
		"current status":    {0, wire.MinVersion, 0, 0, 0},
		"stale version":     {wire.MinVersion, wire.MinVersion, time.Second, time.Second, 0},
		"not yet connected": {0, wire.MinVersion, time.Second, time.Second, 0},
		"older binary":      {wire.MinVersion, wire.MinVersion, time.Hour, timing.LinkTimeout, 1},
		"stopped store":     {0, wire.MinVersion, time.Hour, timing.LinkTimeout, 1},
		"already finalized": {0, wire.MaxVersion, time.Hour, 0, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				start := time.Now()
				status, err := waitForUpgradedStores(t.Context(), func(context.Context) (*pb.StoreStatus, error) {
					member := &pb.Member{Name: "store-4", MaxVersion: wire.MaxVersion}
					if time.Since(start) < test.statusDelay {
						member.MaxVersion = test.storeVersion
					}
					state := &pb.State{ClusterVersion: test.clusterVersion}
					return &pb.StoreStatus{State: state, Members: []*pb.Member{member}}, nil
				})
				require.NoError(t, err)
				require.Len(t, listStoreBlockers(status), test.expectedBlockerCount)
				require.Equal(t, test.expectedWait, time.Since(start))
			})
		})
	}
}
