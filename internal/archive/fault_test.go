package archive

import (
	"context"
	"io"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/archive/objectstore/s3test"
	"github.com/seqkv/seqkv/internal/pb"
)

// faultTimeout is below the minute after which the S3 client would give up a request by itself.
const faultTimeout = 45 * time.Second

func openMockBucket(t *testing.T) (*s3test.Server, objectstore.Store) {
	server := s3test.StartServer(t)
	objects, err := objectstore.Open("s3://archive",
		objectstore.BucketOptions{Endpoint: server.URL, Region: "test", AccessKeyID: "test", SecretAccessKey: "test"})
	require.NoError(t, err)
	return server, objects
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, faultTimeout, 10*time.Millisecond, description)
}

func waitForReady(t *testing.T, archiver *Archiver) {
	t.Helper()
	waitUntil(t, "the archiver is ready", func() bool { return archiver.CheckReady() == nil })
}

func waitForHead(t *testing.T, archiver *Archiver, version uint64) {
	t.Helper()
	waitUntil(t, "the head has the version", func() bool {
		var head Position
		return archiver.archived.Load() != nil && archiver.getJSON(t.Context(), headName, &head) == nil &&
			head.Version >= version
	})
}

// gatedStore blocks the writes of markers and bases while its gate is locked, so that an archiver cannot repair anything.
type gatedStore struct {
	objectstore.Store
	gate sync.RWMutex
}

func (s *gatedStore) Put(ctx context.Context, name string, data []byte) error {
	if strings.HasPrefix(name, clusterDirectory) || strings.HasPrefix(name, baseDirectory) {
		s.gate.RLock()
		defer s.gate.RUnlock()
	}
	return s.Store.Put(ctx, name, data)
}

func TestLostObjectsEndReadinessUntilRepaired(t *testing.T) {
	t.Parallel()
	for name, selectPath := range map[string]func(plan *Plan) string{
		"directory": func(*Plan) string { return "." },
		"marker":    func(plan *Plan) string { return path.Join(clusterDirectory, plan.ClusterID) },
		"manifest":  func(plan *Plan) string { return path.Join(plan.base.Directory, manifestName) },
		"last part": func(plan *Plan) string { return plan.base.Parts[len(plan.base.Parts)-1] },
		"segment":   func(plan *Plan) string { return plan.segments[len(plan.segments)-1].getName() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			root := filepath.Join(t.TempDir(), "archive")
			directory, err := objectstore.Open(root, objectstore.BucketOptions{})
			require.NoError(t, err)
			source, objects := startCluster(t), &gatedStore{Store: directory}
			cluster := &hookedCluster{Cluster: source.client}
			archiver := NewArchiver(cluster, objects, testConfig)
			runArchiver(t, archiver)
			waitForReady(t, archiver)
			waitForVersion(t, objects, source.put("a", "1").Version)
			plan := waitForVersion(t, objects, source.put("b", "2").Version)

			keepSingleManifest(t, objects, plan.base)
			waitForHead(t, archiver, 2)
			cluster.minSequence.Store(plan.Target.Sequence)
			objects.gate.Lock()
			unlock := sync.OnceFunc(objects.gate.Unlock)
			defer unlock()
			require.NoError(t, os.Rename(filepath.Join(root, selectPath(plan)), root+".moved"))
			waitUntil(t, "the loss is noticed", func() bool { return archiver.checkRestorable() != nil })
			require.Error(t, archiver.CheckReady())
			unlock()
			waitForReady(t, archiver)
			require.Equal(t, state{"a": "1:1", "b": "2:2"}, replayState(t, objects, RestorePoint{}, 1))
			require.FileExists(t, filepath.Join(root, clusterDirectory, plan.ClusterID))
		})
	}
}

func TestLostSegmentIsRewrittenWithoutNewBase(t *testing.T) {
	t.Parallel()
	source, objects := startCluster(t), openDirectory(t)
	archiver := NewArchiver(source.client, objects, testConfig)
	stop := runArchiver(t, archiver)
	waitForVersion(t, objects, 0)
	plan := waitForVersion(t, objects, source.put("a", "1").Version)
	waitForHead(t, archiver, 1)
	stop()
	require.NoError(t, objects.Delete(t.Context(), plan.segments[len(plan.segments)-1].getName()))

	startArchiver(t, &hookedCluster{Cluster: source.client, beforePages: func(context.Context, *pb.PageRequest) {
		assert.Fail(t, "the archiver takes a base")
	}}, objects, testConfig)
	waitForVersion(t, objects, source.put("b", "2").Version)
	require.Equal(t, state{"a": "1:1"}, replayState(t, objects, RestorePoint{Version: new(uint64(1))}, 1))
}

func TestRestartArchivesWhileListingsStall(t *testing.T) {
	t.Parallel()
	source := startCluster(t)
	server, objects := openMockBucket(t)
	archiver := NewArchiver(source.client, objects, testConfig)
	stop := runArchiver(t, archiver)
	waitForReady(t, archiver)
	stop()
	stopTime := time.Now()

	var isWritable, hasNewBase atomic.Bool
	server.SetFaults(func(method, key string) s3test.Fault {
		if method == s3test.MethodList || (method == http.MethodPut && !isWritable.Load()) {
			return s3test.Stall
		} else if method == http.MethodPut && path.Base(key) == manifestName {
			hasNewBase.Store(true)
		}
		return s3test.None
	})
	version := source.put("key", "value").Version
	archiver = NewArchiver(source.client, objects, Config{Retention: time.Hour, BaseInterval: time.Second, Parallelism: 2})
	minLag := time.Since(stopTime)
	require.Greater(t, archiver.getLagSeconds(), minLag.Seconds())
	runArchiver(t, archiver)
	waitUntil(t, "the lag is known", func() bool { return archiver.coveredTime.Load() != nil })
	require.True(t, archiver.coveredTime.Load().Before(stopTime))

	isWritable.Store(true)
	waitForHead(t, archiver, version)
	waitUntil(t, "a base is taken", hasNewBase.Load)
	require.Error(t, archiver.CheckReady())
	server.SetFaults(func(string, string) s3test.Fault { return s3test.None })
	waitForReady(t, archiver)
	require.Equal(t, state{"key": "1:value"}, replayState(t, objects, RestorePoint{}, 1))
}

// The head can be older than the last segment, and the stores may have dropped the batches between them.
func TestOldHeadCausesNoGap(t *testing.T) {
	t.Parallel()
	source, objects := startCluster(t), openDirectory(t)
	archiver := NewArchiver(source.client, objects, testConfig)
	stop := runArchiver(t, archiver)
	waitForReady(t, archiver)
	waitForHead(t, archiver, 0)
	oldHead, err := objects.Get(t.Context(), headName)
	require.NoError(t, err)
	waitForVersion(t, objects, source.put("a", "1").Version)
	stop()
	require.NoError(t, objects.Put(t.Context(), headName, oldHead))
	cluster := &hookedCluster{Cluster: source.client}
	cluster.minSequence.Store(archiver.archived.Load().Sequence)

	source.put("b", "2")
	startArchiver(t, cluster, objects, testConfig)
	waitForVersion(t, objects, 2)
	ids, err := readHistory(t, objects, "", 0)
	require.NoError(t, err)
	require.Len(t, ids, 2)
}

func TestUnansweredWriteIsRepeated(t *testing.T) {
	t.Parallel()
	source := startCluster(t)
	server, objects := openMockBucket(t)
	archiver := NewArchiver(source.client, objects, testConfig)
	runArchiver(t, archiver)
	waitForReady(t, archiver)
	var hasStalled atomic.Bool
	server.SetFaults(func(method, key string) s3test.Fault {
		if method == http.MethodPut && strings.HasPrefix(key, logDirectory) && !hasStalled.Swap(true) {
			return s3test.Stall
		}
		return s3test.None
	})
	waitForHead(t, archiver, source.put("key", "value").Version)
	require.True(t, hasStalled.Load())
}

func TestRestoreSurvivesFaultyReads(t *testing.T) {
	t.Parallel()
	source := startCluster(t)
	server, objects := openMockBucket(t)
	source.put("a", "in the base")
	stop := startArchiver(t, source.client, objects, testConfig)
	waitForVersion(t, objects, 1)
	waitForVersion(t, objects, source.put("b", "in the log").Version)
	stop()
	// The first read of each object fails, once for the plan and once for the restore.
	setFaults := func(fault s3test.Fault) {
		var readKeys sync.Map
		server.SetFaults(func(method, key string) s3test.Fault {
			if _, isRead := readKeys.LoadOrStore(key, true); method == http.MethodGet && !isRead {
				return fault
			}
			return s3test.None
		})
	}
	for _, faults := range [][2]s3test.Fault{
		{s3test.Truncate, s3test.Truncate}, {s3test.TruncateWithoutLength, s3test.TruncateWithoutLength},
		{s3test.None, s3test.Deny},
	} {
		setFaults(faults[0])
		plan, err := PlanRestore(t.Context(), objects, RestorePoint{}, io.Discard)
		require.NoError(t, err)
		setFaults(faults[1])
		target := startCluster(t)
		target.restorePlan(plan, 1)
		require.Equal(t, source.scanAll(), target.scanAll())
	}
}

func TestRestoreDoesNotWaitForManifestWithDeleteMarker(t *testing.T) {
	t.Parallel()
	source := startCluster(t)
	server, objects := openMockBucket(t)
	stop := startArchiver(t, source.client, objects, testConfig)
	waitForVersion(t, objects, 0)
	stop()
	deletedName := path.Join(baseDirectory, strings.Repeat("0", 20)+"-1", manifestName)
	server.AddDeleteMarker(deletedName)
	var readCount atomic.Int64
	server.SetFaults(func(method, key string) s3test.Fault {
		if method == http.MethodGet && key == deletedName {
			readCount.Add(1)
		}
		return s3test.None
	})
	_, err := PlanRestore(t.Context(), objects, RestorePoint{}, io.Discard)
	require.NoError(t, err)
	require.Positive(t, readCount.Load())
	require.Less(t, readCount.Load(), int64(maxManifestAttempts))
}

func TestStrayOrMissingMarkerStopsNoRestore(t *testing.T) {
	t.Parallel()
	ctx, objects := t.Context(), openDirectory(t)
	_, plan := archiveThreeCommits(t, objects)
	marker := path.Join(clusterDirectory, plan.ClusterID)
	for _, name := range []string{path.Join(clusterDirectory, ".DS_Store"), marker + ".bak"} {
		require.NoError(t, objects.Put(ctx, name, nil))
	}
	require.Len(t, replayState(t, objects, RestorePoint{}, 1), 3)
	require.NoError(t, objects.Delete(ctx, marker))
	require.Len(t, replayState(t, objects, RestorePoint{}, 1), 3)
	require.ErrorContains(t, NewArchiver(startCluster(t).client, objects, testConfig).Run(ctx), "use a new one")
	require.Len(t, replayState(t, objects, RestorePoint{}, 1), 3)
}
