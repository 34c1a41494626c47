//go:build unix

package conformance

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/frontendtest"
	"github.com/seqkv/seqkv/internal/frontend/grpc"
	"github.com/seqkv/seqkv/internal/frontend/resp"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/seqkvtest"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/history"
)

const testToken = "token-0123456789abcdef"

// serve returns an address at which tested can reach database.
func serve(t *testing.T, tested library, policy security.Policy, database frontend.Database) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(startServer(tested, listener, policy, database))
	return listener.Addr().String()
}

func startServer(tested library, listener net.Listener, policy security.Policy, database frontend.Database) (stop func()) {
	gateway := frontend.NewGateway(policy)
	gateway.SetDatabase(database)
	if tested.usesRESP() {
		return resp.StartServer(listener, gateway).Close
	}
	return grpc.StartServer(listener, gateway).Close
}

func newPlan(steps ...step) plan { return plan{Steps: steps} }

func newGet(keys ...string) step { return step{Kind: stepGet, Keys: keys} }

func newAdd(key string) step { return step{Kind: string(history.Add), Key: key, Delta: 1} }

func requireStatus(t *testing.T, expected history.Status, actual result) *history.Outcome {
	t.Helper()
	require.NotNil(t, actual.Outcome, "%s: %s", actual.Reason, actual.Message)
	require.Equal(t, expected, actual.Outcome.Status)
	return actual.Outcome
}

// scriptedDatabase replaces the results of the next calls with errors.
type scriptedDatabase struct {
	*seqkv.DB
	// A commit that gets txn.ErrUnavailable has run. One that gets another error has not.
	commitErrors, queryErrors, readErrors chan error
	commitCount                           atomic.Int64
}

func takeError(errors chan error) error {
	select {
	case err := <-errors:
		return err
	default:
		return nil
	}
}

func (d *scriptedDatabase) Read(ctx context.Context, request txn.ReadRequest) (*txn.ReadResponse, error) {
	if err := takeError(d.readErrors); err != nil {
		return nil, err
	}
	return d.DB.Read(ctx, request)
}

func (d *scriptedDatabase) Commit(ctx context.Context, transaction *txn.Transaction) (*txn.Outcome, error) {
	d.commitCount.Add(1)
	err := takeError(d.commitErrors)
	if err == nil {
		return d.DB.Commit(ctx, transaction)
	}
	if txn.ErrUnavailable.Is(err) {
		_, _ = d.DB.Commit(ctx, transaction)
	}
	return nil, err
}

func (d *scriptedDatabase) GetOutcome(ctx context.Context, id txn.ID) (*txn.Outcome, error) {
	if err := takeError(d.queryErrors); err != nil {
		return nil, err
	}
	return d.DB.GetOutcome(ctx, id)
}

func addErrors(target chan error, errors ...error) {
	for _, err := range errors {
		target <- err
	}
}

func newScriptedDatabase(t *testing.T) *scriptedDatabase {
	return &scriptedDatabase{
		DB:           seqkvtest.StartCluster(t).DB,
		commitErrors: make(chan error, 4), queryErrors: make(chan error, 4), readErrors: make(chan error, 4),
	}
}

func startScripted(t *testing.T, tested library) (planRunner, *scriptedDatabase) {
	database := newScriptedDatabase(t)
	return tested.start(t, clientConfig{endpoints: []string{serve(t, tested, security.Policy{}, database)}}), database
}

func TestUnknownOutcomes(t *testing.T) {
	t.Parallel()
	forEachLibrary(t, func(t *testing.T, tested library) {
		run, database := startScripted(t, tested)
		increment := newPlan(newAdd("n"))

		addErrors(database.commitErrors, txn.ErrOverloaded)
		startTime := time.Now()
		require.Equal(t, "OVERLOADED", run(increment).Reason, "a refused first request has no effect")
		require.GreaterOrEqual(t, time.Since(startTime), frontend.AdmissionTimeout, "a refusal is delayed")

		addErrors(database.commitErrors, txn.ErrUnavailable, txn.ErrOverloaded)
		addErrors(database.queryErrors, txn.ErrOverloaded, txn.ErrUnavailable)
		outcome := requireStatus(t, history.Committed, run(increment))
		require.Equal(t, []history.AddResult{{Number: 1}}, outcome.AddResults, "a refused resend proves nothing")

		addErrors(database.commitErrors, txn.ErrDeadlineExceeded, txn.ErrOverloaded)
		finished := run(increment)
		require.Equal(t, []history.AddResult{{Number: 2}}, requireStatus(t, history.Committed, finished).AddResults)
		require.Len(t, finished.Attempts, 2, "the query aborts the first attempt")

		increment.IdempotencyKey = new("once")
		addErrors(database.commitErrors, txn.ErrUnavailable, txn.ErrPermissionDenied)
		addErrors(database.queryErrors, txn.ErrPermissionDenied)
		finished = run(increment)
		require.Equal(t, reasonUnknown, finished.Reason)
		id, err := seqkv.ParseID(finished.UnknownID)
		require.NoError(t, err)
		committed, err := database.LookupOutcome(t.Context(), id)
		require.NoError(t, err)
		require.Equal(t, committed.Version, requireStatus(t, history.Duplicate, run(increment)).Version)
	})
}

func TestTransactionFunctions(t *testing.T) {
	t.Parallel()
	forEachLibrary(t, func(t *testing.T, tested library) {
		run, database := startScripted(t, tested)
		require.Equal(t, reasonFunctionFailed, run(newPlan(newGet("n"), newAdd("n"), step{Kind: stepFail})).Reason)
		requireStatus(t, history.Committed, run(newPlan(newGet("n"))))
		require.Zero(t, database.commitCount.Load())

		addErrors(database.readErrors, txn.ErrSnapshotExpired)
		purchase := plan{IdempotencyKey: new("once"), Steps: []step{newGet("n"), newAdd("n")}}
		finished := run(purchase)
		version := requireStatus(t, history.Committed, finished).Version
		require.Len(t, finished.Attempts, 2, "an expired snapshot is retried")
		for _, read := range []step{newGet("n"), {Kind: stepScan, Key: "a", End: "b"}} {
			// The function fails because the purchase has been made.
			purchase.Steps = []step{read, {Kind: stepFail}}
			require.Equal(t, version, requireStatus(t, history.Duplicate, run(purchase)).Version)
		}
		for _, key := range []string{"", "n"} {
			require.Equal(t, "INVALID_ARGUMENT", run(plan{IdempotencyKey: &key, Steps: []step{newAdd("m")}}).Reason)
		}

		finished = run(newPlan(newAdd("m"), step{Kind: string(history.RequireVersion), Key: "n", Version: 9}))
		require.Equal(t, "CONDITION_FAILED", finished.Reason)
		require.Equal(t, []history.Failure{{Reason: history.VersionMismatch, Key: "n", Version: version}},
			finished.Outcome.Failures)

		large := step{Kind: string(history.Put), Key: "large", Value: strings.Repeat("v", seqkv.MaxValueBytes)}
		requireStatus(t, history.Committed, run(newPlan(large)))
		for _, item := range run(newPlan(newGet("large", "large", "large"))).Attempts[0].Reads[0].Items {
			require.True(t, item.Value == large.Value)
		}
		large.Value += "v"
		require.Equal(t, "INVALID_ARGUMENT", run(newPlan(large)).Reason)
	})
}

func TestSilentNode(t *testing.T) {
	t.Parallel()
	forEachLibrary(t, func(t *testing.T, tested library) {
		var dropper replyDropper
		database := &frontendtest.Database{}
		database.OnCommit = func(_ context.Context, transaction *txn.Transaction) (*txn.Outcome, error) {
			dropper.isSilent.Store(true)
			return &txn.Outcome{ID: transaction.ID, Status: txn.StatusCommitted}, nil
		}
		address := serve(t, tested, security.Policy{}, database)
		run := tested.start(t, clientConfig{endpoints: []string{dropper.listen(t, address), address}})
		id := requireStatus(t, history.Committed, run(newPlan(newAdd("n")))).ID
		for _, transaction := range database.GetTransactions() {
			require.Equal(t, id, transaction.ID.String(), "a resend has the same ID")
		}
	})
}

// failingDatabase answers reads and commits with txn.ErrUnavailable while isFailing is set.
type failingDatabase struct {
	frontendtest.Database
	isFailing atomic.Bool
	// failedProbeCount counts the failed reads of no keys.
	failedProbeCount atomic.Int64
}

func (d *failingDatabase) Read(ctx context.Context, request txn.ReadRequest) (*txn.ReadResponse, error) {
	if !d.isFailing.Load() {
		return d.Database.Read(ctx, request)
	}
	if len(request.Keys) == 0 {
		d.failedProbeCount.Add(1)
	}
	return nil, txn.ErrUnavailable
}

func (d *failingDatabase) Commit(ctx context.Context, transaction *txn.Transaction) (*txn.Outcome, error) {
	if d.isFailing.Load() {
		return nil, txn.ErrUnavailable
	}
	return d.Database.Commit(ctx, transaction)
}

// Without this, each restart in a rolling wave would pass the clients on, until one node had them all.
func TestClientReturnsToFirstNode(t *testing.T) {
	t.Parallel()
	forEachLibrary(t, func(t *testing.T, tested library) {
		first, second := &failingDatabase{}, &frontendtest.Database{}
		first.isFailing.Store(true)
		run := tested.start(t, clientConfig{endpoints: []string{
			serve(t, tested, security.Policy{}, first), serve(t, tested, security.Policy{}, second),
		}})
		commitUntil := func(isDone func() bool, expected string) {
			require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
				requireStatus(t, history.Committed, run(newPlan(newAdd("n"))))
				if !isDone() {
					return errors.New("expected " + expected)
				}
				return nil
			}))
		}
		commitUntil(func() bool { return first.failedProbeCount.Load() > 0 }, "a probe of the first node")
		first.isFailing.Store(false)
		commitUntil(func() bool { return len(first.GetTransactions()) > 0 }, "a commit on the first node")
	})
}

// A loaded machine can silence the first node for 500 ms, so one trial without a resend is enough.
func TestSlowCallIsNotResentWhileNodeAnswersOthers(t *testing.T) {
	t.Parallel()
	forEachLibrary(t, func(t *testing.T, tested library) {
		if tested.name == "python" {
			t.Skip("each call has its own connection")
		}
		require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
			first, second := &frontendtest.Database{}, &frontendtest.Database{}
			first.OnCommit = func(_ context.Context, transaction *txn.Transaction) (*txn.Outcome, error) {
				time.Sleep(time.Second)
				return &txn.Outcome{ID: transaction.ID, Status: txn.StatusCommitted}, nil
			}
			run := tested.start(t, clientConfig{endpoints: []string{
				serve(t, tested, security.Policy{}, first), serve(t, tested, security.Policy{}, second),
			}})
			finished := make(chan result, 1)
			go func() { finished <- run(newPlan(newAdd("n"))) }()
			for ticks := time.Tick(10 * time.Millisecond); len(finished) == 0; <-ticks {
				requireStatus(t, history.Committed, run(newPlan(newGet("n"))))
			}
			requireStatus(t, history.Committed, <-finished)
			if len(second.GetTransactions()) > 0 {
				return errors.New("the second node got the commit")
			}
			return nil
		}))
	})
}

func generateCertificates(t *testing.T) string {
	directory := t.TempDir()
	_, err := security.GenerateCertificates(directory, nil, time.Hour)
	require.NoError(t, err)
	return directory
}

func TestTLSAndTokens(t *testing.T) {
	t.Parallel()
	forEachLibrary(t, func(t *testing.T, tested library) {
		policy, _ := frontendtest.NewPolicy(t, "read-write "+testToken+" prefix=n")
		directory, database := generateCertificates(t), &frontendtest.Database{}
		var err error
		policy.Identity, err = security.LoadIdentity(directory)
		require.NoError(t, err)
		endpoints := []string{serve(t, tested, policy, database)}
		increment := newPlan(newAdd("n"))

		for _, token := range []string{"", "other"} {
			run := tested.start(t, clientConfig{endpoints, token, directory})
			require.Equal(t, "UNAUTHENTICATED", run(increment).Reason)
		}
		otherAuthority := clientConfig{endpoints, testToken, generateCertificates(t)}
		untrusted := tested.start(t, otherAuthority)(increment)
		require.Equal(t, "UNAVAILABLE", untrusted.Reason)
		require.Contains(t, untrusted.Message, "certificate")
		require.Empty(t, database.GetTransactions())

		run := tested.start(t, clientConfig{endpoints, testToken, directory})
		requireStatus(t, history.Committed, run(increment))
		require.Equal(t, "PERMISSION_DENIED", run(newPlan(newAdd("m"))).Reason)
	})
}
