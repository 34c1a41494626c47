package objectstore

import (
	"bytes"
	"context"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/archive/objectstore/s3test"
)

// openProxiedBucket is openMockBucket for server, behind a proxy. intercept returns the status of a response, or 0 to
// forward the request. It may also call forward itself, at any time.
func openProxiedBucket(t *testing.T, server *s3test.Server, intercept func(request *http.Request, forward func()) int) Store {
	target, err := url.Parse(server.URL)
	require.NoError(t, err)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		assert.NoError(t, err)
		response, clone := httptest.NewRecorder(), request.Clone(context.Background())
		clone.Body = io.NopCloser(bytes.NewReader(body))
		forward := func() { httputil.NewSingleHostReverseProxy(target).ServeHTTP(response, clone) }
		if status := intercept(clone, forward); status != 0 {
			writer.WriteHeader(status)
			return
		}
		forward()
		maps.Copy(writer.Header(), response.Header())
		writer.WriteHeader(response.Code)
		_, _ = response.Body.WriteTo(writer)
	}))
	t.Cleanup(proxy.Close)
	objects, err := Open("s3://archive/game",
		BucketOptions{Endpoint: proxy.URL, Region: "test", AccessKeyID: "test", SecretAccessKey: "test"})
	require.NoError(t, err)
	objects.(*bucket).timing = retryTiming{stallTimeout: time.Minute, delay: time.Millisecond}
	return objects
}

func requireContent(t *testing.T, objects Store, name, expected string) {
	actual, err := objects.Get(t.Context(), name)
	require.NoError(t, err)
	require.Equal(t, expected, string(actual))
}

func allowAttempt() error { return nil }

func TestDelayedWritesDoNotUndoReplacements(t *testing.T) {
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
	isNextDelayed.Store(true)
	require.NoError(t, CreateObject(t.Context(), objects, "object", []byte("abc"), allowAttempt))
	isNextDelayed.Store(true)
	require.NoError(t, objects.Replace(t.Context(), "object", []byte("abc"), []byte("bc")))
	require.NoError(t, objects.Replace(t.Context(), "object", []byte("bc"), []byte("c")))
	for range cap(delayed) {
		(<-delayed)()
		requireContent(t, objects, "object", "c")
	}
	require.NoError(t, CreateObject(t.Context(), objects, "object", []byte("abc"), allowAttempt))
	requireContent(t, objects, "object", "c")
}

func TestWritesSucceedIfServerRefusesConditions(t *testing.T) {
	t.Parallel()
	for _, status := range []int{http.StatusNotImplemented, http.StatusBadRequest, http.StatusPreconditionFailed} {
		objects := openProxiedBucket(t, s3test.StartServer(t), func(request *http.Request, _ func()) int {
			if request.Header.Get("If-Match")+request.Header.Get("If-None-Match") != "" {
				return status
			}
			return 0
		})
		require.ErrorIs(t, objects.Replace(t.Context(), "object", nil, nil), fs.ErrNotExist)
		require.NoError(t, CreateObject(t.Context(), objects, "object", []byte("ab"), allowAttempt))
		require.NoError(t, objects.Replace(t.Context(), "object", []byte("ab"), []byte("b")))
		require.ErrorIs(t, objects.Replace(t.Context(), "object", []byte("ab"), []byte("a")), ErrChanged)
		requireContent(t, objects, "object", "b")
	}
}

func TestUnreadableVersionIsNotTakenForDeleted(t *testing.T) {
	t.Parallel()
	objects := openProxiedBucket(t, s3test.StartServer(t), func(request *http.Request, _ func()) int {
		if request.URL.Query().Has("versionId") {
			return http.StatusNotFound
		}
		return 0
	})
	for _, content := range []string{"hidden", "visible"} {
		require.NoError(t, objects.Put(t.Context(), "log/1", []byte(content)))
	}
	require.Error(t, objects.DeleteRemnants(t.Context(), "log", func(string, []byte) bool { return true }))
}

// countingTracker is a WriteTracker with a fixed deadline.
type countingTracker struct {
	signingDeadline time.Time
	unansweredCount int
}

func (c *countingTracker) RegisterWrite(context.Context) (time.Time, error) {
	return c.signingDeadline, nil
}

func (c *countingTracker) RecordUnansweredWrite(string) { c.unansweredCount++ }

func (*countingTracker) WithdrawUnansweredWrites(string, func() bool) {}

func (*countingTracker) IsObjectRetained() bool { return true }

func TestProbeOfConditionsRepeatsFailedRequests(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int64
	objects := openProxiedBucket(t, s3test.StartServer(t), func(*http.Request, func()) int {
		if requestCount.Add(1) <= clientAttempts {
			return http.StatusServiceUnavailable
		}
		return 0
	})
	require.True(t, objects.(*bucket).enforcesConditions(t.Context()))
}

func TestUnansweredPutIsReportedOnlyIfItCanTakeEffect(t *testing.T) {
	t.Parallel()
	for ignoresConditions, expectedCount := range map[bool]int{false: 0, true: 2} {
		var isNextLost atomic.Bool
		server, tracker := s3test.StartServer(t), &countingTracker{signingDeadline: time.Now().Add(time.Hour)}
		server.IgnoresConditions.Store(ignoresConditions)
		objects := openProxiedBucket(t, server, func(request *http.Request, _ func()) int {
			if request.Method == http.MethodPut && path.Base(request.URL.Path) == "object" && isNextLost.Swap(false) {
				return http.StatusGatewayTimeout
			}
			return 0
		})
		ctx := WithWriteTracker(t.Context(), tracker)
		isNextLost.Store(true)
		require.NoError(t, CreateObject(ctx, objects, "object", []byte("ab"), allowAttempt))
		isNextLost.Store(true)
		require.NoError(t, objects.Replace(ctx, "object", []byte("ab"), []byte("b")))
		require.NoError(t, objects.Replace(ctx, "object", []byte("b"), nil))
		require.Equal(t, expectedCount, tracker.unansweredCount)
	}
}

func TestPutIsNotSentAfterItsSigningDeadline(t *testing.T) {
	t.Parallel()
	objects := openProxiedBucket(t, s3test.StartServer(t), func(*http.Request, func()) int { return 0 })
	ctx := WithWriteTracker(t.Context(), &countingTracker{signingDeadline: time.Now()})
	require.ErrorIs(t, CreateObject(ctx, objects, "object", []byte("hidden"), allowAttempt), errSignedTooLate)
	require.ErrorIs(t, objects.CheckExists(ctx, "object"), fs.ErrNotExist)
}

func TestConflictWithAnotherWriteIsRetried(t *testing.T) {
	t.Parallel()
	var conflictCount atomic.Int64
	objects := openProxiedBucket(t, s3test.StartServer(t), func(request *http.Request, _ func()) int {
		if request.Method != http.MethodGet && request.Method != http.MethodHead && conflictCount.Add(-1) >= 0 {
			return http.StatusConflict
		}
		return 0
	})
	ctx := t.Context()
	for index, write := range []func() error{
		func() error { return CreateObject(ctx, objects, "object", []byte("abc"), allowAttempt) },
		func() error { return objects.Replace(ctx, "object", []byte("abc"), []byte("bc")) },
		func() error { return objects.Overwrite(ctx, "object", []byte("c")) },
		func() error { return PutIfAbsent(ctx, objects, "other", nil) },
		func() error { return objects.Delete(ctx, "other") },
	} {
		conflictCount.Store(maxAttempts - 1)
		assert.NoError(t, write(), "write %d", index)
	}
	requireContent(t, objects, "object", "c")
	conflictCount.Store(maxAttempts - 1)
	assert.True(t, objects.(*bucket).enforcesConditions(ctx))
	// A conflict never leads to a write without the condition.
	conflictCount.Store(maxAttempts)
	require.ErrorContains(t, objects.Replace(ctx, "object", []byte("c"), nil), "5 attempts failed")
	requireContent(t, objects, "object", "c")
}
