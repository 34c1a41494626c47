package objectstore

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDirectoryStoresObjectsOfSeveralChunks(t *testing.T) {
	objects, err := Open(t.TempDir(), BucketOptions{})
	require.NoError(t, err)
	for _, size := range []int{3*chunkBytes + 1, chunkBytes, 0} {
		expected := make([]byte, size)
		_, _ = rand.Read(expected)
		require.NoError(t, objects.Put(t.Context(), "log/segment", expected))
		actual, err := objects.Get(t.Context(), "log/segment")
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}
