//go:build unix

package harness

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/test/faultfs"
	"github.com/seqkv/seqkv/test/faultplan"
	"github.com/seqkv/seqkv/test/workload"
)

// maxPartitionCount limits the queue partitions that AddPartition creates.
const maxPartitionCount = 6

// Changes of the layout of the bundled store. Each begins its round, so that the other faults hit
// while it is in progress, and must be complete after the recovery.
var (
	ReplaceStore = Fault{Name: "replace-store", Target: faultplan.AnyStore, IsExclusive: true,
		Inject: func(ctx context.Context, i *Injector, target *devcluster.Process) (func() error, error) {
			i.afterRecovery = append(i.afterRecovery, func(ctx context.Context) error {
				return errors.Join(i.RunClusterCommand(ctx, "rebalance"), i.retireStore(target))
			})
			return nil, i.replaceStore(ctx, target, "--no-wait")
		}}

	// ReplaceLostStore completes before the other faults, because a replica that restarted
	// meanwhile would rightly wait for the lost one.
	ReplaceLostStore = Fault{Name: "replace-lost-store", Target: faultplan.AnyStore, IsExclusive: true,
		IsDestructive: true,
		Inject: func(ctx context.Context, i *Injector, target *devcluster.Process) (func() error, error) {
			target.Kill()
			return nil, errors.Join(i.replaceStore(ctx, target), i.retireStore(target))
		}}

	SplitAndMove = newLayoutChange("split-and-move", func(ctx context.Context, i *Injector) error {
		key := workload.PickSplitKey(i.Random, i.TenantCount)
		return errors.Join(i.RunClusterCommand(ctx, "split", "--no-wait", key),
			i.RunClusterCommand(ctx, "rebalance", "--no-wait"))
	})

	AddPartition = newLayoutChange("add-partition", func(ctx context.Context, i *Injector) error {
		i.options.QueuePartitions = min(i.options.QueuePartitions+1, maxPartitionCount)
		return i.RunClusterCommand(ctx, "set-partitions", "--no-wait", strconv.Itoa(i.options.QueuePartitions))
	})

	// SetPartitions opens or closes partitions, or leaves that to the cluster.
	SetPartitions = newLayoutChange("set-partitions", func(ctx context.Context, i *Injector) error {
		return i.RunClusterCommand(ctx, "set-partitions", "--no-wait", pickElement(i.Random, faultplan.PartitionCounts))
	})

	// ChangeReplicaCount needs five stores, and a cluster that started with three replicas.
	ChangeReplicaCount = newLayoutChange("set-replicas", func(ctx context.Context, i *Injector) error {
		return i.RunClusterCommand(ctx, "set-replicas", "--no-wait", pickElement(i.Random, []string{"3", "5"}))
	})
)

func newLayoutChange(name string, change func(context.Context, *Injector) error) Fault {
	return Fault{Name: name, Target: faultplan.WholeCluster, IsExclusive: true,
		Inject: func(ctx context.Context, i *Injector, _ *devcluster.Process) (func() error, error) {
			i.afterRecovery = append(i.afterRecovery, func(ctx context.Context) error {
				return i.RunClusterCommand(ctx, "rebalance")
			})
			return nil, change(ctx, i)
		}}
}

// RunClusterCommand runs "seqkv cluster" with arguments against the current stores.
func (c *Cluster) RunClusterCommand(ctx context.Context, arguments ...string) error {
	ctx, cancel := context.WithTimeout(ctx, RecoveryTimeout)
	defer cancel()
	var addresses []string
	for _, store := range c.Stores {
		addresses = append(addresses, c.GetAdvertisedAddress(store))
	}
	output, err := c.RunCommand(ctx,
		slices.Concat([]string{"cluster", "--stores", strings.Join(addresses, ",")}, arguments)...)
	c.LogEvent("cluster %v: %q", arguments, output)
	if err != nil {
		return fmt.Errorf("%v: %w", arguments, err)
	}
	return nil
}

// replaceStore puts the spare store in the position of old, in Stores and in the cluster.
func (i *Injector) replaceStore(ctx context.Context, old *devcluster.Process, flags ...string) (err error) {
	if i.spare == nil {
		if i.spare, err = i.AddStore(); err != nil {
			return err
		}
		i.Stores = i.Stores[:len(i.Stores)-1]
		i.configureProcess(i.spare)
	}
	replacement := i.spare
	i.Stores[slices.Index(i.Stores, old)], i.spare = replacement, old
	if err := replacement.Start(); err != nil {
		return err
	}
	// The store can be added once it has found the cluster.
	if err := WaitUntil(ctx, func(ctx context.Context) error {
		_, err := replacement.Fetch(ctx, "/readyz")
		if err == nil || strings.Contains(err.Error(), "not a member of the cluster") {
			return nil
		}
		return err
	}); err != nil {
		return err
	}
	return i.RunClusterCommand(ctx,
		append([]string{"replace", old.Name, i.GetAdvertisedAddress(replacement)}, flags...)...)
}

// retireStore stops and erases a removed store, which the next replacement adds again.
func (c *Cluster) retireStore(store *devcluster.Process) error {
	store.Kill()
	return errors.Join(os.RemoveAll(store.DataDirectory), faultfs.ForgetUnsynced(c.getControlDirectory(store)))
}
