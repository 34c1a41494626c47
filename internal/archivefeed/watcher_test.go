package archivefeed

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/budget"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

const versionsPerBatch = 10

// fakeCluster has a log from logStart on, and an archive through archiveEnd. Each version writes "a" and "b".
type fakeCluster struct {
	logStart, archiveEnd atomic.Uint64
	// gapStart, if not zero, is the first version that the archive lacks.
	gapStart     uint64
	failureCount atomic.Int64
	state        *pb.State
	// archiveID is the cluster of the archive. That of the node is empty.
	archiveID string
	// logEventCount is the number of transactions that the log has returned.
	logEventCount atomic.Uint64
}

func newEvent(version uint64) *txn.Event {
	value, previous := bytes.Repeat([]byte{byte(version)}, 1<<10), &txn.PreviousValue{}
	return &txn.Event{Version: version, CommitTime: 1, Changes: []txn.Change{
		{Kind: txn.MutationPut, Key: []byte("a"), Value: value, Previous: previous}, {Kind: txn.MutationDelete, Key: []byte("b")},
	}}
}

func (c *fakeCluster) readLog(_ context.Context, clusterID string, afterVersion uint64, emit func(*pb.ChangeBatch) error) error {
	if clusterID != c.archiveID {
		return txn.ErrHistoryTruncated
	}
	if c.failureCount.Add(-1) >= 0 {
		return errors.New("the bucket does not answer")
	}
	for sequence := afterVersion/versionsPerBatch + 1; sequence*versionsPerBatch <= c.archiveEnd.Load(); sequence++ {
		batch := &pb.ChangeBatch{Sequence: sequence, FirstVersion: (sequence-1)*versionsPerBatch + 1, LastVersion: sequence * versionsPerBatch}
		if c.gapStart != 0 && batch.LastVersion >= c.gapStart {
			return txn.ErrHistoryTruncated
		}
		for version := batch.FirstVersion; version <= batch.LastVersion; version++ {
			batch.Events = append(batch.Events, txn.AppendEvent(nil, newEvent(version)))
		}
		if err := emit(batch); err != nil {
			return err
		}
	}
	return nil
}

// fakeArchive implements the part of store.Archive that a Feed uses.
type fakeArchive struct {
	store.Archive
	cluster *fakeCluster
}

func (a fakeArchive) ReadLog(ctx context.Context, clusterID string, afterVersion uint64, emit func(*pb.ChangeBatch) error) error {
	return a.cluster.readLog(ctx, clusterID, afterVersion, emit)
}

type fakeLogWatcher struct {
	cluster    *fakeCluster
	request    txn.WatchRequest
	hasStarted bool
}

func (w *fakeLogWatcher) Next(context.Context) (*txn.Event, error) {
	if !w.hasStarted {
		w.hasStarted = true
		return &txn.Event{Version: w.request.AfterVersion}, nil
	} else if w.request.AfterVersion+1 < w.cluster.logStart.Load() {
		return nil, txn.ErrHistoryTruncated
	}
	w.request.AfterVersion++
	w.cluster.logEventCount.Add(1)
	event := newEvent(w.request.AfterVersion)
	keyRange, err := w.request.GetRange()
	event.ClipChanges(keyRange, w.request.PreviousValues)
	return event, err
}

func (*fakeLogWatcher) Buffered() int { return 0 }
func (*fakeLogWatcher) Close()        {}

func newFeed(t *testing.T, cluster *fakeCluster, logStart, archiveEnd uint64) *Feed {
	cluster.logStart.Store(logStart)
	cluster.archiveEnd.Store(archiveEnd)
	return New(t.Context(), Config{
		Archive: fakeArchive{cluster: cluster}, GetClusterID: func() string { return "" }, GetState: func() *pb.State { return cluster.state },
		WatchLog: func(_ context.Context, request txn.WatchRequest) (txn.Watcher, error) {
			return &fakeLogWatcher{cluster: cluster, request: request}, nil
		},
	})
}

func openWatch(ctx context.Context, t *testing.T, feed *Feed, afterVersion uint64) txn.Watcher {
	w, err := feed.Watch(ctx, txn.WatchRequest{Prefix: []byte("a"), AfterVersion: afterVersion, HasAfterVersion: true})
	require.NoError(t, err)
	t.Cleanup(w.Close)
	return w
}

// readThrough requires each version after version through lastVersion once, or until an error. It returns the last one.
func readThrough(t *testing.T, w txn.Watcher, version, lastVersion uint64) (uint64, error) {
	for version < lastVersion {
		event, err := w.Next(t.Context())
		if err != nil {
			return version, err
		} else if len(event.Changes) == 0 {
			require.Equal(t, version, event.Version)
			continue
		}
		version++
		expected := newEvent(version)
		expected.ClipChanges(txn.PrefixRange([]byte("a")), false)
		require.Equal(t, expected, event)
	}
	return version, nil
}

func TestWatchAlternatesBetweenArchiveAndLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &fakeCluster{}
		cluster.failureCount.Store(20)
		w := openWatch(t.Context(), t, newFeed(t, cluster, 900, 1000), 13)
		_, err := readThrough(t, w, 13, 1100)
		require.NoError(t, err)
		require.EqualValues(t, 100, cluster.logEventCount.Load())

		cluster.logStart.Store(1500)
		time.AfterFunc(archiverTimeout/2, func() { cluster.archiveEnd.Store(2000) })
		_, err = readThrough(t, w, 1100, 2100)
		require.NoError(t, err)
		require.EqualValues(t, 200, cluster.logEventCount.Load())
	})
}

func TestPreferredArchiveIsOptional(t *testing.T) {
	for failureCount, expectedLogCount := range []uint64{100, 1100} {
		synctest.Test(t, func(t *testing.T) {
			cluster, startTime := &fakeCluster{}, time.Now()
			cluster.failureCount.Store(int64(failureCount))
			_, err := readThrough(t, openWatch(txn.WithCatchUp(t.Context()), t, newFeed(t, cluster, 0, 1000), 0), 0, 1100)
			require.NoError(t, err)
			require.Equal(t, expectedLogCount, cluster.logEventCount.Load())
			require.Zero(t, time.Since(startTime))
		})
	}
}

func TestWatchEndsWhereNeitherHasTheNextChange(t *testing.T) {
	recovery := &pb.Recovery{Sequence: 20, Version: 200, BaseVersion: 5000}
	pair := &pb.Replication{Peer: &pb.PeerCluster{ClusterId: "peer"}}
	for name, test := range map[string]struct {
		cluster     *fakeCluster
		archiveEnd  uint64
		lastVersion uint64
		expected    error
	}{
		"end of the archive":  {&fakeCluster{}, 500, 500, txn.ErrHistoryTruncated},
		"gap":                 {&fakeCluster{gapStart: 301}, 1000, 300, txn.ErrHistoryTruncated},
		"gap within the log":  {&fakeCluster{gapStart: 951}, 1000, 2000, nil},
		"lost commits":        {&fakeCluster{state: &pb.State{Recovery: recovery}}, 1000, 200, txn.ErrHistoryTruncated},
		"another cluster":     {&fakeCluster{archiveID: "peer"}, 1000, 0, txn.ErrHistoryTruncated},
		"former primary":      {&fakeCluster{archiveID: "peer", state: &pb.State{Replication: pair}}, 1000, 2000, nil},
		"its earlier history": {&fakeCluster{archiveID: "peer", state: &pb.State{Replication: pair, RestoreTime: 1}}, 1000, 0, txn.ErrHistoryTruncated},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				version, err := readThrough(t, openWatch(t.Context(), t, newFeed(t, test.cluster, 900, test.archiveEnd), 0), 0, 2000)
				require.ErrorIs(t, err, test.expected)
				require.Equal(t, test.lastVersion, version)
			})
		})
	}
}

func TestUnreadableArchiveIsNoTruncation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &fakeCluster{}
		cluster.failureCount.Store(1 << 20)
		_, err := readThrough(t, openWatch(t.Context(), t, newFeed(t, cluster, 900, 1000), 0), 0, 1)
		require.ErrorIs(t, err, txn.ErrUnavailable)
	})
}

func TestStalledWatchesKeepNoReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lastVersion = 5000
		feed := newFeed(t, &fakeCluster{}, lastVersion, lastVersion)
		var stalled txn.Watcher
		for range maxReaders {
			stalled = openWatch(t.Context(), t, feed, 0)
			_, err := readThrough(t, stalled, 0, 1)
			require.NoError(t, err)
		}
		startTime := time.Now()
		_, err := readThrough(t, openWatch(t.Context(), t, feed, 0), 0, lastVersion)
		require.NoError(t, err)
		require.LessOrEqual(t, time.Since(startTime), turnDuration)
		_, err = readThrough(t, stalled, 1, lastVersion)
		require.NoError(t, err)
	})
}

func TestReplayEndsAtItsMemoryBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reservation := budget.New(1 << 20).NewReservation()
		w := openWatch(budget.NewContext(t.Context(), reservation), t, newFeed(t, &fakeCluster{}, 5000, 5000), 0)
		_, err := readThrough(t, w, 0, 1)
		require.NoError(t, err)
		synctest.Wait()
		_, err = readThrough(t, w, 1, 5000)
		require.ErrorIs(t, err, txn.ErrOverloaded)
	})
}

func TestWatchWithAFullBufferYieldsItsReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lastVersion = 10_000
		feed := newFeed(t, &fakeCluster{}, lastVersion, lastVersion)
		var watchers []txn.Watcher
		for range 2*maxReaders + 1 {
			w, startTime := openWatch(t.Context(), t, feed, 0), time.Now()
			_, err := readThrough(t, w, 0, 1)
			require.NoError(t, err)
			require.LessOrEqual(t, time.Since(startTime), turnDuration/10)
			watchers = append(watchers, w)
		}
		_, err := readThrough(t, watchers[0], 1, lastVersion)
		require.NoError(t, err)
	})
}
