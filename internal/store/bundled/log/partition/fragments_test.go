package partition

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus"
	"github.com/seqkv/seqkv/internal/store/clustertime"
)

// applyToNewReplica applies entries, from log index 1, to a replica that takes every truncation point.
func applyToNewReplica(t *testing.T, entries ...consensus.Entry) (r *Replica, pointIndexes []uint64) {
	r = &Replica{
		config: &Config{Clock: &clustertime.Clock{}}, state: &pb.State{}, truncationPoints: []truncationPoint{{}},
	}
	for index := range entries {
		entries[index].Index = uint64(index + 1)
	}
	require.NoError(t, r.Apply(entries))
	for _, point := range r.truncationPoints[1:] {
		pointIndexes = append(pointIndexes, point.logIndex)
	}
	return r, pointIndexes
}

func TestLogIsNotTruncatedWithinASeries(t *testing.T) {
	samples := newSampleRecords(t)
	inTerm2 := func(name string) consensus.Entry { return consensus.Entry{Term: 2, Data: samples[name]} }
	r, actual := applyToNewReplica(t, inTerm2("entries"), inTerm2("fragment"), inTerm2("entries"), inTerm2("fragment"),
		inTerm2("assembly"), inTerm2("fragment"))
	require.Equal(t, []uint64{1, 5}, actual)
	require.Equal(t, uint64(5), r.entries.end)
}

// The leader of term 2 lost its leadership, and perhaps fragments, and then led term 4.
func TestSeriesEndsWithItsTerm(t *testing.T) {
	samples := newSampleRecords(t)
	r, actual := applyToNewReplica(t, consensus.Entry{Term: 2, Data: samples["fragment"]}, consensus.Entry{Term: 4},
		consensus.Entry{Term: 4, Data: samples["fragment"]}, consensus.Entry{Term: 4, Data: samples["assembly"]})
	require.Equal(t, []uint64{2, 3, 4}, actual)
	require.Zero(t, r.entries.end)
}
