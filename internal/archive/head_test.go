package archive

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/archive/objectstore/s3test"
)

func TestSlowArchiverDoesNotLowerHead(t *testing.T) {
	t.Parallel()
	server, objects := openMockBucket(t)
	slow, fast := NewArchiver(nil, objects, testConfig), NewArchiver(nil, objects, testConfig)
	expected := Position{Sequence: 2, Version: 2, Time: 2}
	var isDelayed atomic.Bool
	server.SetFaults(func(method, _ string) s3test.Fault {
		if method == http.MethodPut && !isDelayed.Swap(true) {
			assert.NoError(t, fast.putHead(t.Context(), expected))
		}
		return s3test.None
	})
	require.NoError(t, slow.putHead(t.Context(), Position{Sequence: 1, Version: 1, Time: 1}))
	actual, err := fast.readHead(t.Context())
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
