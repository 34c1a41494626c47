package bulk_test

import (
	"context"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv/internal/bulk"
	"github.com/seqkv/seqkv/seqkvtest"
)

// startSlowUploadProxy returns an address that leads to target. All its connections together upload bytesPerSecond, and
// pass the size of each write to onUpload.
func startSlowUploadProxy(t *testing.T, target string, bytesPerSecond rate.Limit, onUpload func(int)) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	limiter := rate.NewLimiter(bytesPerSecond, 16<<10)
	forwardRequests := func(conn, node net.Conn) {
		defer node.Close()
		buffer := make([]byte, limiter.Burst())
		for count, err := conn.Read(buffer); err == nil; count, err = conn.Read(buffer) {
			if limiter.WaitN(t.Context(), count) != nil {
				return
			}
			_, _ = node.Write(buffer[:count])
			onUpload(count)
		}
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			node, err := net.Dial("tcp", target)
			if err != nil {
				_ = conn.Close()
				continue
			}
			go forwardRequests(conn, node)
			go func() {
				_, _ = io.Copy(conn, node)
				_ = conn.Close()
			}()
		}
	}()
	return listener.Addr().String()
}

// The test ends the import once the link has carried the size of eight transactions.
func TestImportProgressesOverSlowLink(t *testing.T) {
	t.Parallel()
	const bytesPerSecond, maxUploadedBytes, defaultConcurrency = 400_000, 4 << 20, 16
	lines, _ := newLines(10_000)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var uploadedBytes atomic.Int64
	cluster := *seqkvtest.StartCluster(t)
	cluster.Endpoint = startSlowUploadProxy(t, cluster.Endpoint, bytesPerSecond, func(byteCount int) {
		if uploadedBytes.Add(int64(byteCount)) > maxUploadedBytes {
			cancel()
		}
	})
	summary, err := bulk.Import(ctx, cluster.Dial(t), strings.NewReader(strings.Join(lines, "")),
		bulk.ImportOptions{Concurrency: defaultConcurrency, OnProgress: func(bulk.Summary) {}})
	require.ErrorIs(t, err, context.Canceled)
	require.GreaterOrEqual(t, summary.ByteCount, int64(maxUploadedBytes/4))
}
