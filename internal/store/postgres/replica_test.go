//go:build unix

package postgres

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pgcluster/pgtest"
	"github.com/seqkv/seqkv/internal/store/storetest"
)

// Bytes that a gateway reads count toward the limit of the log that is kept for change feeds.
func TestStartSkipsRecordsBeforeTheCheckpoint(t *testing.T) {
	t.Parallel()
	const valueBytes, deletedCount = 256 << 10, 100_000
	servers := pgtest.StartCluster(t)
	primary, config := servers.GetPrimary(), newConfig(servers)
	config.timing, config.FeedRetention = fastTiming, time.Hour
	config.timing.rotationInterval = time.Hour
	require.NoError(t, openGateway(t, config, "creator").Close())
	execute(t, primary, `INSERT INTO %s.log_0 SELECT log_position + i, token, cluster_time, entry_count, epoch, update_count,
		sequence, restoring, lease, progress FROM (TABLE %[1]s.log_0 ORDER BY 1 DESC LIMIT 1) AS head,
		generate_series(1, %d) AS i`, config.Schema, deletedCount)
	defer holdTransaction(t, primary, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT 1")()
	execute(t, primary, "SET enable_indexscan = off; SET enable_bitmapscan = off; "+
		"DELETE FROM %s.log_0 WHERE log_position <= %d", config.Schema, deletedCount)

	d := storetest.NewDriver(t, openGateways(t, config, 1))
	d.Apply(d.NewWinner(storetest.Put("key", strings.Repeat("v", valueBytes))))
	waitForFlush(t, d)
	require.NoError(t, d.Backends[0].Close())
	d.Backends = openGateways(t, config, 1)
	d.CheckContent()
	require.Less(t, d.Backends[0].(*Gateway).readLogBytes.Load(), int64(valueBytes))

	require.NoError(t, d.Backends[0].Close())
	// A session reports its statistics when it ends.
	waitForCondition(t, primary, "SELECT NOT EXISTS (SELECT FROM pg_stat_activity WHERE application_name LIKE 'seqkv %')")
	var readCount int
	require.NoError(t, primary.Query(t.Context(), fmt.Sprintf(
		"SELECT idx_tup_read FROM pg_stat_user_indexes WHERE relid = '%s.log_0'::regclass", config.Schema), &readCount))
	require.Positive(t, readCount)
	require.Less(t, readCount, deletedCount, "a start visited the deleted records of an old snapshot")
}
