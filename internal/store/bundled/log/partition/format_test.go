package partition

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/golden"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/codec"
	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus"
	"github.com/seqkv/seqkv/internal/store/bundled/topology/topologytest"
	"github.com/seqkv/seqkv/internal/txn"
)

var sampleID = txn.ID{1, 2, 3, 4, 5, 6, 0x70, 8, 0x80, 10, 11, 12, 13, 14, 15, 16}

func newSampleRecords(t testing.TB) map[string]record {
	query := txn.EncodeQuery(sampleID, 7)
	records := map[string]record{
		"entries": newRecord(recordEntries, 0).appendElement(query).appendElement(query),
		"batch": newMessageRecord(
			recordBatch,
			&pb.Batch{Epoch: 1, Sequence: 2, Spans: []*pb.Span{{Start: 3, Count: 1}}, Results: []byte{1}},
		),
		"fragment": newSeriesRecord(recordFragment, 0, 2, []byte("part")),
		"assembly": newSeriesRecord(recordAssembly, 0, 2, []byte{100, 5, 7}),
		"update":   newMessageRecord(recordUpdate, &pb.Update{Kind: pb.Update_KIND_ACQUIRE, Epoch: 4}),
		"topology": newMessageRecord(recordTopology, topologytest.NewSampleTopology(t)),
	}
	for _, data := range records {
		data.setTime(1_800_000_000_000_000)
	}
	return records
}

func TestStoredFormats(t *testing.T) {
	for name, data := range newSampleRecords(t) {
		golden.Check(t, "record_"+name+"_v1", data)
		_, err := data.decode()
		require.NoError(t, err)
		_, err = data[:len(data)-1].decode()
		require.ErrorIs(t, err, txn.ErrMalformed)
	}
	layout := topologytest.NewSampleTopology(t)
	golden.Check(
		t,
		"snapshot_v1",
		codec.Encode(&clusterpb.Snapshot{EntryCount: 1, Time: 2, State: &pb.State{Epoch: 3}, Topology: layout}),
	)
}

func FuzzRecord(f *testing.F) {
	for _, data := range newSampleRecords(f) {
		f.Add([]byte(data))
	}
	f.Add([]byte(newSampleRecords(f)["entries"].compress()))
	f.Fuzz(func(t *testing.T, data []byte) {
		message, err := record(data).decode()
		if err != nil {
			require.ErrorIs(t, err, txn.ErrMalformed)
			return
		}
		r := &Replica{state: &pb.State{}}
		_, _ = r.applyRecord(consensus.Entry{Index: 1, Term: 1, Data: data}, message)
		require.LessOrEqual(t, r.entries.end+r.batches.end, uint64(record(data).getExpandedBytes()))
		if _, err := record(data).expand(); err != nil {
			require.ErrorIs(t, err, txn.ErrMalformed)
		}
	})
}
