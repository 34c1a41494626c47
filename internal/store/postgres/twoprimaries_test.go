//go:build unix

package postgres

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/internal/pgcluster"
	"github.com/seqkv/seqkv/internal/pgcluster/pgtest"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/storetest"
)

// A URL with only one server stands for a network partition between the two sides.
func TestKnownIssueDisconnectedPrimariesBothCommit(t *testing.T) {
	t.Parallel()
	f := &faultFixture{t: t, servers: pgtest.StartCluster(t)}
	f.config = newConfig(f.servers)
	_, err := Initialize(t.Context(), f.config)
	require.NoError(t, err)
	old, promoted := f.servers.GetPrimary(), f.servers.GetStandbys()[0]
	var lsn string
	require.NoError(t, old.Query(t.Context(), "SELECT pg_current_wal_lsn()::text", &lsn))
	waitForCondition(t, promoted, fmt.Sprintf("SELECT pg_last_wal_replay_lsn() >= '%s'", lsn))
	require.NoError(t, f.servers.PromoteUnchecked(t.Context(), promoted))
	f.allowCommits(promoted)

	var versions []uint64
	for index, primary := range []*pgcluster.Server{promoted, old} {
		config := f.config
		config.URL, config.Name, config.Address = primary.GetURL(), fmt.Sprint("gateway-", index), fmt.Sprint("gateway:", index+1)
		gateway, err := Open(t.Context(), config)
		if err != nil && primary == old {
			require.ErrorContains(t, err, "is not the only primary")
			break
		}
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, gateway.Close()) })
		d := storetest.NewDriver(t, []store.Backend{gateway})
		d.Apply(d.NewWinner(storetest.Put("key", config.Name)))
		versions = append(versions, d.State.Version)
	}
	var symptom error
	if len(versions) > 1 {
		symptom = fmt.Errorf("two primaries of one cluster confirmed different commits, with versions %v", versions)
	}
	knownissue.ExpectFailure(t, "DisconnectedPrimariesBothCommit", symptom)
}
