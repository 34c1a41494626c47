package archive

import (
	"fmt"
	"io"
	"math/rand/v2"
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

// The log of BenchmarkRestore: 60 s of transactions that write 3 of 10 keys of two players each.
const (
	benchmarkSeconds, benchmarkRate = 60, 60_000
	benchmarkPlayers                = 1_000_000
	batchesPerSecond                = 500
)

func appendBenchmarkTransaction(batch *pb.ChangeBatch, random *rand.Rand) {
	batch.LastVersion++
	event := txn.Event{Version: batch.LastVersion, ID: txn.NewID(batch.Time), CommitTime: batch.Time}
	for range 2 {
		player := random.IntN(benchmarkPlayers)
		for _, field := range []int{0, 1, 2 + random.IntN(8)} {
			event.Changes = append(event.Changes, txn.Change{
				Kind: txn.MutationPut, Key: fmt.Appendf(nil, "player/%010d/%d", player, field),
				Value: fmt.Appendf(nil, "%0100x", random.Uint64()),
			})
		}
	}
	batch.Events = append(batch.Events, txn.AppendEvent(nil, &event))
	batch.Outcomes = append(batch.Outcomes,
		txn.AppendRecord(nil, event.ID, txn.Hash(txn.NewID(0)), txn.StatusCommitted, event.Version, batch.Time, nil))
}

func writeBenchmarkArchive(b *testing.B, objects objectstore.Store) {
	r, random := &repository{objects: objects, clusterID: "source"}, rand.New(rand.NewPCG(1, 1))
	position := Position{Time: 1e15}
	base := newManifest(position, 0)
	require.NoError(b, objects.Put(b.Context(), path.Join(clusterDirectory, r.clusterID), nil))
	require.NoError(b, r.putJSON(b.Context(), path.Join(base.Directory, manifestName), base))
	for records, start := []byte(nil), position; position.Version < benchmarkSeconds*benchmarkRate; {
		batch := &pb.ChangeBatch{
			Sequence: position.Sequence + 1, FirstVersion: position.Version + 1, LastVersion: position.Version,
			Time: position.Time + 1e6/batchesPerSecond,
		}
		for range benchmarkRate / batchesPerSecond {
			appendBenchmarkTransaction(batch, random)
		}
		var err error
		records, err = appendMessage(records, batch)
		require.NoError(b, err)
		if position = getPositionAfter(batch); position.Sequence%(batchesPerSecond/4) == 0 {
			require.NoError(b, r.putRecords(b.Context(), segment{start, position}.getName(), records))
			records, start = records[:0], position
		}
	}
}

// BenchmarkRestore times the check and the replay of a log into three stores, until they answer a read.
func BenchmarkRestore(b *testing.B) {
	objects := openDirectory(b)
	writeBenchmarkArchive(b, objects)
	for b.Loop() {
		b.StopTimer()
		target := startCluster(b)
		b.StartTimer()
		plan, err := PlanRestore(b.Context(), objects, RestorePoint{}, io.Discard)
		require.NoError(b, err)
		target.restorePlan(plan, 1<<30)
		for err = txn.ErrUnavailable; err != nil && b.Context().Err() == nil; {
			_, err = target.client.Read(b.Context(), &pb.ReadRequest{Keys: [][]byte{[]byte("key")}})
		}
	}
	b.ReportMetric(benchmarkSeconds*float64(b.N)/b.Elapsed().Seconds(), "x-log-speed")
}
