package simulation

import (
	"slices"
	"time"

	"github.com/seqkv/seqkv/test/faultplan"
)

// Stores with automaticFlags split shards within splitDelay, and merge them soon after mergeDelay.
const (
	splitDelay = 2 * time.Second
	mergeDelay = 6 * time.Second
)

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

	// mergeShards restarts the stores with a size beside which all shards are small, and begins the other faults at
	// about the time of the first merges. Stores that restart after that split shards again.
	mergeShards = Fault{Name: "merge-shards", Target: faultplan.WholeCluster, IsExclusive: true, MayBlock: true,
		Inject: func(c *Cluster, _ *Machine) func() {
			flags := c.layout.storeFlags
			// An earlier round may have left the large size in effect.
			c.cutPower(c.stores...)
			c.waitForRecovery()
			time.Sleep(splitDelay)
			c.layout.storeFlags = slices.Concat(flags, []string{"--min-shard-size", "1GiB"})
			c.cutPower(c.stores...)
			c.waitForRecovery()
			c.layout.storeFlags = flags
			time.Sleep(mergeDelay)
			sleepUpTo(longGap)
			return nil
		}}
)
