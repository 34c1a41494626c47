package grpc

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/gen/seqkv/v1/seqkvv1connect"
	"github.com/seqkv/seqkv/internal/frontend/frontendtest"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
)

func TestNodeLearnsTheDeadlineOfACommit(t *testing.T) {
	const timeout = 3 * time.Second
	remainingTimes := make(chan time.Duration, 1)
	server := startServer(t, security.Policy{}, &frontendtest.Database{
		OnCommit: func(ctx context.Context, transaction *txn.Transaction) (*txn.Outcome, error) {
			deadline, _ := txn.GetCallerDeadline(ctx)
			remainingTimes <- time.Until(deadline)
			return &txn.Outcome{ID: transaction.ID, Status: txn.StatusCommitted, Version: 1}, nil
		},
	})
	remote := dialServers(t, server)
	stock := seqkvv1connect.NewKVServiceClient(newHTTP2Client(t), "http://"+server.address, connect.WithGRPC())
	for name, commit := range map[string]func(context.Context) error{
		"Dial": func(ctx context.Context) error {
			_, err := remote.Commit(ctx, &txn.Transaction{ID: remote.NewID()})
			return err
		},
		"gRPC": func(ctx context.Context) error {
			_, err := stock.Commit(ctx, connect.NewRequest(&seqkvv1.CommitRequest{TransactionId: remote.NewID().String()}))
			return err
		},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		require.NoError(t, commit(ctx), name)
		cancel()
		remaining := <-remainingTimes
		require.Positive(t, remaining, name)
		require.LessOrEqual(t, remaining, timeout, name)
	}
}
