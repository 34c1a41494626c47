package objectstore

import (
	"context"
	"crypto/rand"
	"fmt"
	"io/fs"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/archive/objectstore/s3test"
)

func openMockBucket(t *testing.T) (*s3test.Server, *bucket) {
	server := s3test.StartServer(t)
	objects, err := Open("s3://archive/game",
		BucketOptions{Endpoint: server.URL, Region: "test", AccessKeyID: "test", SecretAccessKey: "test"})
	require.NoError(t, err)
	return server, objects.(*bucket)
}

func TestEveryCallSurvivesFaultyResponses(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]s3test.Fault{
		"stall": s3test.Stall, "stalled body": s3test.StallBody, "truncation": s3test.Truncate,
		"unavailable": s3test.Unavailable,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// The client's own timeout is a minute.
			ctx, cancel := context.WithTimeout(t.Context(), 55*time.Second)
			defer cancel()
			server, objects := openMockBucket(t)
			var expectedNames []string
			for index := range 4 * (maxAttempts + 2) {
				expectedNames = append(expectedNames, fmt.Sprintf("log/%02d", index))
				require.NoError(t, objects.Put(ctx, expectedNames[index], nil))
			}
			objects.timing = retryTiming{stallTimeout: 200 * time.Millisecond, delay: time.Millisecond}
			// Every other request fails, so the listing has more faults than maxAttempts.
			var requestCount atomic.Int32
			server.SetFaults(func(string, string) s3test.Fault { return fault * s3test.Fault(requestCount.Add(1)%2) })
			names, err := objects.List(ctx, "log", "log/00")
			require.NoError(t, err)
			require.Equal(t, expectedNames[1:], names)

			expected := make([]byte, 1<<20)
			_, _ = rand.Read(expected)
			require.NoError(t, objects.Put(ctx, "object", expected))
			actual, err := objects.Get(ctx, "object")
			require.NoError(t, err)
			require.Equal(t, expected, actual)
			require.NoError(t, objects.CheckExists(ctx, "object"))
			require.NoError(t, objects.Delete(ctx, "object"))
			require.ErrorIs(t, objects.CheckExists(ctx, "object"), fs.ErrNotExist)
		})
	}
}

func TestPermanentFaultsEndACall(t *testing.T) {
	t.Parallel()
	server, objects := openMockBucket(t)
	var requestCount atomic.Int32
	server.SetFaults(func(string, string) s3test.Fault {
		requestCount.Add(1)
		return s3test.Deny
	})
	require.ErrorContains(t, objects.Put(t.Context(), "object", nil), "Access Denied")
	require.EqualValues(t, 1, requestCount.Load())

	objects.timing = retryTiming{stallTimeout: 10 * time.Millisecond, delay: time.Millisecond}
	server.SetFaults(func(string, string) s3test.Fault { return s3test.Stall })
	_, err := objects.List(t.Context(), "log", "")
	require.EqualError(t, err, "5 attempts failed: S3 request made no progress for 160ms")
}

func TestOverwriteKeepsOneVersion(t *testing.T) {
	t.Parallel()
	server, objects := openMockBucket(t)
	for _, content := range []string{"first", "second", "third"} {
		require.NoError(t, objects.Overwrite(t.Context(), "head", []byte(content)))
		actual, err := objects.Get(t.Context(), "head")
		require.NoError(t, err)
		require.Equal(t, content, string(actual))
		require.Equal(t, 1, server.CountVersions("game/head"))
	}
}
