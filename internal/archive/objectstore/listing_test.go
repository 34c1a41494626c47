package objectstore

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/archive/objectstore/s3test"
)

func TestListingEndsWhileObjectsAreAdded(t *testing.T) {
	t.Parallel()
	const maxObjectCount = 100
	server, objects := openMockBucket(t)
	objects.isSeaweedFS.Store(true)
	indexes := make(chan int, maxObjectCount)
	for index := range maxObjectCount {
		indexes <- index
	}
	close(indexes)
	server.SetFaults(func(method, _ string) s3test.Fault {
		if method == s3test.MethodList {
			if index, isOpen := <-indexes; isOpen {
				assert.NoError(t, objects.Put(t.Context(), fmt.Sprintf("log/%03d", index), nil))
			}
		}
		return s3test.None
	})
	names, err := objects.List(t.Context(), "log", "")
	require.NoError(t, err)
	require.Greater(t, len(names), 1)
	require.Less(t, len(names), maxObjectCount)
}
