//go:build unix

package postgres

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/pgcluster"
	"github.com/seqkv/seqkv/internal/pgcluster/pgtest"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/storetest"
)

// closeGateways returns the handshake of a node that has received the last view of the first gateway.
func (f *faultFixture) closeGateways() *pb.Hello {
	gateway := f.Backends[0].(*Gateway)
	hello := &pb.Hello{ClusterId: gateway.GetClusterID()}
	ctx, cancel := context.WithCancel(f.t.Context())
	defer cancel()
	gateway.Watch(ctx, func(view *pb.View) {
		hello.ConfirmedRecord, hello.ConfirmedVersion = view.ConfirmedRecord, view.State.Version
		cancel()
	})
	for _, backend := range f.Backends {
		require.NoError(f.t, backend.Close())
	}
	return hello
}

// promoteStaleStandbyWithoutGateways promotes a standby that has the entry of the second batch, but not the batch, and
// lets it confirm commits. The other servers are stopped. It calls commitMore after that batch.
func (f *faultFixture) promoteStaleStandbyWithoutGateways(commitMore func()) (current *pgcluster.Server, hello *pb.Hello) {
	primary, promoted, current := f.servers.GetPrimary(), f.servers.GetStandbys()[0], f.servers.GetStandbys()[1]
	waitForCondition(f.t, promoted, f.formatLogQuery("max(entry_count) >= 2"))
	promoted.Kill()
	require.NoError(f.t, f.Commit(f.Backends[0], f.batch))
	commitMore()
	hello = f.closeGateways()
	primary.Kill()
	current.Kill()
	require.NoError(f.t, promoted.Start(f.t.Context()))
	require.NoError(f.t, f.servers.PromoteUnchecked(f.t.Context(), promoted))
	f.allowCommits(promoted)
	return current, hello
}

func TestStandbyShowsLostBatchAtStart(t *testing.T) {
	f := newFaultFixture(t)
	current, _ := f.promoteStaleStandbyWithoutGateways(func() {})
	require.NoError(t, current.Start(t.Context()))
	waitForCondition(t, current, f.formatLogQuery(
		fmt.Sprintf("max(sequence) = 2 AND NOT EXISTS (TABLE %s.members)", f.config.Schema)))
	_, err := Open(t.Context(), f.config)
	require.ErrorIs(t, err, errLostCommits)

	f.config.AcceptLostCommits, f.config.timing = f.Backends[0].(*Gateway).GetClusterID(), fastTiming
	f.checkAcceptedLoss(openGateway(t, f.config, "accepting"))
}

func TestReturningPrimaryShowsLostEntries(t *testing.T) {
	f := newFaultFixture(t)
	old := f.servers.GetPrimary()
	f.promoteStaleStandbyWithoutGateways(func() {
		f.Apply(f.NewWinner(storetest.Put("key", "lost")))
		// The gateways may crash before their next heartbeat.
		f.closeGateways()
		execute(t, old, "SELECT setval('%s.confirmed_position', 0)", f.config.Schema)
	})
	gateway := openGateway(t, f.config, "restarted")
	require.NoError(t, old.Start(t.Context()))
	waitForNotReady(t, gateway, errLostCommits.Error())
}

func TestNodeShowsLossAfterItsVersionWasReused(t *testing.T) {
	f := newFaultFixture(t)
	_, hello := f.promoteStaleStandbyWithoutGateways(func() {})
	gateway := openGateway(t, f.config, "restarted")
	f.Backends = []store.Backend{gateway}
	require.NoError(t, f.Commit(gateway, f.batch))
	for gateway.head.Load().position <= hello.ConfirmedRecord.Position {
		f.Apply(f.NewWinner(storetest.Add("counter", 1)))
	}
	require.ErrorContains(t, gateway.CheckHello(hello), errLostCommits.Error())
	waitForNotReady(t, gateway, errLostCommits.Error())
}

func TestUnconfirmedRecordsOfOldPrimaryAreNoLoss(t *testing.T) {
	f := newFaultFixture(t)
	old := f.servers.GetPrimary()
	f.sendWithoutStandbys()
	hello := f.closeGateways()
	execute(t, old, "CHECKPOINT")
	old.Kill()
	f.startStandbys()
	require.NoError(t, f.servers.Promote(t.Context()))
	require.NoError(t, old.Start(t.Context()))

	gateway := openGateway(t, f.config, "restarted")
	require.NoError(t, gateway.CheckHello(hello))
	require.Equal(t, uint64(1), f.Read(gateway, &pb.ReadRequest{}).Version)
}

func TestGatewayDoesNotStartBesideSecondPrimary(t *testing.T) {
	f := newFaultFixture(t)
	f.closeGateways()
	old, promoted := f.servers.GetPrimary(), f.servers.GetStandbys()[0]
	var lsn string
	require.NoError(t, old.Query(t.Context(), "SELECT pg_current_wal_lsn()::text", &lsn))
	waitForCondition(t, promoted, fmt.Sprintf("SELECT pg_last_wal_replay_lsn() >= '%s'", lsn))
	require.NoError(t, f.servers.PromoteUnchecked(t.Context(), promoted))
	f.allowCommits(promoted)

	hosts, err := parseURL(f.config.URL, "test")
	require.NoError(t, err)
	for hostIndex := range 2 {
		starting := &Gateway{
			config:   f.Backends[0].(*Gateway).config,
			database: &database{hosts: hosts, schema: f.config.Schema, ignoredSettings: f.config.IgnoredSettings},
		}
		s := starting.database.newSession()
		require.NoError(t, s.findPrimary(t.Context(), hostIndex))
		require.ErrorContains(t, starting.loadCluster(t.Context(), s), "is not the only primary", hostIndex)
		s.close()
	}
	old.Kill()
	waitForReady(t, openGateway(t, f.config, "restarted"))
}

func TestGatewayWithoutDecisionOnMarkedServerMarksNoOther(t *testing.T) {
	f := newFaultFixture(t)
	intact := f.servers.GetPrimary()
	current, _ := f.promoteStaleStandbyWithoutGateways(func() {})
	gateway := openGateway(t, f.config, "restarted")
	waitForReady(t, gateway)
	require.NoError(t, intact.Start(t.Context()))
	require.NoError(t, current.Start(t.Context()))
	require.Eventually(t, func() bool { return gateway.Context().Err() != nil }, storetest.Timeout, retryDelay)
	require.ErrorIs(t, context.Cause(gateway.Context()), errLostCommits)

	f.servers.GetPrimary().Kill()
	require.Equal(t, f.batch.LastVersion, f.Read(openGateway(t, f.config, "returned"), &pb.ReadRequest{}).Version)
}

// expireKeyOnStaleStandby lets a gateway expire a key on a wrongly promoted server. The gateway accepts hello, if that
// is not nil, after the expiry, and after a restart if restartsGateway. Then the primary returns, and the result is
// that of a gateway's start on it.
func expireKeyOnStaleStandby(t *testing.T, hello *pb.Hello, restartsGateway bool) error {
	t.Parallel()
	servers := pgtest.StartCluster(t)
	intact, promoted, other := servers.GetPrimary(), servers.GetStandbys()[0], servers.GetStandbys()[1]
	f := &faultFixture{t: t, servers: servers, config: newConfig(servers)}
	f.Driver = storetest.NewDriver(t, openGateways(t, f.config, 1))
	expireTime := f.Backends[0].Now() + time.Hour.Microseconds()
	deadlines := f.PutDeadlines(1, expireTime)
	waitForCondition(t, promoted, f.formatLogQuery("max(sequence) = 1"))
	promoted.Kill()
	staleState := f.State.CloneVT()
	f.Apply(f.NewWinner(storetest.Put("key", "lost")))
	f.closeGateways()
	intact.Kill()
	other.Kill()
	require.NoError(t, promoted.Start(t.Context()))
	require.NoError(t, servers.PromoteUnchecked(t.Context(), promoted))
	f.allowCommits(promoted)

	gateway := openGateway(t, f.config, "restarted")
	f.Backends, f.State = []store.Backend{gateway}, staleState
	f.ExpireKeys(deadlines, expireTime)
	if restartsGateway {
		require.NoError(t, gateway.refreshMembership(t.Context()))
		require.NoError(t, gateway.Close())
		gateway = openGateway(t, f.config, "restarted")
	}
	if hello != nil {
		require.NoError(t, gateway.CheckHello(hello))
	}
	f.Read(gateway, &pb.ReadRequest{})
	require.NoError(t, gateway.refreshMembership(t.Context()))
	require.NoError(t, gateway.Close())

	// The wrong server now answers as its standby would.
	promoted.Kill()
	require.NoError(t, os.WriteFile(filepath.Join(promoted.DataDirectory, "standby.signal"), nil, 0o644))
	require.NoError(t, promoted.Start(t.Context()))
	require.NoError(t, intact.Start(t.Context()))
	require.NoError(t, other.Start(t.Context()))
	returned, err := Open(t.Context(), f.config)
	if err == nil {
		require.NoError(t, returned.Close())
	}
	return err
}

func TestExpiryWithoutClientMarksNoOtherServer(t *testing.T) {
	require.NoError(t, expireKeyOnStaleStandby(t, nil, true))
}

func TestExpiryThatClientCanHaveSeenIsEvidence(t *testing.T) {
	require.ErrorIs(t, expireKeyOnStaleStandby(t, &pb.Hello{Name: "node"}, false), errLostCommits)
}

func TestExpiryThatClientCanHaveSeenAfterGatewayRestartIsEvidence(t *testing.T) {
	require.ErrorIs(t, expireKeyOnStaleStandby(t, &pb.Hello{Name: "node"}, true), errLostCommits)
}
