package archive

import (
	"bytes"
	"net/http"
	"path"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/archive/objectstore/s3test"
)

// The first PUT of each object gets no answer from the bucket, which still executes it when the next ones arrive.
func TestErasureSucceedsAfterConflictWithItsOwnAbandonedWrite(t *testing.T) {
	t.Parallel()
	server, objects := openMockBucket(t)
	archiveSecrets(t, objects)
	var mutex sync.Mutex
	putCounts := map[string]int{}
	server.SetFaults(func(method, key string) s3test.Fault {
		if method != http.MethodPut || path.Base(key) == "probe" {
			return s3test.None
		}
		mutex.Lock()
		defer mutex.Unlock()
		switch putCounts[key]++; putCounts[key] {
		case 1:
			return s3test.Delay
		case 2, 3:
			return s3test.Conflict
		}
		server.ApplyDelayedRequests()
		return s3test.None
	})
	_, err := eraseRows(t, objects, secretRanges, 4)
	require.NoError(t, err)
	for _, data := range server.ListData() {
		_, records, _ := decodeObject(data)
		require.False(t, bytes.Contains(records, []byte("hidden")))
	}
}
