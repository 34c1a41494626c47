package offheap

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBlocksAreZeroedAndKeepTheirContent(t *testing.T) {
	for _, size := range []int{1, minMappedBytes - 1, minMappedBytes, 5*minMappedBytes + 1} {
		block := Allocate(size)
		require.Equal(t, IsSupported && size >= minMappedBytes, block.isMapped, "size %d", size)
		require.Equal(t, size, bytes.Count(block.Bytes, []byte{0}))
		block.Bytes[size-1] = 7
		block.Prefault()
		require.EqualValues(t, 7, block.Bytes[size-1])
		block.Free()
		require.Nil(t, block.Bytes)
		block.Free()
	}
}
