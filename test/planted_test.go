//go:build unix

package test

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/test/faultplan"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/history"
)

var runsPlantedBugs = flag.Bool("planted-bugs", false, "run TestPlantedBugs")

// maxDetectionRounds limits the rounds of faults within which a planted bug must be found.
const maxDetectionRounds = 40

// plantedBug replaces the only occurrence of original in the file at path.
type plantedBug struct {
	name, path, original, replacement string
	options                           devcluster.Options
	// faults expose the bug. Without any, the workload alone must.
	faults []harness.Fault
	// rules are the guarantees of which the bug must break at least one.
	rules                     []history.Rule
	hasOnlyPuts, hasDeadlines bool
	// hasContention adds workload.StartContention.
	hasContention bool
	// needsNodeSequencer marks a bug whose faults hold the frames between the sequencer and the stores.
	needsNodeSequencer bool
}

// lostCommitRules are broken when a reported outcome is lost and its version is used again.
var lostCommitRules = []history.Rule{history.RuleFinalOutcome, history.RuleSnapshot, history.RuleFreshRead}

var plantedBugs = []plantedBug{
	{
		name: "watch skips", path: "internal/store/changefeed/cursor.go",
		original: "if w.version >= event.Version {", replacement: "if w.version+1 >= event.Version {",
		rules: []history.Rule{history.RuleFeed},
	},
	{
		name: "watch repeats", path: "internal/store/changefeed/cursor.go",
		original: "if w.version >= event.Version {", replacement: "if w.version > event.Version {",
		rules: []history.Rule{history.RuleFeed},
	},
	{
		name: "no fence", path: "internal/store/state.go",
		original: "if batch.Epoch != state.Epoch {", replacement: "if false {",
		faults: []harness.Fault{harness.DeposeUnnoticed},
		rules:  lostCommitRules, needsNodeSequencer: true,
	},
	{
		name: "no guard", path: "internal/store/bundled/log/consensus/log.go",
		original: "&& !r.log.hasEntry(required) {", replacement: "&& false {",
		faults: []harness.Fault{harness.LoseDrainedEntries},
		rules:  lostCommitRules,
		// Every store exits at a batch whose add results do not fit its entries, which leaves no answer to check.
		hasOnlyPuts: true, needsNodeSequencer: true,
	},
	{
		name: "no fold overlay", path: "internal/sequencer/resolver/prefetch.go",
		original:    "return r.window.overlay(o.hash, o.key, r.window.getPositionAfter(o.asOf), o.value)",
		replacement: "return o.value",
		rules:       []history.Rule{history.RuleSerializable},
	},
	{
		name: "verdict before commit", path: "internal/sequencer/machine/previous.go",
		original:    "m.environment.Commit(write)",
		replacement: "m.environment.Publish(b.Verdicts); m.environment.Commit(write)",
		faults:      []harness.Fault{harness.Kill.WithTarget(faultplan.Sequencer)},
		rules:       lostCommitRules,
	},
	{
		name: "withheld verdict before commit", path: "internal/sequencer/machine/previous.go",
		original:    "m.environment.Commit(write)",
		replacement: "m.publish(m.resolver.TakeWithheldVerdicts()); m.environment.Commit(write)",
		faults:      []harness.Fault{harness.PartitionFromStores.WithTarget(faultplan.Sequencer), harness.PowerLossAll},
		rules:       []history.Rule{history.RuleFinalOutcome}, hasContention: true,
	},
	{
		name: "deferral reported as refusal", path: "internal/node/commits.go",
		original: "lastErr, lastSendAge, sent = errDeferred, time.Since(start), " +
			"n.store.Enqueue(entry, w.deliverFailure)",
		replacement: "sent = n.store.Enqueue(entry, w.deliverFailure); return verdict.Result{}, txn.ErrOverloaded",
		rules:       []history.Rule{history.RuleNoEffect}, hasContention: true,
	},
	{
		name: "verdict before fsync", path: "internal/store/bundled/log/wal/segments.go",
		original: "err := f.handle.SyncData(); err != nil {",
		// Stores that lost the start of their logs too would rightly refuse to serve, which leaves no answer to check.
		replacement: "err := error(nil); (offset < 1<<14 || len(data) > 1<<19) && f.handle.SyncData() != nil {",
		faults:      []harness.Fault{harness.PowerLossAll},
		rules:       lostCommitRules,
	},
	{
		name: "skipped duplicate check", path: "internal/sequencer/resolver/duplicates.go",
		original: "if it.isNew {", replacement: "if true {",
		rules: []history.Rule{history.RuleFinalOutcome},
	},
	{
		name: "early expiry", path: "internal/sequencer/resolver/expiry.go",
		original:    "r.expireIfUnchanged(d)\n\t\t} else {",
		replacement: "r.expireIfDue(hashKey(d.key), d.key, d.expireTime)\n} else {",
		rules:       []history.Rule{history.RuleEarlyExpiry}, hasDeadlines: true,
	},
	{
		name: "commit on an expired key", path: "internal/sequencer/resolver/expiry.go",
		original: "q.cursorTime <= now || ", replacement: "",
		faults: []harness.Fault{harness.Kill.WithTarget(faultplan.Sequencer)},
		rules:  []history.Rule{history.RuleExpiredKey}, hasDeadlines: true,
	},
	{
		name: "stale read", path: "internal/store/bundled/relay/router/read.go",
		original: "round, answerIndex, err := r.config.Barrier.Start(",
		replacement: "if known := r.getKnownHead(); known.Sequence > 0 && len(early.parts) == 0 { return known, nil }; " +
			"round, answerIndex, err := r.config.Barrier.Start(",
		faults: []harness.Fault{
			harness.PartitionFromStores.WithTarget(faultplan.AnyStore), harness.Delay.WithTarget(faultplan.AnyStore),
		},
		rules: []history.Rule{history.RuleFreshRead},
	},
	{
		name: "missed recent write", path: "internal/store/bundled/log/recent/overlay.go",
		original:    "write.version > version {",
		replacement: "write.version > version+1 {",
		options:     shardedOptions,
		faults:      []harness.Fault{harness.Delay.WithTarget(faultplan.AnyStore)},
		rules:       []history.Rule{history.RuleSnapshot},
	},
}

func (b plantedBug) getPatch() sourcePatch { return sourcePatch{b.path, b.original, b.replacement} }

func (b plantedBug) buildBinary(t *testing.T) string { return b.getPatch().buildBinary(t, "..") }

// TestPlantedBugsMatchSource fails when a change removes the code that a planted bug replaces.
func TestPlantedBugsMatchSource(t *testing.T) {
	if *prebuiltBinary != "" {
		t.Skip("-binary is set, so the source may be absent")
	}
	for _, bug := range plantedBugs {
		bug.getPatch().getSource(t, "..")
	}
}

// TestPlantedBugs builds the product with one bug at a time and requires the checker to find it.
func TestPlantedBugs(t *testing.T) {
	if !*runsPlantedBugs {
		t.Skip("set -planted-bugs to run it")
	}
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			bug.options.Binary = bug.buildBinary(t)
			for suffix, place := range placements {
				if suffix == nodeSequencerSuffix || !bug.needsNodeSequencer {
					t.Run("sequencer"+suffix, func(t *testing.T) {
						bug.requireDetection(t, startCluster(t, harness.Options{Options: place(bug.options)}))
					})
				}
			}
		})
	}
}

func (b plantedBug) requireDetection(t *testing.T, cluster *harness.Cluster) {
	injector, run := harness.NewInjector(cluster, 1), newFaultRun(cluster, nil)
	run.options.HasOnlyPuts, run.options.HasDeadlines = b.hasOnlyPuts, b.hasDeadlines
	if b.hasContention {
		variants["contention"](t, run)
	}
	for round := range maxDetectionRounds {
		stop := run.startLoad(t, uint64(round))
		time.Sleep(300 * time.Millisecond)
		var roundError error
		if len(b.faults) > 0 {
			roundError = injector.RunRound(t.Context(), b.faults[round%len(b.faults)])
		}
		stop()
		report, err := cluster.CheckHistory(newTimeoutContext(t, harness.RecoveryTimeout), withFaults)
		for _, violation := range report.Violations {
			if slices.Contains(b.rules, violation.Rule) {
				t.Logf("found in round %d with violations %v: %.300s", round+1,
					report.ViolationCounts, violation.Message)
				return
			}
		}
		require.NoError(t, roundError)
		require.NoError(t, err)
	}
	t.Fatalf("no violation of %v in %d rounds", b.rules, maxDetectionRounds)
}
