//go:build unix

package conformance

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/frontend/frontendtest"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/history"
)

// standbyDatabase refuses what a standby cluster refuses.
type standbyDatabase struct{ frontendtest.Database }

func (*standbyDatabase) NewID() txn.ID { return txn.NewID(time.Now().UnixMicro()) }

func (*standbyDatabase) Read(context.Context, txn.ReadRequest) (*txn.ReadResponse, error) {
	return nil, txn.ErrStandby
}

func (*standbyDatabase) Commit(context.Context, *txn.Transaction) (*txn.Outcome, error) {
	return nil, txn.ErrStandby
}

func (*standbyDatabase) GetOutcome(context.Context, txn.ID) (*txn.Outcome, error) {
	return nil, txn.ErrStandby
}

func (*standbyDatabase) Watch(context.Context, txn.WatchRequest) (txn.Watcher, error) {
	return nil, txn.ErrStandby
}

func TestClientLeavesAStandby(t *testing.T) {
	t.Parallel()
	forEachLibrary(t, func(t *testing.T, tested library) {
		standby, primary := serve(t, tested, security.Policy{}, &standbyDatabase{}), newScriptedDatabase(t)
		config := clientConfig{endpoints: []string{standby, serve(t, tested, security.Policy{}, primary)}}
		requireStatus(t, history.Committed, tested.start(t, config)(newPlan(newAdd("n"))))
		requireStatus(t, history.Committed, tested.start(t, config)(newPlan(newGet("n"))))
		watched := tested.start(t, config)(plan{Watch: &watchPlan{AfterVersion: new(uint64), Count: 1}})
		require.Empty(t, watched.Reason, watched.Message)
		require.Len(t, watched.Events, 1)

		require.Equal(t, "STANDBY", tested.start(t, clientConfig{endpoints: []string{standby}})(newPlan(newGet("n"))).Reason)

		// The last attempt of a commit that is refused until its deadline can time out, so another refusal ends this one.
		addErrors(primary.commitErrors, txn.ErrStandby, txn.ErrStandby, txn.ErrPermissionDenied)
		require.Equal(t, "PERMISSION_DENIED", tested.start(t, config)(newPlan(newAdd("n"))).Reason,
			"refusals alone leave no outcome unknown")
	})
}

// The commit has run, and its answer is lost. Its resend and its first queries meet a cluster that is not the primary.
func TestCommitInFlightIsResolvedAfterASwitch(t *testing.T) {
	t.Parallel()
	forEachLibrary(t, func(t *testing.T, tested library) {
		database := newScriptedDatabase(t)
		addErrors(database.commitErrors, txn.ErrUnavailable, txn.ErrStandby, txn.ErrOverloaded)
		addErrors(database.queryErrors, txn.ErrStandby, txn.ErrStandby, txn.ErrStandby)
		run := tested.start(t, clientConfig{endpoints: []string{
			serve(t, tested, security.Policy{}, database), serve(t, tested, security.Policy{}, database),
		}})
		outcome := requireStatus(t, history.Committed, run(newPlan(newAdd("n"))))
		require.Equal(t, []history.AddResult{{Number: 1}}, outcome.AddResults)
	})
}

// Versions of a first history, and of two that have replaced it a second apart.
const firstVersion, promotedVersion, laterVersion = 100, 7_200_000_000_000_000, promotedVersion + 4_000_000

// versionedDatabase is at a fixed version. With isDown, its reads and commits fail.
type versionedDatabase struct {
	frontendtest.Database
	version    uint64
	isDown     atomic.Bool
	probeCount atomic.Int64
}

func (d *versionedDatabase) Read(ctx context.Context, request txn.ReadRequest) (*txn.ReadResponse, error) {
	if d.isDown.Load() {
		return nil, txn.ErrUnavailable
	}
	d.probeCount.Add(1)
	response, err := d.Database.Read(ctx, request)
	response.ReadVersion = d.version
	return response, err
}

func (d *versionedDatabase) Commit(ctx context.Context, transaction *txn.Transaction) (*txn.Outcome, error) {
	if d.isDown.Load() {
		return nil, txn.ErrUnavailable
	}
	outcome, err := d.Database.Commit(ctx, transaction)
	outcome.Version = d.version
	return outcome, err
}

// Watch delivers one transaction with the version of d.
func (d *versionedDatabase) Watch(ctx context.Context, request txn.WatchRequest) (txn.Watcher, error) {
	if d.isDown.Load() {
		return nil, txn.ErrUnavailable
	}
	idle, err := d.Database.Watch(ctx, request)
	changes := []txn.Change{{Kind: txn.MutationDelete, Key: []byte("n")}}
	return &scriptedWatcher{idle, []*txn.Event{{Version: request.AfterVersion}, {Version: d.version, Changes: changes}}}, err
}

type scriptedWatcher struct {
	txn.Watcher
	events []*txn.Event
}

func (w *scriptedWatcher) Next(ctx context.Context) (*txn.Event, error) {
	if len(w.events) == 0 {
		return w.Watcher.Next(ctx)
	}
	event := w.events[0]
	w.events = w.events[1:]
	return event, nil
}

func TestClientDoesNotReturnToAFormerPrimary(t *testing.T) {
	t.Parallel()
	forEachLibrary(t, func(t *testing.T, tested library) {
		former, promoted := &versionedDatabase{version: firstVersion}, &versionedDatabase{version: promotedVersion}
		former.isDown.Store(true)
		run := tested.start(t, clientConfig{endpoints: []string{
			serve(t, tested, security.Policy{}, former), serve(t, tested, security.Policy{}, promoted),
		}})
		requireStatus(t, history.Committed, run(newPlan(newAdd("n"))))
		former.isDown.Store(false)
		require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
			requireStatus(t, history.Committed, run(newPlan(newAdd("n"))))
			require.Empty(t, former.GetTransactions())
			if former.probeCount.Load() < 2 {
				return errors.New("expected two probes of the first node")
			}
			return nil
		}))
	})
}

// The client has an open connection to the former primary, and the endpoint through which it has seen the promotion fails.
func TestClientDoesNotFailOverToAFormerPrimary(t *testing.T) {
	t.Parallel()
	large := step{Kind: string(history.Put), Key: "n", Value: strings.Repeat("v", 100<<10)}
	for _, versions := range [][2]uint64{{firstVersion, promotedVersion}, {promotedVersion, laterVersion}} {
		t.Run(fmt.Sprint(versions[0]), func(t *testing.T) {
			t.Parallel()
			forEachLibrary(t, func(t *testing.T, tested library) {
				former, failing := &versionedDatabase{version: versions[0]}, &versionedDatabase{version: versions[1]}
				healthy := &versionedDatabase{version: versions[1]}
				var endpoints []string
				for _, database := range []*versionedDatabase{former, failing, former, healthy} {
					endpoints = append(endpoints, serve(t, tested, security.Policy{}, database))
				}
				for _, next := range []step{newAdd("n"), newGet("n"), large} {
					run := tested.start(t, clientConfig{endpoints: endpoints})
					requireStatus(t, history.Committed, run(newPlan(newAdd("n"))))
					former.isDown.Store(true)
					require.Equal(t, versions[1], requireStatus(t, history.Committed, run(newPlan(newAdd("n")))).Version)
					former.isDown.Store(false)
					failing.isDown.Store(true)
					actual := run(newPlan(next, newAdd("n")))
					require.Equal(t, versions[1], requireStatus(t, history.Committed, actual).Version)
					for _, read := range actual.Attempts[0].Reads {
						require.Equal(t, versions[1], read.Version)
					}
					watched := run(plan{Watch: &watchPlan{AfterVersion: new(uint64), Count: 1}})
					require.Len(t, watched.Events, 1, watched.Message)
					require.Equal(t, versions[1], watched.Events[0].Version)
					failing.isDown.Store(false)
				}
				require.Len(t, former.GetTransactions(), 3, "only the commits before the promotion")
			})
		})
	}
}

// One address leads to the promoted cluster and then to the former primary, as a DNS name or a load balancer can.
func TestClientDoesNotReconnectToAFormerPrimary(t *testing.T) {
	t.Parallel()
	forEachLibrary(t, func(t *testing.T, tested library) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		stop := startServer(tested, listener, security.Policy{}, &versionedDatabase{version: promotedVersion})
		address := listener.Addr().String()
		later := serve(t, tested, security.Policy{}, &versionedDatabase{version: laterVersion})
		runReads := tested.start(t, clientConfig{endpoints: []string{address}})
		runCommits := tested.start(t, clientConfig{endpoints: []string{address, address, later}})
		requireStatus(t, history.Committed, runReads(newPlan(newGet("n"))))
		requireStatus(t, history.Committed, runCommits(newPlan(newAdd("n"))))
		former := &versionedDatabase{version: firstVersion}
		socket, err := listener.(*net.TCPListener).File()
		require.NoError(t, err)
		stop()
		listener, err = net.FileListener(socket)
		require.NoError(t, errors.Join(err, socket.Close()))
		t.Cleanup(startServer(tested, listener, security.Policy{}, former))
		require.Equal(t, "STANDBY", runReads(plan{Steps: []step{newGet("n")}, MaxAttempts: 1}).Reason)
		requireStatus(t, history.Committed, runCommits(newPlan(newAdd("n"))))
		require.Empty(t, former.GetTransactions())
	})
}
