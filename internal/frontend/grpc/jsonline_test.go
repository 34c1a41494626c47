package grpc

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/lane"
)

// writeRecorder keeps the size of its largest write.
type writeRecorder struct {
	bytes.Buffer
	maxWriteBytes int
}

func (r *writeRecorder) Write(data []byte) (int, error) {
	r.maxWriteBytes = max(r.maxWriteBytes, len(data))
	return r.Buffer.Write(data)
}

func TestLargeEventIsOneJSONLineWrittenInParts(t *testing.T) {
	for _, changeCount := range []int{0, 1, 2, 50} {
		event := &seqkvv1.WatchResponse{Version: 7, TransactionId: emptyChanges}
		for index := range changeCount {
			event.Changes = append(event.Changes, &seqkvv1.Change{Key: []byte{byte(index)}, Value: make([]byte, lane.MaxSmallBytes)})
		}
		expected, err := jsonCodec{}.Marshal(&envelope{message: event})
		require.NoError(t, err)
		var actual writeRecorder
		require.NoError(t, writeEventLine(&actual, event))
		require.JSONEq(t, string(expected), actual.String())
		require.Equal(t, actual.Len()-1, strings.Index(actual.String(), "\n"))
		require.Less(t, actual.maxWriteBytes, 2*lane.MaxSmallBytes)
	}
}
