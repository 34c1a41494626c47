package archive

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
