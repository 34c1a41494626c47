package postgres

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/internal/pgcluster/pgtest"
)

// BenchmarkWrite compares ways to write batches of 1,000 rows of the trade workload, each confirmed
// by a standby. journal/postgres-write-path.md has the results.
func BenchmarkWrite(b *testing.B) {
	const playerCount, batchRows, upsert = 200_000, 1000, `INSERT INTO rows VALUES ($1, $2, $3) ON CONFLICT (key) DO UPDATE SET value = $2, version = $3`
	servers := pgtest.StartCluster(b, "shared_buffers=1GB")
	gateway := openGateway(b, newConfig(servers), "gateway")
	require.NoError(b, servers.GetPrimary().Query(b.Context(), fmt.Sprintf(`INSERT INTO %s.rows
		SELECT format('player/%%s/item/%%s', lpad((i / 10)::text, 8, '0'), i %% 10)::bytea, repeat('v', 100)::bytea, 1
		FROM generate_series(0, %d) AS i`, gateway.config.Schema, 10*playerCount-1)))

	// Each connection has its own players, as each flush session has its own keys.
	generateWrite := func(connectionIndex, connectionCount int) *mergedWrite {
		write := &mergedWrite{}
		for len(write.keys) < batchRows {
			player := rand.IntN(playerCount/connectionCount)*connectionCount + connectionIndex
			for _, item := range rand.Perm(10)[:3] {
				write.keys = append(write.keys, fmt.Appendf(nil, "player/%08d/item/%d", player, item))
			}
		}
		slices.SortFunc(write.keys, bytes.Compare)
		write.keys = slices.CompactFunc(write.keys, bytes.Equal)
		write.values, write.versions =
			slices.Repeat([][]byte{make([]byte, 100)}, len(write.keys)), slices.Repeat([]int64{2}, len(write.keys))
		return write
	}
	writeMerged := func(s *session, write *mergedWrite) error {
		return s.runConfirmed(b.Context(), flushTimeout, func(batch *pgx.Batch) {
			batch.Queue(mergeQuery, write.keys, write.values, write.versions)
		})
	}
	writeEachRow := func(s *session, write *mergedWrite) error {
		return pgx.BeginFunc(b.Context(), s.connection, func(transaction pgx.Tx) (err error) {
			for index := 0; err == nil && index < len(write.keys); index++ {
				_, err = transaction.Exec(b.Context(), upsert, write.keys[index], write.values[index],
					write.versions[index])
			}
			return err
		})
	}
	writePipelined := func(s *session, write *mergedWrite) error {
		return s.runConfirmed(b.Context(), flushTimeout, func(batch *pgx.Batch) {
			for index, key := range write.keys {
				batch.Queue(upsert, key, write.values[index], write.versions[index])
			}
		})
	}
	for _, variant := range []struct {
		name            string
		connectionCount int
		write           func(*session, *mergedWrite) error
	}{
		{"RoundTripPerRow", 1, writeEachRow}, {"StatementPerRow", 1, writePipelined}, {"Merged", 1, writeMerged},
		{"MergedParallel", flushSessionCount, writeMerged},
	} {
		b.Run(variant.name, func(b *testing.B) {
			var group errgroup.Group
			rowCounts := make([]int, variant.connectionCount)
			for index := range rowCounts {
				group.Go(func() error {
					s := gateway.database.newSession()
					defer s.close()
					err := s.followPrimary(b.Context())
					for iteration := 0; err == nil && iteration < b.N; iteration++ {
						write := generateWrite(index, variant.connectionCount)
						err, rowCounts[index] = variant.write(s, write), rowCounts[index]+len(write.keys)
					}
					return err
				})
			}
			require.NoError(b, group.Wait())
			rowCount := 0
			for _, count := range rowCounts {
				rowCount += count
			}
			b.ReportMetric(float64(rowCount)/b.Elapsed().Seconds(), "rows/s")
		})
	}
}
