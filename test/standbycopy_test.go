//go:build unix

package test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	benchworkload "github.com/seqkv/seqkv/internal/bench/workload"
	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/standby"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/store/clustertime"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/history"
	"github.com/seqkv/seqkv/test/proxy"
	"github.com/seqkv/seqkv/test/workload"
)

// shortLogPrimary keeps no log for its standby.
var shortLogPrimary = devcluster.Options{StoreCount: 1, Replicas: 1, StoreFlags: []string{"--feed-retention", "0s"}}

// copyStage is a point at which a test holds the copy.
type copyStage struct {
	isHeld    func(proxy.Link) bool
	isReached func(*pb.State) bool
}

var (
	stagingStage = copyStage{
		isHeld: func(link proxy.Link) bool {
			return link.Service != store.Service && link.FrameType == transport.TypePinnedPage
		},
		isReached: func(state *pb.State) bool { return state.BulkLoad.GetPhase() == pb.BulkLoad_PHASE_STAGING },
	}
	outcomeStage = copyStage{
		isHeld:    func(link proxy.Link) bool { return link.Service == store.Service && link.FrameType == store.TypePages },
		isReached: func(state *pb.State) bool { return state.Replication.GetCopy().GetHasAllRows() },
	}
)

func (p *clusterPair) holdCopy(stage copyStage) (release func()) {
	return p.primary.Network.AddRule(proxy.Rule{Matches: func(link proxy.Link) bool { return isBetweenRegions(link) && stage.isHeld(link) }})
}

// holdNewCopy makes the standby copy again, after the primary has deleted all keys, and returns once it is staging.
func (p *clusterPair) holdNewCopy() (release func()) {
	release = p.holdCopy(stagingStage)
	heal := p.cutLink()
	p.primary.Network.Reset(isBetweenRegions)
	db := p.openNode("deleter", p.primary, seqkv.Config{})
	_, err := db.RunTransaction(p.t.Context(), func(tx *seqkv.Txn) error { tx.DeleteRange([]byte{1}, []byte{0xff}); return nil })
	require.NoError(p.t, err)
	p.outrunStandby()
	heal()
	p.waitForState(p.standby, func(state *pb.State) bool { return state.Replication.Fallback != nil && stagingStage.isReached(state) })
	return release
}

func (p *clusterPair) waitForState(cluster *harness.Cluster, isExpected func(*pb.State) bool) {
	p.t.Helper()
	connection := p.connect(cluster)
	require.NoError(p.t, harness.WaitUntil(p.t.Context(), func(ctx context.Context) error {
		state, err := connection.FetchState(ctx)
		if err == nil && !isExpected(state) {
			err = fmt.Errorf("state is %v", state)
		}
		return err
	}))
}

func (p *clusterPair) waitForFallbackCount(cluster *harness.Cluster, expected int) {
	p.t.Helper()
	require.NoError(p.t, harness.WaitUntil(p.t.Context(), func(context.Context) error {
		var paths []string
		for _, process := range cluster.Stores {
			found, _ := filepath.Glob(filepath.Join(process.DataDirectory, "storage.fallback-[0-9]*"))
			paths = append(paths, found...)
		}
		if len(paths) != expected {
			return fmt.Errorf("the fallbacks are %q, expected %d", paths, expected)
		}
		return nil
	}))
}

// promoteStandby kills the primary, and repeats the command until it succeeds.
func (p *clusterPair) promoteStandby() (promotion promotionResult) {
	p.t.Helper()
	killStores(p.primary.Stores...)
	require.NoError(p.t, harness.WaitUntil(p.t.Context(), func(ctx context.Context) error {
		output, err := runStandbyCommand(ctx, p.standby, "promote", "--accept-lost-commits")
		return errors.Join(err, json.Unmarshal(output, &promotion))
	}))
	return promotion
}

// The primary has deleted and bulk-loaded rows while the standby was detached.
func TestStandbyCopiesAgainByItself(t *testing.T) {
	t.Parallel()
	p := startPair(t, singleStore, singleStore)
	db := p.openNode("primary", p.primary, seqkv.Config{})
	requirePut(t, db, "deleted", "value")
	p.startStandby("--min-bulk-size", "1")
	p.waitUntilCaughtUp()
	_, err := runStandbyCommand(t.Context(), p.primary, "remove")
	require.NoError(t, err)
	p.waitForStatus(p.standby, func(status standby.Status) bool { return status.State == standby.StateStopped })
	p.bypassFeed(db)
	p.startStandby()
	p.waitUntilCaughtUp()
	p.requireEqualContent()
	p.waitForFallbackCount(p.standby, 0)
}

// During the new copy all stores of the standby restart, and one of them with an empty disk. Another is killed at the
// promotion. The history must pass as if the primary had been lost before the outage.
func TestStandbyPromotionDuringANewCopyKeepsTheOldState(t *testing.T) {
	t.Parallel()
	p := startPair(t, shortLogPrimary, shardedStandby)
	p.startStandby("--min-bulk-size", "1")
	p.waitUntilCaughtUp()
	ctx, clients := t.Context(), p.addPairedClients()
	stop := startCustomWorkload(t, clients, workload.Options{Seed: 1, OmitsWatches: true, OmitsIDLeads: true})
	require.NoError(t, harness.WaitForCommits(ctx, clients))
	stop()
	require.NoError(t, workload.Complete(ctx, clients))
	p.requireEqualContent()
	expected, err := readContent(ctx, p.connect(p.primary).Client)
	require.NoError(t, err)

	p.holdNewCopy()
	p.waitForFallbackCount(p.standby, len(p.standby.Stores))
	status := p.waitForStatus(p.standby, func(status standby.Status) bool { return status.State == standby.StateCopying })
	emptied := p.standby.Stores[3]
	killStores(p.standby.Stores...)
	require.NoError(t, os.RemoveAll(emptied.DataDirectory))
	p.restartStores(p.standby.Stores...)
	require.NoError(t, emptied.WaitUntilReady(newTimeoutContext(t, harness.RecoveryTimeout)))
	promotion := p.promoteStandby()
	killStores(p.standby.Stores[0])
	p.restartStores(p.standby.Stores[0])
	require.Equal(t, *status.FallbackVersion, promotion.LastVersion)
	promoted := p.connect(p.standby).Client
	// Each pass reads random copies.
	for range 8 {
		var actual []string
		require.NoError(t, harness.WaitUntil(ctx, func(ctx context.Context) (err error) {
			actual, err = readContent(ctx, promoted)
			return err
		}))
		require.True(t, slices.Equal(expected, actual), "there are %d records, expected %d", len(actual), len(expected))
	}
	stop = startCustomWorkload(t, clients, workload.Options{Seed: 2, OmitsWatches: true})
	require.NoError(t, harness.WaitForCommits(ctx, clients))
	for _, process := range p.standby.Stores {
		require.NoError(t, process.WaitUntilReady(newTimeoutContext(t, harness.RecoveryTimeout)))
	}
	stop()
	p.recording.VersionJump = history.VersionJump{From: promotion.LastVersion, To: promotion.BaseVersion}
	checkHistory(t, p.recording, withFaults)
	p.waitForFallbackCount(p.standby, 0)
}

// The page of outcomes is read after the feed has been cut off, so it has a commit whose write the standby lacks.
func TestStandbyIsPromotableBeforeItHasAllOutcomes(t *testing.T) {
	t.Parallel()
	p := startPair(t, singleStore, singleStore)
	ctx, db := t.Context(), p.openNode("primary", p.primary, seqkv.Config{})
	early := requirePut(t, db, "early", "value")
	// If its ID were not expired, a resend would apply this transaction twice.
	ahead, err := db.Commit(ctx, &seqkv.Transaction{
		ID: txn.NewID(time.Now().Add(12 * time.Second).UnixMicro()), Mutations: []seqkv.Mutation{{Kind: seqkv.MutationPut, Key: []byte("ahead")}},
	})
	require.NoError(t, err)
	releasePages := p.holdCopy(outcomeStage)
	p.startStandby()
	p.waitForState(p.standby, outcomeStage.isReached)
	followed := requirePut(t, db, "followed", "value")
	p.waitForStatus(p.standby, func(status standby.Status) bool {
		return status.CanPromote && status.AppliedVersion >= followed.Version
	})
	require.Greater(t, time.Now().Add(clustertime.MaxError).UnixMicro(), ahead.ID.Time(), "it was promotable too early")
	_, err = runStandbyCommand(ctx, p.standby, "switch")
	require.ErrorContains(t, err, "still copying")
	p.holdCopy(copyStage{isHeld: func(link proxy.Link) bool { return link.Service == store.Service && link.FrameType == store.TypeStripe }})
	p.primary.Network.Reset(isBetweenRegions)
	lost := requirePut(t, db, "lost", "value")
	releasePages()
	// The follower begins another tenure, and reads the page.
	time.Sleep(6 * time.Second)
	require.Equal(t, followed.Version, p.promoteStandby().LastVersion)
	promoted := p.openNode("promoted", p.standby, seqkv.Config{})
	for key, expected := range map[string]bool{"early": true, "followed": true, "lost": false} {
		item, err := readItem(ctx, promoted, key)
		require.NoError(t, err)
		require.Equal(t, expected, item.Exists, key)
	}
	outcome, err := promoted.GetOutcome(ctx, followed.ID)
	require.NoError(t, err)
	require.Equal(t, followed, outcome)
	for _, unknown := range []*seqkv.Outcome{early, ahead, lost} {
		_, err = promoted.GetOutcome(ctx, unknown.ID)
		require.ErrorIs(t, err, seqkv.ErrIDExpired)
	}
}

func TestStandbyFallbackBlocksErasureUntilItIsDiscarded(t *testing.T) {
	t.Parallel()
	p := startPair(t, shortLogPrimary, singleStore)
	p.startStandby("--min-bulk-size", "1")
	const secret = "the name of a player who has left"
	requirePut(t, p.openNode("primary", p.primary, seqkv.Config{}), "player/alice/name", secret)
	p.waitUntilCaughtUp()
	release := p.holdNewCopy()
	erase := func(timeout string) error {
		_, err := p.primary.RunCommand(t.Context(), "erase", "player/alice/", "--watch-delay", "0s", "--timeout", timeout,
			"--stores", strings.Join(p.primary.StoreAddresses, ","))
		return err
	}
	require.Error(t, erase("8s"))
	p.startStandby("--discard-fallback")
	p.waitForFallbackCount(p.standby, 0)
	_, err := runStandbyCommand(t.Context(), p.standby, "promote", "--accept-lost-commits")
	require.ErrorContains(t, err, "has not copied all rows")
	release()
	p.waitUntilCaughtUp()
	require.NoError(t, erase("2m"))
	require.Empty(t, findMarkerFiles(t, p.standby.Stores[0].DataDirectory, []byte(secret)))
}

// The deadline passes while no primary runs.
func TestStandbyPromotionCountsTheOutageTowardDeadlines(t *testing.T) {
	t.Parallel()
	p := startPair(t, singleStore, singleStore)
	p.startStandby()
	p.waitUntilCaughtUp()
	db := p.addPairedClients()[0].DB
	_, err := db.RunTransaction(t.Context(), func(tx *seqkv.Txn) error { tx.Put([]byte("key"), nil, seqkv.WithTTL(time.Hour)); return nil })
	require.NoError(t, err)
	p.waitUntilCaughtUp()
	p.promoteStandby()
	requirePut(t, db, "other", "value")
	state, err := p.connect(p.standby).FetchState(t.Context())
	require.NoError(t, err)
	require.NotNil(t, state.CommitClock)
	require.Less(t, state.CommitClock.Lag, time.Second.Microseconds(), "the promotion waits over 3 s for the primary")
}

// The players are copied as tables, and are never written afterwards.
func TestStandbyCachesWhatThePrimaryReads(t *testing.T) {
	t.Parallel()
	p := startPair(t, singleStore, singleStore)
	ctx := t.Context()
	_, err := p.primary.RunCommand(ctx, "load", "--players", "2000", "--min-bulk-size", "1", "--stores", p.primary.StoreAddresses[0])
	require.NoError(t, err)
	const playerCount, stride = 100, 20
	readPlayer := func(db *seqkv.DB, index int) {
		response, err := db.Read(ctx, seqkv.ReadRequest{Keys: benchworkload.AppendPlayerKeys(nil, index*stride)})
		require.NoError(t, err)
		require.True(t, response.Entries[0].Exists)
	}
	db := p.openNode("primary", p.primary, seqkv.Config{})
	for index := range playerCount {
		readPlayer(db, index)
	}
	p.startStandby("--min-bulk-size", "1")
	p.waitUntilCaughtUp()
	lagging := p.openNode("lagging", p.standby, seqkv.Config{AcceptLag: true})
	// A miss caches its player, so each attempt reads another.
	for index := 0; ; index++ {
		require.Less(t, index, playerCount, "every read of the standby has missed")
		before := getMetric(t, p.standby.Stores[0], "seqkv_storage_cache_misses_total")
		if readPlayer(lagging, index); getMetric(t, p.standby.Stores[0], "seqkv_storage_cache_misses_total") == before {
			break
		}
		time.Sleep(harness.RecoveryTimeout / playerCount)
	}
}
