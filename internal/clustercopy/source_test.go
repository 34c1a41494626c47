package clustercopy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/bulkload"
	"github.com/seqkv/seqkv/internal/txn"
)

func TestSourceStartsInsideACell(t *testing.T) {
	s := &Snapshot{}
	for _, start := range []string{"", "c", "f", "g"} {
		s.cells = append(s.cells, bulkload.Cell{Start: []byte(start), ByteCount: 10})
	}
	source, byteCount := s.SelectSource([]byte("d"), 11)
	require.Equal(t, txn.Range{Start: []byte("d"), End: []byte("g")}, source.GetRange())
	require.EqualValues(t, 20, byteCount)
	source, _ = s.SelectSource(source.End, 11)
	require.Equal(t, txn.Range{Start: []byte("g")}, source.GetRange())
	require.Equal(t, []byte("c"), s.cells[1].Start)
}
