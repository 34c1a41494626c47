package grpc

import (
	"context"
	"crypto/tls"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/frontend/client"
	"github.com/seqkv/seqkv/internal/frontend/frontendtest"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
)

func TestEveryFieldSurvivesRoundTrip(t *testing.T) {
	key, keyRange := []byte("key"), txn.Range{Start: []byte("a"), End: []byte("b")}
	id := txn.NewID(1e15)
	transaction := &txn.Transaction{
		ID:             id,
		IdempotencyKey: []byte("once"),
		HasReadVersion: true,
		ReadKeys:       [][]byte{key},
		ReadRanges:     []txn.Range{keyRange},
		Conditions: []txn.Condition{
			{Kind: txn.ConditionVersion, Key: key}, {Kind: txn.ConditionExists, Key: key},
			{Kind: txn.ConditionAbsent, Key: key}, {Kind: txn.ConditionValue, Key: key, Value: key},
		},
		Mutations: []txn.Mutation{
			{Kind: txn.MutationPut, Key: key, Value: key}, {Kind: txn.MutationDelete, Key: key},
			{Kind: txn.MutationDeleteRange, Key: keyRange.Start, End: keyRange.End},
			{Kind: txn.MutationAdd, Key: key, Delta: -3, HasMin: true, Max: 9, HasMax: true, Clamp: true},
		},
	}
	for _, expected := range []*txn.Outcome{
		{
			ID: id, Status: txn.StatusCommitted, Version: 4, CommitTime: 1e15 + 1,
			AddResults: []txn.AddResult{{Index: 3, Number: -1}},
		},
		{ID: id, Status: txn.StatusConflict, Conflict: &txn.Conflict{Reason: txn.ConflictKey, Key: key, Version: 3}},
		{
			ID: id, Status: txn.StatusConflict,
			Conflict: &txn.Conflict{Reason: txn.ConflictRange, Range: keyRange, Version: 3},
		},
		{
			ID: id, Status: txn.StatusConditionFailed,
			Failures: []txn.Failure{{Reason: txn.FailureAboveMax, Index: 3, Key: key, Version: 2, Number: 8}},
		},
		{ID: id, Status: txn.StatusDuplicate, Version: 2},
	} {
		database := &frontendtest.Database{
			OnCommit: func(context.Context, *txn.Transaction) (*txn.Outcome, error) { return expected, nil },
		}
		outcome, err := dialServers(t, startServer(t, security.Policy{}, database)).Commit(t.Context(), transaction)
		require.NoError(t, err)
		require.Equal(t, expected, outcome)
		require.Equal(t, []*txn.Transaction{transaction}, database.GetTransactions())
	}
}

func TestUnknownStatusIsAnError(t *testing.T) {
	database := &frontendtest.Database{
		OnCommit: func(_ context.Context, transaction *txn.Transaction) (*txn.Outcome, error) {
			return &txn.Outcome{ID: transaction.ID, Status: 99}, nil
		},
	}
	remote := dialServers(t, startServer(t, security.Policy{}, database))
	_, err := remote.Commit(t.Context(), &txn.Transaction{ID: remote.NewID()})
	require.ErrorIs(t, err, txn.ErrMalformed)
}

func TestCommitMovesToNextEndpoint(t *testing.T) {
	for _, failure := range []string{"stopped", "silent", "unavailable"} {
		t.Run(failure, func(t *testing.T) {
			failing, healthy := frontendtest.NewFailingDatabase(txn.ErrUnavailable), &frontendtest.Database{}
			if failure == "silent" {
				failing.OnCommit = func(context.Context, *txn.Transaction) (*txn.Outcome, error) {
					<-t.Context().Done()
					return nil, txn.ErrCanceled
				}
			}
			first := startServer(t, security.Policy{}, failing)
			remote := dialServers(t, first, startServer(t, security.Policy{}, healthy))
			if failure == "stopped" {
				first.Close()
			}
			for range 3 {
				id := remote.NewID()
				outcome, err := remote.Commit(t.Context(), &txn.Transaction{ID: id})
				require.NoError(t, err)
				require.Equal(t, id, outcome.ID)
			}
			require.LessOrEqual(t, len(failing.GetTransactions()), 1, "later calls must start at the healthy endpoint")
		})
	}
}

func TestRefusedResendLeavesOutcomeUnknown(t *testing.T) {
	overloaded := startServer(t, security.Policy{}, frontendtest.NewFailingDatabase(txn.ErrOverloaded))
	remote := dialServers(
		t,
		startServer(t, security.Policy{}, frontendtest.NewFailingDatabase(txn.ErrDeadlineExceeded)),
		overloaded,
	)
	_, err := remote.Commit(t.Context(), &txn.Transaction{ID: remote.NewID()})
	require.ErrorIs(t, err, txn.ErrUnavailable)
	require.NotErrorIs(t, err, txn.ErrOverloaded)

	_, err = remote.Commit(t.Context(), &txn.Transaction{ID: remote.NewID()})
	require.ErrorIs(t, err, txn.ErrOverloaded, "a refused first attempt has no effect")
}

func TestNewIDFollowsClusterTime(t *testing.T) {
	remote := dialServers(t, startServer(t, security.Policy{}, &frontendtest.Database{}))
	require.InDelta(t, 1e15, remote.NewID().Time(), 60e6)
}

func TestDialVerifiesCertificate(t *testing.T) {
	loadAuthority := func(directory string) func() *tls.Config {
		_, err := security.GenerateCertificates(directory, nil, security.DefaultValidity)
		require.NoError(t, err)
		authority, err := security.LoadAuthority(directory)
		require.NoError(t, err)
		return authority.NewAPIClientConfig
	}
	directory := t.TempDir()
	trusted, untrusted := loadAuthority(directory), loadAuthority(t.TempDir())
	identity, err := security.LoadIdentity(directory)
	require.NoError(t, err)
	endpoints := []string{startServer(t, security.Policy{Identity: identity}, &frontendtest.Database{}).address}

	remote, err := client.Dial(t.Context(), client.Config{Endpoints: endpoints, NewTLSConfig: trusted})
	require.NoError(t, err)
	require.NoError(t, remote.Close())
	_, err = client.Dial(t.Context(), client.Config{Endpoints: endpoints, NewTLSConfig: untrusted})
	require.ErrorContains(t, err, "unknown authority")
	_, err = client.Dial(t.Context(), client.Config{Endpoints: endpoints})
	require.ErrorIs(t, err, txn.ErrUnavailable)
}

func TestDialRefusesInvalidConfig(t *testing.T) {
	for expected, config := range map[string]client.Config{
		"at least one endpoint": {},
		"expected host:port":    {Endpoints: []string{"http://127.0.0.1:1"}},
		// The check precedes any connection.
		"token without TLS": {Endpoints: []string{"0.0.0.0:0"}, Token: "secret"},
	} {
		_, err := client.Dial(t.Context(), config)
		require.ErrorIs(t, err, txn.ErrInvalidArgument)
		require.ErrorContains(t, err, expected)
	}
}
