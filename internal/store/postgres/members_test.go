//go:build unix

package postgres

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pgcluster/pgtest"
	"github.com/seqkv/seqkv/internal/store/storetest"
)

func TestStaleStatusHasNoVersionsOfOtherGateways(t *testing.T) {
	t.Parallel()
	servers := pgtest.StartCluster(t)
	config := newConfig(servers)
	d := storetest.NewDriver(t, openGateways(t, config, 2))
	gateway := d.Backends[0].(*Gateway)
	require.NoError(t, gateway.refreshMembership(t.Context()))
	defer holdTransaction(t, servers.GetPrimary(), fmt.Sprintf("LOCK %s.members", config.Schema))()
	members := gateway.GetStatus(t.Context()).Members
	require.NotZero(t, members[0].MaxVersion)
	require.Zero(t, members[1].MaxVersion)
}

func TestAdvancingRangeDeleteIsNoStall(t *testing.T) {
	t.Parallel()
	servers := pgtest.StartCluster(t)
	primary, config := servers.GetPrimary(), newConfig(servers)
	config.timing = fastTiming
	config.timing.stallTimeout = time.Second
	d := storetest.NewDriver(t, openGateways(t, config, 2))
	execute(t, primary, "INSERT INTO %s.rows SELECT 'k'::bytea || int4send(i), '', 1 FROM generate_series(1, %d) AS i",
		config.Schema, maxDeleteRows+1)
	lockRow := func(index int) func() {
		return holdTransaction(t, primary,
			fmt.Sprintf("SELECT FROM %s.rows WHERE key = 'k'::bytea || int4send(%d) FOR UPDATE", config.Schema, index))
	}
	releaseFirst := lockRow(1)
	defer lockRow(maxDeleteRows + 1)()
	d.Apply(d.NewWinner(storetest.DeleteRange("k", "l")))
	observer := d.Backends[0].(*Gateway)
	if observer.membership.Load().checkpoint.owner == observer.config.Name {
		observer = d.Backends[1].(*Gateway)
	}
	waitForNotReady(t, observer, "has been flushed")
	releaseFirst()
	waitForReady(t, observer)
}
