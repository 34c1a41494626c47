package partition

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/codec"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
)

// newStoppedView has one shard on "a" and "b", and one on "c" and "d". The stores in sequences are running, and each
// batch has ten versions.
func newStoppedView(sequences map[string]uint64) *membership.View {
	view := &membership.View{Reports: map[string]*clusterpb.Report{}, Topology: &clusterpb.Topology{
		Shards: []*clusterpb.Shard{
			{
				Extent:    &clusterpb.Extent{End: []byte("m"), SlotEnd: 1},
				Placement: &clusterpb.Placement{Members: []string{"a", "b"}},
			},
			{
				Extent:    &clusterpb.Extent{Start: []byte("m"), SlotStart: 1, SlotEnd: 2},
				Placement: &clusterpb.Placement{Members: []string{"c", "d"}},
			},
		},
	}}
	for _, shard := range view.Topology.Shards {
		for _, name := range shard.Placement.Members {
			if sequence, isRunning := sequences[name]; isRunning {
				view.Reports[name] = &clusterpb.Report{StoredPosition: &clusterpb.StoredPosition{
					Sequence: sequence, Version: 10 * sequence, Extents: []*clusterpb.Extent{shard.Extent},
				}}
			}
		}
	}
	return view
}

// selectPositionAfterBatch5 is selectLastPosition for a log with the batches 4 and 5, of epoch 1.
func selectPositionAfterBatch5(view *membership.View) (*clusterpb.StoredPosition, error) {
	logEnd := &clusterpb.StoredPosition{Sequence: 5, Version: 50, Epoch: 1}
	return selectLastPosition(3, logEnd, &pb.State{Sequence: 5, Version: 50}, view)
}

func TestNewHistoryPrefersStorageOfLaterEpoch(t *testing.T) {
	for _, sequence := range []uint64{4, 5} {
		view := newStoppedView(map[string]uint64{"a": sequence, "b": 3, "c": sequence})
		view.Reports["a"].StoredPosition.Epoch, view.Reports["c"].StoredPosition.Epoch = 2, 2
		position, err := selectPositionAfterBatch5(view)
		require.NoError(t, err)
		require.Same(t, view.Reports["a"].StoredPosition, position)

		view = newStoppedView(map[string]uint64{"a": sequence, "b": 3, "c": 3})
		view.Reports["a"].StoredPosition.Epoch = 2
		_, err = selectPositionAfterBatch5(view)
		require.Regexp(t, `\["a"\].*stop these`, err.Error())
	}
}

func TestNewHistoryDiscardsNothingThatRunningStoresHave(t *testing.T) {
	for name, test := range map[string]struct {
		sequences        map[string]uint64
		expectedSequence uint64
		expectedError    string
	}{
		"storage is behind":       {map[string]uint64{"a": 3, "b": 5, "c": 4}, 5, ""},
		"every shard is ahead":    {map[string]uint64{"a": 7, "b": 6, "c": 4, "d": 7}, 7, ""},
		"one shard is ahead":      {map[string]uint64{"a": 7, "b": 5, "c": 5}, 0, `\["a"\].* version 50 .*stop these`},
		"one is further ahead":    {map[string]uint64{"a": 8, "b": 7, "c": 7}, 0, `\["a"\].* version 70 .*stop these`},
		"no common batch":         {map[string]uint64{"a": 8, "c": 7}, 0, `\["a" "c"\].*restore a backup`},
		"a shard is stopped":      {map[string]uint64{"a": 5, "b": 5}, 0, `shard on stores \["c" "d"\]`},
		"a copy predates the log": {map[string]uint64{"a": 5, "c": 2}, 0, `shard on stores \["c" "d"\]`},
	} {
		position, err := selectPositionAfterBatch5(newStoppedView(test.sequences))
		require.Equal(t, test.expectedSequence, position.GetSequence(), name)
		if test.expectedError != "" {
			require.Regexp(t, test.expectedError, err.Error(), name)
		}
	}
}

func TestNewHistoryAwaitsStorageThatStillRuns(t *testing.T) {
	view := newStoppedView(map[string]uint64{"a": 5, "b": 5, "c": 5})
	view.Reports["b"].StoredPosition = nil
	_, err := selectPositionAfterBatch5(view)
	require.ErrorContains(t, err, `stores ["b"] have not reported`)
}

func TestNewHistoryHidesDiscardedBatches(t *testing.T) {
	r := &Replica{state: &pb.State{Sequence: 3}}
	addBatch := func(logIndex, sequence, version uint64) {
		batch := &pb.Batch{Sequence: sequence, LastVersion: version}
		r.batches.add(logIndex, newMessageRecord(recordBatch, batch), 0, version)
	}
	for sequence := range uint64(3) {
		addBatch(10+sequence, sequence+1, sequence+1)
	}
	earlierRefs := r.batches.findChunk(0)
	snapshot := codec.Encode(&clusterpb.Snapshot{State: &pb.State{Sequence: 1, Version: 1}})
	require.NoError(t, r.startHistory(&pb.Batch{RecoverySnapshot: snapshot}))
	addBatch(20, 2, 1000)

	refs := r.batches.findChunk(0)
	require.Len(t, refs, 2)
	require.Equal(t, []uint64{10, 20, 11}, []uint64{refs[0].logIndex, refs[1].logIndex, earlierRefs[1].logIndex})
	require.Equal(t, Head{Sequence: 2, Version: 1000}, r.GetHead(20))
}

func TestBatchesAreDiscardedOnlyIfNoRunningReplicaCanGetTheirEntries(t *testing.T) {
	abandoned := &clusterpb.Report{Replicas: []*clusterpb.ReplicaReport{{Partition: 1, IsAbandoned: true}}}
	view := &membership.View{Reports: map[string]*clusterpb.Report{"a": abandoned}, Topology: &clusterpb.Topology{
		ReplicaCount: 3,
		Partitions:   []*clusterpb.Partition{{}, {Placement: &clusterpb.Placement{Members: []string{"a", "b", "c"}}}},
	}}
	require.False(t, isAbandonedByAll(view, 1))
	view.Reports["b"] = abandoned
	require.True(t, isAbandonedByAll(view, 1))
	// This store has not opened its log yet.
	view.Reports["c"] = &clusterpb.Report{}
	require.False(t, isAbandonedByAll(view, 1))
}
