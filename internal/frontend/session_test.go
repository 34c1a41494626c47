package frontend_test

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/activity"
	"github.com/seqkv/seqkv/internal/budget"
	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/frontendtest"
	"github.com/seqkv/seqkv/internal/frontend/kvservice"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
)

var (
	testID                   = txn.NewID(1e15)
	allowedKey, forbiddenKey = []byte("game/a"), []byte("shop/a")
)

func newSession(t *testing.T, database frontend.Database, role security.Role, prefixes ...string) *frontend.Session {
	token, line := security.GenerateToken(role, prefixes...)
	policy, _ := frontendtest.NewPolicy(t, line+` # "game servers"`)
	gateway := frontend.NewGateway(policy)
	gateway.SetDatabase(database)
	return gateway.NewSession(token, "192.0.2.1:5")
}

func TestEveryFieldOfTransactionIsChecked(t *testing.T) {
	newMutation := func(kind txn.MutationKind) func(key []byte) txn.Transaction {
		return func(key []byte) txn.Transaction {
			return txn.Transaction{
				Mutations: []txn.Mutation{{Kind: txn.MutationPut, Key: allowedKey}, {Kind: kind, Key: key}},
			}
		}
	}
	for _, test := range []struct {
		field          string
		newTransaction func(key []byte) txn.Transaction
	}{
		{"idempotency_key", func(key []byte) txn.Transaction { return txn.Transaction{IdempotencyKey: key} }},
		{"read_keys[1]", func(key []byte) txn.Transaction {
			return txn.Transaction{ReadKeys: [][]byte{allowedKey, key}}
		}},
		{"read_ranges[0]", func(key []byte) txn.Transaction {
			return txn.Transaction{ReadRanges: []txn.Range{{Start: allowedKey, End: key}}}
		}},
		{"conditions[0]", func(key []byte) txn.Transaction {
			return txn.Transaction{Conditions: []txn.Condition{{Kind: txn.ConditionExists, Key: key}}}
		}},
		{"mutations[1]", newMutation(txn.MutationPut)},
		{"mutations[1]", newMutation(txn.MutationDelete)},
		{"mutations[1]", newMutation(txn.MutationAdd)},
		{"mutations[0]", func(key []byte) txn.Transaction {
			mutation := txn.Mutation{Kind: txn.MutationDeleteRange, Key: allowedKey, End: key}
			return txn.Transaction{Mutations: []txn.Mutation{mutation}}
		}},
	} {
		database := &frontendtest.Database{}
		session := newSession(t, database, security.RoleReadWrite, "game/")
		commit := func(key []byte) error {
			transaction := test.newTransaction(key)
			transaction.ID, transaction.HasReadVersion = testID, true
			_, err := session.Commit(t.Context(), &transaction)
			return err
		}
		err := commit(forbiddenKey)
		require.ErrorIs(t, err, txn.ErrPermissionDenied, test.field)
		require.ErrorContains(t, err, test.field)
		require.Equal(t, testID, txn.AsError(err).TransactionID)
		require.Empty(t, database.GetTransactions())
		require.NoError(t, commit(allowedKey), test.field)
	}
}

func TestReadsAndScansAreLimitedToPrefixes(t *testing.T) {
	session := newSession(t, &frontendtest.Database{}, security.RoleReadOnly, "game/")
	_, err := session.Read(t.Context(), txn.ReadRequest{Keys: [][]byte{allowedKey}})
	require.NoError(t, err)
	_, err = session.Read(t.Context(), txn.ReadRequest{Keys: [][]byte{allowedKey, forbiddenKey}})
	require.ErrorIs(t, err, txn.ErrPermissionDenied)

	_, err = session.Scan(t.Context(), txn.ScanRequest{Prefix: []byte("game/")})
	require.NoError(t, err)
	for _, request := range []txn.ScanRequest{{}, {Prefix: []byte("game")}, {Start: allowedKey}, {End: allowedKey}} {
		_, err = session.Scan(t.Context(), request)
		require.ErrorIs(t, err, txn.ErrPermissionDenied, request)
	}
}

func TestResultsOmitKeysOutsidePrefixes(t *testing.T) {
	database := &frontendtest.Database{HotKeys: [][]byte{forbiddenKey, allowedKey}, Outcome: &txn.Outcome{
		Conflict: &txn.Conflict{Reason: txn.ConflictKey, Key: forbiddenKey, Version: 3, WinnerID: testID},
		Failures: []txn.Failure{{Key: forbiddenKey, Number: 7}, {Key: allowedKey}},
	}}
	session := newSession(t, database, security.RoleReadWrite, "game/")
	queries := []func(context.Context, txn.ID) (*txn.Outcome, error){session.GetOutcome, session.LookupOutcome}
	for _, query := range queries {
		outcome, err := query(t.Context(), testID)
		require.NoError(t, err)
		require.Equal(t, &txn.Conflict{Reason: txn.ConflictKey}, outcome.Conflict)
		require.Equal(t, []txn.Failure{{Key: allowedKey}}, outcome.Failures)
	}
	require.Equal(t, forbiddenKey, database.Outcome.Failures[0].Key, "the outcome may be shared with other waiters")
	status, err := session.GetStatus(t.Context())
	require.NoError(t, err)
	require.Len(t, status.HotKeys, 1)
	require.Equal(t, allowedKey, status.HotKeys[0].Key)
}

func TestMonitorMayCallOnlyMethodsWithoutData(t *testing.T) {
	session := newSession(t, &frontendtest.Database{HotKeys: [][]byte{allowedKey, {}}}, security.RoleMonitor)
	var allowed []string
	for method := range frontend.MethodWatch + 1 {
		if _, err := session.Authorize(method); err == nil {
			allowed = append(allowed, method.String())
		}
	}
	require.ElementsMatch(t, []string{"GetStatus", "GetTop", "NewTransactionID"}, allowed)
	status, err := session.GetStatus(t.Context())
	require.NoError(t, err)
	require.Empty(t, status.HotKeys)
	top, err := session.GetTop(t.Context(), activity.Request{})
	require.NoError(t, err)
	require.Empty(t, top.Keys)
	require.Empty(t, top.Prefixes)
}

func TestTopOmitsRowsOutsidePrefixes(t *testing.T) {
	database := &frontendtest.Database{HotKeys: [][]byte{[]byte("game/"), []byte("game/eu/"), forbiddenKey}}
	top, err := newSession(t, database, security.RoleReadOnly, "game/eu/").GetTop(t.Context(), activity.Request{})
	require.NoError(t, err)
	for _, rows := range [][]*seqkvv1.Top_Usage{top.Keys, top.Prefixes} {
		require.Len(t, rows, 1)
		require.Equal(t, "game/eu/", string(rows[0].Key))
	}
}

func TestRevocationAffectsOpenSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		token, line := security.GenerateToken(security.RoleReadOnly)
		policy, path := frontendtest.NewPolicy(t, line)
		gateway := frontend.NewGateway(policy)
		gateway.SetDatabase(&frontendtest.Database{})
		session := gateway.NewSession(token, "")
		_, err := session.Read(t.Context(), txn.ReadRequest{})
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		time.Sleep(time.Second)
		_, err = session.Read(t.Context(), txn.ReadRequest{})
		require.ErrorIs(t, err, txn.ErrUnauthenticated)
	})
}

func TestRangeDeleteIsLoggedWithPrincipal(t *testing.T) {
	var output bytes.Buffer
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&output, nil)))
	session := newSession(t, &frontendtest.Database{}, security.RoleReadWrite)
	transaction := &txn.Transaction{ID: testID, Mutations: []txn.Mutation{{Kind: txn.MutationDelete, Key: allowedKey}}}
	_, err := session.Commit(t.Context(), transaction)
	require.NoError(t, err)
	require.Empty(t, output.String())

	transaction.Mutations = []txn.Mutation{
		{Kind: txn.MutationDeleteRange, Key: []byte("m"), End: []byte("z\n")},
		{Kind: txn.MutationDeleteRange, Key: []byte("a"), End: []byte("b")},
	}
	_, err = session.Commit(t.Context(), transaction)
	require.NoError(t, err)
	require.Regexp(t, `principal="game servers \(sha256:[0-9a-f]{8}\)" address=192.0.2.1:5 transaction_id=`+
		testID.String()+` range_count=2 start="a" end="z\\n"\n$`, output.String())
}

func TestFloodOfCommitsDoesNotExcludeOutcomeQueries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		database := &frontendtest.Database{
			OnCommit: func(ctx context.Context, _ *txn.Transaction) (*txn.Outcome, error) {
				<-ctx.Done()
				return nil, ctx.Err()
			},
		}
		const budgetCalls = 1024
		gateway := frontend.NewGateway(security.Policy{})
		gateway.Budget = budget.New(budgetCalls * budget.CallBytes)
		gateway.SetDatabase(database)
		session := gateway.NewSession("", "")
		var calls sync.WaitGroup
		// countAcceptedCommits starts commits until one is refused.
		countAcceptedCommits := func(hasReadVersion bool) int {
			previousCount := len(database.GetTransactions())
			for results := make(chan error, budgetCalls); ; {
				calls.Go(func() {
					call, err := kvservice.BeginCall(gateway, frontend.MethodCommit, session)
					if err == nil {
						defer call.Charge.Release()
						_, err = session.Commit(ctx, &txn.Transaction{ID: testID, HasReadVersion: hasReadVersion})
					}
					results <- err
				})
				if synctest.Wait(); len(results) > 0 {
					require.ErrorIs(t, <-results, txn.ErrOverloaded)
					return len(database.GetTransactions()) - previousCount
				}
			}
		}
		require.Equal(t, budgetCalls*3/4, countAcceptedCommits(false))
		require.Equal(t, budgetCalls/8, countAcceptedCommits(true), "transactions that have begun reach the database")
		_, err := kvservice.BeginCall(gateway, frontend.MethodGetOutcome, session)
		require.NoError(t, err)
		_, err = session.GetOutcome(ctx, testID)
		require.NoError(t, err)
		cancel()
		calls.Wait()
	})
}
