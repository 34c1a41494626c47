//go:build unix

package test

import (
	"bufio"
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/standby"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/clustertime"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
	"github.com/seqkv/seqkv/test/faultfs"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/history"
	"github.com/seqkv/seqkv/test/proxy"
	"github.com/seqkv/seqkv/test/workload"
)

var (
	switchCount = flag.Int("switch-count", 4, "switches with faults in TestStandbySwitchesWithFaults")
	switchSeed  = flag.Uint64("switch-seed", 1, "seed of the faults of a pair")
)

// shardedStandby has other shards and another number of stores than the default cluster.
var shardedStandby = devcluster.Options{StoreCount: 4, Replicas: 3, QueuePartitions: 2, SplitKeys: []string{"m"}}

var singleStore = devcluster.Options{StoreCount: 1, Replicas: 1}

// pairFault returns the function that ends it.
type pairFault struct {
	name   string
	inject func(p *clusterPair, target *harness.Cluster) (heal func())
}

var pairFaults = []pairFault{
	{"kill the leader", func(p *clusterPair, target *harness.Cluster) func() {
		leader := p.findLogLeader(target)
		leader.Kill()
		return func() { p.restartStores(leader) }
	}},
	{"pause the leader", func(p *clusterPair, target *harness.Cluster) func() {
		leader := p.findLogLeader(target)
		require.NoError(p.t, leader.Signal(syscall.SIGSTOP))
		return func() { require.NoError(p.t, leader.Signal(syscall.SIGCONT)) }
	}},
	{"isolate the leader", func(p *clusterPair, target *harness.Cluster) func() {
		return target.Network.AddRule(harness.NewIsolationRule(p.findLogLeader(target).Name))
	}},
	{"kill all stores", func(p *clusterPair, target *harness.Cluster) func() {
		killStores(target.Stores...)
		return func() { p.restartStores(target.Stores...) }
	}},
	{"cut the link", func(p *clusterPair, _ *harness.Cluster) func() { return p.cutLink() }},
	{"reset the connections", func(_ *clusterPair, target *harness.Cluster) func() {
		target.Network.Reset(isBetweenRegions)
		return func() {}
	}},
}

// Each round kills the command at a random time of a switch, injects a fault into either cluster then, and repeats it.
func TestStandbySwitchesWithFaults(t *testing.T) {
	t.Parallel()
	tlsDirectory := createDirectory(t)
	require.NoError(t, exec.CommandContext(t.Context(), getBinary(t), "certs", "--tls-dir", tlsDirectory).Run())
	p := startPair(t, devcluster.Options{TLSDirectory: tlsDirectory}, shardedStandby)
	first := workload.NewClient("first", p.openNode("first", p.primary, seqkv.Config{}), p.recording.Recorder)
	options := workload.Options{Seed: *switchSeed, HasDeadlines: true}
	stop := startCustomWorkload(t, []*workload.Client{first}, options)
	require.NoError(t, harness.WaitForCommits(t.Context(), []*workload.Client{first}))
	stop()
	p.startStandby()
	options.Seed++
	stop = startCustomWorkload(t, p.addPairedClients(), options)
	random := rand.New(rand.NewPCG(*switchSeed, 0))
	for range *switchCount {
		p.waitUntilCaughtUp()
		ctx, cancel := context.WithTimeout(t.Context(), time.Duration(random.Int64N(int64(600*time.Millisecond))))
		_, err := runStandbyCommand(ctx, p.standby, "switch")
		cancel()
		fault, targetIndex := pairFaults[random.IntN(len(pairFaults))], random.IntN(2)
		p.recording.LogEvent("interrupted switch: %v; %s of the %s", err, fault.name, []string{"primary", "standby"}[targetIndex])
		heal := fault.inject(p, []*harness.Cluster{p.primary, p.standby}[targetIndex])
		time.Sleep(time.Duration(random.Int64N(int64(1500 * time.Millisecond))))
		heal()
		p.switchRoles()
		require.NoError(t, harness.WaitForCommits(t.Context(), p.recording.Clients))
	}
	// The check of deadlines reads the feed from version 0, and that of the second cluster begins at its copy.
	if p.primary != p.recording {
		p.switchRoles()
	}
	stop()
	checkHistory(t, p.recording, withFaults)
	p.requireEqualContent()
}

func commitPut(ctx context.Context, db *seqkv.DB, key, value string) (*seqkv.Outcome, error) {
	return db.Commit(ctx, &seqkv.Transaction{
		ID: db.NewID(), Mutations: []seqkv.Mutation{{Kind: seqkv.MutationPut, Key: []byte(key), Value: []byte(value)}},
	})
}

func requirePut(t *testing.T, db *seqkv.DB, key, value string) (outcome *seqkv.Outcome) {
	t.Helper()
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) (err error) {
		if outcome, err = commitPut(ctx, db, key, value); err == nil && outcome.Status != seqkv.StatusCommitted {
			err = fmt.Errorf("status is %s", outcome.Status)
		}
		return err
	}))
	return outcome
}

func readItem(ctx context.Context, db *seqkv.DB, key string) (txn.Item, error) {
	response, err := db.Read(ctx, seqkv.ReadRequest{Keys: [][]byte{[]byte(key)}})
	if err != nil {
		return txn.Item{}, err
	}
	return response.Entries[0], nil
}

func TestStandbyRefusesWhatNeedsThePrimary(t *testing.T) {
	t.Parallel()
	p := startPair(t, singleStore, singleStore)
	ctx, primary := t.Context(), p.openNode("primary", p.primary, seqkv.Config{})
	written := requirePut(t, primary, "key", "value")
	_, err := runStandbyCommand(ctx, p.primary, "start", "--from", p.standby.StoreAddresses[0])
	require.ErrorContains(t, err, "must be a new cluster")
	p.startStandby()
	p.startStandby()
	p.waitUntilCaughtUp()

	strict := p.openNode("strict", p.standby, seqkv.Config{})
	_, commitErr := commitPut(ctx, strict, "key", "other")
	require.NotErrorIs(t, commitErr, seqkv.ErrOutcomeUnknown)
	_, readErr := readItem(ctx, strict, "key")
	_, lookupErr := strict.LookupOutcome(ctx, written.ID)
	_, snapshotErr := strict.CreateSnapshot(ctx)
	_, watchErr := strict.Watch(ctx, seqkv.WatchRequest{})
	for _, err := range []error{commitErr, readErr, lookupErr, snapshotErr, watchErr, strict.CheckReady()} {
		require.ErrorIs(t, err, txn.ErrStandby)
		require.ErrorContains(t, err, p.primary.StoreAddresses[0])
	}

	lagging := p.openNode("lagging", p.standby, seqkv.Config{AcceptLag: true})
	item, err := readItem(ctx, lagging, "key")
	require.NoError(t, err)
	require.Equal(t, txn.Item{Key: []byte("key"), Value: []byte("value"), Version: written.Version, Exists: true}, item)
	outcome, err := lagging.LookupOutcome(ctx, written.ID)
	require.NoError(t, err)
	require.Equal(t, written, outcome)
	_, err = lagging.CreateSnapshot(ctx)
	require.NoError(t, err)
	_, err = commitPut(ctx, lagging, "key", "other")
	require.ErrorIs(t, err, txn.ErrStandby)

	backup := []string{"backup", "--json", "--output", filepath.Join(createDirectory(t), "backup"), "--stores", p.standby.StoreAddresses[0]}
	_, err = p.standby.RunCommand(ctx, backup...)
	require.ErrorContains(t, err, "is a standby")
	output, err := p.standby.RunCommand(ctx, append(backup, "--accept-lag")...)
	require.NoError(t, err)
	require.Contains(t, string(output), `"row_count":1`)

	_, err = p.primary.RunCommand(ctx, "load", "--players", "200", "--min-bulk-size", "1",
		"--stores", p.primary.StoreAddresses[0])
	require.ErrorContains(t, err, "would lack its rows")
	_, err = runStandbyCommand(ctx, p.standby, "promote", "--accept-lost-commits")
	require.ErrorContains(t, err, "answers")
	for _, cluster := range []*harness.Cluster{p.primary, p.standby} {
		metrics, err := cluster.Stores[0].Fetch(ctx, "/metrics")
		require.NoError(t, err)
		require.Contains(t, string(metrics), "\nseqkv_standby_lag_seconds ")
	}

	_, err = runStandbyCommand(ctx, p.primary, "remove")
	require.NoError(t, err)
	status := p.waitForStatus(p.standby, func(status standby.Status) bool { return status.State == standby.StateStopped })
	require.Contains(t, status.Failure, "no longer has this standby")
	requirePut(t, primary, "key", "later")
	p.startStandby()
	p.requireEqualContent()
}

// fencePrimary does what a switch has done if its command dies just after the fence.
func (p *clusterPair) fencePrimary() {
	t := p.t
	primary := p.connect(p.primary)
	state, err := primary.FetchState(t.Context())
	require.NoError(t, err)
	_, err = primary.Client.OpenLog().Update(t.Context(), &pb.Update{
		Kind:        pb.Update_KIND_REPLICATION,
		Replication: &pb.ReplicationUpdate{Action: pb.ReplicationUpdate_ACTION_FENCE, Peer: state.Replication.Peer},
	})
	require.NoError(t, err)
}

// The standby is lost during a switch, before it has the last batch.
func TestStandbyLossLeavesTheFencedPrimaryPromotable(t *testing.T) {
	t.Parallel()
	p := startPair(t, singleStore, singleStore)
	p.startStandby()
	ctx, db := t.Context(), p.addPairedClients()[0].DB
	p.waitUntilCaughtUp()
	killStores(p.standby.Stores...)
	last := requirePut(t, db, "key", "before")
	p.fencePrimary()
	_, err := runStandbyCommand(ctx, p.primary, "promote", "--accept-lost-commits")
	require.NoError(t, err)
	requirePut(t, db, "other", "after")
	outcome, err := db.GetOutcome(ctx, last.ID)
	require.NoError(t, err)
	require.Equal(t, last, outcome)
	p.restartStores(p.standby.Stores...)
	p.waitForStatus(p.standby, func(status standby.Status) bool { return status.Role == "deposed" })
	output, err := runStandbyCommand(ctx, p.standby, "lost-commits")
	require.NoError(t, err)
	require.Empty(t, output)
}

func TestStandbyCompletesAnAbandonedSwitch(t *testing.T) {
	t.Parallel()
	p := startPair(t, singleStore, singleStore)
	p.startStandby()
	db, former := p.addPairedClients()[0].DB, p.openNode("former", p.primary, seqkv.Config{})
	p.waitUntilCaughtUp()
	watcher, err := db.Watch(t.Context(), seqkv.WatchRequest{})
	require.NoError(t, err)
	defer watcher.Close()
	heal := p.cutLink()
	before := requirePut(t, db, "key", "before")
	p.fencePrimary()
	_, err = readItem(t.Context(), former, "key")
	require.ErrorIs(t, err, txn.ErrStandby)
	status, err := fetchStandbyStatus(t.Context(), p.standby)
	require.NoError(t, err)
	require.Equal(t, "standby", status.Role, "it lacks the last batch")
	heal()

	after := requirePut(t, db, "key", "after")
	require.Greater(t, after.Version, before.Version)
	for version := uint64(1); version <= after.Version; {
		event, err := watcher.Next(t.Context())
		require.NoError(t, err)
		if len(event.Changes) > 0 {
			require.Equal(t, version, event.Version)
			version++
		}
	}
	p.primary, p.standby = p.standby, p.primary
	p.waitUntilCaughtUp()
	p.requireEqualContent()
}

// The standby's clock is ahead by more than the TTL of a key.
func TestStandbyWithAnotherClockExpiresNoKeyEarly(t *testing.T) {
	t.Parallel()
	p := startPair(t, singleStore, singleStore)
	setOffset := func(offset time.Duration) {
		require.NoError(t, p.standby.UpdateSettings(p.standby.Stores[0], func(settings *faultfs.Settings) { settings.ClockOffset = offset }))
		require.NoError(t, p.standby.Stores[0].Restart(t.Context()))
	}
	setOffset(25 * time.Second)
	p.startStandby()
	db := p.addPairedClients()[0].DB
	const ttl = 4 * time.Second
	start := time.Now()
	_, err := db.RunTransaction(t.Context(), func(tx *seqkv.Txn) error { tx.Put([]byte("key"), nil, seqkv.WithTTL(ttl)); return nil })
	require.NoError(t, err)
	p.switchRoles()
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		item, err := readItem(ctx, db, "key")
		if item.Exists {
			return errors.New("the key has not expired")
		}
		return err
	}))
	require.GreaterOrEqual(t, time.Since(start), ttl-clustertime.MaxError)

	setOffset(time.Hour)
	p.waitUntilCaughtUp()
	_, err = runStandbyCommand(t.Context(), p.standby, "switch")
	require.ErrorContains(t, err, "nothing was switched: the standby's cluster time")
}

// Only the leader of the standby's log has lost the primary.
func TestStandbyFollowsThroughAnotherStore(t *testing.T) {
	t.Parallel()
	p := startPair(t, singleStore, devcluster.Options{})
	p.startStandby()
	p.waitUntilCaughtUp()
	name := p.findLogLeader(p.standby).Name + standby.PeerNameSuffix
	p.primary.Network.AddRule(proxy.Rule{Matches: harness.NewIsolationRule(name).Matches})
	requirePut(t, p.openNode("primary", p.primary, seqkv.Config{}), "key", "value")
	p.requireEqualContent()
}

type promotionResult struct {
	LastVersion uint64 `json:"last_version"`
	BaseVersion uint64 `json:"base_version"`
}

func TestStandbyPromotionLosesOnlyWhatItReports(t *testing.T) {
	t.Parallel()
	p := startPair(t, devcluster.Options{}, devcluster.Options{})
	p.startStandby()
	ctx, clients := t.Context(), p.addPairedClients()
	stop := startCustomWorkload(t, clients, workload.Options{Seed: 1})
	require.NoError(t, harness.WaitForCommits(ctx, clients))
	p.waitUntilCaughtUp()
	stop()
	require.NoError(t, workload.Complete(ctx, clients))
	db := clients[0].DB
	p.requireEqualContent()

	// These commits are outside the history, which must pass as if they had never been sent.
	heal := p.cutLink()
	watcher, err := db.Watch(ctx, seqkv.WatchRequest{})
	require.NoError(t, err)
	defer watcher.Close()
	lost := []*seqkv.Outcome{requirePut(t, db, "lost/1", "1"), requirePut(t, db, "lost/2", "2")}
	killStores(p.primary.Stores...)
	p.primary.Network.Reset(isBetweenRegions)
	heal()
	_, err = runStandbyCommand(ctx, p.standby, "promote")
	require.ErrorContains(t, err, "--accept-lost-commits")
	start := time.Now()
	output, err := runStandbyCommand(ctx, p.standby, "promote", "--accept-lost-commits")
	require.NoError(t, err)
	require.NoError(t, harness.WaitForCommits(ctx, clients))
	t.Logf("both nodes commit %s after the start of the command", time.Since(start))
	var promotion promotionResult
	require.NoError(t, json.Unmarshal(output, &promotion))
	require.Equal(t, lost[0].Version-1, promotion.LastVersion)
	repeated, err := runStandbyCommand(ctx, p.standby, "promote", "--accept-lost-commits")
	require.NoError(t, err)
	require.Equal(t, output, repeated)
	_, err = db.GetOutcome(ctx, lost[0].ID)
	require.ErrorIs(t, err, seqkv.ErrIDExpired)
	for err = nil; err == nil; {
		var event *seqkv.Event
		if event, err = watcher.Next(ctx); err == nil {
			require.LessOrEqual(t, event.Version, lost[1].Version)
		}
	}
	require.ErrorIs(t, err, txn.ErrHistoryTruncated)

	// The former primary returns, and takes a commit before it hears of its successor. The nodes do not go back.
	stop = startCustomWorkload(t, clients, workload.Options{Seed: 2, OmitsWatches: true})
	heal = p.cutLink()
	p.restartStores(p.primary.Stores...)
	former := p.openNode("former", p.primary, seqkv.Config{})
	lost = append(lost, requirePut(t, former, "lost/3", "3"))
	require.NoError(t, harness.WaitForCommits(ctx, clients))
	require.NotEmpty(t, p.waitForStatus(p.standby, func(standby.Status) bool { return true }).UnfencedClusterID)
	heal()
	p.waitForStatus(p.primary, func(status standby.Status) bool { return status.Role == "deposed" })
	_, err = readItem(ctx, former, "lost/3")
	require.ErrorIs(t, err, txn.ErrStandby)
	output, err = runStandbyCommand(ctx, p.primary, "lost-commits")
	require.NoError(t, err)
	for _, outcome := range lost {
		require.Contains(t, string(output), outcome.ID.String())
	}
	for line := range bytes.Lines(output) {
		require.Contains(t, string(line), `"key":"lost/`)
	}
	stop()
	p.recording.VersionJump = history.VersionJump{From: promotion.LastVersion, To: promotion.BaseVersion}
	checkHistory(t, p.recording, withFaults)
}

// The rows take several bulk loads, while they change, and the follower is killed during one.
func TestStandbyCopiesInSlices(t *testing.T) {
	t.Parallel()
	skipWithRaceDetector(t)
	p := startPair(t, devcluster.Options{Replicas: 1, SplitKeys: []string{"row/1", "row/2"}}, shardedStandby)
	db := p.openNode("writer", p.primary, seqkv.Config{})
	const rowCount = 300
	writeRow := func(ctx context.Context, index int, isDeleted bool) error {
		mutation := seqkv.Mutation{
			Kind: seqkv.MutationPut, Key: fmt.Appendf(nil, "row/%03d", index), TTL: time.Duration(index%2) * time.Hour,
			Value: bytes.Repeat(fmt.Appendf(nil, "%016x", rand.Uint64()), 512),
		}
		if isDeleted {
			mutation = seqkv.Mutation{Kind: seqkv.MutationDeleteRange, Key: mutation.Key, End: fmt.Appendf(nil, "row/%03d", index+3)}
		}
		_, err := db.Commit(ctx, &seqkv.Transaction{ID: db.NewID(), Mutations: []seqkv.Mutation{mutation}})
		return err
	}
	for index := range rowCount {
		require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error { return writeRow(ctx, index, false) }))
	}
	p.startStandby("--min-bulk-size", "1")
	standbyStores, wasKilled := p.connect(p.standby), false
	var partialVersion uint64
	for deadline := time.Now().Add(2 * harness.RecoveryTimeout); ; time.Sleep(20 * time.Millisecond) {
		_ = writeRow(t.Context(), rand.IntN(rowCount), rand.IntN(10) == 0)
		state, err := standbyStores.FetchState(t.Context())
		require.True(t, time.Now().Before(deadline), "the copy is incomplete: %v, %v", state, err)
		if err == nil && !state.Restoring {
			break
		} else if err == nil && !state.Replication.Copy.HasAllRows {
			partialVersion = state.Version
		}
		if load := state.GetBulkLoad(); !wasKilled && load.GetNumber() == 2 && load.Phase == pb.BulkLoad_PHASE_STAGING {
			_, err := runStandbyCommand(t.Context(), p.standby, "switch")
			require.ErrorContains(t, err, "still copying")
			leader := p.findLogLeader(p.standby)
			leader.Kill()
			p.restartStores(leader)
			wasKilled = true
		}
	}
	require.True(t, wasKilled, "the copy had fewer than two bulk loads")
	_, err := standbyStores.Client.Read(t.Context(), &pb.ReadRequest{Keys: [][]byte{[]byte("row/299")}, Version: &partialVersion})
	require.ErrorIs(t, err, txn.ErrSnapshotExpired, "the snapshot had only a part of the rows")
	p.requireEqualContent()
}

// outrunStandby cuts the link until the primary, which has no feed retention, has truncated the next batch of the standby.
func (p *clusterPair) outrunStandby() {
	t := p.t
	heal := p.cutLink()
	db, primary := p.openNode("primary", p.primary, seqkv.Config{}), p.connect(p.primary)
	state, err := primary.FetchState(t.Context())
	require.NoError(t, err)
	// A reset drops the frames that the link holds.
	p.primary.Network.Reset(isBetweenRegions)
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		for index := range 8 {
			value := make([]byte, 200<<10)
			_, _ = cryptorand.Read(value)
			requirePut(t, db, fmt.Sprint("key/", index), string(value))
		}
		time.Sleep(100 * time.Millisecond)
		err := primary.Client.FollowChanges(ctx, state.Sequence, func(*pb.ChangeBatch) error { return errors.New("it is retained") })
		if errors.Is(err, txn.ErrHistoryTruncated) {
			return nil
		}
		return err
	}))
	heal()
}

// The primary keeps no log for its standby, which stops, and continues once the archive has what it lacks.
func TestStandbyCatchesUpFromTheArchive(t *testing.T) {
	t.Parallel()
	directory := createDirectory(t)
	archivePath, linkPath := filepath.Join(directory, "archive"), filepath.Join(directory, "link")
	primaryOptions, standbyOptions := singleStore, singleStore
	primaryOptions.StoreFlags, standbyOptions.StoreFlags = []string{"--feed-retention", "0s"}, []string{"--primary-archive", linkPath}
	p := startPair(t, primaryOptions, standbyOptions)
	startArchiver(t, p.primary, archivePath, "1h")
	waitForArchivedVersion(t, p.primary, archivePath, 0)
	p.startStandby()
	p.waitUntilCaughtUp()
	p.outrunStandby()
	for _, cluster := range []*harness.Cluster{p.primary, p.standby} {
		status := p.waitForStatus(cluster, func(status standby.Status) bool { return status.State == standby.StateStopped })
		require.Contains(t, status.Failure, "the archive does not continue it either")
	}
	_, err := runStandbyCommand(t.Context(), p.standby, "switch")
	require.ErrorContains(t, err, "nothing was switched")
	require.NoError(t, os.Symlink(archivePath, linkPath))
	p.waitUntilCaughtUp()
	p.requireEqualContent()
}

// bypassFeed deletes the key "deleted", and adds rows that the change feed of the primary lacks.
func (p *clusterPair) bypassFeed(db *seqkv.DB) {
	t, ctx := p.t, p.t.Context()
	_, err := db.RunTransaction(ctx, func(tx *seqkv.Txn) error { tx.Delete([]byte("deleted")); return nil })
	require.NoError(t, err)
	_, err = p.primary.RunCommand(ctx, "load", "--players", "200", "--min-bulk-size", "1", "--interrupt-feeds",
		"--stores", p.primary.StoreAddresses[0])
	require.NoError(t, err)
}

// The changes to the rows of the first copy are gone before that has ended.
func TestStandbyRestartsItsCopy(t *testing.T) {
	t.Parallel()
	p := startPair(t, singleStore, singleStore)
	ctx, db := t.Context(), p.openNode("primary", p.primary, seqkv.Config{})
	requirePut(t, db, "deleted", "value")
	heal := p.primary.Network.AddRule(proxy.Rule{Matches: func(link proxy.Link) bool {
		return isBetweenRegions(link) && link.Service == store.Service && link.FrameType == store.TypeStripe
	}})
	releaseRows := p.holdCopy(stagingStage)
	p.startStandby()
	_, err := runStandbyCommand(ctx, p.standby, "promote", "--accept-lost-commits")
	require.ErrorContains(t, err, "has not copied all rows")
	releaseRows()
	p.waitForState(p.standby, outcomeStage.isReached)
	_, err = runStandbyCommand(ctx, p.primary, "remove")
	require.NoError(t, err)
	p.bypassFeed(db)
	heal()
	p.startStandby()
	p.waitUntilCaughtUp()
	p.requireEqualContent()
}

// The standby is behind when the primary is lost under load. The first command is killed, and so is the standby's leader.
func TestStandbyPromotionUnderLoadKeepsAPrefix(t *testing.T) {
	t.Parallel()
	p := startPair(t, devcluster.Options{}, shardedStandby)
	p.startStandby()
	ctx, clients, random := t.Context(), p.addPairedClients(), rand.New(rand.NewPCG(*switchSeed, 1))
	stop := startCustomWorkload(t, clients, workload.Options{Seed: *switchSeed, OmitsWatches: true, OmitsIDLeads: true})
	p.waitUntilCaughtUp()
	heal := p.cutLink()
	require.NoError(t, harness.WaitForCommits(ctx, clients))
	killStores(p.primary.Stores...)
	p.primary.Network.Reset(isBetweenRegions)
	heal()
	promote := []string{"promote", "--accept-lost-commits"}
	// The command waits about 3.7 s for the primary.
	interrupted, cancel := context.WithTimeout(ctx, 3500*time.Millisecond+time.Duration(random.Int64N(int64(500*time.Millisecond))))
	defer cancel()
	leader := p.findLogLeader(p.standby)
	_, _ = runStandbyCommand(interrupted, p.standby, promote...)
	leader.Kill()
	var promotion promotionResult
	require.NoError(t, harness.WaitUntil(ctx, func(ctx context.Context) error {
		output, err := runStandbyCommand(ctx, p.standby, promote...)
		return errors.Join(err, json.Unmarshal(output, &promotion))
	}))
	require.NoError(t, harness.WaitForCommits(ctx, clients))
	p.restartStores(append(p.primary.Stores, leader)...)
	p.waitForStatus(p.primary, func(status standby.Status) bool { return status.Role == "deposed" })
	stop()
	lostCommits, err := runStandbyCommand(ctx, p.primary, "lost-commits")
	require.NoError(t, err)

	// The history without the expired IDs and the reads of lost versions must be that of one cluster.
	isLostID, lostCount := map[string]bool{}, 0
	isLostVersion := func(version uint64) bool { return version > promotion.LastVersion && version < promotion.BaseVersion }
	for _, operation := range p.recording.Recorder.GetOperations() {
		if _, isKnown := isLostID[operation.ID]; !isKnown && operation.ID != "" {
			require.NoError(t, harness.WaitUntil(ctx, func(ctx context.Context) error {
				query := clients[0].GetOutcome(ctx, operation.ID)
				isLostID[operation.ID] = strings.Contains(query.ErrorText, txn.ErrIDExpired.Message)
				if query.Outcome == nil && !isLostID[operation.ID] {
					return errors.New(query.ErrorText)
				}
				return nil
			}))
		}
		if outcome := operation.Outcome; outcome != nil && outcome.Status == history.Committed {
			require.Equal(t, isLostVersion(outcome.Version), isLostID[operation.ID], "%+v", outcome)
			if isLostID[operation.ID] && operation.Transaction != nil && len(operation.Transaction.Mutations) > 0 {
				require.Contains(t, string(lostCommits), operation.ID)
				lostCount++
			}
		}
	}
	require.Positive(t, lostCount)
	callUntilAnswered(t, func(ctx context.Context) history.Operation {
		return clients[0].ScanPages(ctx, history.Scan{Limit: seqkv.MaxScanRows})
	})
	operations := slices.DeleteFunc(p.recording.Recorder.GetOperations(), func(operation history.Operation) bool {
		return isLostID[operation.ID] || (operation.Snapshot != nil && isLostVersion(operation.Snapshot.Version))
	})
	report := history.Check(operations, history.Options{
		VersionJump: history.VersionJump{From: promotion.LastVersion, To: promotion.BaseVersion},
	})
	t.Log(report)
	require.Zero(t, len(report.Violations))
}

func TestErasureReachesTheStandby(t *testing.T) {
	t.Parallel()
	p := startPair(t, singleStore, singleStore)
	p.startStandby()
	p.waitUntilCaughtUp()
	secret := fmt.Sprintf("%016x%016x", rand.Uint64(), rand.Uint64())
	requirePut(t, p.openNode("primary", p.primary, seqkv.Config{}), "player/alice/name", secret)
	p.waitUntilCaughtUp()
	require.NotEmpty(t, findMarkerFiles(t, p.standby.Stores[0].DataDirectory, []byte(secret)))
	erase := func(timeout string) error {
		_, err := p.primary.RunCommand(t.Context(), "erase", "player/alice/", "--watch-delay", "0s", "--timeout", timeout,
			"--stores", strings.Join(p.primary.StoreAddresses, ","))
		return err
	}
	heal := p.cutLink()
	require.ErrorContains(t, erase("4s"), "the erasure is incomplete")
	heal()
	require.NoError(t, erase("2m"))
	require.Empty(t, findMarkerFiles(t, p.standby.Stores[0].DataDirectory, []byte(secret)))
	p.waitUntilCaughtUp()
}

func TestDevStartsAPair(t *testing.T) {
	t.Parallel()
	directory := createDirectory(t)
	// The second run finds the roles exchanged.
	for _, expected := range []string{"1", "2"} {
		dev := exec.CommandContext(t.Context(), getBinary(t), "dev", "--standby", "--dir", directory, "--base-port", "0",
			"--stores", "1", "--replicas", "1", "--nodes", "1")
		dev.Stderr = t.Output()
		pipe, err := dev.StdoutPipe()
		require.NoError(t, errors.Join(err, dev.Start()))
		var standbyAddress, endpoint string
		for lines := bufio.NewScanner(pipe); endpoint == "" && lines.Scan(); {
			if fields := strings.Fields(lines.Text()); strings.Contains(lines.Text(), "second cluster") {
				standbyAddress = strings.TrimSuffix(fields[len(fields)-1], ".")
			} else if strings.Contains(lines.Text(), "nodes (gRPC") {
				endpoint = fields[len(fields)-1]
			}
		}
		require.NotEmpty(t, endpoint, "seqkv dev has exited")
		require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
			return exec.CommandContext(ctx, getBinary(t), "standby", "switch", "--stores", standbyAddress).Run()
		}))
		output, err := exec.CommandContext(t.Context(), getBinary(t), "add", "counter", "1", "--endpoint", endpoint).CombinedOutput()
		require.NoError(t, err, "%s", output)
		output, err = exec.CommandContext(t.Context(), getBinary(t), "get", "counter", "--endpoint", endpoint).Output()
		require.NoError(t, err)
		require.Equal(t, expected, strings.TrimSpace(string(output)))
		require.NoError(t, dev.Process.Signal(os.Interrupt))
		_, _ = io.Copy(io.Discard, pipe)
		require.NoError(t, dev.Wait())
	}
}

// A node may commit batches, because it can be the sequencer.
func TestNodeCertificateCannotPromoteAStandby(t *testing.T) {
	t.Parallel()
	ctx, clusterTLS, nodeTLS := t.Context(), createDirectory(t), createDirectory(t)
	for _, flags := range [][]string{nil, {"--output-dir", nodeTLS, "--role", "node", "--holder", "game"}} {
		require.NoError(t, exec.CommandContext(ctx, getBinary(t), append([]string{"certs", "--tls-dir", clusterTLS}, flags...)...).Run())
	}
	options := singleStore
	options.TLSDirectory = clusterTLS
	p := startPair(t, options, singleStore)
	p.startStandby()
	p.waitUntilCaughtUp()
	state, err := p.connect(p.standby).FetchState(ctx)
	require.NoError(t, err)
	identity, err := security.LoadIdentity(nodeTLS)
	require.NoError(t, err)
	// The advertised address leads to a proxy, which has the cluster certificate.
	endpoint := &wire.Endpoint{Name: "game", ClientTLS: identity.NewPeerClientConfig()}
	conn, err := endpoint.Dial(ctx, p.standby.Stores[0].Address, store.Service)
	require.NoError(t, err)
	defer conn.Close()
	caller, result := wire.NewCaller(conn, nil), &pb.UpdateResult{}
	batch := store.NewRestartBatch(state, state.Version, 0, time.Now().UnixMicro())
	batch.Replicated = &pb.ReplicatedChanges{IsPromotion: true}
	require.ErrorIs(t, caller.Call(ctx, store.TypeCommit, batch, &pb.UpdateResult{}), txn.ErrPermissionDenied)
	for action := range pb.ReplicationUpdate_Action_name {
		request := &pb.ReplicationUpdate{Action: pb.ReplicationUpdate_Action(action), Peer: state.Replication.Peer}
		require.NoError(t, caller.Call(ctx, store.TypeUpdate, &pb.Update{Kind: pb.Update_KIND_REPLICATION, Replication: request}, result))
		require.ErrorIs(t, wire.DecodeError(result.Error), txn.ErrPermissionDenied, request.Action)
		result.Reset()
	}
}
