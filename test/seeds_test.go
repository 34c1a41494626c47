//go:build unix

package test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/test/harness"
)

// These are the catalogs with which the seeds of failedRuns ran. They never change, so that a new fault does not change
// what such a seed draws.
const (
	pinnedCommonFaults = "sigkill sigkill-restart sigterm sigstop sigkill-all clock-jump partition partition-inbound " +
		"partition-outbound partition-from-stores partition-from-nodes partition-pair partition-halves delay " +
		"connection-reset depose-unnoticed "
	pinnedDiskFaults = "slow-fsync failing-fsync full-disk power-loss power-loss-all disk-loss disk-rollback " +
		"truncation corruption "
	pinnedBundledFaults  = pinnedCommonFaults + pinnedDiskFaults + "replace-store replace-lost-store lose-drained-entries "
	pinnedDatabaseFaults = "postgres-kill-primary postgres-kill-standby postgres-kill-standbys postgres-pause-primary " +
		"postgres-promote-after-kill postgres-promote-beside-primary postgres-lose-unreplicated "
	pinnedPostgresFaults = pinnedCommonFaults + pinnedDatabaseFaults + pinnedDatabaseFaults
)

var (
	pinnedDemotionFaults = pinnedBundledFaults + strings.Repeat("demotion ", 7)
	pinnedMixedFaults    = pinnedCommonFaults + pinnedDiskFaults + "lose-drained-entries " +
		strings.Repeat("change-release ", 8) + "finalize-upgrade"
)

// failedRuns has each run of TestLongFaults that has failed. journal/history-checker.md has the causes.
var failedRuns = []struct {
	layout string
	seed   uint64
	faults string
}{
	{"automatic-node+blobs", 303, pinnedBundledFaults},
	{"short-log+blobs+demotion", 304, pinnedDemotionFaults},
	{"five+demotion+ttl", 307, pinnedDemotionFaults},
	{"mixed-sharded", 505, pinnedMixedFaults},
	{"postgres+transports", 9004, pinnedPostgresFaults},
	{"postgres", 9104, pinnedPostgresFaults},
	{"large", 9301, pinnedBundledFaults},
	{"postgres", 9304, pinnedPostgresFaults},
	{"large", 177000, pinnedBundledFaults + "foreign-cache-list damaged-cache-list"},
}

// TestSeedsThatHaveFailed runs the first rounds of each of failedRuns, and further ones for -fault-duration.
func TestSeedsThatHaveFailed(t *testing.T) {
	t.Parallel()
	skipWithRaceDetector(t)
	for _, failed := range failedRuns {
		t.Run(fmt.Sprintf("%s-%d", failed.layout, failed.seed), func(t *testing.T) {
			t.Parallel()
			run := startFaultRun(t, failed.layout)
			var catalog []harness.Fault
			for name := range strings.FieldsSeq(failed.faults) {
				index := slices.IndexFunc(run.catalog, func(fault harness.Fault) bool { return fault.Name == name })
				require.GreaterOrEqual(t, index, 0, "the layout has no fault %q", name)
				catalog = append(catalog, run.catalog[index])
			}
			run.runFaults(t, failed.seed, func(injector *harness.Injector) (err error) {
				deadline := time.Now().Add(*faultDuration)
				for round := 0; (round < shortRoundCount || time.Now().Before(deadline)) && err == nil; round++ {
					err = injector.RunRound(t.Context(), injector.PickFaults(catalog)...)
				}
				return err
			})
		})
	}
}

// This is the first round of seed 171000. See journal/bugs/ten-seconds-per-shard.md.
func TestKnownIssueImportsTakeTenSecondsPerShard(t *testing.T) {
	t.Parallel()
	skipWithRaceDetector(t)
	const seed = 171000
	run := startFaultRun(t, "large-sharded")
	defer run.startLoad(t, seed)()
	injector := harness.NewInjector(run.Cluster, seed)
	faults := injector.PickFaults(run.catalog)
	require.Equal(t, harness.ReplaceLostStore.Name, faults[0].Name)
	symptom := injector.RunRound(t.Context(), faults...)
	if symptom != nil {
		require.Regexp(t, `(?s)\[replace .*signal: killed.*copying to`, symptom.Error())
	}
	knownissue.ExpectFailure(t, "test-4", symptom)
}
