package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/admin"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/wire"
	"github.com/seqkv/seqkv/test/faultplan"
	"github.com/seqkv/seqkv/test/workload"
)

// removalTimeout adds the 30 s between two checkpoints, for which the removal of a partition waits.
const removalTimeout = recoveryTimeout + 30*time.Second

// Changes of the topology. Each begins its round, so that the other faults hit while it is in
// progress, and must be complete after the recovery.
var (
	replaceStore = Fault{Name: "replace-store", Target: faultplan.AnyStore, IsExclusive: true,
		Inject: func(c *Cluster, target *Machine) func() {
			c.replaceStore(target, "--no-wait")
			c.afterRecovery = append(c.afterRecovery, func() {
				c.runOperatorCommand("cluster", "rebalance")
				target.process.Kill()
			})
			return nil
		}}

	// replaceLostStore completes before the other faults, because a replica that restarted meanwhile
	// would rightly wait for the lost one.
	replaceLostStore = Fault{Name: "replace-lost-store", Target: faultplan.AnyStore, IsExclusive: true,
		IsDestructive: true,
		Inject: func(c *Cluster, target *Machine) func() {
			c.cutPower(target)
			c.replaceStore(target)
			return nil
		}}

	splitAndMove = newTopologyChange("split-and-move", func(c *Cluster) {
		key := workload.PickSplitKey(rand.New(rand.NewPCG(rand.Uint64(), 0)), c.layout.tenantCount)
		c.runOperatorCommand("cluster", "split", "--no-wait", key)
		c.runOperatorCommand("cluster", "rebalance", "--no-wait")
	})

	addPartition = newTopologyChange("add-partition", func(c *Cluster) {
		c.layout.partitionCount++
		c.runOperatorCommand("cluster", "set-partitions", "--no-wait", strconv.Itoa(c.layout.partitionCount))
	})

	setPartitions = newTopologyChange("set-partitions", func(c *Cluster) {
		c.runOperatorCommand("cluster", "set-partitions", "--no-wait", pickOne(faultplan.PartitionCounts...))
	})

	// removePartitions returns as the first replica finds its entries unneeded, so the other faults hit the removal.
	removePartitions = newTopologyChange("remove-partitions", func(c *Cluster) {
		c.runOperatorCommand("cluster", "set-partitions", "2")
		c.runOperatorCommand("cluster", "set-partitions", "--no-wait", "1")
		c.waitForCluster(removalTimeout, "a closed partition is released", func(description *clusterpb.Description) bool {
			return hasOnePartition(description) || slices.ContainsFunc(description.Reports, hasReleasedReplica)
		})
		c.afterRecovery = append(c.afterRecovery, func() {
			c.waitForCluster(removalTimeout, "the closed partitions are removed", hasOnePartition)
		})
	})

	setReplicas = newTopologyChange("set-replicas", func(c *Cluster) {
		c.runOperatorCommand("cluster", "set-replicas", "--no-wait", pickOne("3", "5"))
	})

	finalizeUpgrade = Fault{Name: "finalize-upgrade", Target: faultplan.WholeCluster, IsExclusive: true,
		Inject: func(c *Cluster, _ *Machine) func() {
			c.runOperatorCommand("upgrade", "finalize")
			return nil
		}}
)

func newTopologyChange(name string, change func(*Cluster)) Fault {
	return Fault{Name: name, Target: faultplan.WholeCluster, IsExclusive: true,
		Inject: func(c *Cluster, _ *Machine) func() {
			change(c)
			c.afterRecovery = append(c.afterRecovery, func() { c.runOperatorCommand("cluster", "rebalance") })
			return nil
		}}
}

func hasOnePartition(description *clusterpb.Description) bool {
	return len(topology.GetPartitionPlacements(description.Topology)) == 1
}

func hasReleasedReplica(report *clusterpb.Report) bool {
	return slices.ContainsFunc(report.Replicas, func(replica *clusterpb.ReplicaReport) bool {
		return replica.ReleasedCount != nil
	})
}

// waitForCluster returns the first description, with a topology, that satisfies isExpected.
func (c *Cluster) waitForCluster(
	timeout time.Duration, condition string, isExpected func(*clusterpb.Description) bool,
) (description *clusterpb.Description) {
	operator := admin.NewOperator(&wire.Endpoint{Name: "operator"}, c.listStoreAddresses())
	c.waitWithin(timeout, condition, func(ctx context.Context) (err error) {
		if description, err = operator.Describe(ctx); err == nil && (description.Topology == nil || !isExpected(description)) {
			err = fmt.Errorf("topology is %v", description.Topology)
		}
		return err
	})
	return description
}

// replaceStore puts a new store in the position of old, in c.stores and in the cluster.
func (c *Cluster) replaceStore(old *Machine, flags ...string) {
	replacement := c.newStore()
	replacement.zone = old.zone
	c.stores[slices.Index(c.stores, old)] = replacement
	c.start(replacement)
	c.waitUntil(replacement.name+" finds the cluster", func(ctx context.Context) error {
		if err := checkReady(ctx, replacement); err != nil && !strings.Contains(err.Error(), "not a member") {
			return err
		}
		return nil
	})
	c.runOperatorCommand(append([]string{"cluster", "replace", old.name, replacement.getAddress()}, flags...)...)
}
