//go:build unix

package test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The standby has been the primary, so both clusters have an archive. The value is written while the standby's archiver is down.
func TestStandbyArchiveIsErasedAndContinues(t *testing.T) {
	t.Parallel()
	p := startPair(t, singleStore, singleStore)
	ctx, directory := t.Context(), t.TempDir()
	killArchiver := startArchiver(t, p.primary, directory, "1h")
	p.startStandby()
	db := p.addPairedClients()[0].DB
	waitForArchivedVersion(t, p.primary, directory, requirePut(t, db, "other", "value").Version)
	p.waitUntilCaughtUp()
	p.switchRoles()
	killArchiver()
	const secret = "the name of a player who has left"
	requirePut(t, db, "player/1/name", secret)
	_, err := p.primary.RunCommand(ctx, "erase", "player/1/", "--watch-delay", "0s", "--timeout", "2m", "--archive", directory,
		"--stores", strings.Join(p.primary.StoreAddresses, ","))
	require.NoError(t, err)

	p.switchRoles()
	startArchiver(t, p.primary, directory, "1h")
	waitForArchivedVersion(t, p.primary, directory, requirePut(t, db, "player/1/name", "a new player").Version)
	require.Empty(t, findMarkerFiles(t, directory, []byte(secret)))
	_, err = p.primary.RunCommand(ctx, "archive", "index", "--to", directory)
	require.NoError(t, err)
	output, err := p.primary.RunCommand(ctx, "history", "player/1/", "--from", directory)
	require.NoError(t, err)
	require.Contains(t, string(output), "a new player")
}
