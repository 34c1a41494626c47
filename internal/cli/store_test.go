package cli

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHungShutdownOfStoreFailsWithinTheDocumentedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const signalDelay, documentedTimeout = time.Hour, 120 * time.Second
		ctx, cancel := context.WithTimeout(t.Context(), signalDelay)
		defer cancel()
		start := time.Now()
		require.ErrorContains(t, runWithShutdownTimeout(ctx, func() error {
			<-t.Context().Done()
			return nil
		}), "did not shut down")
		require.Greater(t, time.Since(start), signalDelay)
		require.Less(t, time.Since(start), signalDelay+documentedTimeout)
	})
}
