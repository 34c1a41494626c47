package objectstore

import (
	"net/http"
	"sync/atomic"
	"testing"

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
