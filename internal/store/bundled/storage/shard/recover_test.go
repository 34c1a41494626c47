package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
)

func TestReplayNeedsEvidenceThatItIsComplete(t *testing.T) {
	type replays = []*clusterpb.ReplayReport
	full := &clusterpb.ReplayReport{Sequence: 9, RowCount: 5, Digest: new(uint64(1)), PredatesLog: true}
	different := &clusterpb.ReplayReport{Sequence: 9, RowCount: 5, Digest: new(uint64(2)), PredatesLog: true}
	empty := &clusterpb.ReplayReport{Sequence: 9, Digest: new(uint64(0)), PredatesLog: true}
	wiped := &clusterpb.ReplayReport{Sequence: 9, Digest: new(uint64(0))}
	withOutcomes := &clusterpb.ReplayReport{Sequence: 9, Digest: new(uint64(0)), PredatesLog: true, OutcomeCount: 2}
	pinned := &clusterpb.ReplayReport{Sequence: 9}
	later := &clusterpb.ReplayReport{Sequence: 10, RowCount: 5, Digest: new(uint64(1)), PredatesLog: true}
	for name, test := range map[string]struct {
		own      *clusterpb.ReplayReport
		others   replays
		leaving  []string
		expected bool
	}{
		"all have the rows":                 {full, replays{full, full}, nil, true},
		"one member was replaced":           {full, replays{full, empty}, []string{"d"}, true},
		"one member has not replayed":       {full, replays{full}, nil, false},
		"one member has no digest yet":      {full, replays{full, pinned}, nil, false},
		"one member has another snapshot":   {full, replays{full, later}, nil, false},
		"no two agree":                      {full, replays{different, empty}, nil, false},
		"two have dropped the rows":         {empty, replays{empty, full}, nil, false},
		"the shard was empty":               {empty, replays{empty, empty}, nil, true},
		"the last copy was on a lost disk":  {empty, replays{empty, wiped}, nil, false},
		"another member has more outcomes":  {empty, replays{empty, withOutcomes}, nil, false},
		"this member has the most outcomes": {withOutcomes, replays{empty, empty}, nil, true},
		"all disks were lost":               {wiped, replays{wiped, wiped}, nil, false},
		"the last copy is on a lost store":  {empty, replays{empty, empty}, []string{"d"}, false},
	} {
		placement := &clusterpb.Placement{Members: []string{"a", "b", "c"}, Leaving: test.leaving}
		require.Equal(t, test.expected, isAgreed(test.own, test.others, placement, test.own.RowCount > 0), name)
	}
}
