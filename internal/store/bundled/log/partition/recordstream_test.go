package partition

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

func TestRecordsExpandToTheirEntriesAfterTheSkippedOnes(t *testing.T) {
	samples := newSampleRecords(t)
	plain, elements := samples["entries"], samples["entries"].getElements()
	first, second := elements.ReadBytes(), elements.ReadBytes()
	chunk := &pb.Chunk{Records: [][]byte{plain.compress(), plain}, Times: []int64{7, 8}, SkippedCount: 1}
	require.NoError(t, ExpandRecords(chunk))
	require.Equal(t, [][]byte{second, first, second}, chunk.Entries)
	require.Equal(t, []int64{7, 8, 8}, chunk.Times)

	for name, malformed := range map[string]*pb.Chunk{
		"too many skipped": {Records: [][]byte{plain}, Times: []int64{7}, SkippedCount: 3},
		"no time":          {Records: [][]byte{plain}},
		"truncated":        {Records: [][]byte{plain[:len(plain)-1]}, Times: []int64{7}},
		"other kind":       {Records: [][]byte{newMessageRecord(recordBatch, &pb.Batch{Sequence: 1})}, Times: []int64{7}},
	} {
		require.ErrorIs(t, ExpandRecords(malformed), txn.ErrMalformed, name)
	}
}
