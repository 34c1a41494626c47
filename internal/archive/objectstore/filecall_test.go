package objectstore

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFileCallIsAbandonedOnlyIfCanceledOrHung(t *testing.T) {
	t.Parallel()
	d := &directory{root: t.TempDir()}
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, d.runCall(t.Context(), func() error { time.Sleep(time.Hour); return nil }))
		released := make(chan struct{})
		defer close(released)
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		for range maxFileCalls {
			require.ErrorIs(t, d.runCall(ctx, func() error { <-released; return nil }), context.Canceled)
		}
		require.ErrorContains(t, d.Put(t.Context(), "object", nil), "has not answered 512 calls")
		require.ErrorContains(t, waitForFileCall(t.Context(), released, func() { <-released }), "has not answered for")
	})
}
