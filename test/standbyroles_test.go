//go:build unix

package test

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/internal/standby"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/test/faultfs"
	"github.com/seqkv/seqkv/test/harness"
)

// promoteRemovedStandby returns a pair whose standby has been removed and promoted, and has then reached the former primary.
func promoteRemovedStandby(t *testing.T) *clusterPair {
	p := startPair(t, singleStore, singleStore)
	p.startStandby()
	p.waitUntilCaughtUp()
	_, err := runStandbyCommand(t.Context(), p.primary, "remove")
	require.NoError(t, err)
	p.promoteStandby()
	p.restartStores(p.primary.Stores...)
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		status, err := fetchStandbyStatus(ctx, p.standby)
		if err != nil || status.UnfencedClusterID == "" {
			return err
		}
		log, err := os.ReadFile(p.standby.Stores[0].LogPath)
		if err == nil && !strings.Contains(string(log), "two clusters may take commits") {
			err = fmt.Errorf("the promoted cluster has not reached the former primary %q", status.UnfencedClusterID)
		}
		return err
	}))
	return p
}

func TestStandbyKeepsReportingAFormerPrimaryThatHasRemovedIt(t *testing.T) {
	t.Parallel()
	p := promoteRemovedStandby(t)
	status := p.waitForStatus(p.standby, func(standby.Status) bool { return true })
	require.Equal(t, p.connect(p.primary).Client.GetEndpoint().GetClusterID(), status.UnfencedClusterID)
}

func TestKnownIssueRemovedStandbyDoesNotDeposeFormerPrimary(t *testing.T) {
	t.Parallel()
	p := promoteRemovedStandby(t)
	var symptom error
	if status := p.waitForStatus(p.primary, func(standby.Status) bool { return true }); status.Role != "deposed" {
		symptom = fmt.Errorf("the former primary has the role %q after the promoted cluster has reached it", status.Role)
	}
	knownissue.ExpectFailure(t, "removed-standby-does-not-depose", symptom)
}

// switchWithoutOneStore switches roles while the first store of the primary is down, so that its disk has the earlier role.
func switchWithoutOneStore(t *testing.T) *clusterPair {
	p := startPair(t, devcluster.Options{}, singleStore)
	p.startStandby()
	requirePut(t, p.openNode("first", p.primary, seqkv.Config{}), "kept", "value")
	p.waitUntilCaughtUp()
	p.requireEqualContent()
	killStores(p.primary.Stores[0])
	p.switchRoles()
	p.waitUntilCaughtUp()
	return p
}

// The recovered cluster is a second primary for as long as the link is cut.
func TestKnownIssueRecoveredStandbyCommitsUntilContact(t *testing.T) {
	t.Parallel()
	p := switchWithoutOneStore(t)
	p.cutLink()
	p.forceRecovery(p.standby, 1)
	var symptom error
	if status := p.waitForStatus(p.standby, func(standby.Status) bool { return true }); status.Role == "primary" {
		outcome := requirePut(t, p.openNode("recovered", p.standby, seqkv.Config{}), "lost", "value")
		symptom = fmt.Errorf("the recovered standby has committed version %d beside the primary", outcome.Version)
	}
	knownissue.ExpectFailure(t, "recovered-standby-commits-until-contact", symptom)
}

func TestStandbyRecoveredToItsFormerRoleIsDeposed(t *testing.T) {
	t.Parallel()
	p := switchWithoutOneStore(t)
	heal := p.cutLink()
	p.forceRecovery(p.standby, 1)
	lost := requirePut(t, p.openNode("recovered", p.standby, seqkv.Config{}), "lost", "value")
	heal()
	p.waitForStatus(p.standby, func(status standby.Status) bool { return status.Role == "deposed" })
	requirePut(t, p.openNode("current", p.primary, seqkv.Config{}), "later", "value")
	var output []byte
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) (err error) {
		output, err = runStandbyCommand(ctx, p.standby, "lost-commits")
		return err
	}))
	require.Contains(t, string(output), lost.ID.String())
	require.NotContains(t, string(output), "kept")
}

// The former primary is recovered from one disk before the promoted cluster has reached it.
func TestLostCommitsCoverAPromotionAndALaterForcedRecovery(t *testing.T) {
	t.Parallel()
	p := startPair(t, devcluster.Options{}, singleStore)
	p.startStandby()
	p.waitUntilCaughtUp()
	// Without the third store, a commit needs the log of the first.
	killStores(p.standby.Stores[0], p.primary.Stores[2])
	first := p.openNode("first", p.primary, seqkv.Config{})
	beforePromotion := requirePut(t, first, "before", "value")
	require.NoError(t, first.Close())
	killStores(p.primary.Stores...)
	p.restartStores(p.standby.Stores...)
	p.promoteStandby()
	heal := p.cutLink()
	p.forceRecovery(p.primary, 1)
	afterRecovery := requirePut(t, p.openNode("recovered", p.primary, seqkv.Config{}), "after", "value")
	heal()
	p.waitForStatus(p.primary, func(status standby.Status) bool { return status.Role == "deposed" })
	var output []byte
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) (err error) {
		output, err = runStandbyCommand(ctx, p.primary, "lost-commits")
		return err
	}))
	require.Contains(t, string(output), beforePromotion.ID.String())
	require.Contains(t, string(output), afterRecovery.ID.String())
}

func TestStandbyStartRefusesAnotherOutcomeRetention(t *testing.T) {
	t.Parallel()
	options := singleStore
	options.StoreFlags = []string{"--outcome-retention", "1h"}
	p := startPair(t, singleStore, options)
	_, err := runStandbyCommand(t.Context(), p.standby, "start", "--from", strings.Join(p.primary.StoreAddresses, ","))
	require.ErrorContains(t, err, "--outcome-retention is 1h0m0s on the standby and 72h0m0s on the primary")
	for _, cluster := range []*harness.Cluster{p.primary, p.standby} {
		require.Equal(t, standby.StateNone, p.waitForStatus(cluster, func(standby.Status) bool { return true }).State)
	}
}

// The promoted cluster has a new standby before the operator gives up the former primary.
func TestStandbyStaysAttachedWhenAFormerPrimaryIsRemoved(t *testing.T) {
	t.Parallel()
	p, spare := startPair(t, singleStore, singleStore), startPair(t, singleStore, singleStore)
	p.startStandby()
	p.waitUntilCaughtUp()
	p.promoteStandby()
	p.primary, p.standby = p.standby, spare.standby
	p.startStandby()
	before := p.waitForStatus(p.primary, func(status standby.Status) bool { return status.UnfencedClusterID != "" })

	_, err := runStandbyCommand(t.Context(), p.primary, "remove")
	require.ErrorContains(t, err, "nothing was removed")
	_, err = runStandbyCommand(t.Context(), p.primary, "remove", "--cluster-id", "unknown")
	require.ErrorContains(t, err, `--cluster-id is "unknown"`)
	p.waitUntilCaughtUp()
	_, err = p.primary.RunCommand(t.Context(), "erase", "player/", "--watch-delay", "0s", "--timeout", "2m",
		"--stores", strings.Join(p.primary.StoreAddresses, ","))
	require.ErrorContains(t, err, "run 'seqkv standby remove --cluster-id "+before.UnfencedClusterID+"'")

	_, err = runStandbyCommand(t.Context(), p.primary, "remove", "--cluster-id", before.UnfencedClusterID)
	require.NoError(t, err)
	after := p.waitForStatus(p.primary, func(standby.Status) bool { return true })
	require.Empty(t, after.UnfencedClusterID)
	require.Equal(t, before.PeerClusterID, after.PeerClusterID)
	p.waitUntilCaughtUp()
}

// No monotonic clock has measured the outage.
func TestKnownIssuePromotionAfterRebootDelaysDeadlines(t *testing.T) {
	t.Parallel()
	const outage = time.Hour
	p := startPair(t, singleStore, singleStore)
	p.startStandby()
	former := p.openNode("former", p.primary, seqkv.Config{})
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		_, err := former.RunTransaction(ctx, func(tx *seqkv.Txn) error { tx.Put([]byte("key"), nil, seqkv.WithTTL(outage/2)); return nil })
		return err
	}))
	p.waitUntilCaughtUp()
	killStores(p.primary.Stores[0], p.standby.Stores[0])
	require.NoError(t, p.standby.UpdateSettings(p.standby.Stores[0], func(s *faultfs.Settings) { s.ClockOffset, s.BootCount = outage, 1 }))
	p.restartStores(p.standby.Stores...)
	p.promoteStandby()
	db := p.openNode("promoted", p.standby, seqkv.Config{})
	requirePut(t, db, "other", "value")
	var item txn.Item
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) (err error) {
		item, err = readItem(ctx, db, "key")
		return err
	}))
	var symptom error
	if item.Exists {
		symptom = fmt.Errorf("a key with a TTL of %s exists after an outage of %s", outage/2, outage)
	}
	knownissue.ExpectFailure(t, "promotion-after-reboot-delays-deadlines", symptom)
}
