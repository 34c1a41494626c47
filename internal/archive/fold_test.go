package archive

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

func TestMergeIntoBaseWritesEachKeyOnce(t *testing.T) {
	newPut := func(key string, valueBytes int) txn.Change {
		return txn.Change{Kind: txn.MutationPut, Key: []byte(key), Value: make([]byte, valueBytes), ExpireTime: 9}
	}
	changes := []txn.Change{
		newPut("changed", 1), newPut("changed", foldBlockBytes), newPut("new", 2),
		{Kind: txn.MutationDelete, Key: []byte("deleted")},
	}
	rangeDelete := txn.Change{Kind: txn.MutationDeleteRange, Key: []byte("c"), End: []byte("d")}
	const changed, kept, added = "changed 262144 bytes v2 9", "kept 0 bytes v1 0", "new 2 bytes v2 9"
	for name, test := range map[string]struct {
		changes                     []txn.Change
		expectedBase, expectedFlush []string
	}{
		"without a range delete": {changes, []string{changed, kept}, []string{added}},
		"after a range delete": {
			append([]txn.Change{rangeDelete}, changes...), []string{kept},
			[]string{"delete c d", "delete deleted ", changed, added},
		},
	} {
		var actual []string
		emit := func(dump *pb.Dump) error {
			for _, deletion := range dump.Deletions {
				actual = append(actual, fmt.Sprintf("delete %s %s", deletion.Key, deletion.End))
			}
			for _, row := range dump.Rows {
				actual = append(actual,
					fmt.Sprintf("%s %d bytes v%d %d", row.Key, len(row.Value), row.Version, row.ExpireTime))
			}
			return nil
		}
		writes := &fold{}
		writes.addEvents([][]byte{txn.AppendEvent(nil, &txn.Event{Version: 2, Changes: test.changes})}, 2, txn.Range{})
		require.NoError(t, emit(&pb.Dump{Rows: writes.mergeRows([]*pb.Row{
			{Key: []byte("changed"), Version: 1}, {Key: []byte("deleted"), Version: 1},
			{Key: []byte("kept"), Version: 1},
		})}))
		require.Equal(t, test.expectedBase, actual, name)
		actual = nil
		require.NoError(t, writes.flush(emit))
		require.ElementsMatch(t, test.expectedFlush, actual, name)
	}
}
