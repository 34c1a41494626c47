package changefeed_test

import (
	"context"
	"fmt"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/internal/flow"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/relay"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/client"
	"github.com/seqkv/seqkv/internal/store/clustertime"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

const testTimeout = time.Minute

// generatedLog is a backend in which each batch has batchSize versions, and version v puts formatKey(v).
type generatedLog struct {
	store.Backend
	batchSize  uint64
	valueBytes int
	// repeatCount is the number of further copies of each put.
	repeatCount int
	// The batches through truncated are gone, and those through restored belong to a restore.
	truncated, restored uint64
	head                atomic.Uint64
	readerCount         atomic.Int32
	// onBatch, if set, is called before each batch is emitted.
	onBatch func() error
	// peerAddresses are the other store processes, and readyErr is the result of CheckReady.
	peerAddresses []string
	readyErr      error
}

func formatKey(version uint64) []byte { return fmt.Append(nil, "key/", version%10) }

func (l *generatedLog) Now() int64 { return time.Now().UnixMicro() }

func (l *generatedLog) ReadClock() clustertime.Reading { return clustertime.Reading{Time: l.Now()} }

func (l *generatedLog) CheckReady() error { return l.readyErr }

func (l *generatedLog) MeasureQueues() flow.Delays { return flow.Delays{} }

func (l *generatedLog) Watch(_ context.Context, emit func(*pb.View)) {
	emit(&pb.View{State: &pb.State{ClusterVersion: wire.MaxVersion}, StoreAddresses: l.peerAddresses})
}

func (l *generatedLog) Read(_ context.Context, requests []*pb.ReadRequest) (results []*pb.ReadResult) {
	for range requests {
		results = append(results, &pb.ReadResult{Version: l.head.Load() * l.batchSize})
	}
	return results
}

func (l *generatedLog) FindSequence(_ context.Context, version uint64) (uint64, error) {
	return version / l.batchSize, nil
}

func (l *generatedLog) FollowChanges(ctx context.Context, sequence uint64, emit func(*store.Changes) error) error {
	l.readerCount.Add(1)
	defer l.readerCount.Add(-1)
	if sequence < l.truncated {
		return txn.ErrTruncated
	}
	value := make([]byte, l.valueBytes)
	for ctx.Err() == nil {
		if sequence >= l.head.Load() {
			time.Sleep(time.Millisecond)
			continue
		}
		sequence++
		batch := &pb.Batch{
			Sequence: sequence, FirstVersion: (sequence-1)*l.batchSize + 1, LastVersion: sequence * l.batchSize,
		}
		if sequence <= l.restored {
			batch.Restore = &pb.Dump{}
		}
		changes := &store.Changes{Batch: batch}
		for version := batch.FirstVersion; version <= batch.LastVersion; version++ {
			write := store.Write{Kind: txn.MutationPut, Key: formatKey(version), Value: value, Version: version}
			changes.Writes = append(changes.Writes, slices.Repeat([]store.Write{write}, 1+l.repeatCount)...)
		}
		if l.onBatch != nil {
			if err := l.onBatch(); err != nil {
				return err
			}
		}
		if err := emit(changes); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// serveLog serves log, which has headSequence batches, and returns its address.
func serveLog(t *testing.T, log *generatedLog, headSequence uint64) string {
	log.head.Store(headSequence)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	endpoint := &wire.Endpoint{Name: "store"}
	endpoint.SetClusterID("cluster")
	storeServer := relay.New(endpoint, log)
	var tasks sync.WaitGroup
	tasks.Go(func() { storeServer.Run(ctx) })
	tasks.Go(func() { endpoint.Serve(ctx, listener) })
	t.Cleanup(func() {
		cancel()
		tasks.Wait()
	})
	return listener.Addr().String()
}

// connect is serveLog, but returns a client.
func connect(t *testing.T, log *generatedLog, headSequence uint64) (context.Context, *client.Client) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	c, err := client.Open(ctx, client.Config{
		Endpoint: &wire.Endpoint{Name: "node"}, Addresses: []string{serveLog(t, log, headSequence)},
	})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return ctx, c
}

// checkWatch checks that a watch of prefix has exactly its versions in (after, through].
func checkWatch(ctx context.Context, c *client.Client, prefix string, after, through uint64) error {
	watcher, err := c.Watch(ctx, txn.WatchRequest{Prefix: []byte(prefix), AfterVersion: after, HasAfterVersion: true})
	if err != nil {
		return err
	}
	defer watcher.Close()
	for version := after + 1; version <= through; version++ {
		if !txn.PrefixRange([]byte(prefix)).Contains(formatKey(version)) {
			continue
		}
		event := &txn.Event{}
		for len(event.Changes) == 0 {
			if event, err = watcher.Next(ctx); err != nil {
				return err
			}
		}
		if event.Version != version {
			return fmt.Errorf("watch of %q after %d has version %d, expected %d", prefix, after, event.Version, version)
		}
	}
	return nil
}

// The watches outnumber the cursors, start within batches, exceed their credit, and outlast failed reads.
func TestWatchesCatchUpAndShareOneCursor(t *testing.T) {
	const batchSize, batchCount, watchCount = 7, 3000, 30
	var batchCalls atomic.Int64
	log := &generatedLog{batchSize: batchSize, valueBytes: 100, onBatch: func() error {
		if batchCalls.Add(1)%1000 == 0 {
			return txn.ErrUnavailable
		}
		return nil
	}}
	ctx, c := connect(t, log, batchCount)
	live, err := c.Watch(ctx, txn.WatchRequest{Prefix: []byte("quiet/")})
	require.NoError(t, err)
	var watches errgroup.Group
	for index := range uint64(watchCount) {
		prefix := []string{"key/", "key/3"}[index%2]
		watches.Go(func() error { return checkWatch(ctx, c, prefix, index*601, batchSize*batchCount) })
		request := txn.WatchRequest{Prefix: []byte("quiet/"), AfterVersion: index * 601, HasAfterVersion: true}
		_, err := c.Watch(ctx, request)
		require.NoError(t, err)
	}
	require.NoError(t, watches.Wait())
	require.Eventually(t, func() bool { return log.readerCount.Load() == 1 }, testTimeout, time.Millisecond)
	live.Close()
	c.Close()
	require.Eventually(t, func() bool { return log.readerCount.Load() == 0 }, testTimeout, time.Millisecond)
}

// Each batch exceeds the credit, the overdraft and the limit of the connection.
func TestLargeBatchesArriveWhole(t *testing.T) {
	const batchSize, batchCount = 50, 2
	ctx, c := connect(t, &generatedLog{batchSize: batchSize, valueBytes: txn.MaxValueBytes}, batchCount)
	var watches errgroup.Group
	for range 6 {
		watches.Go(func() error { return checkWatch(ctx, c, "", 0, batchSize*batchCount) })
	}
	require.NoError(t, watches.Wait())

	var version uint64
	require.ErrorIs(t, c.FollowChanges(ctx, 0, func(batch *pb.ChangeBatch) error {
		require.Len(t, batch.Events, batchSize)
		for _, encoded := range batch.Events {
			var event txn.Event
			require.NoError(t, event.Decode(encoded))
			version++
			require.Equal(t, version, event.Version)
		}
		if batch.Sequence == batchCount {
			return txn.ErrCanceled
		}
		return nil
	}), txn.ErrCanceled)
}

func TestOnlyWatchesThatAreTooOldFail(t *testing.T) {
	for name, log := range map[string]*generatedLog{
		"no longer retained": {batchSize: 10, truncated: 5}, "restored": {batchSize: 10, restored: 5},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, c := connect(t, log, 10)
			results := make([]error, 100)
			var watches sync.WaitGroup
			for after := range results {
				watches.Go(func() { results[after] = checkWatch(ctx, c, "", uint64(after), 100) })
			}
			watches.Wait()
			for after, err := range results {
				if after < 50 {
					require.ErrorIs(t, err, txn.ErrHistoryTruncated)
					require.ErrorContains(t, err, name)
				} else {
					require.NoError(t, err)
				}
			}
			require.ErrorIs(t, c.FollowChanges(ctx, 4, nil), txn.ErrHistoryTruncated)
		})
	}
}

// Each watch arrives after the replay for the previous one has passed its version.
func TestLateWatchesShareAReplay(t *testing.T) {
	const batchCount, watchCount = 1000, 6
	permits := make(chan struct{})
	log := &generatedLog{batchSize: 1, onBatch: func() error {
		<-permits
		return nil
	}}
	ctx, c := connect(t, log, batchCount)
	releaseAll := sync.OnceFunc(func() { close(permits) })
	defer releaseAll()
	_, err := c.Watch(ctx, txn.WatchRequest{})
	require.NoError(t, err)
	var watchers []txn.Watcher
	for index := range watchCount {
		watcher, err := c.Watch(ctx, txn.WatchRequest{HasAfterVersion: true})
		require.NoError(t, err)
		watchers = append(watchers, watcher)
		for range 10 {
			permits <- struct{}{}
		}
		require.LessOrEqual(t, log.readerCount.Load(), int32(2), "after %d watches", index+1)
	}
	releaseAll()
	for _, watcher := range watchers {
		for version := range uint64(batchCount + 1) {
			event, err := watcher.Next(ctx)
			require.NoError(t, err)
			require.Equal(t, version, event.Version)
		}
	}
}

// A member that waited for the replay of another would hold back the position of their consumer.
func TestCatchUpDoesNotWaitForAReplay(t *testing.T) {
	permits := make(chan struct{})
	log := &generatedLog{batchSize: 1, onBatch: func() error {
		<-permits
		return nil
	}}
	ctx, c := connect(t, log, 1000)
	defer close(permits)
	for index, afterVersion := range []uint64{1000, 30, 20, 10} {
		_, err := c.Watch(txn.WithCatchUp(ctx), txn.WatchRequest{AfterVersion: afterVersion, HasAfterVersion: true})
		require.NoError(t, err)
		require.Eventually(t, func() bool { return log.readerCount.Load() == int32(index+1) }, testTimeout, time.Millisecond)
	}
}

func TestWatchSkipsPartitions(t *testing.T) {
	const lastVersion = 100
	ctx, c := connect(t, &generatedLog{batchSize: 10}, lastVersion/10)
	partition := txn.GetConsumerPartition(formatKey(lastVersion))
	watcher, err := c.Watch(ctx, txn.SkipPartitions(txn.WatchRequest{HasAfterVersion: true}, ^uint64(0)&^(1<<partition)))
	require.NoError(t, err)
	var expected, actual []uint64
	for version := uint64(1); version <= lastVersion; version++ {
		if txn.GetConsumerPartition(formatKey(version)) == partition {
			expected = append(expected, version)
		}
	}
	for !slices.Contains(actual, lastVersion) {
		event, err := watcher.Next(ctx)
		require.NoError(t, err)
		if len(event.Changes) > 0 {
			actual = append(actual, event.Version)
		}
	}
	require.Less(t, len(expected), lastVersion)
	require.Equal(t, expected, actual)
}

// The marks of a connection with many watches are spread over several intervals.
func TestEachOfManyWatchesGetsTheLastMark(t *testing.T) {
	const watchCount, batchCount = 300, 10
	ctx, c := connect(t, &generatedLog{batchSize: 1}, batchCount)
	var watchers []txn.Watcher
	for range watchCount {
		watcher, err := c.Watch(ctx, txn.WatchRequest{Prefix: []byte("quiet/"), HasAfterVersion: true})
		require.NoError(t, err)
		watchers = append(watchers, watcher)
	}
	for _, watcher := range watchers {
		for version := uint64(0); version < batchCount; {
			event, err := watcher.Next(ctx)
			require.NoError(t, err)
			version = event.Version
		}
	}
}

func TestWatchLeavesStoreThatCannotReadTheLog(t *testing.T) {
	const batchCount = 10
	var stalledBatchCount atomic.Int32
	stalled := &generatedLog{batchSize: 1, onBatch: func() error {
		if stalledBatchCount.Add(1) > batchCount/2 {
			return txn.ErrUnavailable.Withf("%w", store.ErrHistoryStalled)
		}
		return nil
	}}
	// The client learns of the second store only from the first, so it starts there.
	stalled.peerAddresses = []string{serveLog(t, &generatedLog{batchSize: 1, readyErr: txn.ErrUnavailable}, batchCount)}
	ctx, c := connect(t, stalled, batchCount)
	require.NoError(t, checkWatch(ctx, c, "key/", 0, batchCount))
	require.Greater(t, stalledBatchCount.Load(), int32(batchCount/2))
}

func TestLargeEventIsNotCopiedForEveryWatch(t *testing.T) {
	const watchCount = 300
	log := &generatedLog{batchSize: 1, repeatCount: txn.MaxOperations - 1}
	ctx, c := connect(t, log, 0)
	var watchers []txn.Watcher
	for range watchCount {
		watcher, err := c.Watch(ctx, txn.WatchRequest{})
		require.NoError(t, err)
		watchers = append(watchers, watcher)
	}
	getLiveMebibytes := func() int {
		runtime.GC()
		var statistics runtime.MemStats
		runtime.ReadMemStats(&statistics)
		return int(statistics.HeapAlloc >> 20)
	}
	initialMebibytes := getLiveMebibytes()
	log.head.Store(1)
	for event := new(txn.Event); len(event.Changes) < txn.MaxOperations; {
		var err error
		event, err = watchers[0].Next(ctx)
		require.NoError(t, err)
	}
	// The encoded events of all watches have 24 MB.
	require.Less(t, getLiveMebibytes()-initialMebibytes, 100)
}
