package postgres

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/pgcluster"
	"github.com/seqkv/seqkv/internal/pgcluster/pgtest"
	"github.com/seqkv/seqkv/internal/store/storetest"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// fastTiming makes a short test pass through many flushes and truncations.
var fastTiming = timing{
	segmentDuration: 20 * time.Millisecond, flushDelay: 100 * time.Millisecond,
	rotationInterval: 200 * time.Millisecond,
}

// waitForFlush waits until every gateway reads everything from the tables.
func waitForFlush(t *testing.T, d *storetest.Driver) {
	t.Helper()
	for _, backend := range d.Backends {
		require.Eventually(t, func() bool {
			s, err := backend.(*Gateway).getSnapshot(nil)
			return err == nil && s.floor.Sequence == d.State.Sequence
		}, storetest.Timeout, retryDelay)
	}
}

// waitForEmptyLog waits until every batch has been deleted from the log.
func waitForEmptyLog(t *testing.T, server *pgcluster.Server, schema string) {
	t.Helper()
	waitForCondition(t, server, fmt.Sprintf(`SELECT NOT EXISTS (SELECT FROM (TABLE %[1]s.log_0
		UNION ALL TABLE %[1]s.log_1 UNION ALL TABLE %[1]s.log_2 UNION ALL TABLE %[1]s.log_3) AS log
		WHERE batches IS NOT NULL)`, schema))
}

// pauseRounds blocks the rounds of gateway, in the callback of an enqueue, until resume is called.
func pauseRounds(gateway *Gateway) (resume func()) {
	isPaused, isResumed := make(chan struct{}), make(chan struct{})
	gateway.Enqueue(txn.EncodeQuery(txn.NewID(0), 1), func(error) {
		close(isPaused)
		<-isResumed
	})
	<-isPaused
	return sync.OnceFunc(func() { close(isResumed) })
}

// readAll returns the rows at version, or nil if that has expired.
func readAll(
	t *testing.T,
	d *storetest.Driver,
	backendIndex int,
	version *uint64,
	scan *pb.ScanRange,
) (rows []storetest.Row, isExpired bool) {
	result, err := d.TryRead(d.GetBackend(backendIndex), &pb.ReadRequest{Version: version, Scan: scan})
	if errors.Is(err, txn.ErrSnapshotExpired) {
		return nil, true
	}
	require.NoError(t, err)
	return storetest.ConvertRows(result.Rows), false
}

// TestReadsDuringFlushes compares random batches with the model while segments move to the
// tables, gateways are replaced and the checkpoint changes its owner.
func TestReadsDuringFlushes(t *testing.T) {
	t.Parallel()
	servers := pgtest.StartCluster(t)
	config := newConfig(servers)
	config.timing = fastTiming
	d := storetest.NewDriver(t, openGateways(t, config, 2))
	seed := rand.Uint64()
	t.Logf("seed %d", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	keys := make([]string, 60)
	for index := range keys {
		keys[index] = fmt.Sprintf("key/%02d", index)
	}
	var versions []uint64
	for round := range 600 {
		versions = append(versions, d.Apply(d.NewRandomDecisions(random, keys)...).LastVersion)
		version := versions[max(0, len(versions)-1-random.IntN(30))]
		scan := &pb.ScanRange{
			Start: []byte(keys[random.IntN(30)]), End: []byte(keys[30+random.IntN(30)]), Limit: 1 + random.Uint32N(20),
			Reverse: round%2 == 0,
		}
		if rows, isExpired := readAll(t, d, random.IntN(2), &version, scan); !isExpired {
			expected := d.Snapshots[version].Scan(string(scan.Start), string(scan.End), scan.Reverse)
			require.Equal(t, append([]storetest.Row(nil), expected[:min(len(expected), int(scan.Limit))]...), rows,
				"version %d, %v", version, scan)
		}
		d.CheckContent(keys...)
		if round%100 == 50 {
			index := round / 100 % 2
			require.NoError(t, d.Backends[index].Close())
			d.Backends[index] = openGateway(t, config, fmt.Sprint("replacement-", round))
		}
		if round%100 == 99 {
			// Fails the flush in progress, which is then repeated.
			require.NoError(t, servers.GetPrimary().Query(t.Context(),
				fmt.Sprintf("UPDATE %s.checkpoint SET generation = generation + 1", config.Schema)))
		}
	}
	waitForFlush(t, d)
	d.CheckContent(keys...)
	d.CheckOutcomes()
	var rowCount, outcomeCount int
	require.NoError(t, d.Backends[0].Backup(d.NewContext(), func(dump *pb.Dump) error {
		rowCount, outcomeCount = rowCount+len(dump.Rows), outcomeCount+len(dump.Outcomes)
		return nil
	}))
	require.Equal(t, len(d.GetModel()), rowCount)
	require.Equal(t, len(d.Records), outcomeCount, "an outcome was stored twice or not at all")

	// The log and the expired outcomes go away.
	d.State.Horizon = d.Backends[0].Now() + time.Second.Microseconds()
	d.Apply()
	waitForCondition(t, servers.GetPrimary(), fmt.Sprintf(
		`SELECT NOT EXISTS (SELECT FROM %[1]s.outcomes) AND NOT EXISTS (
		SELECT FROM (TABLE %[1]s.log_0 UNION ALL TABLE %[1]s.log_1 UNION ALL TABLE %[1]s.log_2 UNION ALL TABLE %[1]s.log_3) AS log
		WHERE entries IS NOT NULL OR batches IS NOT NULL)`, config.Schema))
}

func TestFlushedData(t *testing.T) {
	t.Parallel()
	servers := pgtest.StartCluster(t)

	t.Run("NewGatewayHasRecentSnapshots", func(t *testing.T) {
		config := newConfig(servers)
		config.timing = timing{
			segmentDuration: time.Millisecond, flushDelay: time.Hour, rotationInterval: time.Millisecond,
		}
		d := storetest.NewDriver(t, openGateways(t, config, 1))
		first := d.Apply(d.NewWinner(storetest.Put("key", "first")))
		d.Apply(d.NewWinner(storetest.Put("key", "second")))
		pending := d.NewWinner(storetest.Put("key", "third"))
		d.Enqueue(pending)
		waitForCondition(t, servers.GetPrimary(), fmt.Sprintf("SELECT count(*) = 4 FROM %s.log_tables", config.Schema))
		require.NoError(t, d.Backends[0].Close())
		d.Backends[0] = openGateway(t, config, "new")
		require.NoError(t, d.Commit(d.Backends[0], d.Decide(pending)))
		rows, _ := readAll(t, d, 0, &first.LastVersion, &pb.ScanRange{Limit: 10})
		require.Equal(t, d.Snapshots[first.LastVersion].Scan("", "", false), rows)
		d.CheckContent()
	})

	t.Run("LargeRangeDelete", func(t *testing.T) {
		config := newConfig(servers)
		config.timing = fastTiming
		d := storetest.NewDriver(t, openGateways(t, config, 1))
		for part := range 3 {
			puts := make([]txn.Mutation, maxDeleteRows/2)
			for index := range puts {
				puts[index] = storetest.Put(fmt.Sprintf("m/%d/%d", part, index), "value")
			}
			d.Apply(d.NewWinner(puts...), d.NewWinner(storetest.Put("a", "value"), storetest.Put("z", "value")))
		}
		waitForFlush(t, d)
		d.Apply(d.NewWinner(storetest.DeleteRange("m", "n"), storetest.Put("m/1/7", "again")))
		for _, isFlushed := range []bool{false, true} {
			for _, reverse := range []bool{false, true} {
				require.Equal(t, d.GetModel().Scan("", "", reverse),
					d.ScanAll(d.Backends[0], nil, &pb.ScanRange{Limit: 2, Reverse: reverse}), "flushed=%t", isFlushed)
			}
			waitForFlush(t, d)
		}
	})

	t.Run("GatewayBehindTheLogRestartsFromTheCheckpoint", func(t *testing.T) {
		config := newConfig(servers)
		config.timing = fastTiming
		d := storetest.NewDriver(t, openGateways(t, config, 1))
		waitForCondition(t, servers.GetPrimary(), fmt.Sprintf("SELECT owner <> '' FROM %s.checkpoint", config.Schema))
		paused := openGateway(t, config, "paused")
		old := d.Apply(d.NewWinner(storetest.Put("key", "old")))
		d.Read(paused, &pb.ReadRequest{})
		release := pauseRounds(paused)
		defer release()
		d.Apply(d.NewWinner(storetest.Put("key", "new"), storetest.Put("other", "new")))
		waitForEmptyLog(t, servers.GetPrimary(), config.Schema)
		request := storetest.NewKeyRequest("other")
		request.Version = &old.LastVersion
		result := paused.Read(t.Context(), []*pb.ReadRequest{request})[0]
		release()
		require.Error(t, wire.DecodeError(result.Error), "an old snapshot was laid over newer tables")
		d.Backends = append(d.Backends, paused)
		d.CheckContent()
	})

	t.Run("DeposedFlusherIsFenced", func(t *testing.T) {
		gateway := openGateway(t, newConfig(servers), "owner")
		require.Eventually(t, func() bool {
			return gateway.membership.Load().checkpoint.generation == 1
		}, storetest.Timeout, retryDelay)
		deposed := &flusher{gateway: gateway, claimed: checkpoint{generation: 0}}
		s := gateway.database.newSession()
		defer s.close()
		err := deposed.runFenced(t.Context(), s, func(batch *pgx.Batch) {
			batch.Queue(`INSERT INTO rows VALUES ('key', 'stale', 1)`)
		})
		require.ErrorContains(t, err, "generation 0 is not current")
		waitForCondition(t, servers.GetPrimary(),
			fmt.Sprintf("SELECT count(*) = 0 FROM %s.rows", gateway.config.Schema))
	})
}
