package bundled

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/storetest"
)

// startWithRecentUnservedShard returns a cluster whose first shard is unserved and has no row from before the retained
// log, so that its recovery needs the evidence of every holder. With isRebuilt, store-4 has replaced the member
// store-3. The store with emptiedName, which may be "", has lost its storage.
func startWithRecentUnservedShard(t *testing.T, isRebuilt bool, emptiedName string) (*testCluster, *workload) {
	c := startCluster(t, clusterShape{
		processCount: 4, partitionCount: 1, splitKeys: []string{"A", "g", "m", "t"}, configure: func(config *Config) {
			useShortLog(config)
			config.LogRetentionBytes, config.RebuildDelay = 1<<30, time.Hour
		},
	})
	w := c.startWorkload()
	w.applyUntil(func() error {
		c.checkpointExtents()
		return errors.Join(checkTruncated(c.processes[0], 0), checkTruncated(c.processes[1], 0),
			checkTruncated(c.processes[2], 0))
	})
	c.stop(c.processes[2])
	c.stop(c.processes[3])
	w.applyBatches(1)
	w.Apply(w.NewWinner(storetest.Put("0", "recent")))
	if isRebuilt {
		c.commitTopologyChange(func(layout *clusterpb.Topology) {
			layout.Shards[0].Placement = &clusterpb.Placement{
				Members: []string{"store-1", "store-2", "store-4"}, Leaving: []string{"store-3"},
			}
		})
	}
	c.restartAll(func(process *testProcess) {
		if process.name == emptiedName {
			c.removeStorage(process)
		} else if process.name != "store-4" {
			c.stopServingFirstShard(process, false)
		}
	})
	return c, w
}

func TestUnservedShardIsRecoveredWithALeavingStore(t *testing.T) {
	t.Parallel()
	c, w := startWithRecentUnservedShard(t, true, "")
	c.waitUntilSettled(c.getTopology().Version)
	w.checkAll()
}

func TestKnownIssueUnservedShardNeedsOldStorageOnEveryHolder(t *testing.T) {
	t.Parallel()
	const agreementTimeout = 2 * time.Second
	for name, emptiedName := range map[string]string{"emptied member": "store-3", "rebuild on an empty store": "store-4"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, _ := startWithRecentUnservedShard(t, emptiedName == "store-4", emptiedName)
			first, observer := c.getTopology().Shards[0], c.processes[0].cluster
			isServed := func() bool { return len(observer.GetView().FindCopies(first.Placement.Members, first.Extent)) > 0 }
			hasDigest := func(replay *clusterpb.ReplayReport) bool { return replay.Digest != nil }
			for _, holder := range topology.GetHolders(first.Placement) {
				c.waitUntil(func() error {
					if !isServed() && !slices.ContainsFunc(observer.GetView().Reports[holder].GetReplays(), hasDigest) {
						return fmt.Errorf("%s has no digest", holder)
					}
					return nil
				})
			}
			for start := time.Now(); !isServed() && time.Since(start) < agreementTimeout; {
				time.Sleep(testPollInterval)
			}
			var symptom error
			if !isServed() {
				symptom = fmt.Errorf("no store serves shard 0 within %s of the last digest", agreementTimeout)
			}
			knownissue.ExpectFailure(t, "outage-23", symptom)
		})
	}
}
