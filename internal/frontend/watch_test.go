package frontend_test

import (
	"os"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/frontendtest"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
)

func TestWatchIsLimitedToTheTokenWhileItLasts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		token, line := security.GenerateToken(security.RoleReadOnly, "game/")
		_, otherLine := security.GenerateToken(security.RoleReadOnly)
		policy, path := frontendtest.NewPolicy(t, line)
		gateway := frontend.NewGateway(policy)
		gateway.SetDatabase(&frontendtest.Database{})
		session := gateway.NewSession(token, "client")
		for _, request := range []txn.WatchRequest{{}, {Prefix: []byte("game")}, {Start: []byte("game/a")}} {
			_, err := session.Watch(t.Context(), request)
			require.ErrorIs(t, err, txn.ErrPermissionDenied)
		}
		watcher, err := session.Watch(t.Context(), txn.WatchRequest{Prefix: allowedKey, AfterVersion: 7})
		require.NoError(t, err)
		for range 2 {
			event, err := watcher.Next(t.Context())
			require.NoError(t, err)
			require.Equal(t, &txn.Event{Version: 7}, event)
		}
		require.NoError(t, os.WriteFile(path, []byte(otherLine+" # replaced"), 0o600))
		for attempt := 0; attempt < 10 && err == nil; attempt++ {
			_, err = watcher.Next(t.Context())
		}
		require.ErrorIs(t, err, txn.ErrUnauthenticated)
	})
}
