//go:build unix

package postgres

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/pgcluster"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/storetest"
	"github.com/seqkv/seqkv/internal/txn"
)

// promoteStaleStandby commits the second batch without one standby, and promotes that one. The new
// primary has no standby. Its log has the entry of the batch, but not the batch.
func (f *faultFixture) promoteStaleStandby() (promoted *pgcluster.Server) {
	primary, promoted, current := f.servers.GetPrimary(), f.servers.GetStandbys()[0], f.servers.GetStandbys()[1]
	waitForCondition(f.t, promoted,
		f.formatLogQuery("max(entry_count) >= 2"))
	promoted.Kill()
	require.NoError(f.t, f.Commit(f.Backends[0], f.batch))
	primary.Kill()
	current.Kill()
	require.NoError(f.t, promoted.Start(f.t.Context()))
	execute(f.t, promoted, "SELECT pg_promote()")
	return promoted
}

// allowCommits lets promoted confirm without a standby, for gateways that ignore the setting.
func (f *faultFixture) allowCommits(promoted *pgcluster.Server) {
	setStandbyNames(f.t, promoted, "")
	f.config.IgnoredSettings = []string{standbySetting}
}

func TestLostCommitsAreRefusedAfterRestart(t *testing.T) {
	f := newFaultFixture(t)
	promoted := f.promoteStaleStandby()
	// The gateways are restarted before the new primary has confirmed anything.
	require.Eventually(t, func() bool {
		var isMarked bool
		query := fmt.Sprintf("SELECT to_regclass('%s.lost_commits') IS NOT NULL", f.config.Schema)
		return promoted.Query(t.Context(), query, &isMarked) == nil && isMarked
	}, storetest.Timeout, retryDelay)
	for _, backend := range f.Backends {
		require.Error(t, backend.CheckReady())
		require.NoError(t, backend.Close())
	}
	f.allowCommits(promoted)
	clusterID := f.Backends[0].(*Gateway).GetClusterID()
	for _, accepted := range []string{"", "another-cluster"} {
		f.config.AcceptLostCommits = accepted
		_, err := Open(t.Context(), f.config)
		require.ErrorIs(t, err, errLostCommits)
		require.ErrorContains(t, err, "--postgres-accept-lost-commits "+clusterID)
	}
	// The appends of any release fail too.
	err := promoted.Query(t.Context(), fmt.Sprintf("SET search_path = %s; SELECT lock_head()", f.config.Schema))
	require.ErrorContains(t, err, errLostCommits.Error())

	f.config.AcceptLostCommits, f.config.timing = clusterID, fastTiming
	first, second := openGateway(t, f.config, "first"), openGateway(t, f.config, "second")
	require.NotEqual(t, clusterID, first.GetClusterID())
	require.Equal(t, first.GetClusterID(), second.GetClusterID(), "the loss was accepted twice")
	f.checkAcceptedLoss(first)
	require.NoError(t, first.Close())
	require.NoError(t, second.Close())
	f.config.AcceptLostCommits = ""
	f.checkAcceptedLoss(openGateway(t, f.config, "third"))
}

// checkAcceptedLoss checks that gateway has the first batch, and contradicts nothing of the second.
func (f *faultFixture) checkAcceptedLoss(gateway *Gateway) {
	t := f.t
	waitForReady(t, gateway)
	state := gateway.head.Load().state
	require.Greater(t, state.Version, f.batch.LastVersion)
	require.Eventually(t, func() bool {
		return gateway.replica.Load().overlay.latest.Load().floor.Sequence == state.Sequence
	}, storetest.Timeout, retryDelay, "the tables do not follow")
	result := f.Read(gateway, &pb.ReadRequest{Scan: &pb.ScanRange{Limit: 10}})
	require.Equal(t, f.Snapshots[1].Scan("", "", false), storetest.ConvertRows(result.Rows))
	for id, expected := range f.Records {
		if id == f.secondID {
			expected = txn.NewExpiredRecord(id)
		}
		require.Equal(t, []byte(expected), f.Read(gateway, &pb.ReadRequest{OutcomeIds: [][]byte{id[:]}}).Outcomes[0])
	}
	newID := txn.NewID(gateway.Now())
	require.Empty(t, f.Read(gateway, &pb.ReadRequest{OutcomeIds: [][]byte{newID[:]}}).Outcomes[0])
	_, err := f.TryRead(gateway, &pb.ReadRequest{Version: &f.batch.LastVersion})
	require.Error(t, err, "a lost version is readable")
	require.ErrorIs(t, f.Commit(gateway, f.batch), txn.ErrFenced)
}

// A gateway that never saw the lost commits must stop with the one that did.
func TestLostCommitsStopEveryGateway(t *testing.T) {
	f := newFaultFixture(t)
	for _, backend := range f.Backends {
		require.NoError(t, backend.Close())
	}
	f.config.IgnoredSettings = []string{standbySetting}
	witness := openGateway(t, f.config, "witness")
	f.Backends = []store.Backend{witness}
	uninformed := openGateway(t, f.config, "uninformed")
	waitForReady(t, uninformed)
	resume := pauseRounds(uninformed)
	defer resume()
	promoted := f.promoteStaleStandby()
	f.allowCommits(promoted)
	for _, gateway := range []*Gateway{witness, uninformed} {
		require.Eventually(t, func() bool { return gateway.Context().Err() != nil }, storetest.Timeout, retryDelay)
		require.ErrorIs(t, context.Cause(gateway.Context()), errLostCommits)
		resume()
	}
}

// The mark on a server that cannot confirm must not stop a gateway for which the right one returns.
func TestGatewayResumesOnServerWithAllCommits(t *testing.T) {
	f := newFaultFixture(t)
	promoted := f.promoteStaleStandby()
	waitForCondition(t, promoted, fmt.Sprintf("SELECT max(version) = 2 FROM %s.lost_commits", f.config.Schema))
	require.NoError(t, f.servers.GetPrimary().Start(t.Context()))
	require.NoError(t, f.servers.GetStandbys()[1].Start(t.Context()))
	f.resendAndCheck()
}

// openDisconnectedGateway returns a closed gateway that has confirmed the log up to its current end.
func (f *faultFixture) openDisconnectedGateway(name string) *Gateway {
	gateway := openGateway(f.t, f.config, name)
	require.NoError(f.t, gateway.Close())
	return gateway
}

func TestLostCommitsAreNoticedAfterLogCleanup(t *testing.T) {
	f := newFaultFixture(t)
	primary, promoted, current := f.servers.GetPrimary(), f.servers.GetStandbys()[0], f.servers.GetStandbys()[1]
	uninformed := f.openDisconnectedGateway("uninformed")
	var lsn string
	require.NoError(t, primary.Query(t.Context(), "SELECT pg_current_wal_lsn()::text", &lsn))
	waitForCondition(t, promoted, fmt.Sprintf("SELECT pg_last_wal_replay_lsn() >= '%s'", lsn))
	promoted.Kill()
	require.NoError(t, f.Commit(f.Backends[0], f.batch))
	witness := f.openDisconnectedGateway("witness")
	for _, backend := range f.Backends {
		require.NoError(t, backend.Close())
	}
	primary.Kill()
	current.Kill()
	require.NoError(t, promoted.Start(t.Context()))
	require.NoError(t, f.servers.PromoteUnchecked(t.Context(), promoted))
	require.NoError(t, current.Rebuild(t.Context()))

	// The new history passes every counter of the lost one, and the record that witness knows leaves the log.
	f.config.timing = fastTiming
	f.Backends = openGateways(t, f.config, 1)
	waitForReady(t, f.Backends[0])
	require.NoError(t, f.Commit(f.Backends[0], f.batch))
	f.Apply(f.NewWinner(storetest.Add("counter", 1)))
	tables := f.Backends[0].(*Gateway).newLogCursor()
	defer tables.close()
	require.Eventually(t, func() bool {
		records, _ := tables.readRecords(t.Context(), 0, 0)
		return len(records) > 0 && records[0].position > witness.newestConfirmed.Load().position &&
			records[0].state.Sequence > f.batch.Sequence
	}, storetest.Timeout, retryDelay)

	reconnectGateway := func(gateway *Gateway) error {
		s := gateway.database.newSession()
		defer s.close()
		if err := s.findPrimary(t.Context(), 0); err != nil {
			return err
		}
		return gateway.checkLog(t.Context(), s)
	}
	require.NoError(t, reconnectGateway(uninformed), "the server has all that this gateway confirmed")
	require.ErrorIs(t, reconnectGateway(witness), errLostCommits)
	waitForNotReady(t, f.Backends[0], errLostCommits.Error())
}
