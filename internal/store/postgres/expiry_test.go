package postgres

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/pgcluster/pgtest"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/storetest"
)

func TestFlushedDeadlines(t *testing.T) {
	t.Parallel()
	servers := pgtest.StartCluster(t)
	config := newConfig(servers)
	config.timing = fastTiming
	d := storetest.NewDriver(t, openGateways(t, config, 1))
	baseTime := d.Backends[0].Now() + time.Hour.Microseconds()
	deadlines := d.PutDeadlines(1000, baseTime)
	waitForFlush(t, d)
	require.NoError(t, d.Backends[0].Close())
	d.Backends[0] = openGateway(t, config, "new")
	d.CheckDeadlines(deadlines)

	// The index is now partly in the table and partly in the overlay.
	maps.Copy(deadlines, d.PutDeadlines(300, baseTime+50))
	d.CheckDeadlines(deadlines)
	d.ExpireKeys(deadlines, baseTime+99)
	waitForFlush(t, d)
	d.CheckDeadlines(deadlines)
	waitForCondition(t, servers.GetPrimary(), fmt.Sprintf(
		"SELECT (SELECT count(*) FROM %[1]s.expiries) = %[2]d AND (SELECT count(*) FROM %[1]s.rows) = %[2]d",
		config.Schema, len(deadlines)))
}

func TestAcceptedLossDoesNotAdvanceExpiryClock(t *testing.T) {
	const lastTime, now = 1_000_000, 9_000_000
	state := &pb.State{MaxExpireTime: 2 * lastTime, CommitClock: &pb.CommitClock{Time: lastTime}}
	batch, err := applyRestart(state, 0, lastTime, now)
	require.NoError(t, err)
	require.EqualValues(t, lastTime, state.CommitClock.Time)
	require.Equal(t, state.RestoreTime, store.GetClusterTime(batch))
}
