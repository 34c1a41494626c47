package simulation

import (
	"context"
	"flag"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/simulation/overlay"
)

var (
	runsPlantedBugs = flag.Bool("planted-bugs", false, "run the simulator with each planted bug")
	measuresMargins = flag.Bool("margins", false, "with -planted-bugs, log how many of -seed-count seeds find each bug")
)

const (
	// A planted bug must be found within maxDetectionSeeds.
	maxDetectionSeeds = 120

	// lostCommit matches the violations after a reported outcome is lost and its version is used again.
	lostCommit = `(?m)^(final-outcome|snapshot|fresh-read|gap-free):`
	// lostBatch also matches a store that finds the loss first, and exits.
	lostBatch = lostCommit + `|committed entry \d+ is missing|` +
		`storage: batch \d+ with version \d+ is applied, but the commit log does not continue it`
	staleRead = `(?m)^fresh-read:`
	wrongRow  = `(?m)^snapshot:`

	engineDirectory = "internal/store/bundled/storage/engine"
	recentDirectory = "internal/store/bundled/log/recent"
)

// plantedBug replaces the only occurrence of original below directory, which must be inside a function.
type plantedBug struct {
	name, directory, original, replacement string
	// layout and faults, if set, make the runs reach the bug sooner.
	layout, faults string
	// expected matches the failure that the bug must cause.
	expected string
}

var plantedBugs = []plantedBug{
	{
		name: "watch-skips-after-resume", directory: "internal/store",
		original: "AfterVersion: w.version, Credit:", replacement: "AfterVersion: w.version + 1, Credit:",
		layout: "three", expected: `(?m)^feed: .* skipped`,
	},
	{
		name: "watch-repeats", directory: "internal/store",
		original: "if w.version >= event.Version {", replacement: "if w.version > event.Version {",
		layout: "three", expected: `(?m)^feed: .* repeated`,
	},
	{
		name: "archive-watch-skips", directory: "internal/archivefeed",
		original: "event.Version > next.mark.Version {", replacement: "event.Version > next.mark.Version+1 {",
		layout: "archive-feed", faults: "watch-old-versions", expected: `(?m)^feed: .* skipped`,
	},
	{
		name: "archive-watch-skips-at-return-to-log", directory: "internal/archivefeed",
		original: "w.returnToLog(ctx)", replacement: "w.request.AfterVersion++\nw.returnToLog(ctx)",
		layout: "archive-feed", faults: "watch-old-versions", expected: `(?m)^feed: .* skipped`,
	},
	{
		name: "standby-drops-outcomes", directory: "internal/standby",
		original: "packRecords(part.events), packRecords(part.outcomes)", replacement: "packRecords(part.events), nil",
		layout: "standby-promotion", faults: "switch", expected: lostCommit,
	},
	{
		name: "promotion-keeps-the-new-copy", directory: "internal/store/bundled/storage/shard",
		original: "batch.Replicated.GetFallbackSequence() != 0 || ", replacement: "",
		layout: "standby-promotion-during-copy", faults: "delay", expected: wrongRow + `|^promotion:`,
	},
	{
		name: "no-guard", directory: "internal/store",
		original: "&& !r.log.hasEntry(required) {", replacement: "&& false {",
		layout: "node-sequencer-puts", faults: "lose-drained-entries", expected: lostCommit,
	},
	{
		name: "no-fence", directory: "internal/store",
		original: "if batch.Epoch != state.Epoch {", replacement: "if false {",
		layout: "node-sequencer", faults: "depose-with-late-successor", expected: lostCommit,
	},
	{
		name: "resend-uses-stale-operands", directory: "internal/sequencer/resolver",
		original: "earlier.value, earlier.asOf,", replacement: "earlier.value, r.window.version,",
		layout: "node-sequencer", faults: "slow-network", expected: `(?m)^(serializable|snapshot):`,
	},
	{
		name: "prefetch-timeout-aborts", directory: "internal/sequencer/resolver",
		original: "it.missingReadCount > maxDeferredReads ||", replacement: "it.missingReadCount > 0 ||",
		layout: "node-sequencer", faults: "stall-busy-network", expected: `(?m)^justified:`,
	},
	{
		name: "barrier-without-quorum", directory: "internal/store",
		original: "return 2*count > len(voters)", replacement: "return true",
		layout: "three", faults: "partition-from-stores", expected: staleRead,
	},
	{
		name: "barrier-of-local-replica", directory: "internal/store",
		original: "\tif p.leaderName == \"\" {",
		replacement: "if local := b.replicas.GetReplica(0); local != nil && p.leaderName != view.Local.Name {\n" +
			"p.round.finish(Result{Head: local.GetHead(1 << 63)}, nil)\nreturn\n}\nif p.leaderName == \"\" {",
		layout: "three", expected: staleRead,
	},
	{
		name: "barrier-without-announcements", directory: "internal/store",
		original: "\tif mode == ReadUnconfirmed {", replacement: "if true {",
		layout: "three", faults: "partition-pair", expected: staleRead,
	},
	{
		name: "forwarded-shard-missed", directory: "internal/store/bundled/log/feed",
		original: "appendChanges(p.decoders, ", replacement: "appendChanges(p.decoders[min(1, len(p.decoders)):], ",
		layout: "forwarding", faults: "delay", expected: wrongRow,
	},
	{
		name: "recent-write-missed", directory: recentDirectory,
		original: "write.version > version {", replacement: "write.version > version+1 {",
		layout: "sharded", faults: "delay", expected: wrongRow,
	},
	{
		name: "recent-write-missed-by-scan", directory: recentDirectory,
		original:    "for _, entry := range batch.sorted.findRange(keyRange, getKey) {",
		replacement: "for rank, entry := range batch.sorted.findRange(keyRange, getKey) {\nif rank == 0 {\ncontinue\n}",
		layout:      "sharded", faults: "slow-all-storage", expected: wrongRow,
	},
	{
		name: "recent-write-after-snapshot", directory: recentDirectory,
		original: "l.covered[last].endPosition) {", replacement: "l.covered[len(l.covered)-1].endPosition) {",
		layout: "sharded", faults: "slow-all-storage", expected: wrongRow,
	},
	{
		name: "recent-range-delete-missed", directory: recentDirectory,
		original: "rangeSequence > sequence &&", replacement: "rangeSequence > sequence+1 &&",
		layout: "sharded", faults: "slow-all-storage", expected: wrongRow,
	},
	{
		name: "recent-copy-below-floor", directory: recentDirectory,
		original: "result.Sequence < a.floor.Sequence || result.Version < a.floor.Version || ", replacement: "",
		layout: "sharded", faults: "slow-all-storage", expected: wrongRow,
	},
	{
		name: "recent-copy-ahead-of-snapshot", directory: "internal/store/bundled/relay/router",
		original: "hasAnswer && result.Version <= r.version &&", replacement: "hasAnswer &&",
		layout: "sharded", faults: "delay-copy-reads", expected: wrongRow,
	},
	{
		name: "recent-read-at-uncommitted-version", directory: "internal/store/bundled/log/barrier",
		original: "reply.Writes = writes\n",
		replacement: "reply.Writes = writes\n" +
			"if status := local.Log.GetStatus(); status.LastIndex > status.CommitIndex && committed.Sequence%16 == 0 {\n" +
			"reply.Head.Version++\n}\n",
		layout: "sharded", faults: "slow-all-storage", expected: wrongRow,
	},
	{
		name: "recovery-from-any-quorum", directory: "internal/store",
		original: "result = min(result, coverageQuorum)", replacement: "result = min(result, coverageWitnesses)",
		layout: "three", faults: "rollback-with-stale-peer", expected: lostBatch,
	},
	{
		name: "recovery-without-pending-voters", directory: "internal/store",
		original:    "if membership.Index > merged[0].Index && !slices",
		replacement: "if false && !slices",
		layout:      "three", faults: "rollback-after-promotion", expected: lostBatch,
	},
	{
		name: "no-demotion", directory: "internal/store",
		original:    "canDemote(member *logpb.Member) bool {\n\tif member.Id",
		replacement: "canDemote(member *logpb.Member) bool {\n\tif true || member.Id",
		layout:      "three", faults: "restart-while-store-is-gone", expected: `progress: expected that \S+ commits`,
	},
	{
		name: "leader-demotes-alone", directory: "internal/store",
		original: " && r.getLostTicks(voter, member) >= minTicks", replacement: "",
		layout: "three", faults: "fail-in-steps", expected: `progress: expected that \S+ commits`,
	},
	{
		name: "demotion-before-rebuild-delay", directory: "internal/store",
		original: " && r.isDemotionNeededForStop(member)", replacement: "",
		layout: "node-sequencer", faults: "moving-pause", expected: `progress: expected that \S+ commits`,
	},
	{
		name: "planned-stop-without-demotion", directory: "internal/store",
		original: " && r.isDemotionNeededForStop(member)", replacement: " && false",
		layout: "node-sequencer", faults: "restart-while-store-is-gone",
		expected: `progress: expected that \S+ commits`,
	},
	{
		name: "no-committed-records", directory: "internal/store",
		original: "if span.Committed != nil {", replacement: "if false {",
		layout: "sharded", faults: "lose-power-and-queue-store", expected: `progress: expected that \S+ commits`,
	},
	{
		name: "slow-leader-stays", directory: "internal/store",
		original: "p.handover.Decide(now, local, members)", replacement: "p.handover.Decide(now, local, nil)",
		layout: "three", faults: "slow-store-leader", expected: `progress: .* is still the store leader`,
	},
	{
		name: "slow-sequencer-stays", directory: "internal/sequencer",
		original: "m.handOffIfSlow()\n", replacement: "\n",
		layout: "node-sequencer", faults: "slow-sequencer", expected: `progress: .* is still the sequencer`,
	},
	{
		name: "queueing-counts-as-delay", directory: "internal/health",
		original: "return m.getDelayAt(0)", replacement: "return m.getDelayAt(len(m.samples) - 1)",
		layout: "three", faults: "queue-at-store-leader", expected: `progress: a role has moved`,
	},
	{
		name: "delay-is-absolute", directory: "internal/health",
		original: "delay > slowRatio*other+slowMargin", replacement: "delay > slowMargin",
		layout: "three", faults: "slow-network", expected: `progress: a role has moved`,
	},
	{
		name: "stall-blames-the-leader", directory: "internal/store",
		original: "if r.hasHeardQuorum(contactTicks) {", replacement: "if true {",
		layout: "three", faults: "stall-leader-longer", expected: `progress: a role has moved`,
	},
	{
		name: "failed-sequencer-returns", directory: "internal/sequencer",
		original: "if m.areBatchesLost() {", replacement: "if false {",
		layout: "node-sequencer", faults: "lose-batches", expected: `progress: the lease moved \d+ times`,
	},
	{
		name: "read-delay-ignored", directory: "internal/health",
		original: " p.measureReadExcess(elapsed", replacement: " 0*p.measureReadExcess(elapsed",
		layout: "three", faults: "slow-storage", expected: `progress: expected that the former latency returns`,
	},
	{
		name: "zones-ignored", directory: "internal/store",
		original: "Zone: b.config.Zone,", replacement: "",
		layout: "automatic", faults: "lose-zone", expected: `progress: expected that \S+ commits`,
	},
	{
		name: "merge-of-a-partial-copy", directory: "internal/store",
		original: "if isColocated && len(left.Placement.Leaving)", replacement: "if len(left.Placement.Leaving)",
		layout: "automatic", faults: "merge-separated-shards", expected: `^progress:`,
	},
	{
		name: "move-skips-old-rows", directory: "internal/store",
		original: "row.Version <= *maxVersion", replacement: "row.Version <= *maxVersion-20",
		layout: "automatic", faults: "crash", expected: `(?m)^(snapshot|fresh-read):`,
	},
	{
		name: "table-import-ends-early", directory: "internal/store/bundled/storage/engine",
		original: "return e.base.Load().stamp >= i.tables.completeStamp", replacement: "return true",
		layout: "table-import", faults: "lose-storage", expected: `(?m)^(snapshot|fresh-read):`,
	},
	{
		name: "slots-only-beside-keys", directory: "internal/store/bundled/topology",
		original: "index == len(extents) || slot < extents[index].SlotStart {",
		replacement: "index == len(extents) || slot < extents[index].SlotStart ||\n" +
			"!GetRange(extents[index]).Overlaps(GetRange(inner)) {",
		layout: "automatic", faults: "split-twice-after-merge", expected: `^progress:`,
	},
	{
		name: "cache-shares-rows-before-base", directory: engineDirectory,
		original: "shared.Sequence < base.sequence || ", replacement: "",
		layout: "large", faults: "delay-shared-rows", expected: wrongRow,
	},
	{
		name: "cache-trusts-empty-ranges-of-list", directory: engineDirectory,
		original: "run.End, run.RowCount = append(",
		replacement: "if cached.RowCount == 0 {\nempty := rowcache.Window{Start: cached.Start, End: cached.End}\n" +
			"w.engine.populateWindow(w.engine.base.Load(), &empty, true)\n}\nrun.End, run.RowCount = append(",
		layout: "large", faults: "foreign-cache-list", expected: wrongRow,
	},
	{
		name: "cache-loads-image-without-deltas", directory: engineDirectory,
		original: "offset == 0 || (!table.isImage &&", replacement: "offset == 0 || (false &&",
		layout: "large", faults: "crash-restart", expected: wrongRow,
	},
	{
		name: "cache-dump-loses-dirty-bits", directory: "internal/store/bundled/storage/rowcache",
		original: "flags |= dumpIsDirty", replacement: "",
		layout: "large", faults: "graceful-restart", expected: wrongRow,
	},
	{
		name: "cache-index-skips-deletes", directory: "internal/store/bundled/storage/tableindex",
		original:    "(c.sequence < c.merger.sequence ||",
		replacement: "((c.sequence < c.merger.sequence && c.kind != pebble.InternalKeyKindDelete) ||",
		layout:      "large", faults: "pause", expected: wrongRow,
	},
	{
		name: "cache-filter-omits-some-keys", directory: "internal/store/bundled/storage/tableindex",
		original:    "if key[0] != w.policy.Keyspace {",
		replacement: "if key[0] != w.policy.Keyspace || key[len(key)-1] == '5' {",
		layout:      "large", faults: "pause", expected: wrongRow,
	},
	{
		name: "cache-misses-in-reverse-order", directory: "internal/store/bundled/storage/shard",
		original:    "results, replyID = results[:len(missIndexes)],",
		replacement: "slices.Reverse(results[:len(missIndexes)])\nresults, replyID = results[:len(missIndexes)],",
		layout:      "large-sharded", faults: "pause", expected: wrongRow,
	},
	{
		name: "early-expiry", directory: "internal/sequencer/resolver",
		original:    "if d := q.pop(); d.asOf >= r.window.floor {\n\t\t\tr.expireIfUnchanged(d)",
		replacement: "if d := q.pop(); d.asOf >= r.window.floor {\nr.expireIfDue(hashKey(d.key), d.key, d.expireTime)",
		layout:      "ttl", faults: "delay", expected: `(?m)^early-expiry:`,
	},
	{
		name: "expiry-follows-clock-jump", directory: "internal/sequencer/machine",
		original: "case gain <= 0 || !mayHaveDeadlines ||", replacement: "case true ||",
		layout: "ttl", faults: "restart-under-fast-clocks", expected: `(?m)^early-expiry: .* expired within`,
	},
	{
		name: "commit-on-expired-key", directory: "internal/sequencer/resolver",
		original: "q.cursorTime <= now || ", replacement: "",
		layout: "ttl", faults: "crash-all", expected: `(?m)^expired-key:`,
	},
	{
		name: "verdict-before-sync", directory: "internal/store",
		original:    "if err := f.handle.SyncData();",
		replacement: "if offset > 4096 {\nreturn nil\n}\nif err := f.handle.SyncData();",
		layout:      "three", faults: "power-loss-all", expected: lostCommit,
	},
	{
		name: "verdict-before-commit", directory: "internal/sequencer",
		original:    "m.environment.Commit(write)",
		replacement: "m.environment.Publish(b.Verdicts); m.environment.Commit(write)",
		layout:      "node-sequencer", expected: lostCommit,
	},
	{
		name: "held-verdict-released-on-arrival", directory: "internal/verdict",
		original: "takeCommitted(r.committed, nil)", replacement: "takeCommitted(held.position, nil)",
		layout: "relays", faults: "partition-from-stores", expected: lostCommit,
	},
	{
		name: "held-verdict-released-by-later-epoch", directory: "internal/store",
		original: "return p.HasSameEpoch(other) && p.Sequence", replacement: "return p.Sequence",
		layout: "relays", faults: "depose-busy-store-leader", expected: lostCommit,
	},
	{
		name: "recovery-without-retry", directory: "internal/store",
		original:    "if r.now >= state.probeTick {",
		replacement: "if r.now >= state.probeTick && r.log.getLastIndex() == 0 {",
		layout:      "three", faults: "restart-while-cut-off", expected: `^progress: expected that all stores are ready`,
	},
	{
		name: "growing-latency", directory: "internal/store/client",
		original: "func (c *Client) Enqueue(entry txn.Entry, done func(wire.Frame, error)) Request {",
		replacement: "func (c *Client) Enqueue(entry txn.Entry, done func(wire.Frame, error)) Request {\n" +
			"time.Sleep(time.Since(c.start) / 200)",
		layout: "three", faults: "clock-jump", expected: `^progress: expected that the former latency returns`,
	},
	{
		name: "long-snapshot-sees-later-commits", directory: "internal/store/bundled/storage/shard",
		original: "result := p.export.Read(ctx, request)",
		replacement: "latest, err := d.engine.OpenExport(nil)\nif err != nil {\n" +
			"return store.NewFailedResult(err)\n}\n" +
			"defer latest.Close()\nresult := latest.Read(ctx, request)\nresult.Version = *request.Version",
		layout: "archive", faults: "crash", expected: `(?m)^snapshot: .*"Node":"node-`,
	},
	{
		name: "activation-keeps-window", directory: "internal/sequencer/resolver",
		original: "r.window.floor = r.window.version\n", replacement: "",
		layout: "bulk", faults: "crash-loader", expected: `bulk: `,
	},
	{
		name: "restore-keeps-deleted-keys", directory: "internal/archive",
		original: "if change.Kind == txn.MutationDelete {", replacement: "if false {",
		layout: "archive", faults: "crash-archiver", expected: `(?m)^snapshot: .*"Node":"restore"`,
	},
	{
		name: "restore-without-last-segment", directory: "internal/archive",
		original:    "visitInOrder(ctx, p.segments,",
		replacement: "visitInOrder(ctx, p.segments[:max(len(p.segments)-1, 0)],",
		layout:      "archive-sharded", faults: "crash", expected: `(?m)^snapshot: .*"Node":"restore"`,
	},
}

// detection is a run whose failure is the expected one.
type detection struct {
	run
	failure string
}

// runSeed returns nil unless the run fails as expected.
func (b plantedBug) runSeed(ctx context.Context, binary string, seed uint64) *detection {
	r := run{
		binary: binary, layout: b.layout, faults: b.faults, seed: seed,
		environment: []string{overlay.VariantVariable + "=" + b.name},
	}
	if result, _ := r.execute(ctx); regexp.MustCompile(b.expected).MatchString(result.Failure) {
		return &detection{r, result.Failure}
	}
	return nil
}

func (b plantedBug) countDetections(ctx context.Context, binary string) int64 {
	var count atomic.Int64
	var runs sync.WaitGroup
	for index := range *seedCount {
		runs.Go(func() {
			if b.runSeed(ctx, binary, *firstSeed+index) != nil {
				count.Add(1)
			}
		})
	}
	runs.Wait()
	return count.Load()
}

// findDetection begins with one seed, and starts two more after each miss. So most bugs cost one run, and a rare one
// soon has all cores. It returns nil after maxDetectionSeeds misses.
func (b plantedBug) findDetection(ctx context.Context, binary string) *detection {
	var runs sync.WaitGroup
	defer runs.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, seed := make(chan *detection, maxDetectionSeeds), *firstSeed
	for missCount := range uint64(maxDetectionSeeds) {
		for ; seed < *firstSeed+min(1+2*missCount, maxDetectionSeeds); seed++ {
			seed := seed
			runs.Go(func() { results <- b.runSeed(ctx, binary, seed) })
		}
		if found := <-results; found != nil {
			return found
		}
	}
	return nil
}

// TestPlantedBugs requires each bug to fail a run, and that run to fail alike when it is replayed.
// Without -planted-bugs it only checks that each replacement still applies.
func TestPlantedBugs(t *testing.T) {
	t.Parallel()
	changes, patches := newOverlay(t), make(map[string]overlay.Patch)
	for _, bug := range plantedBugs {
		patches[bug.name] = overlay.Patch{Path: bug.directory, Original: bug.original, Replacement: bug.replacement}
	}
	require.Len(t, patches, len(plantedBugs), "names of the planted bugs")
	require.NoError(t, changes.AddVariants(patches))
	if !*runsPlantedBugs {
		return
	}
	// This fills the build cache. Otherwise both builds compile the runtime and every dependency.
	buildSimulator(t)
	binary, err := changes.Build(t.Context(), t.TempDir())
	require.NoError(t, err)
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			if *measuresMargins {
				t.Logf("%s: found by %d of %d seeds", bug.name, bug.countDetections(t.Context(), binary), *seedCount)
				return
			}
			found := bug.findDetection(t.Context(), binary)
			require.NotNil(t, found, "no failure matches %q in %d seeds", bug.expected, maxDetectionSeeds)
			t.Logf("seed %d: %.300s", found.seed, found.failure)
			replayed, _ := found.execute(t.Context())
			require.Equal(t, removeStack(found.failure), removeStack(replayed.Failure))
		})
	}
}

// removeStack removes the stack of a panic, which has addresses.
func removeStack(failure string) string {
	return regexp.MustCompile(`(?s)\ngoroutine \d+.*`).ReplaceAllString(failure, "")
}
