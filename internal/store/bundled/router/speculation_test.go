package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/partition"
)

func TestPartPredatesHeadOnlyIfEveryKeyHasEarlierValue(t *testing.T) {
	for name, test := range map[string]struct {
		lastVersion uint64
		expected    bool
	}{"written at the head": {7, true}, "written later": {8, false}, "absent, so possibly deleted later": {0, false}} {
		part := &readPart{
			request: &pb.ReadRequest{Keys: [][]byte{[]byte("a"), []byte("b")}},
			result:  &pb.ReadResult{Values: store.AppendValue(store.AppendValue(nil, 3, nil), test.lastVersion, nil)},
		}
		require.Equal(t, test.expected, part.predates(partition.Head{Sequence: 5, Version: 7}), name)
	}
}
