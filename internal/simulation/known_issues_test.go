package simulation

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/knownissue"
)

// expectFailure executes r, which may fail only with a match of symptomPattern.
func (r run) expectFailure(t *testing.T, id, symptomPattern string) {
	r.binary = buildSimulator(t)
	var symptom error
	if result, log := r.execute(t.Context()); result.Failure != "" {
		require.Regexp(t, symptomPattern, result.Failure, getTail(log))
		symptom = errors.New(result.Failure)
	}
	knownissue.ExpectFailure(t, id, symptom)
}

func TestKnownIssueMajorityWaitsForMissingStore(t *testing.T) {
	t.Parallel()
	run{seed: 1, layout: "default-rebuild-delay", faults: "crash-while-store-is-gone"}.
		expectFailure(t, "suspect-20", `^progress: expected that node-\d commits`)
}

func TestKnownIssueImportsTakeTenSecondsPerShard(t *testing.T) {
	t.Parallel()
	run{seed: 1, layout: "table-import-sharded", faults: "replace-store"}.
		expectFailure(t, "test-4", `^progress: .*stopped waiting for topology.*copying to`)
}
