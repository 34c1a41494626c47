package seqkv_test

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/seqkvtest"
)

// BenchmarkWatchReplay reads b.N transactions of the size of a trade from the log, with one watch of all keys. Run it with
// -benchtime 500000x.
func BenchmarkWatchReplay(b *testing.B) {
	const workerCount, writeCount, valueBytes = 500, 6, 100
	ctx, db := b.Context(), seqkvtest.StartCluster(b).DB
	// An open watch makes the stores keep their log.
	idle, err := db.Watch(ctx, seqkv.WatchRequest{Prefix: []byte("idle/")})
	require.NoError(b, err)
	defer idle.Close()
	var workers errgroup.Group
	for worker := range workerCount {
		workers.Go(func() (err error) {
			for index := worker; index < b.N && err == nil; index += workerCount {
				transaction := &seqkv.Transaction{ID: db.NewID()}
				for field := range writeCount {
					value := make([]byte, valueBytes)
					_, _ = rand.Read(value[:valueBytes/2])
					transaction.Mutations = append(transaction.Mutations,
						seqkv.Mutation{Kind: seqkv.MutationPut, Key: fmt.Appendf(nil, "player/%08d/%d", index%50_000, field), Value: value})
				}
				_, err = db.Commit(ctx, transaction)
			}
			return err
		})
	}
	require.NoError(b, workers.Wait())
	b.ResetTimer()
	watcher, err := db.Watch(ctx, seqkv.WatchRequest{HasAfterVersion: true})
	require.NoError(b, err)
	defer watcher.Close()
	for version := uint64(0); version < uint64(b.N); {
		event, err := watcher.Next(ctx)
		if err != nil {
			b.Fatal(err)
		}
		version = event.Version
	}
	b.StopTimer()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "tx/s")
}
