package sequencer_test

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var runsPlantedBugs = flag.Bool("planted-bugs", false, "compile the seeded tests once for each planted bug")

// plantedBug is a replacement in a source file that the seeded tests of a package must detect.
type plantedBug struct{ name, testPackage, file, original, replacement string }

var plantedBugs = []plantedBug{
	{"no overlay on prefetched values", "resolver", "resolver/prefetch.go",
		"return r.window.overlay(o.hash, o.key, r.window.getPositionAfter(o.asOf), o.value)", "return o.value"},
	{"overlay starts after the last acknowledged batch", "resolver", "resolver/prefetch.go",
		"newValue(version, summary), result.Version", "newValue(version, summary), r.window.version"},
	{"script gets a superseded value", "resolver", "resolver/scriptvalues.go", "isFound && cached.digest == expected",
		"isFound"},
	{"standby ignores the writes of scripts", "resolver", "resolver/script.go", "err == nil && len(writes) > 0", "false"},
	{"no overlay on cached values", "resolver", "resolver/prefetch.go",
		"w.getPositionAfter(asOf)", "w.end"},
	{"stale prefetch is used", "resolver", "resolver/prefetch.go", " && o.asOf >= r.window.floor", ""},
	{
		"no duplicate check against batches in flight", "resolver", "resolver/duplicates.go",
		"b.copyOutcomes(earlier)", "_ = earlier",
	},
	{
		"no duplicate check within a batch", "resolver", "resolver/resolver.go",
		"b.rememberOutcome(record)", "_ = record",
	},
	{"ID filter ignores its floor", "resolver", "resolver/idfilter.go", "return id.Time() > f.floor", "return true"},
	{"ID filter ignores evictions", "resolver", "resolver/idfilter.go", "if tag < lowest {", "if false {"},
	{
		"add ignores its own transaction", "resolver", "resolver/fold.go", "scratch.start, before)",
		"scratch.end, before)",
	},
	{"add ignores a range delete of its transaction", "resolver", "resolver/segment.go",
		"it.hasDependentAdd || hasRangeDelete ||", "it.hasDependentAdd ||"},
	{"add sees a loser", "resolver", "resolver/fold.go", "scratch.truncate(scratch.end)", ""},
	{
		"range read ignores range deletes", "resolver", "resolver/window.go",
		"return w.rangeDeletes.find(&q)", "return 0",
	},
	{
		"prefix index used before it has every write", "resolver", "resolver/prefixindex.go",
		" && from >= c.coveredFrom", "",
	},
	{"prefix chain follows an overwritten link", "resolver", "resolver/prefixindex.go",
		" || c.lastNumber-number >= uint64(len(c.links.slots))", ""},
	{"old match in a sorted run hides a new one", "resolver", "resolver/rangeindex.go",
		"position == 0 || position >= q.from {\n\t\t\treturn position", "position < q.from {\n\t\t\treturn 0"},
	{"window expires early", "resolver", "resolver/window.go", "> txn.SnapshotAge;", "> txn.SnapshotAge/2;"},
	{"no duplicate check against withheld conflicts", "resolver", "resolver/resolver.go",
		"b.outcomes = append(b.outcomes, record)",
		"if status != txn.StatusConflict { b.outcomes = append(b.outcomes, record) }"},
	{"key expires early", "resolver", "resolver/expiry.go", "r.expireIfUnchanged(d)\n\t\t} else {",
		"r.expireIfDue(hashKey(d.key), d.key, d.expireTime)\n\t\t} else {"},
	{"no check while deadlines are not loaded", "resolver", "resolver/expiry.go", "q.cursorTime <= now || ", ""},
	{"no check of read keys during a backlog", "resolver", "resolver/expiry.go",
		"b.addOperand(it, operand{key: key, hash: readHashes[index]})", "_, _ = key, readHashes[index]"},
	{"cut scan counts as complete", "resolver", "resolver/expiry.go", "!check.isCut && ", ""},
	{"range check ignores later writes", "resolver", "resolver/expiry.go", "(check.asOf)) == 0", "(check.asOf)) >= 0"},
	{"index is read without the batches in flight", "resolver", "resolver/deadlines.go",
		"acknowledged < q.targetSequence", "false"},
	{"add removes the deadline", "resolver", "resolver/fold.go", "Or(expireTime, current.expireTime)", "Or(expireTime)"},
	{"add ignores its TTL", "resolver", "resolver/fold.go", "Or(expireTime, current.", "Or(current."},
	{"no exclusive reservation", "machine", "reservation/table.go", "if !blocker.isExclusive {", "if true {"},
	{"a retry loses its age", "machine", "reservation/table.go",
		"r.isExclusive && r.bypassCount >= maxBypassCount", "true"},
	{"bypasses are not counted", "machine", "reservation/table.go", "blocker.bypassCount++", ""},
	{"ID stays deferred after its outcome", "resolver", "resolver/duplicates.go", "delete(r.deferredIDs, id)", ""},
	{"entry runs although its outcome is unknown", "resolver", "resolver/duplicates.go", "nil && isUnknown)",
		"nil && isUnknown && false)"},
	{"entry runs without its operands", "resolver", "resolver/prefetch.go", "o.owner.missingReadCount++",
		"b.operands[o.source].isLoaded, b.operands[o.source].asOf = true, r.window.version"},
	{"prefetch timeout aborts an ordinary entry", "resolver", "resolver/prefetch.go", "maxDeferredReads = 256",
		"maxDeferredReads = 0"},
	{"unfinished search counts as no conflict", "resolver", "resolver/rangeindex.go",
		"len(r.positions)) {\n\t\treturn positionUnknown", "len(r.positions)) {\n\t\treturn 0"},
	{"entries with one ID wait apart", "resolver", "resolver/detachedread.go",
		"if waiting == nil || waiting.read.isFinished ||", "if true ||"},
	{"query does not wait for the read of its outcome", "resolver", "resolver/detachedread.go",
		" && record == nil && !waiting.needsOutcome)", " && record == nil)"},
	{"failed read of an outcome counts as no outcome", "resolver", "resolver/detachedread.go",
		" &&\n\t\t\t!hasID(b.unreadableIDs, waiting.id) {", " {"},
	{"resend ignores the writes during its wait", "resolver", "resolver/detachedread.go",
		"earlier.value, earlier.asOf,", "earlier.value, r.window.version,"},
	{"resend takes the operands of other content", "resolver", "resolver/detachedread.go",
		" || !bytes.Equal(earlier.key, o.key)", ""},
	{"request to resend precedes its deferral", "resolver", "resolver/detachedread.go",
		" || read.sequence > r.sequence-uint64(len(r.unacknowledged))", ""},
	{"batch waits for every read", "machine", "machine/pipeline.go", "m.detachReads()", ""},
	{"resend reads again", "machine", "resolver/prefetch.go", "r.attachOperands(b, it)", ""},
	{"successor refuses retries", "machine", "resolver/replay.go", "r.reservations.ReplayLoss(&it.attempt, now)", ""},
	{"successor forgets deferred entries", "machine", "resolver/replay.go", "r.rememberSkip(it, now)", ""},
	{"no fence", "machine", "../store/state.go", "if batch.Epoch != state.Epoch {", "if false {"},
	{"verdict before commit", "machine", "machine/previous.go",
		"m.environment.Commit(write)", "m.environment.Commit(write); m.environment.Publish(b.Verdicts)"},
	{"batch in doubt counts as durable", "machine", "machine/pipeline.go", "if e.Err != nil {", "if false {"},
	{"horizon follows a clock jump", "machine", "machine/horizon.go", "if h.value != 0 {", "if false {"},
	{
		"takeover before the replay has caught up", "machine", "machine/follower.go",
		" && m.resolver.GetSequence() == state.Sequence", "",
	},
	{"handoff abandons batches in flight", "machine", "machine/pipeline.go", "(m.resolvedCount == 0 ||", "(true ||"},
	{
		"unconditional renewal", "machine", "machine/lease.go", "Renewal: slot.GetRenewal()",
		"Renewal: 0 * slot.GetRenewal()",
	},
}

// TestSeededTestsDetectPlantedBugs applies each bug through a build overlay, so the product has no
// hooks for it. Without -planted-bugs it only checks that each replacement still applies.
func TestSeededTestsDetectPlantedBugs(t *testing.T) {
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			path, err := filepath.Abs(bug.file)
			require.NoError(t, err)
			source, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, 1, strings.Count(string(source), bug.original), "occurrences of %q in %s",
				bug.original, bug.file)
			if !*runsPlantedBugs {
				t.Skip("run with -planted-bugs")
			}
			t.Parallel()
			modifiedPath, overlayPath :=
				filepath.Join(t.TempDir(), "modified.go"), filepath.Join(t.TempDir(), "overlay.json")
			require.NoError(t, os.WriteFile(modifiedPath,
				[]byte(strings.Replace(string(source), bug.original, bug.replacement, 1)), 0o600))
			overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{path: modifiedPath}})
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
			output, err := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlayPath,
				"-vet=off", "-failfast",
				"-run", "^(TestPipelineEquals|TestSimulationWith)", "./"+bug.testPackage).CombinedOutput()
			require.Error(t, err, "the bug was not detected")
			_, replay, isSeeded := strings.Cut(string(output), "replay with ")
			require.True(t, isSeeded, "%s", output)
			replay, _, _ = strings.Cut(replay, "\n")
			t.Log("detected by", replay)
		})
	}
}
