package simulation

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/admin"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology/topologytest"
	"github.com/seqkv/seqkv/internal/wire"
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

	// mergeSeparatedShards is mergeShards with shards whose share of the slots never prevents a merge, and whose
	// neighbors are on other stores.
	mergeSeparatedShards = Fault{
		Name: "merge-separated-shards", Target: faultplan.WholeCluster, IsExclusive: true, MayBlock: true,
		Inject: func(c *Cluster, _ *Machine) func() {
			c.splitShards(topologytest.MergeSplitKeys...)
			time.Sleep(splitDelay)
			c.runOperatorCommand("cluster", "rebalance")
			return mergeShards.Inject(c, nil)
		}}

	// splitAfterMerge splits the first merged shard again, and cuts the power before a checkpoint can have either change.
	splitAfterMerge = Fault{Name: "split-after-merge", Target: faultplan.WholeCluster, IsExclusive: true, MayBlock: true,
		Inject: func(c *Cluster, _ *Machine) func() {
			c.prepareMerges()
			if starts, index := c.waitForMerge(mergeDelay + 2*longGap); index > 0 {
				c.runOperatorCommand("cluster", "split", "--no-wait", starts[index])
				c.cutPower(c.stores...)
			}
			return nil
		}}

	// splitTwiceAfterMerge is splitAfterMerge with shards whose share of the slots never prevents a merge. Its splits
	// leave a shard with the keys of one merged shard and the slots of the other.
	splitTwiceAfterMerge = Fault{
		Name: "split-twice-after-merge", Target: faultplan.WholeCluster, IsExclusive: true, MayBlock: true,
		Inject: func(c *Cluster, _ *Machine) func() {
			c.splitShards(topologytest.MergeSplitKeys...)
			c.prepareMerges()
			if starts, index := c.waitForMerge(recoveryTimeout); index > 0 {
				c.splitShards(starts[index-1]+"\x00", starts[index])
				c.cutPower(c.stores...)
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

// waitForMerge returns the start keys before the next merge, and the index of the first one that it removed, which
// is -1 after timeout.
func (c *Cluster) waitForMerge(timeout time.Duration) (starts []string, index int) {
	starts = c.listShardStarts()
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		after := c.listShardStarts()
		if index := slices.IndexFunc(starts, func(key string) bool { return !slices.Contains(after, key) }); index >= 0 {
			return starts, index
		}
	}
	return starts, -1
}

// splitShards splits at keys in their order, in one change of the topology.
func (c *Cluster) splitShards(keys ...string) {
	request := &clusterpb.ChangeRequest{}
	for _, key := range keys {
		request.SplitKeys = append(request.SplitKeys, []byte(key))
	}
	operator := admin.NewOperator(&wire.Endpoint{Name: "operator"}, c.listStoreAddresses())
	c.waitUntil(fmt.Sprintf("the shards are split at %q", keys), func(ctx context.Context) error {
		_, err := operator.Change(ctx, request)
		return err
	})
}

func (c *Cluster) listShardStarts() (starts []string) {
	description := c.waitForCluster(recoveryTimeout, "a store describes the cluster",
		func(*clusterpb.Description) bool { return true })
	for _, shard := range description.GetTopology().GetShards() {
		starts = append(starts, string(shard.Extent.Start))
	}
	return starts
}
