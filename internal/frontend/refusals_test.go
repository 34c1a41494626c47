package frontend_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/budget"
	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/frontendtest"
	"github.com/seqkv/seqkv/internal/frontend/kvservice"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
)

func TestRefusalsAreDelayedWithinLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := frontend.NewGateway(security.Policy{})
		gateway.SetDatabase(frontendtest.NewFailingDatabase(txn.ErrOverloaded))
		const budgetCalls = 1024
		gateway.Budget = budget.New(budgetCalls * budget.CallBytes)
		session := gateway.NewSession("", "")
		timeRefusal := func() time.Duration {
			startTime := time.Now()
			_, err := session.Commit(t.Context(), &txn.Transaction{ID: testID})
			require.ErrorIs(t, err, txn.ErrOverloaded)
			return time.Since(startTime)
		}
		require.Equal(t, frontend.AdmissionTimeout, timeRefusal())

		var calls sync.WaitGroup
		for range budgetCalls * 3 / 4 {
			call, err := kvservice.BeginCall(gateway, frontend.MethodCommit, session)
			require.NoError(t, err)
			calls.Go(func() {
				defer call.Charge.Release()
				_, _ = session.Commit(t.Context(), &txn.Transaction{ID: testID})
			})
		}
		synctest.Wait()
		call, err := kvservice.BeginCall(gateway, frontend.MethodCommit, session)
		require.NoError(t, err, "delayed refusals leave space for the transactions that have begun")
		require.Zero(t, timeRefusal())
		call.Charge.Release()
		calls.Wait()
		require.Zero(t, gateway.Budget.GetUsedBytes())
	})
}
