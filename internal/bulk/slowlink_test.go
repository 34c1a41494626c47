package bulk_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/bulk"
	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/seqkvtest"
)

// startSlowUploadProxy returns an address that leads to target. All its connections together upload at the rate of
// limiter, and pass the size of each write to onUpload.
func startSlowUploadProxy(t *testing.T, target string, limiter *rate.Limiter, onUpload func(int)) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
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

// maxSlowBytes is the size of eight transactions.
const maxSlowBytes = 4 << 20

// importOverSlowLink ends an import once its link has carried fastBytes without a limit and then maxSlowBytes at
// 400 kB/s. It returns the number of imported bytes.
func importOverSlowLink(t *testing.T, fastBytes int64) int64 {
	const bytesPerSecond, defaultConcurrency = 400_000, 16
	var input strings.Builder
	for index := range 10_000 + fastBytes/1000 {
		fmt.Fprintf(&input, "{\"key\":\"k%05d\",\"value\":\"%01000d\"}\n", index, index)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var uploadedBytes atomic.Int64
	cluster, limiter := *seqkvtest.StartCluster(t), rate.NewLimiter(rate.Inf, 16<<10)
	cluster.Endpoint = startSlowUploadProxy(t, cluster.Endpoint, limiter, func(byteCount int) {
		if total := uploadedBytes.Add(int64(byteCount)); total > fastBytes+maxSlowBytes {
			cancel()
		} else if total > fastBytes {
			limiter.SetLimit(bytesPerSecond)
		}
	})
	summary, err := bulk.Import(ctx, cluster.Dial(t), strings.NewReader(input.String()),
		bulk.ImportOptions{Concurrency: defaultConcurrency, OnProgress: func(bulk.Summary) {}})
	require.ErrorIs(t, err, context.Canceled)
	return summary.ByteCount
}

func TestImportProgressesOverSlowLink(t *testing.T) {
	t.Parallel()
	require.GreaterOrEqual(t, importOverSlowLink(t, 0), int64(maxSlowBytes/4))
}

// The transactions in flight keep timing out, so none finishes and lowers their number.
func TestKnownIssueImportFailsIfItsLinkSlowsDown(t *testing.T) {
	t.Parallel()
	const fastBytes = 24 << 20
	var symptom error
	if importedBytes := importOverSlowLink(t, fastBytes); importedBytes < fastBytes+maxSlowBytes/4 {
		symptom = fmt.Errorf("%d bytes are imported after an upload of %d", importedBytes, fastBytes+maxSlowBytes)
	}
	knownissue.ExpectFailure(t, "import-over-slow-link", symptom)
}

// distantDatabase delays each commit by the same time, however many are in flight.
type distantDatabase struct {
	bulk.Database
	delay time.Duration
}

func (d distantDatabase) Commit(ctx context.Context, transaction *seqkv.Transaction) (*seqkv.Outcome, error) {
	time.Sleep(d.delay)
	return d.Database.Commit(ctx, transaction)
}

// The input has 20 transactions.
func TestImportRaisesConcurrencyOverLongRoundTrip(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		db, startTime := distantDatabase{Database: newFakeDatabase(), delay: 1800 * time.Millisecond}, time.Now()
		lines, _ := newLines(10_000)
		_, err := bulk.Import(t.Context(), db, strings.NewReader(strings.Join(lines, "")),
			bulk.ImportOptions{Concurrency: 16, OnProgress: func(bulk.Summary) {}})
		require.NoError(t, err)
		require.Less(t, time.Since(startTime), 10*db.delay)
	})
}
