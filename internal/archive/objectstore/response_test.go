package objectstore

import (
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/archive/objectstore/s3test"
)

func TestProxyResponseIsNoResult(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]s3test.Fault{"200": s3test.ProxyPage, "404": s3test.ProxyNotFound} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server, objects := openMockBucket(t)
			objects.timing.delay = time.Millisecond
			server.SetFaults(func(string, string) s3test.Fault { return fault })
			_, getErr := objects.Get(t.Context(), "log/1")
			_, listErr := objects.List(t.Context(), "log", "")
			for _, err := range []error{getErr, listErr, objects.Put(t.Context(), "log/1", []byte("data"))} {
				require.Error(t, err)
				require.NotErrorIs(t, err, fs.ErrNotExist)
			}
		})
	}
}
