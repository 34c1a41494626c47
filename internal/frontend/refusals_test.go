package frontend_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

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
		service, session := &kvservice.Service{Gateway: gateway}, gateway.NewSession("", "")
		timeRefusal := func() time.Duration {
			startTime := time.Now()
			_, err := session.Commit(t.Context(), &txn.Transaction{ID: testID})
			require.ErrorIs(t, err, txn.ErrOverloaded)
			return time.Since(startTime)
		}
		require.Equal(t, frontend.AdmissionTimeout, timeRefusal())

		var calls sync.WaitGroup
		for index := range frontend.MaxDelayedRefusals {
			call, err := service.BeginCall(frontend.MethodCommit, session)
			require.NoError(t, err, "delayed refusals do not count as concurrent calls")
			calls.Go(func() {
				defer call.End()
				_, _ = session.Commit(t.Context(), &txn.Transaction{ID: testID})
			})
			if index%(frontend.MaxConcurrentCalls/2) == 0 {
				synctest.Wait()
			}
		}
		synctest.Wait()
		require.Zero(t, timeRefusal())
		calls.Wait()
		require.Zero(t, gateway.GetDelayedCount(frontend.MethodCommit))
	})
}
