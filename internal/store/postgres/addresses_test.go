package postgres

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pgcluster/pgtest"
)

func TestStatusListsAddressOfStoppedGateway(t *testing.T) {
	t.Parallel()
	servers := pgtest.StartCluster(t)
	config := newConfig(servers)
	stopped := openGateway(t, config, "stopped")
	require.NoError(t, stopped.refreshMembership(t.Context()))
	require.NoError(t, stopped.Close())
	execute(t, servers.GetPrimary(), `SET search_path = %s; DO $$ BEGIN
		EXECUTE format('COMMENT ON FUNCTION advance_head IS %%L',
			(SELECT jsonb_agg('old:' || port) FROM generate_series(1, %d) port) || (%s));
		END $$`, config.Schema, maxRecordedAddresses-1, selectAddressesQuery)

	running := openGateway(t, config, "running")
	require.NoError(t, running.refreshMembership(t.Context()))
	addresses := running.GetStatus(t.Context()).GatewayAddresses
	require.Subset(t, addresses, []string{"stopped:1", "running:1"})
	require.Len(t, addresses, maxRecordedAddresses)
	require.NotContains(t, addresses, "old:1")
}
