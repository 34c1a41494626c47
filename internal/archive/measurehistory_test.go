package archive

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

var (
	measuredQueryCount = flag.Int("query-count", 20, "queries of each kind in TestMeasureHistory")
	indexingRate       = flag.Int("indexing-rate", 0, "transactions per second of TestMeasureIndexing")
	indexingDuration   = flag.Duration("indexing-duration", 75*time.Second, "duration of TestMeasureIndexing")
)

// objectStoreLatency is the time to the first byte in the model of an object store.
const objectStoreLatency = 30 * time.Millisecond

// TestMeasureHistory prints the duration and the reads of queries on an indexed archive of TestWriteTradeArchive.
func TestMeasureHistory(t *testing.T) {
	if *tradeArchiveDirectory == "" {
		t.Skip("it needs -trade-archive")
	}
	objects, err := objectstore.Open(*tradeArchiveDirectory, objectstore.BucketOptions{})
	require.NoError(t, err)
	offline, clusterID, err := OpenReader(t.Context(), objects)
	require.NoError(t, err)
	q, err := offline.openQuery(t.Context(), clusterID, true)
	require.NoError(t, err)
	fmt.Printf("%d commits in %d runs\n", q.end.Version-q.start.Version, len(q.spans))
	readPage := func(prefixLength int) func(context.Context, *Reader, []byte) int {
		return func(ctx context.Context, reader *Reader, player []byte) int {
			page, err := reader.ReadHistory(ctx, clusterID, txn.HistoryRequest{Prefix: player[:prefixLength]})
			require.NoError(t, err)
			for _, entry := range page.Entries {
				require.False(t, slices.ContainsFunc(entry.Changes, func(change txn.Change) bool { return change.Previous == nil }))
			}
			return len(page.Entries)
		}
	}
	scanAsOf := func(ctx context.Context, reader *Reader, player []byte) int {
		request := txn.ScanAsOfRequest{Prefix: player, Time: q.start.Time + rand.Int64N(q.end.Time-q.start.Time)}
		page, err := reader.ScanAsOf(ctx, clusterID, request)
		require.NoError(t, err)
		require.Len(t, page.Entries, 10)
		return len(page.Entries)
	}
	for _, latency := range []time.Duration{0, objectStoreLatency} {
		for _, kind := range []struct {
			name       string
			isCold     bool
			countLimit int
			run        func(context.Context, *Reader, []byte) int
		}{
			{"player, new reader", true, *measuredQueryCount, readPage(len("player/00000000/"))},
			{"player", false, *measuredQueryCount, readPage(len("player/00000000/"))},
			{"player as of", false, *measuredQueryCount, scanAsOf},
			{"1,000 players", false, 3, readPage(len("player/00000"))},
			{"all players", false, 3, readPage(len("player/"))},
		} {
			counter := &countingStore{Store: objects, latency: latency}
			reader, resultCount := NewReader(counter), 0
			var durations []time.Duration
			for range kind.countLimit {
				if kind.isCold {
					reader = NewReader(counter)
				}
				ctx, cancel := context.WithTimeout(t.Context(), timing.CallTimeout)
				startTime := time.Now()
				resultCount += kind.run(ctx, reader, fmt.Appendf(nil, "player/%08d/", rand.N(*tradePlayerCount)))
				durations = append(durations, time.Since(startTime))
				cancel()
			}
			slices.Sort(durations)
			count := int64(len(durations))
			fmt.Printf("%s, latency %s: median %d ms, max %d ms, %d results, %d requests, %d kB\n", kind.name, latency,
				durations[count/2].Milliseconds(), durations[count-1].Milliseconds(), int64(resultCount)/count,
				counter.requestCount.Load()/count, counter.byteCount.Load()/count/1000)
		}
	}
}

// replayingCluster commits the batches of samples again and again, at rate transactions per second.
type replayingCluster struct {
	disconnectedCluster
	samples []*pb.ChangeBatch
	rate    int
}

func (c replayingCluster) FollowChanges(ctx context.Context, _ uint64, emit func(*pb.ChangeBatch) error) error {
	for startTime, index := time.Now(), 0; ; index++ {
		commitTime := startTime.Add(time.Duration(index*tradeBatchVersions) * time.Second / time.Duration(c.rate))
		time.Sleep(time.Until(commitTime))
		sample, first := c.samples[index%len(c.samples)], uint64(index*tradeBatchVersions+1)
		batch := &pb.ChangeBatch{
			Sequence: uint64(index + 1), FirstVersion: first, LastVersion: first + tradeBatchVersions - 1,
			Time: commitTime.UnixMicro(), Outcomes: sample.Outcomes,
		}
		for offset, encoded := range sample.Events {
			_, length := binary.Uvarint(encoded)
			batch.Events = append(batch.Events, append(binary.AppendUvarint(nil, first+uint64(offset)), encoded[length:]...))
		}
		if err := emit(batch); err != nil {
			return err
		}
	}
}

// TestMeasureIndexing prints how far an archiver and its index get behind a synthetic cluster.
func TestMeasureIndexing(t *testing.T) {
	if *indexingRate == 0 {
		t.Skip("it needs -indexing-rate")
	}
	cluster := replayingCluster{rate: *indexingRate}
	for index := range 3000 {
		cluster.samples = append(cluster.samples, drawTradeBatch(Position{Version: uint64((index + 1) * tradeBatchVersions), Time: 1e15}))
	}
	a := NewArchiver(cluster, openDirectory(t), Config{Retention: DefaultRetention})
	start := Position{Time: cluster.Now()}
	a.setArchived(start)
	ctx, cancel := context.WithTimeout(t.Context(), *indexingDuration)
	defer cancel()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { a.indexer.run(ctx, start) })
	tasks.Go(func() { _ = a.archiveLog(ctx, start, math.MaxUint64, a.setArchived) })
	var logLag, indexLag int64
	for wakeup.Sleep(ctx, 10*time.Millisecond) {
		logLag, indexLag = max(logLag, cluster.Now()-a.archived.Load().Time), max(indexLag, cluster.Now()-a.indexer.followedEnd.Load().Time)
	}
	fmt.Printf("%d tx/s: the log is up to %d ms behind, and the index %d ms; %d runs at the end\n",
		*indexingRate, logLag/1000, indexLag/1000, len(a.indexer.getRuns()))
}
