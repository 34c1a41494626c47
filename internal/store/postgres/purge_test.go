package postgres

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pgcluster/pgtest"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/storetest"
)

func TestPurgeRemovesSamplesOfTheLog(t *testing.T) {
	t.Parallel()
	servers := pgtest.StartCluster(t)
	primary, config := servers.GetPrimary(), newConfig(servers)
	config.timing, config.FeedRetention = fastTiming, store.DefaultFeedRetention
	d := storetest.NewDriver(t, openGateways(t, config, 1))
	hasSample := func() (result bool) {
		require.NoError(t, primary.Query(t.Context(), `SELECT EXISTS (SELECT FROM pg_stats
			WHERE strpos(concat(most_common_vals, histogram_bounds), encode('secret', 'hex')) > 0)`, &result))
		return result
	}
	// One of the four tables gets the two values that a histogram needs.
	for range 5 {
		d.Apply(d.NewWinner(storetest.Put("erased", "secret")))
	}
	d.Apply(d.NewWinner(storetest.Delete("erased")))
	execute(t, primary, "ANALYZE")
	require.True(t, hasSample())

	purge := d.Backends[0].NewPurge(store.Erasure{Version: d.State.Version, Sequence: d.State.Sequence})
	require.Eventually(t, func() bool {
		d.Apply(d.NewWinner(storetest.Add("counter", 1)))
		return purge.Advance(t.Context(), d.State.Sequence) == nil
	}, storetest.Timeout, retryDelay)
	require.False(t, hasSample())
	var externalCount int
	require.NoError(t, primary.Query(t.Context(), fmt.Sprintf(`SELECT count(*) FROM pg_attribute
		WHERE attstorage = 'e' AND attrelid::regclass::text LIKE '%s.log__'`, config.Schema), &externalCount))
	require.Equal(t, 8, externalCount, "the columns must stay uncompressed")
	d.Apply(d.NewWinner(storetest.Add("counter", 1)))
	d.CheckContent()
}

func TestPurgeKeepsTheBatchesAfterTheReleasedOne(t *testing.T) {
	t.Parallel()
	config := newConfig(pgtest.StartCluster(t))
	config.timing, config.FeedRetention = fastTiming, store.DefaultFeedRetention
	d := storetest.NewDriver(t, openGateways(t, config, 1))
	g := d.Backends[0].(*Gateway)
	d.Apply(d.NewWinner(storetest.Delete("erased")))
	purge := g.NewPurge(store.Erasure{Version: d.State.Version, Sequence: d.State.Sequence})
	require.ErrorIs(t, purge.Advance(t.Context(), 0), store.ErrLogRetained)
	d.Apply(d.NewWinner(storetest.Put("key", "released")))
	releasedSequence := d.State.Sequence
	// No record of entries precedes this batch.
	d.Apply()
	require.Eventually(t, func() bool {
		d.Apply(d.NewWinner(storetest.Add("counter", 1)))
		return purge.Advance(t.Context(), releasedSequence) == nil
	}, storetest.Timeout, retryDelay)
	tables := g.newLogCursor()
	changes, err := tables.expandAfter(t.Context(), &applier{}, releasedSequence)
	require.NoError(t, err)
	require.Equal(t, releasedSequence+1, changes[0].Batch.Sequence)
}
