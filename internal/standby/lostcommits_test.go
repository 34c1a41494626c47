package standby

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
)

func TestLostRangesSkipTheBatchesOfForcedRecoveries(t *testing.T) {
	t.Parallel()
	first := &pb.Recovery{Sequence: 10, Version: 100, BaseVersion: 1000}
	second := &pb.Recovery{Sequence: 20, Version: 1100, BaseVersion: 2000, Previous: first}
	for name, test := range map[string]struct {
		recovery          *pb.Recovery
		sequence, version uint64
		expected          []logRange
	}{
		"no recovery":            {nil, 5, 50, []logRange{{5, 50, 30, 2100}}},
		"no lost commit":         {second, 30, 2100, []logRange{}},
		"earlier recovery":       {first, 11, 1000, []logRange{{11, 1000, 30, 2100}}},
		"later recovery":         {first, 5, 50, []logRange{{5, 50, 10, 100}, {11, 1000, 30, 2100}}},
		"successor has more":     {first, 15, 150, []logRange{{11, 1000, 30, 2100}}},
		"two later recoveries":   {second, 5, 50, []logRange{{5, 50, 10, 100}, {11, 1000, 20, 1100}, {21, 2000, 30, 2100}}},
		"between two recoveries": {second, 15, 1050, []logRange{{15, 1050, 20, 1100}, {21, 2000, 30, 2100}}},
	} {
		require.Equal(t, test.expected, listLostRanges(&pb.State{
			Sequence: 30, Version: 2100, Recovery: test.recovery,
			Replication: &pb.Replication{Succession: &pb.Succession{PredecessorSequence: test.sequence, Version: test.version}},
		}), name)
	}
}
