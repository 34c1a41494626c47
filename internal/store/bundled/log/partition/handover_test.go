package partition

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/timing"
)

// congestedLog never completes a transfer.
type congestedLog struct{ hasResigned bool }

func (*congestedLog) TransferLeadership(ctx context.Context, _ string) error {
	<-ctx.Done()
	return ctx.Err()
}

func (l *congestedLog) Resign(string) error {
	l.hasResigned = true
	return nil
}

func TestOnlyFaultyLeaderResignsAfterFailedTransfer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, isFaulty := range []bool{false, true} {
			ctx, cancel := context.WithTimeout(t.Context(), timing.CallTimeout)
			log := &congestedLog{}
			err := (&leaderPolicy{isHandoverDue: isFaulty}).transferLeadership(ctx, log, "b")
			cancel()
			require.Equal(t, isFaulty, log.hasResigned)
			require.Equal(t, isFaulty, err == nil)
		}
	})
}
