// Package storetest is the contract suite of store.Backend. It also exports the scripted
// sequencer that the suite uses, for the fault tests of each backend.
package storetest

import (
	"testing"

	"github.com/seqkv/seqkv/internal/store"
)

// Run runs the contract suite as parallel subtests of t. startCluster starts a new, empty,
// initialized cluster, registers its cleanup with t, and returns one Backend per store process.
func Run(t *testing.T, startCluster func(t *testing.T) []store.Backend) {
	tests := []struct {
		name string
		run  func(*testing.T, *Driver)
	}{
		{"DrainOrder", testDrainOrder},
		{"DrainSummaryForm", testDrainSummaryForm},
		{"Follow", testFollow},
		{"History", testHistory},
		{"Updates", testUpdates},
		{"ConcurrentAcquire", testConcurrentAcquire},
		{"Fence", testFence},
		{"InvalidBatch", testInvalidBatch},
		{"RepeatedBatch", testRepeatedBatch},
		{"PipelinedBatches", testPipelinedBatches},
		{"Mutations", testMutations},
		{"RangeDelete", testRangeDelete},
		{"RandomBatches", testRandomBatches},
		{"AtomicBatches", testAtomicBatches},
		{"FreshReads", testFreshReads},
		{"MinSequence", testMinSequence},
		{"Snapshots", testSnapshots},
		{"SnapshotExpiry", testSnapshotExpiry},
		{"Scans", testScans},
		{"SizeLimits", testSizeLimits},
		{"Outcomes", testOutcomes},
		{"OutcomeExpiry", testOutcomeExpiry},
		{"Backup", testBackup},
		{"Pages", testPages},
		{"Restore", testRestore},
		{"Deadlines", testDeadlines},
		{"RestoredDeadlines", testRestoredDeadlines},
		{"Status", testStatus},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			test.run(t, NewDriver(t, startCluster(t)))
		})
	}
}
