//go:build unix

package test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/pgcluster"
	"github.com/seqkv/seqkv/internal/pgcluster/pgtest"
	"github.com/seqkv/seqkv/test/harness"
)

const erasedPrefix = "player/7/"

// erasureTest is a cluster with an archive, in which only the values under erasedPrefix have marker.
type erasureTest struct {
	*testing.T
	cluster *harness.Cluster
	db      *seqkv.DB
	// database is nil on the bundled backend, and snapshot on the other.
	database *pgcluster.Cluster
	snapshot *seqkv.Snapshot
	archive  string
	marker   string
	// firstOutcome is that of the first write of marker.
	firstOutcome *seqkv.Outcome
}

func (e *erasureTest) put(pairs ...string) *seqkv.Outcome {
	outcome, err := e.db.RunTransaction(e.Context(), func(tx *seqkv.Txn) error {
		for pair := range slices.Chunk(pairs, 2) {
			tx.Put([]byte(pair[0]), []byte(pair[1]))
		}
		return nil
	})
	require.NoError(e, err)
	return outcome
}

func (e *erasureTest) runErase(arguments ...string) error {
	_, err := e.cluster.RunCommand(e.Context(), append([]string{
		"erase", erasedPrefix, "--stores", strings.Join(e.cluster.StoreAddresses, ","), "--watch-delay", "2s",
	}, arguments...)...)
	return err
}

// findMarker returns the read paths and the kinds of files that have the marker.
func (e *erasureTest) findMarker() (locations []string) {
	add := func(location string, content any) {
		if strings.Contains(fmt.Sprintf("%s", content), e.marker) && !slices.Contains(locations, location) {
			locations = append(locations, location)
		}
	}
	ctx := newTimeoutContext(e.T, harness.RecoveryTimeout)
	for _, client := range e.cluster.Clients {
		if page, err := client.DB.Scan(ctx, seqkv.ScanRequest{Prefix: []byte("player/")}); assert.NoError(e, err) {
			add("scan", page.Entries)
		}
		old := seqkv.ScanRequest{Prefix: []byte(erasedPrefix), ReadVersion: e.firstOutcome.Version, HasReadVersion: true}
		if page, err := client.DB.Scan(ctx, old); err == nil {
			add("scan", page.Entries)
		}
		watcher, err := client.DB.Watch(ctx, seqkv.WatchRequest{AfterVersion: e.firstOutcome.Version - 1, HasAfterVersion: true})
		for event := new(seqkv.Event); err == nil && event.Version < e.firstOutcome.Version; {
			if event, err = watcher.Next(ctx); err == nil {
				add("watch", event.Changes)
			}
		}
		if err != nil {
			require.ErrorIs(e, err, seqkv.ErrHistoryTruncated)
		}
		if watcher != nil {
			watcher.Close()
		}
	}
	if e.snapshot != nil {
		if page, err := e.snapshot.Scan(ctx, seqkv.ScanRequest{Prefix: []byte(erasedPrefix)}); err == nil {
			add("snapshot", page.Entries)
		}
	}
	output, err := e.cluster.RunCommand(ctx, "history", "", "--from", e.archive)
	require.NoError(e, err)
	add("history", output)
	for _, path := range findMarkerFiles(e.T, e.cluster.GetDirectory(), []byte(e.marker)) {
		if name, isArchived := strings.CutPrefix(path, "/archive/"); isArchived {
			add("archive "+strings.Split(name, "/")[0], e.marker)
		} else {
			add("file "+filepath.Ext(path), e.marker)
		}
	}
	if e.database != nil {
		for _, table := range []string{"rows", "log_0", "log_1", "log_2", "log_3", "outcomes", "expiries"} {
			e.addTable(table[:3], "seqkv."+table, add)
		}
		e.addTable("statistics", "(SELECT most_common_vals::text, histogram_bounds::text FROM pg_stats)", add)
	}
	return locations
}

func (e *erasureTest) addTable(location, table string, add func(string, any)) {
	var hasMarker bool
	require.NoError(e, e.database.GetPrimary().Query(e.Context(),
		fmt.Sprintf(`SELECT EXISTS (SELECT FROM %s AS t WHERE t::text LIKE '%%%x%%')`, table, e.marker), &hasMarker))
	if hasMarker {
		add("table "+location, e.marker)
	}
}

// startCounter increments a key until stop is called, and requires that a watch gets every value. stop returns the last.
func (e *erasureTest) startCounter() (stop func() int) {
	var isStopped atomic.Bool
	var tasks sync.WaitGroup
	watcher, err := e.db.Watch(e.Context(), seqkv.WatchRequest{Prefix: []byte("counter")})
	require.NoError(e, err)
	count := 0
	tasks.Go(func() {
		for !isStopped.Load() && e.Context().Err() == nil {
			_, err := e.db.RunTransaction(e.Context(), func(tx *seqkv.Txn) error {
				tx.Put([]byte("counter"), []byte(strconv.Itoa(count+1)))
				tx.Put(fmt.Append(nil, "load/", count%100), bytes.Repeat([]byte(rand.Text()), 20))
				return nil
			})
			for isSeen := err != nil; !isSeen; {
				event, err := watcher.Next(e.Context())
				if e.Context().Err() != nil || !assert.NoError(e, err) {
					return
				} else if len(event.Changes) > 0 && string(event.Changes[0].Value) == strconv.Itoa(count+1) {
					isSeen, count = true, count+1
				}
			}
		}
	})
	e.Cleanup(tasks.Wait)
	return func() int {
		isStopped.Store(true)
		tasks.Wait()
		return count
	}
}

// scanPlayers returns the keys and values under player/.
func scanPlayers(t *testing.T, cluster *harness.Cluster) (pairs []string) {
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		page, err := cluster.Clients[0].DB.Scan(ctx, seqkv.ScanRequest{Prefix: []byte("player/")})
		for index := 0; err == nil && index < len(page.Entries); index++ {
			pairs = append(pairs, string(page.Entries[index].Key), string(page.Entries[index].Value))
		}
		return err
	}))
	return pairs
}

func TestEraseLeavesNoCopy(t *testing.T) {
	t.Parallel()
	sharded := devcluster.Options{StoreCount: 7, HasDedicatedLog: true, QueuePartitions: 3, SplitKeys: []string{"m", "player/7/m"}}
	for name, options := range map[string]devcluster.Options{"three": {}, "sharded": sharded, "postgres": {}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := &erasureTest{T: t, marker: rand.Text()}
			if name == "postgres" {
				e.database = pgtest.StartCluster(t)
				options.PostgresURL = e.database.GetURL()
			}
			e.cluster = startCluster(t, harness.Options{Options: options})
			e.db, e.archive = e.cluster.Clients[0].DB, filepath.Join(e.cluster.GetDirectory(), "archive")
			e.checkErasure()
		})
	}
}

func (e *erasureTest) checkErasure() {
	neighbors := []string{"player/7", "a", "player/70", "b", "player/8/sword", "c"}
	e.firstOutcome = e.put(erasedPrefix+"email", e.marker, erasedPrefix+"name", e.marker, neighbors[0], neighbors[1])
	startArchiver(e.T, e.cluster, e.archive, "24h")
	waitForArchivedVersion(e.T, e.cluster, e.archive, 1)
	// These values are compressed, in fragments, overwritten and refused.
	e.put(erasedPrefix+"large", strings.Repeat(e.marker, 8000), erasedPrefix+"email", "x"+e.marker, neighbors[2], neighbors[3])
	_, err := e.db.Commit(e.Context(), &seqkv.Transaction{
		ID: e.db.NewID(), Conditions: []seqkv.Condition{{Kind: seqkv.ConditionExists, Key: []byte("absent")}},
		Mutations: []seqkv.Mutation{{Kind: seqkv.MutationPut, Key: []byte(erasedPrefix + "lost"), Value: []byte(e.marker)}},
	})
	require.NoError(e, err)
	_, scriptErr := e.db.RunScript(e.Context(), seqkv.Script{
		Source: "seqkv.put(KEYS[2], seqkv.get(KEYS[1]) .. ARGV[1])", Arguments: [][]byte{[]byte(e.marker)},
		Keys: [][]byte{[]byte(erasedPrefix + "name"), []byte(erasedPrefix + "title")},
	})
	require.NoError(e, scriptErr)
	trade := e.put(erasedPrefix+"sword", e.marker, neighbors[4], neighbors[5])
	expected := []string{"watch", "history", "archive base", "archive log"}
	if e.database == nil {
		e.snapshot, err = e.db.OpenSnapshot(e.Context())
		require.NoError(e, err)
		defer e.snapshot.Close()
		expected = append(expected, "snapshot", "file .segment", "file .sst")
	} else {
		waitForQuery(e.T, e.database.GetPrimary(), "SELECT count(*) > 5 FROM seqkv.rows")
		require.NoError(e, e.database.GetPrimary().Query(e.Context(), "ANALYZE seqkv.rows"))
		expected = append(expected, "table log", "table statistics")
	}
	waitForArchivedVersion(e.T, e.cluster, e.archive, trade.Version)
	stopCounter := e.startCounter()

	// Without one store, an erasure is little more than a delete. That also shows that findMarker finds what it omits.
	e.cluster.Stores[1].Kill()
	require.Error(e, e.runErase("--timeout", "3s"))
	require.NoError(e, e.cluster.WaitForRecovery(e.Context()))
	require.Subset(e, e.findMarker(), expected)

	require.NoError(e, e.runErase("--archive", e.archive))
	require.Empty(e, e.findMarker())
	e.put(erasedPrefix+"new", "d")
	count := stopCounter()
	require.NotZero(e, count)

	for _, store := range e.cluster.Stores {
		store.Kill()
	}
	require.NoError(e, e.cluster.WaitForRecovery(e.Context()))
	require.Empty(e, e.findMarker())
	require.Equal(e, slices.Insert(slices.Clone(neighbors), 2, erasedPrefix+"new", "d"), scanPlayers(e.T, e.cluster))
	counter := read(e.T, e.cluster.Clients[0], "counter")
	require.Equal(e, strconv.Itoa(count), counter.Items[0].Value)
	waitForArchivedVersion(e.T, e.cluster, e.archive, counter.Version)

	target, _ := layouts["three"](e.T)
	_, err = target.RunCommand(e.Context(), "restore", "--from", e.archive,
		"--until-version", fmt.Sprint(trade.Version), "--stores", strings.Join(target.StoreAddresses, ","))
	require.NoError(e, err)
	require.Equal(e, neighbors, scanPlayers(e.T, target))
	require.Empty(e, findMarkerFiles(e.T, target.GetDirectory(), []byte(e.marker)))
}
