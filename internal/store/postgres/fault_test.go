//go:build unix

package postgres

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/pgcluster"
	"github.com/seqkv/seqkv/internal/pgcluster/pgtest"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/storetest"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// faultFixture has one committed batch, and a second one that is prepared but not sent.
type faultFixture struct {
	*storetest.Driver
	t       *testing.T
	servers *pgcluster.Cluster
	config  Config
	batch   *pb.Batch
	// secondID is that of the transaction in batch.
	secondID txn.ID
}

func newFaultFixture(t *testing.T) *faultFixture { return newFaultFixtureWithTiming(t, defaultTiming) }

func newFaultFixtureWithTiming(t *testing.T, timing timing) *faultFixture {
	t.Parallel()
	f := &faultFixture{t: t, servers: pgtest.StartCluster(t)}
	f.config = newConfig(f.servers)
	f.config.timing = timing
	f.Driver = storetest.NewDriver(t, openGateways(t, f.config, 2))
	f.Apply(f.NewWinner(storetest.Put("key", "first"), storetest.Add("counter", 1)))
	second := f.NewWinner(storetest.Put("key", "second"), storetest.Add("counter", 1))
	f.batch, f.secondID = f.Prepare(second), second.Transaction.ID
	for _, backend := range f.Backends {
		f.Read(backend, &pb.ReadRequest{})
	}
	return f
}

// formatLogQuery returns a query of expression over all tables of the log, which rotates after a few seconds.
func (f *faultFixture) formatLogQuery(expression string) string {
	return fmt.Sprintf(`SELECT %s FROM (TABLE %s.log_0 UNION ALL TABLE %[2]s.log_1
		UNION ALL TABLE %[2]s.log_2 UNION ALL TABLE %[2]s.log_3) AS log`, expression, f.config.Schema)
}

func (f *faultFixture) waitUntil(condition string) {
	f.t.Helper()
	waitForCondition(f.t, f.servers.GetPrimary(), condition)
}

// sendWithoutStandbys kills the standbys and sends the batch and an entry. It returns once the
// primary shows them, with channels for their results.
func (f *faultFixture) sendWithoutStandbys() (results chan error) {
	for _, standby := range f.servers.GetStandbys() {
		standby.Kill()
	}
	entry := txn.EncodeEntry(&f.NewWinner().Transaction, 1)
	isVisible := f.formatLogQuery("sequence = 2 AND entry_count > 2") + " ORDER BY log_position DESC LIMIT 1"
	// Work that arrives during an unconfirmed round fails with it, so it is sent until it is appended.
	require.Eventually(f.t, func() bool {
		var isTrue bool
		if results != nil && f.servers.GetPrimary().Query(f.t.Context(), isVisible, &isTrue) == nil && isTrue {
			return true
		}
		if results == nil || len(results) == cap(results) {
			for len(results) > 0 {
				require.ErrorIs(f.t, <-results, txn.ErrUnavailable)
			}
			current := make(chan error, 2)
			f.Backends[0].Commit(f.batch, func(err error) { current <- err })
			f.Backends[0].Enqueue(entry, func(err error) { current <- err })
			results = current
		}
		return false
	}, storetest.Timeout, time.Millisecond)
	return results
}

// watchForExposure fails the test if, before stop is called, a gateway drains, follows or reads
// what sendWithoutStandbys sends.
func (f *faultFixture) watchForExposure() (stop func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var group sync.WaitGroup
	var exposure atomic.Pointer[string]
	report := func(kind string) error {
		exposure.Store(&kind)
		return errors.New(kind)
	}
	repeat := func(attempt func()) {
		group.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				attempt()
			}
		})
	}
	for _, backend := range f.Backends {
		repeat(func() {
			_ = backend.Drain(ctx, &pb.DrainRequest{Start: store.GetCursor(f.State, 0)}, func(*pb.Chunk) error {
				return report("drain")
			})
		})
		repeat(func() {
			_ = backend.Follow(ctx, &pb.FollowRequest{AfterSequence: 1}, func(*pb.Batch) error {
				return report("follow")
			})
		})
		repeat(func() {
			for _, request := range []*pb.ReadRequest{{}, {Version: &f.batch.LastVersion}} {
				if backend.Read(ctx, []*pb.ReadRequest{request})[0].Version > 1 {
					_ = report("read")
				}
			}
		})
	}
	return func() {
		cancel()
		group.Wait()
		if kind := exposure.Load(); kind != nil {
			f.t.Fatalf("%s exposed a commit that no standby has", *kind)
		}
	}
}

// signalWaiters calls function, such as pg_cancel_backend, on sessions that wait for a standby,
// until it has done so count times.
func (f *faultFixture) signalWaiters(function string, count int) {
	for range count {
		f.waitUntil(
			fmt.Sprintf("SELECT count(%s(pid)) > 0 FROM pg_stat_activity WHERE wait_event = 'SyncRep'", function))
	}
}

func (f *faultFixture) startStandbys() {
	for _, standby := range f.servers.GetStandbys() {
		require.NoError(f.t, standby.Start(f.t.Context()))
	}
}

// resendAndCheck sends the batch again, as a client does after an unknown result.
func (f *faultFixture) resendAndCheck() {
	require.NoError(f.t, f.Commit(f.Backends[1], f.batch))
	f.Apply(f.NewWinner(storetest.Add("counter", 1)))
	f.CheckContent()
	f.CheckOutcomes()
}

func TestInterruptedWaitExposesNothing(t *testing.T) {
	t.Parallel()
	for _, function := range []string{"pg_cancel_backend", "pg_terminate_backend"} {
		t.Run(function, func(t *testing.T) {
			f := newFaultFixture(t)
			stop := f.watchForExposure()
			results := f.sendWithoutStandbys()
			f.signalWaiters(function, 20)
			require.ErrorIs(t, <-results, txn.ErrUnavailable)
			require.ErrorIs(t, <-results, txn.ErrUnavailable)
			stop()
			f.startStandbys()
			f.resendAndCheck()
		})
	}
}

// The restart makes the waiting commits visible, and the promotion then discards them.
func TestRestartAndPromotionExposeNothing(t *testing.T) {
	f := newFaultFixture(t)
	stop := f.watchForExposure()
	results := f.sendWithoutStandbys()
	primary := f.servers.GetPrimary()
	require.NoError(t, primary.Query(t.Context(), "CHECKPOINT"))
	primary.Kill()
	require.NoError(t, primary.Start(t.Context()))
	f.waitUntil(f.formatLogQuery("max(sequence) = 2"))
	f.signalWaiters("pg_cancel_backend", 10)
	primary.Kill()
	f.startStandbys()
	require.NoError(t, f.servers.Promote(t.Context()))
	require.ErrorIs(t, <-results, txn.ErrUnavailable)
	require.ErrorIs(t, <-results, txn.ErrUnavailable)
	for _, backend := range f.Backends {
		require.Equal(t, uint64(1), f.Read(backend, &pb.ReadRequest{}).Version)
	}
	stop()
	f.resendAndCheck()
}

func TestClearedStandbyNamesExposeNothing(t *testing.T) {
	f := newFaultFixture(t)
	stop := f.watchForExposure()
	results := f.sendWithoutStandbys()
	require.NoError(t, f.servers.GetPrimary().SetSetting(t.Context(), standbySetting, ""))
	require.ErrorIs(t, <-results, txn.ErrUnavailable)
	for _, backend := range f.Backends {
		require.Eventually(t, func() bool {
			return strings.Contains(fmt.Sprint(backend.CheckReady()), standbySetting)
		}, storetest.Timeout, retryDelay)
	}
	stop()
	_, err := Open(t.Context(), f.config)
	require.ErrorContains(t, err, standbySetting)
}

func TestDeposedPrimaryServesNoFreshRead(t *testing.T) {
	f := newFaultFixture(t)
	pinnedConfig := f.config
	pinnedConfig.URL = f.servers.GetPrimary().GetURL()
	pinned := openGateway(t, pinnedConfig, "pinned")
	require.Equal(t, uint64(1), f.Read(pinned, &pb.ReadRequest{}).Version)

	require.NoError(t, f.servers.Promote(t.Context()))
	f.resendAndCheck()
	result := pinned.Read(t.Context(), []*pb.ReadRequest{storetest.NewKeyRequest("key")})[0]
	require.ErrorIs(t, wire.DecodeError(result.Error), txn.ErrUnavailable)
	require.ErrorIs(t, pinned.Drain(f.NewContext(), &pb.DrainRequest{Start: store.GetCursor(f.State, 0)}, nil),
		txn.ErrUnavailable)
	_, err := pinned.Update(t.Context(), &pb.Update{Kind: pb.Update_KIND_ACQUIRE, Epoch: 1})
	require.ErrorIs(t, err, txn.ErrUnavailable)
}

func TestPausedPrimaryIsReplaced(t *testing.T) {
	f := newFaultFixture(t)
	require.NoError(t, f.servers.GetPrimary().Signal(syscall.SIGSTOP))
	require.NoError(t, f.servers.Promote(t.Context()))
	f.resendAndCheck()
}

func TestGatewayStopsIfConfirmedCommitsAreLost(t *testing.T) {
	// After a rotation, the deletion would miss the head of the log.
	withoutRotation := defaultTiming
	withoutRotation.rotationInterval = time.Hour
	f := newFaultFixtureWithTiming(t, withoutRotation)
	require.NoError(t, f.servers.GetPrimary().Query(t.Context(),
		fmt.Sprintf("DELETE FROM %s.log_0 WHERE sequence > 0", f.config.Schema)))
	for _, backend := range f.Backends {
		ctx := backend.(*Gateway).Context()
		require.Eventually(t, func() bool { return ctx.Err() != nil }, storetest.Timeout, retryDelay)
		require.ErrorIs(t, context.Cause(ctx), errLostCommits)
		require.NotNil(t, backend.Read(t.Context(), []*pb.ReadRequest{{}})[0].Error)
	}
}

func TestRenewalDoesNotWaitForRounds(t *testing.T) {
	f := newFaultFixture(t)
	gateway := f.Backends[0].(*Gateway)
	defer pauseRounds(gateway)()
	state, err := gateway.Update(f.NewContext(),
		&pb.Update{Kind: pb.Update_KIND_RENEW, Candidate: f.State.Holder.Candidate})
	require.NoError(t, err)
	require.Equal(t, f.State.UpdateCount+1, state.Holder.Renewal)
}
