package archive

import (
	"flag"
	"math/rand/v2"
	"path"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/bench/workload"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

var (
	tradeArchiveDirectory = flag.String("trade-archive", "", "directory that TestWriteTradeArchive fills")
	tradePlayerCount      = flag.Int("trade-players", 4_000_000, "players of TestWriteTradeArchive")
	tradeCount            = flag.Int("trade-count", 8_000_000, "transactions of TestWriteTradeArchive")
)

// The shape of the archive is that of trade at 60,000 tx/s.
const (
	tradePartPlayers       = 14_000
	tradePagePlayers       = 875
	tradeBatchVersions     = 100
	tradeSegmentBatches    = 180
	tradeBatchMicroseconds = 1667
)

// TestWriteTradeArchive is the input of scripts/bench-bulk.sh and scripts/bench-history-index.sh. Its players are drawn uniformly, so that few writes fold.
func TestWriteTradeArchive(t *testing.T) {
	if *tradeArchiveDirectory == "" {
		t.Skip("it needs -trade-archive")
	}
	objects, err := objectstore.Open(*tradeArchiveDirectory, objectstore.BucketOptions{})
	require.NoError(t, err)
	r, startTime := &repository{objects: objects, clusterID: txn.NewID(1).String()}, time.Now().Add(-time.Hour).UnixMicro()
	getPosition := func(batchCount int) Position {
		return Position{
			Sequence: uint64(batchCount + 1), Version: uint64(batchCount*tradeBatchVersions + 1),
			Time: startTime + int64(batchCount)*tradeBatchMicroseconds,
		}
	}
	var writes errgroup.Group
	writes.SetLimit(runtime.GOMAXPROCS(0))
	base := newManifest(getPosition(0), startTime)
	base.Pending, base.ExpiryClockLag = nil, new(int64)
	for first := 0; first < *tradePlayerCount; first += tradePartPlayers {
		name := path.Join(base.Directory, partPrefix+"A"+string([]byte{byte('A' + len(base.Parts)/26%26), byte('A' + len(base.Parts)%26)}))
		base.Parts = append(base.Parts, name)
		writes.Go(func() error {
			frames := r.newFrames(name)
			for start, end := first, min(first+tradePartPlayers, *tradePlayerCount); start < end; start += tradePagePlayers {
				page := &pb.Dump{Version: 1}
				workload.GenerateRows(start, min(start+tradePagePlayers, end), func(key, value []byte) {
					page.Rows = append(page.Rows, &pb.Row{Key: key, Value: value, Version: 1})
				})
				record, _ := appendMessage(nil, page)
				addFrame(frames, page.Rows[0].Key, 0, record)
			}
			return r.putObject(t.Context(), name, r.finishFrames(name, frames))
		})
	}
	require.LessOrEqual(t, len(base.Parts), 26*26, "the names of the parts repeat")
	for first := 0; first*tradeBatchVersions < *tradeCount; first += tradeSegmentBatches {
		writes.Go(func() error {
			var records []byte
			for index := first; index < first+tradeSegmentBatches; index++ {
				records, _ = appendMessage(records, drawTradeBatch(getPosition(index+1)))
			}
			name := segment{getPosition(first), getPosition(first + tradeSegmentBatches)}.getName()
			return r.putObject(t.Context(), name, r.encodeSegment(name, records))
		})
	}
	require.NoError(t, writes.Wait())
	require.NoError(t, r.putJSON(t.Context(), base.name, base))
	require.NoError(t, r.putObject(t.Context(), r.getMarkerName(), nil))
}

// drawTradeBatch returns the batch before end. Each transaction rewrites 3 to 10 keys of two players.
func drawTradeBatch(end Position) *pb.ChangeBatch {
	batch := &pb.ChangeBatch{
		Sequence: end.Sequence, FirstVersion: end.Version - tradeBatchVersions + 1, LastVersion: end.Version, Time: end.Time,
		ExpiryClockLag: new(int64),
	}
	for version := batch.FirstVersion; version <= batch.LastVersion; version++ {
		event := &txn.Event{Version: version, ID: txn.NewID(end.Time), CommitTime: end.Time}
		for range 2 {
			player := rand.N(*tradePlayerCount)
			workload.GenerateRows(player, player+1, func(key, value []byte) {
				event.Changes = append(event.Changes, txn.Change{Kind: txn.MutationPut, Key: key, Value: value})
			})
		}
		rand.Shuffle(len(event.Changes), func(a, b int) { event.Changes[a], event.Changes[b] = event.Changes[b], event.Changes[a] })
		event.Changes = event.Changes[:3+rand.N(8)]
		hash := txn.Hash(txn.NewID(end.Time))
		batch.Events = append(batch.Events, txn.AppendEvent(nil, event))
		batch.Outcomes = append(batch.Outcomes, txn.AppendRecord(nil, event.ID, hash, txn.StatusCommitted, version, end.Time, nil))
	}
	return batch
}
