package archive

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

func TestSegmentThatCompressesWellIsDecodedWithoutCopiesPerFrame(t *testing.T) {
	batch := &pb.ChangeBatch{}
	for version := range uint64(segmentBytes / 4096) {
		change := txn.Change{Kind: txn.MutationPut, Key: []byte("key"), Value: make([]byte, 4096)}
		batch.Events = append(batch.Events, txn.AppendEvent(nil, &txn.Event{Version: version + 1, Changes: []txn.Change{change}}))
	}
	expected, err := appendMessage(nil, batch)
	require.NoError(t, err)
	data := (&repository{}).encodeSegment("name", expected)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, actual, err := decodeObject(data)
	runtime.ReadMemStats(&after)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(20*segmentBytes))
}
