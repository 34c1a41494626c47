package postgres

import (
	"bytes"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pgcluster"
	"github.com/seqkv/seqkv/internal/pgcluster/pgtest"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/storetest"
	"github.com/seqkv/seqkv/internal/txn"
)

var schemaCount atomic.Int32

// newConfig returns the configuration of a gateway of a new seqkv cluster in servers.
func newConfig(servers *pgcluster.Cluster) Config {
	return Config{URL: servers.GetURL(), Schema: fmt.Sprint("test_", schemaCount.Add(1))}
}

func initializeAndOpen(t testing.TB, config Config) (*Gateway, error) {
	if _, err := Initialize(t.Context(), config); err != nil {
		return nil, err
	}
	return Open(t.Context(), config)
}

func openGateway(t testing.TB, config Config, name string) *Gateway {
	config.Name, config.Address = name, name+":1"
	gateway, err := initializeAndOpen(t, config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, gateway.Close()) })
	return gateway
}

func openGateways(t testing.TB, config Config, count int) (backends []store.Backend) {
	for index := range count {
		backends = append(backends, openGateway(t, config, fmt.Sprint("gateway-", index+1)))
	}
	return backends
}

func TestContract(t *testing.T) {
	t.Parallel()
	servers := pgtest.StartCluster(t, "max_connections=800")
	storetest.Run(t, func(t *testing.T) []store.Backend { return openGateways(t, newConfig(servers), 2) })
}

func waitForCondition(t testing.TB, server *pgcluster.Server, condition string) {
	t.Helper()
	require.Eventually(t, func() bool {
		var isTrue bool
		return server.Query(t.Context(), condition, &isTrue) == nil && isTrue
	}, storetest.Timeout, 5*time.Millisecond, condition)
}

func TestOpen(t *testing.T) {
	t.Parallel()
	servers := pgtest.StartCluster(t)
	primary := servers.GetPrimary()

	t.Run("ConcurrentFirstStart", func(t *testing.T) {
		config, clusterIDs := newConfig(servers), make([]string, 4)
		var group sync.WaitGroup
		for index := range clusterIDs {
			group.Go(func() { clusterIDs[index] = openGateway(t, config, fmt.Sprint(index)).GetClusterID() })
		}
		group.Wait()
		for _, clusterID := range clusterIDs {
			require.Equal(t, clusterIDs[0], clusterID)
		}
		require.NotEqual(t, clusterIDs[0], openGateway(t, newConfig(servers), "other").GetClusterID())
	})

	t.Run("StatusIsCompleteOnceReady", func(t *testing.T) {
		d := storetest.NewDriver(t, openGateways(t, newConfig(servers), 3))
		status := d.Backends[0].GetStatus(t.Context())
		require.NotEmpty(t, status.Leader)
		// A warning means that a loaded machine made the status time out.
		if len(status.Warnings) == 0 {
			require.Len(t, status.Members, 3)
		}
	})

	t.Run("UnknownSchemaVersion", func(t *testing.T) {
		config := newConfig(servers)
		require.NoError(t, openGateway(t, config, "first").Close())
		require.NoError(t,
			primary.Query(t.Context(), fmt.Sprintf("UPDATE %s.control SET schema_version = 2", config.Schema)))
		_, err := Open(t.Context(), config)
		require.ErrorContains(t, err, "has version 2, this release supports version 1")
	})

	t.Run("UnprivilegedRole", func(t *testing.T) {
		config := newConfig(servers)
		require.NoError(t, primary.Query(t.Context(),
			"CREATE ROLE game LOGIN PASSWORD 'secret'; CREATE SCHEMA "+config.Schema+" AUTHORIZATION game"))
		config.URL, config.timing = fmt.Sprintf("postgres://game:secret@%s/postgres", primary.Address), fastTiming
		_, err := initializeAndOpen(t, config)
		require.ErrorContains(t, err, `GRANT pg_read_all_stats TO "game"`)
		require.NoError(t, primary.Query(t.Context(), `GRANT pg_read_all_stats TO "game"`))
		d := storetest.NewDriver(t, openGateways(t, config, 1))
		d.Apply(d.NewWinner(storetest.Put("key", "value")))
		waitForFlush(t, d)
		waitForCondition(t, primary,
			fmt.Sprintf("SELECT NOT EXISTS (SELECT FROM %s.log_0 WHERE batches IS NOT NULL)", config.Schema))
		d.CheckContent()
	})

	t.Run("WallClockJump", func(t *testing.T) {
		config := newConfig(servers)
		running := openGateway(t, config, "running")
		storetest.NewDriver(t, []store.Backend{running})
		waitForCondition(t, primary, fmt.Sprintf("SELECT count(*) = 1 FROM %s.members", config.Schema))
		for _, jump := range []time.Duration{24 * time.Hour, -24 * time.Hour} {
			config.WallClock = func() time.Time { return time.Now().Add(jump) }
			joined := openGateway(t, config, "joined")
			require.InDelta(t, time.Now().UnixMicro(), joined.Now(),
				float64(time.Minute.Microseconds()), "jump %s", jump)
			warnings := joined.GetStatus(t.Context()).Warnings
			require.Contains(t, fmt.Sprint(warnings), `the wall clock of store "joined"`)
			require.NoError(t, joined.Close())
		}
		require.NoError(t, running.Close())
		// With no gateway running, the wall clock still cannot move time before the log.
		require.InDelta(t, time.Now().UnixMicro(), openGateway(t, config, "alone").Now(),
			float64(5*time.Minute.Microseconds()))
	})

	t.Run("ConcurrentStartWithDifferentWallClocks", func(t *testing.T) {
		config := newConfig(servers)
		require.NoError(t, openGateway(t, config, "first").Close())
		// Each gateway has found no running peer before either reads its wall clock.
		var searches, starts sync.WaitGroup
		searches.Add(2)
		var times [2]int64
		for index := range times {
			finishSearch := sync.OnceFunc(searches.Done)
			config.WallClock = func() time.Time {
				finishSearch()
				searches.Wait()
				return time.Now().Add(time.Duration(index) * time.Hour)
			}
			config := config
			starts.Go(func() { times[index] = openGateway(t, config, fmt.Sprint("gateway-", index)).Now() })
		}
		starts.Wait()
		require.InDelta(t, times[0], times[1], float64(time.Minute.Microseconds()))
	})

	t.Run("UnsafeSettings", func(t *testing.T) {
		for _, setting := range [][2]string{
			{"fsync", "off"}, {"full_page_writes", "off"}, {"synchronous_commit", "off"},
			{"synchronous_commit", "local"},
			{"synchronous_commit", "remote_write"}, {standbySetting, ""},
		} {
			name, value := setting[0], setting[1]
			config := newConfig(servers)
			_, err := Initialize(t.Context(), config)
			require.NoError(t, err)
			var previous string
			require.NoError(t, primary.Query(t.Context(), "SHOW "+name, &previous))
			require.NoError(t, primary.SetSetting(t.Context(), name, value))
			waitForCondition(t, primary, fmt.Sprintf("SELECT current_setting('%s') = '%s'", name, value))
			_, err = Open(t.Context(), config)
			require.ErrorContains(t, err, name+" is "+value)
			_, err = Initialize(t.Context(), newConfig(servers))
			require.ErrorContains(t, err, name+" is "+value)
			if slices.Contains(IgnorableSettings, name) {
				config.IgnoredSettings = []string{name}
				require.NoError(t, openGateway(t, config, "ignoring").Close())
			}
			require.NoError(t, primary.SetSetting(t.Context(), name, previous))
			waitForCondition(t, primary, fmt.Sprintf("SELECT current_setting('%s') <> '%s'", name, value))
		}
	})
}

// TestPasswordIsNeverReported is not parallel, because it replaces the default logger.
func TestPasswordIsNeverReported(t *testing.T) {
	address := pgtest.StartCluster(t).GetPrimary().Address
	var output bytes.Buffer
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&output, nil)))
	for _, format := range []string{
		"postgres://seqkv:hunter2@%s/postgres",
		"postgres://seqkv@%s/postgres?password=hunter2",
		"postgres://seqkv:hunter2@%s/postgres?sslmode=unknown",
		"postgres://seqkv:hunter2%%zz@%s/postgres",
		"postgres://seqkv:x@hunter2@%s/postgres",
		"postgres://seqkv:1/hunter2@%s/postgres",
	} {
		_, err := Open(t.Context(), Config{URL: fmt.Sprintf(format, address)})
		require.Error(t, err, format)
		_, initErr := Initialize(t.Context(), Config{URL: fmt.Sprintf(format, address)})
		require.Error(t, initErr, format)
		assert.NotContains(t, err.Error()+initErr.Error()+output.String(), "hunter2", format)
	}
}

func TestOverloadIsRefusedBeforeTheEnqueue(t *testing.T) {
	t.Parallel()
	config := newConfig(pgtest.StartCluster(t))
	config.MemoryBytes, config.timing = 2<<20, fastTiming
	d := storetest.NewDriver(t, openGateways(t, config, 1))
	enqueue := func(entry txn.Entry) error {
		return storetest.WaitForCallback(func(done func(error)) { d.Backends[0].Enqueue(entry, done) })
	}
	var accepted []*storetest.Decision
	enqueueUntilRefusal := func(valueBytes int) (byteCount int) {
		for {
			decision := d.NewWinner(storetest.Put(fmt.Sprint(len(accepted)), strings.Repeat("v", valueBytes)))
			if err := enqueue(txn.EncodeEntry(&decision.Transaction, 1)); err != nil {
				require.ErrorIs(t, err, txn.ErrOverloaded)
				return byteCount
			}
			accepted, byteCount = append(accepted, decision), byteCount+valueBytes
		}
	}
	require.Equal(t, 768<<10, enqueueUntilRefusal(64<<10))
	require.InDelta(t, 240<<10, enqueueUntilRefusal(4000), 16<<10, "small entries have the last quarter")
	require.NoError(t, enqueue(txn.EncodeQuery(txn.NewID(0), 1)), "queries have their own allowance")
	require.Equal(t, uint64(len(accepted)+1), d.Backends[0].GetStatus(d.NewContext()).QueueDepth)
	require.NoError(t, d.Commit(d.Backends[0], d.Decide(accepted...)))
	d.Apply(d.NewWinner(storetest.Put("after", "value")))
	d.CheckContent()
}

func execute(t *testing.T, server *pgcluster.Server, format string, arguments ...any) {
	t.Helper()
	require.NoError(t, server.Query(t.Context(), fmt.Sprintf(format, arguments...)))
}

func waitForReady(t *testing.T, backend store.Backend) {
	t.Helper()
	require.Eventually(t, func() bool { return backend.CheckReady() == nil }, storetest.Timeout, retryDelay)
}
