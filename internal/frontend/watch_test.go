package frontend_test

import (
	"context"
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

// cutOffDatabase reaches no store. Like a seqkv.DB, its watch still repeats the last version.
type cutOffDatabase struct{ frontendtest.Database }

type repeatingWatcher struct{ txn.Watcher }

func (*cutOffDatabase) CheckReady() error { return txn.ErrUnavailable }

func (d *cutOffDatabase) Watch(ctx context.Context, request txn.WatchRequest) (txn.Watcher, error) {
	watcher, err := d.Database.Watch(ctx, request)
	return repeatingWatcher{watcher}, err
}

func (repeatingWatcher) Next(context.Context) (*txn.Event, error) { return &txn.Event{Version: 7}, nil }

func TestNodeThatIsNotReadyForwardsNoRepeatedMark(t *testing.T) {
	gateway := frontend.NewGateway(security.Policy{})
	gateway.SetDatabase(&cutOffDatabase{})
	watcher, err := gateway.NewSession("", "client").Watch(t.Context(), txn.WatchRequest{})
	require.NoError(t, err)
	_, err = watcher.Next(t.Context())
	require.NoError(t, err)
	_, err = watcher.Next(t.Context())
	require.ErrorIs(t, err, txn.ErrUnavailable)
}
