package simulation

import (
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/test/faultplan"
)

// Stores with automaticFlags split shards within splitDelay, and merge them soon after mergeDelay.
const (
	splitDelay = 2 * time.Second
	mergeDelay = 6 * time.Second
)

// tableImportDuration is about the time that an import takes with layout.importsTables.
const tableImportDuration = 12 * time.Second

// automaticFlags make the stores split and move shards under the workload's few keys, and copy them slowly enough for
// faults to hit the copies.
var automaticFlags = []string{"--balance-interval", "100ms", "--min-shard-size", "64KiB", "--copy-rate", "256KiB"}

var (
	// loseZone requires commits while all stores of one zone are down.
	loseZone = Fault{Name: "lose-zone", Target: faultplan.AnyStore, IsExclusive: true,
		Inject: func(c *Cluster, target *Machine) func() {
			c.cutPower(selectElements(c.stores, func(m *Machine) bool { return m.zone == target.zone })...)
			c.waitForCommits()
			return nil
		}}

	// mergeShards begins the other faults at about the time of the first merges.
	mergeShards = Fault{Name: "merge-shards", Target: faultplan.WholeCluster, IsExclusive: true, MayBlock: true,
		Inject: func(c *Cluster, _ *Machine) func() {
			c.prepareMerges()
			time.Sleep(mergeDelay)
			sleepUpTo(longGap)
			return nil
		}}

	// splitAfterMerge splits the first merged shard again, and cuts the power before a checkpoint can have either change.
	splitAfterMerge = Fault{Name: "split-after-merge", Target: faultplan.WholeCluster, IsExclusive: true, MayBlock: true,
		Inject: func(c *Cluster, _ *Machine) func() {
			c.prepareMerges()
			before := c.listShardStarts()
			for deadline := time.Now().Add(mergeDelay + 2*longGap); time.Now().Before(deadline); time.Sleep(pollInterval) {
				after := c.listShardStarts()
				merged := selectElements(before, func(key string) bool { return !slices.Contains(after, key) })
				if len(merged) > 0 {
					c.runOperatorCommand("cluster", "split", "--no-wait", merged[0])
					c.cutPower(c.stores...)
					break
				}
			}
			return nil
		}}

	// loseStorage makes target import its shards, during which the other faults hit.
	loseStorage = Fault{Name: "lose-storage", Target: faultplan.AnyStore, IsDestructive: true,
		Inject: func(c *Cluster, target *Machine) func() {
			target.process.Kill()
			target.disk.Erase()
			c.start(target)
			sleepUpTo(tableImportDuration)
			return nil
		}}
)

// prepareMerges restarts the stores with a size beside which all shards are small. Stores that restart after that split
// shards again.
func (c *Cluster) prepareMerges() {
	flags := c.layout.storeFlags
	// An earlier round may have left the large size in effect.
	c.cutPower(c.stores...)
	c.waitForRecovery()
	time.Sleep(splitDelay)
	c.layout.storeFlags = slices.Concat(flags, []string{"--min-shard-size", "1GiB"})
	c.cutPower(c.stores...)
	c.waitForRecovery()
	c.layout.storeFlags = flags
}

func (c *Cluster) listShardStarts() (starts []string) {
	description := c.waitForCluster(recoveryTimeout, "a store describes the cluster",
		func(*clusterpb.Description) bool { return true })
	for _, shard := range description.GetTopology().GetShards() {
		starts = append(starts, string(shard.Extent.Start))
	}
	return starts
}
