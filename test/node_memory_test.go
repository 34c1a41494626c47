//go:build linux

package test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/test/harness"
)

// A node may take three times its budget, and its heap 2.75 times. That leaves a quarter of it for other memory.
func TestKnownIssueConflictWindowIsOutsideNodeBudget(t *testing.T) {
	t.Parallel()
	const maxOffHeapBytes, keysPerCommit, maxCommitCount = frontend.MinBudgetBytes / 4, seqkv.MaxOperations / 10, 150
	options := withNodeSequencer(devcluster.Options{})
	options.NodeFlags = append(options.NodeFlags, "--api-memory", fmt.Sprintf("%dMiB", frontend.MinBudgetBytes>>20))
	cluster := startCluster(t, harness.Options{Options: options})
	waitForSettledSequencer(t, cluster)
	node := getStatus(t, cluster).sequencer
	var symptom error
	for index := 0; index < maxCommitCount && symptom == nil; index++ {
		putRows(t, cluster.Clients[3].DB, fmt.Sprint(strings.Repeat("k", 500), index, "/"), keysPerCommit, nil, 0)
		offHeapBytes := getMetric(t, node, "process_resident_memory_bytes") - getMetric(t, node, "go_memstats_sys_bytes")
		if offHeapBytes > maxOffHeapBytes {
			symptom = fmt.Errorf("after %d writes, %.0f MiB are resident outside the heap; the budget leaves %d MiB",
				(index+1)*keysPerCommit, offHeapBytes/(1<<20), maxOffHeapBytes>>20)
		}
	}
	knownissue.ExpectFailure(t, "X10", symptom)
}
