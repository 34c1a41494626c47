//go:build unix

package conformance

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/frontend/frontendtest"
	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/seqkvtest"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/history"
)

// sharedLink limits the sum of the rates of all its connections.
type sharedLink struct {
	limiter         *rate.Limiter
	downloadedBytes atomic.Int64
}

// newSharedLink returns a link over which largeReplyBytes of replies take transferTime.
func newSharedLink(transferTime time.Duration) *sharedLink {
	return &sharedLink{limiter: rate.NewLimiter(rate.Every(transferTime/largeReplyBytes), 8<<10)}
}

// startProxy returns an address that leads to target over l.
func (l *sharedLink) startProxy(t *testing.T, target string) string {
	listener := openListener(t)
	forwardReplies := func(conn, node net.Conn) {
		defer conn.Close()
		buffer := make([]byte, l.limiter.Burst())
		for count, err := node.Read(buffer); err == nil; count, err = node.Read(buffer) {
			_ = l.limiter.WaitN(t.Context(), count)
			_, _ = conn.Write(buffer[:count])
			l.downloadedBytes.Add(int64(count))
		}
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			if node, err := net.Dial("tcp", target); err == nil {
				go forwardReplies(conn, node)
				go func() {
					_, _ = io.Copy(node, conn)
					_ = node.Close()
				}()
			}
		}
	}()
	return listener.Addr().String()
}

// Two concurrent replies would both miss the timeout of the call.
func TestLargeReadSucceedsIfEveryLinkIsSlow(t *testing.T) {
	t.Parallel()
	database, get := newLargeRead()
	forEachLibrary(t, func(t *testing.T, tested library) {
		address := serve(t, tested, security.Policy{}, database)
		// A loaded machine can delay the reply beyond the timeout of a call, so one success is enough.
		require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
			proxy := newSharedLink(3700*time.Millisecond).startProxy(t, address)
			return getFailure(tested.start(t, clientConfig{endpoints: []string{proxy, proxy}})(newPlan(get)))
		}))
	})
}

func getFailure(finished result) error {
	if finished.Reason == "" {
		return nil
	}
	return fmt.Errorf("%s: %s", finished.Reason, finished.Message)
}

func TestLargeReadDoesNotWaitForOneSlowLink(t *testing.T) {
	t.Parallel()
	database, get := newLargeRead()
	forEachLibrary(t, func(t *testing.T, tested library) {
		address := serve(t, tested, security.Policy{}, database)
		// A loaded machine can delay the second endpoint, so one success is enough.
		require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
			link := newSharedLink(4 * time.Second)
			finished := tested.start(t, clientConfig{endpoints: []string{link.startProxy(t, address), address}})(newPlan(get))
			// Python waits for the whole reply, which delays no other call.
			if byteCount := link.downloadedBytes.Load(); tested.name != "python" && byteCount > largeReplyBytes/2 {
				return fmt.Errorf("the call has waited for %d bytes of the slow link", byteCount)
			}
			return getFailure(finished)
		}))
	})
}

// The first node's refusal is slow to arrive, and the second node has received the commit meanwhile.
func TestRefusalOfHedgedCommitIsNotFinal(t *testing.T) {
	t.Parallel()
	forEachLibrary(t, func(t *testing.T, tested library) {
		if tested.name == "python" {
			t.Skip("it sends no hedges")
		}
		link := &sharedLink{limiter: rate.NewLimiter(rate.Inf, 16)}
		first, second := &frontendtest.Database{}, frontendtest.NewFailingDatabase(txn.ErrUnavailable)
		first.OnCommit = func(context.Context, *txn.Transaction) (*txn.Outcome, error) {
			link.limiter.SetLimit(200)
			return nil, txn.ErrDiskFull.Withf("%s", strings.Repeat("m", 200))
		}
		first.Outcome = &txn.Outcome{ID: first.NewID(), Status: txn.StatusCommitted, Version: 1}
		second.Outcome = first.Outcome
		endpoints := []string{
			link.startProxy(t, serve(t, tested, security.Policy{}, first)), serve(t, tested, security.Policy{}, second),
		}
		// A loaded machine can delay the hedge beyond the refusal.
		require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
			finished := tested.start(t, clientConfig{endpoints: endpoints})(newPlan(step{Kind: string(history.Put), Key: "n"}))
			if len(second.GetTransactions()) == 0 {
				return errors.New("the second node has not received the commit")
			}
			requireStatus(t, history.Committed, finished)
			return nil
		}))
	})
}

// The read takes longer than one attempt, but less than the timeout of a snapshot's read.
func TestSnapshotReadsLargeReplyOverSlowLink(t *testing.T) {
	t.Parallel()
	db := seqkvtest.StartCluster(t).DB
	_, get := newLargeRead()
	forEachLibrary(t, func(t *testing.T, tested library) {
		if !tested.usesRESP() {
			t.Skip("its reads have the timeout of a call")
		}
		proxy := newSharedLink(6*time.Second).startProxy(t, serve(t, tested, security.Policy{}, db))
		run := tested.start(t, clientConfig{endpoints: []string{proxy}})
		requireStatus(t, history.Committed, run(newLargeCommit()))
		reads := newSnapshotPlan(false)
		reads.Steps[0] = get
		require.NoError(t, getFailure(run(reads)))
	})
}

func newLargeCommit() plan {
	var steps []step
	for index := range largeReplyValueCount {
		value := strings.Repeat("v", seqkv.MaxValueBytes)
		steps = append(steps, step{Kind: string(history.Put), Key: fmt.Sprint(index), Value: value})
	}
	return newPlan(steps...)
}

// startWithSlowUploads returns a client of two endpoints that are silent for 2.5 s after each commit is sent.
func startWithSlowUploads(t *testing.T, tested library) planRunner {
	database := &frontendtest.Database{}
	database.OnCommit = func(_ context.Context, transaction *txn.Transaction) (*txn.Outcome, error) {
		time.Sleep(2500 * time.Millisecond)
		// A resend has to share the link with the earlier attempts, and is too slow.
		for _, received := range database.GetTransactions() {
			if received != transaction && received.ID == transaction.ID {
				return nil, txn.ErrUnavailable
			}
		}
		return &txn.Outcome{ID: transaction.ID, Status: txn.StatusCommitted, Version: 1}, nil
	}
	address := serve(t, tested, security.Policy{}, database)
	return tested.start(t, clientConfig{endpoints: []string{address, address}})
}

func TestSlowUploadCommitsWithTwoEndpoints(t *testing.T) {
	t.Parallel()
	forEachLibrary(t, func(t *testing.T, tested library) {
		requireStatus(t, history.Committed, startWithSlowUploads(t, tested)(newLargeCommit()))
	})
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

// startUploadProxy returns an address that leads to target. After each largeReplyBytes of requests, a connection
// forwards nothing for stallTime. If the client closes it meanwhile, the rest of the upload is discarded.
func startUploadProxy(t *testing.T, target string, stallTime time.Duration) string {
	listener := openListener(t)
	forward := func(conn, node net.Conn) {
		var stall sync.Mutex
		go func() {
			_, _ = io.Copy(writerFunc(func(data []byte) (int, error) {
				stall.Lock()
				defer stall.Unlock()
				return conn.Write(data)
			}), node)
			_ = conn.Close()
		}()
		byteCount := 0
		_, _ = io.Copy(writerFunc(func(data []byte) (int, error) {
			if byteCount += len(data); byteCount < largeReplyBytes {
				return node.Write(data)
			}
			stall.Lock()
			_ = conn.SetReadDeadline(time.Now().Add(stallTime))
			rest, err := io.ReadAll(conn)
			_ = conn.SetReadDeadline(time.Time{})
			stall.Unlock()
			if !errors.Is(err, os.ErrDeadlineExceeded) {
				return 0, net.ErrClosed
			}
			byteCount = (byteCount + len(rest)) % largeReplyBytes
			_, err = node.Write(slices.Concat(data, rest))
			return len(data), err
		}), conn)
		_ = node.Close()
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			if node, err := net.Dial("tcp", target); err == nil {
				go forward(conn, node)
			}
		}
	}()
	return listener.Addr().String()
}

// The poll of the watch times out behind the upload and closes their connection. The resend lacks the time.
func TestKnownIssueSlowUploadBesideWatchIsAborted(t *testing.T) {
	t.Parallel()
	forEachLibrary(t, func(t *testing.T, tested library) {
		if tested.name != "cpp" && tested.name != "csharp" {
			t.Skip("its watches do not share a connection with large commits")
		}
		address := serve(t, tested, security.Policy{}, seqkvtest.StartCluster(t).DB)
		proxy := startUploadProxy(t, address, 3500*time.Millisecond)
		run, watched := tested.start(t, clientConfig{endpoints: []string{proxy, proxy}}), make(chan result, 1)
		go func() { watched <- run(plan{Watch: &watchPlan{Prefix: "end", AfterVersion: new(uint64), Count: 1}}) }()
		commitAdd := func(key string) {
			require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
				return getFailure(run(newPlan(newAdd(key))))
			}))
		}
		commit := newLargeCommit()
		commit.MaxAttempts = 1
		// The first upload has short attempts. The add waits for its resends.
		run(commit)
		commitAdd("n")
		// The watch can still be on the other endpoint when the next upload starts.
		var finished result
		for index := 0; index < 3 && finished.Reason == ""; index++ {
			finished = run(commit)
		}
		// A driver does not exit before its watch has ended.
		commitAdd("end")
		require.NoError(t, getFailure(<-watched))
		require.Contains(t, []string{"", "ABORTED"}, finished.Reason, finished.Message)
		knownissue.ExpectFailure(t, "slow-upload-beside-watch", getFailure(finished))
	})
}

// The only endpoint is silent. Every call is canceled before its own timeout can close the connection.
func TestCanceledCallsCloseSilentConnection(t *testing.T) {
	t.Parallel()
	forEachLibrary(t, func(t *testing.T, tested library) {
		if tested.name != "csharp" {
			t.Skip("only C# cancels calls on a RESP connection")
		}
		listener := openListener(t)
		var isClosed atomic.Bool
		go func() {
			if conn, err := listener.Accept(); err == nil {
				_, _ = io.Copy(io.Discard, conn)
				_ = conn.Close()
				isClosed.Store(true)
			}
		}()
		run := tested.start(t, clientConfig{endpoints: []string{listener.Addr().String()}})
		var workers sync.WaitGroup
		defer workers.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		// The calls overlap, so that one is always pending.
		for index := range 4 {
			workers.Go(func() {
				for ctx.Err() == nil {
					run(plan{CancelAfter: 700 + 100*index, Steps: []step{newGet("n")}})
				}
			})
		}
		require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
			if !isClosed.Load() {
				return errors.New("the silent connection is open")
			}
			return nil
		}))
	})
}

func TestKnownIssueFirstSlowUploadIsAborted(t *testing.T) {
	t.Parallel()
	commit := newLargeCommit()
	commit.MaxAttempts = 1
	finished := startWithSlowUploads(t, library{name: "go"})(commit)
	require.Contains(t, []string{"", "ABORTED"}, finished.Reason)
	knownissue.ExpectFailure(t, "slow-upload", getFailure(finished))
}

type readCounter struct {
	*frontendtest.Database
	readCount atomic.Int64
}

func (c *readCounter) Read(ctx context.Context, request txn.ReadRequest) (*txn.ReadResponse, error) {
	c.readCount.Add(1)
	return c.Database.Read(ctx, request)
}

func TestSlowHedgePausesThoseOfOtherCalls(t *testing.T) {
	t.Parallel()
	database, get := newLargeRead()
	forEachLibrary(t, func(t *testing.T, tested library) {
		if tested.name == "python" {
			t.Skip("it sends no hedges")
		}
		link, second := newSharedLink(1300*time.Millisecond), &readCounter{Database: database}
		endpoints := []string{
			link.startProxy(t, serve(t, tested, security.Policy{}, database)),
			link.startProxy(t, serve(t, tested, security.Policy{}, second)),
		}
		// A loaded machine can delay the second read beyond the pause, so one success is enough.
		require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
			finished := tested.start(t, clientConfig{endpoints: endpoints})(newPlan(get, get))
			if count := second.readCount.Swap(0); count != 1 {
				return fmt.Errorf("two reads sent %d hedges, expected 1", count)
			}
			return getFailure(finished)
		}))
	})
}

// The reply alone would arrive within the timeout of the call.
func TestKnownIssueHedgesDelayReplyBeyondTimeout(t *testing.T) {
	t.Parallel()
	database, get := newLargeRead()
	tested := library{name: "go"}
	proxy := newSharedLink(4500*time.Millisecond).startProxy(t, serve(t, tested, security.Policy{}, database))
	finished := tested.start(t, clientConfig{endpoints: []string{proxy, proxy, proxy}})(newPlan(get))
	require.Contains(t, []string{"", "DEADLINE_EXCEEDED"}, finished.Reason)
	knownissue.ExpectFailure(t, "large-read-over-shared-link", getFailure(finished))
}
