package objectstore

import (
	"net/http"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/archive/objectstore/s3test"
)

func TestDelayedOverwriteDoesNotUndoLaterOne(t *testing.T) {
	t.Parallel()
	var isNextDelayed atomic.Bool
	delayed := make(chan func(), 2)
	objects := openProxiedBucket(t, s3test.StartServer(t), func(request *http.Request, forward func()) int {
		if request.Method == http.MethodPut && isNextDelayed.Swap(false) {
			delayed <- forward
			return http.StatusGatewayTimeout
		}
		return 0
	})
	for _, content := range []string{"first", "second"} {
		isNextDelayed.Store(true)
		require.NoError(t, objects.Overwrite(t.Context(), "head", []byte(content)))
	}
	require.NoError(t, objects.Overwrite(t.Context(), "head", []byte("third")))
	for range cap(delayed) {
		(<-delayed)()
		requireContent(t, objects, "head", "third")
	}
}

func TestOverwriteSucceedsIfConditionsOrReadsAreRefused(t *testing.T) {
	t.Parallel()
	for _, status := range []int{0, http.StatusNotImplemented, http.StatusBadRequest, http.StatusPreconditionFailed} {
		for _, areReadsDenied := range []bool{false, true} {
			server := s3test.StartServer(t)
			other := openProxiedBucket(t, server, func(*http.Request, func()) int { return 0 })
			objects := openProxiedBucket(t, server, func(request *http.Request, _ func()) int {
				if request.Method == http.MethodGet && areReadsDenied {
					return http.StatusForbidden
				} else if request.Header.Get("If-Match")+request.Header.Get("If-None-Match") != "" {
					return status
				}
				return 0
			})
			requireOverwrite := func(content string) {
				require.NoError(t, objects.Overwrite(t.Context(), "head", []byte(content)))
				requireContent(t, other, "head", content)
			}
			requireOverwrite("created")
			requireOverwrite("replaced")
			require.NoError(t, other.Overwrite(t.Context(), "head", []byte("foreign")))
			requireOverwrite("after another writer")
			require.NoError(t, other.Delete(t.Context(), "head"))
			requireOverwrite("after a deletion")
		}
	}
}

func TestPausedUpdateOfFileDoesNotUndoLaterOne(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	objects := &directory{root: root}
	require.NoError(t, objects.Put(t.Context(), "head", []byte("1")))
	isPaused := false
	// The other write takes place between the check and the rename.
	require.NoError(t, UpdateObject(t.Context(), objects, "head", []byte("2"), nil, func(current []byte) bool {
		if !isPaused {
			isPaused = true
			assert.NoError(t, UpdateObject(t.Context(), objects, "head", []byte("3"), nil, func([]byte) bool { return false }))
		}
		return string(current) > "2"
	}))
	requireContent(t, objects, "head", "3")
	entries, err := os.ReadDir(root)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}
