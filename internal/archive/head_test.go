package archive

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/archive/objectstore/s3test"
	"github.com/seqkv/seqkv/internal/knownissue"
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

func TestArchiverKeepsRecentHeadOfAnotherArchiver(t *testing.T) {
	t.Parallel()
	newPosition := func(second int64) Position {
		return Position{Sequence: uint64(second), Version: uint64(second), Time: second * time.Second.Microseconds()}
	}
	first, second, third := newPosition(10), newPosition(12), newPosition(13)
	for name, testCase := range map[string]struct {
		other, expected Position
		isStartStale    bool
	}{
		"recent":             {other: newPosition(11), expected: newPosition(11)},
		"old":                {other: newPosition(7), expected: second},
		"own":                {other: first, expected: second},
		"without stale mark": {other: newPosition(11), isStartStale: true, expected: second},
	} {
		_, objects := openMockBucket(t)
		a := NewArchiver(nil, objects, testConfig)
		requirePutResult := func(head, expected Position) {
			require.NoError(t, a.putHead(t.Context(), head))
			actual, err := a.readHead(t.Context())
			require.NoError(t, err)
			require.Equal(t, expected, actual, name)
		}
		requirePutResult(first, first)
		require.NoError(t, objects.Put(t.Context(), headName, a.encodeLaterHead(testCase.other, testCase.other)))
		if testCase.isStartStale {
			a.recordHeadWriter(headRecord{})
		}
		requirePutResult(second, testCase.expected)
		// The other archiver has stopped.
		requirePutResult(third, third)
	}
}

// hungHeadStore blocks each write of the head after the first.
type hungHeadStore struct {
	objectstore.Store
	isBlocked      atomic.Bool
	firstWriteTime atomic.Pointer[time.Time]
}

func (s *hungHeadStore) Overwrite(ctx context.Context, name string, data []byte) error {
	if name != headName || s.firstWriteTime.CompareAndSwap(nil, new(time.Now())) {
		return s.Store.Overwrite(ctx, name, data)
	}
	s.isBlocked.Store(true)
	<-ctx.Done()
	return ctx.Err()
}

func TestLagExcludesWriteOfHeadInProgress(t *testing.T) {
	t.Parallel()
	objects := &hungHeadStore{Store: openDirectory(t)}
	a := NewArchiver(startCluster(t).client, objects, testConfig)
	runArchiver(t, a)
	waitUntil(t, "the second write of the head has begun", objects.isBlocked.Load)
	require.True(t, a.coveredTime.Load().After(*objects.firstWriteTime.Load()))
}

// delayFirstPut makes server execute the first PUT of a key with prefix only in ApplyDelayedRequests.
func delayFirstPut(server *s3test.Server, prefix string) {
	var isDelayed atomic.Bool
	server.SetFaults(func(method, key string) s3test.Fault {
		if method == http.MethodPut && strings.HasPrefix(key, prefix) && !isDelayed.Swap(true) {
			return s3test.Delay
		}
		return s3test.None
	})
}

func TestKnownIssueLatePutWithoutConditionsLowersHead(t *testing.T) {
	t.Parallel()
	server, objects := openMockBucket(t)
	server.IgnoresConditions.Store(true)
	a := NewArchiver(nil, objects, testConfig)
	delayFirstPut(server, headName)
	expected := Position{Sequence: 2, Version: 2, Time: 2}
	require.NoError(t, a.putHead(t.Context(), Position{Sequence: 1, Version: 1, Time: 1}))
	require.NoError(t, a.putHead(t.Context(), expected))
	require.Equal(t, 1, server.ApplyDelayedRequests())
	actual, err := a.readHead(t.Context())
	require.NoError(t, err)
	var symptom error
	if actual != expected {
		symptom = fmt.Errorf("the head has moved back from version %d to %d", expected.Version, actual.Version)
	}
	knownissue.ExpectFailure(t, "late-put-lowers-head", symptom)
}

func TestIdleArchiverRaisesLoweredHead(t *testing.T) {
	t.Parallel()
	source, objects := startCluster(t), openDirectory(t)
	a := NewArchiver(source.client, objects, testConfig)
	runArchiver(t, a)
	waitForReady(t, a)
	version := source.put("key", "value").Version
	waitForHead(t, a, version)
	require.NoError(t, objects.Put(t.Context(), headName, a.encodeLaterHead(Position{}, Position{})))
	waitForHead(t, a, version)
}
