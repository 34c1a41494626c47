package postgres

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/pgcluster/pgtest"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/storetest"
	"github.com/seqkv/seqkv/internal/txn"
)

// The inserted rows are no valid records, so a read that fetches them fails with another error.
func TestOversizedOutcomesAreRefusedBeforeTheyAreFetched(t *testing.T) {
	t.Parallel()
	servers := pgtest.StartCluster(t)
	config := newConfig(servers)
	config.timing = fastTiming
	d := storetest.NewDriver(t, openGateways(t, config, 1))
	decision := d.NewLoser()
	d.Apply(decision)
	waitForFlush(t, d)
	id := decision.Transaction.ID
	execute(t, servers.GetPrimary(),
		"INSERT INTO %s.outcomes SELECT %d, repeat('x', %d)::bytea FROM generate_series(0, 32)",
		config.Schema, id.Time(), txn.MaxReadBytes/32)
	_, err := d.TryRead(d.Backends[0], &pb.ReadRequest{OutcomeIds: [][]byte{id[:], id[:]}})
	require.ErrorContains(t, err, store.ErrReadTooLarge.Error())
}
