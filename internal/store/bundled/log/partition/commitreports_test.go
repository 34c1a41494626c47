package partition

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus"
)

func TestOnlyBatchesThatPassTheFenceAreReported(t *testing.T) {
	reports := &commitReports{isDue: make(chan struct{}, 1)}
	r := &Replica{commitReports: reports, state: &pb.State{Epoch: 3, Recovery: &pb.Recovery{BaseVersion: 7}}}
	for index, batch := range []*pb.Batch{
		{Epoch: 3, Sequence: 1, FirstVersion: 1, RelayTags: []uint32{5}},
		{Epoch: 3, Sequence: 2, FirstVersion: 1, RelayTags: []uint32{2, 5}},
		{Epoch: 2, Sequence: 3, FirstVersion: 1, RelayTags: []uint32{8}},
		{Epoch: 3, Sequence: 4, FirstVersion: 1, RelayTags: []uint32{9}},
	} {
		_, _ = r.applyRecord(consensus.Entry{Index: uint64(index + 1), Data: newMessageRecord(recordBatch, batch)}, batch)
	}
	expected := store.CommitReport{Position: store.CommitPosition{History: 7, Epoch: 3, Sequence: 2}, RelayTags: []uint32{2, 5}}
	require.Equal(t, expected, reports.next)
}
