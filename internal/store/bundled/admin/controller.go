package admin

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/google/uuid"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/codec"
	"github.com/seqkv/seqkv/internal/store/bundled/log/partition"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// changeTimeout limits an operator's request, but not the moves that it starts.
	changeTimeout = 20 * time.Second
	// minChangeInterval separates the changes that the controller makes to a topology that uses digests.
	minChangeInterval = 900 * time.Millisecond
)

// Cluster is the knowledge of the cluster that a controller reads and adds to.
type Cluster interface {
	GetView() *membership.View
	GetState() *pb.State
	GetOfferedTopology() *clusterpb.Topology
	OfferTopology(layout *clusterpb.Topology) bool
}

// ControllerConfig has the dependencies of a controller.
type ControllerConfig struct {
	Endpoint *wire.Endpoint
	Cluster  Cluster
	Replicas partition.Source
	// CommitTopology returns partition.ErrTopologyChanged if another topology has the same version.
	CommitTopology func(ctx context.Context, layout *clusterpb.Topology) error
	// RebuildDelay is how long a process may be unreachable before its copies are assigned to others.
	RebuildDelay time.Duration
	// MeasureUsage measures the shards of this process.
	MeasureUsage func(*clusterpb.UsageRequest) (*clusterpb.Usage, error)
	// BalanceInterval separates two rounds of the planner, and MinShardBytes is its smallest split size.
	BalanceInterval time.Duration
	MinShardBytes   int64
	// PartitionRate is the enqueued bytes per second for which one partition suffices.
	PartitionRate int64
	// RelayCount is the number of processes that take nodes.
	RelayCount int
	// TakeProposalDuration is that of partition.Set.
	TakeProposalDuration func() time.Duration
}

// Controller commits new topologies: those that an Operator requests, and those that follow from reports.
type Controller struct {
	config ControllerConfig
}

// NewController returns a controller that is not running.
func NewController(config ControllerConfig) *Controller { return &Controller{config: config} }

// Run completes moves, replaces lost processes and balances the shards while this process leads partition 0, until
// ctx ends.
func (c *Controller) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	var leader *leaderState
	var lastChange time.Time
	for wakeup.SleepUntilTick(ctx, max(timing.HeartbeatInterval, c.config.Cluster.GetView().GetPollInterval())) {
		view := c.config.Cluster.GetView()
		if !view.GetLeader(0).IsLocal {
			leader = nil
			continue
		} else if leader == nil {
			leader = c.newLeaderState(&tasks)
		}
		if view.Topology.Version < c.config.Cluster.GetOfferedTopology().Version {
			continue
		}
		// Every store receives and syncs each topology, so a large cluster collects the moves that complete.
		if view.Topology.UsesDigests && time.Since(lastChange) < minChangeInterval {
			continue
		}
		next := leader.planTopology(ctx, view)
		c.assignRoles(next, view)
		if next.EqualVT(view.Topology) {
			continue
		}
		err := c.commitTopology(ctx, next)
		if lastChange = time.Now(); err != nil && !errors.Is(err, partition.ErrTopologyChanged) && ctx.Err() == nil {
			slog.Warn("cannot change topology", "version", next.Version, "error", err)
		}
	}
}

// assignRoles completes a change of next.
func (c *Controller) assignRoles(next *clusterpb.Topology, view *membership.View) {
	if !c.requiresMesh() {
		topology.AssignRoles(next, c.config.RelayCount, func(name string) bool { return slices.Contains(view.Lost, name) })
	}
}

// commitTopology raises the version of topology and commits it, unless that version exists.
func (c *Controller) commitTopology(ctx context.Context, layout *clusterpb.Topology) error {
	layout.Version++
	previous := c.config.Cluster.GetOfferedTopology()
	if err := topology.Validate(layout); err != nil {
		return err
	}
	if err := c.config.CommitTopology(ctx, layout); err != nil {
		return err
	}
	c.config.Cluster.OfferTopology(layout)
	changes := topology.CountShardChanges(previous, layout)
	slog.Info("committed topology", "version", layout.Version, "shard_count", len(layout.Shards),
		"split_count", changes.SplitCount, "merge_count", changes.MergeCount, "new_copy_count", changes.NewCopyCount,
		"open_partition_count", topology.CountOpenPartitions(layout),
		"partition_count", len(topology.GetPartitionPlacements(layout)))
	return nil
}

// describeProcesses returns the names and advertised addresses of the processes at addresses, and
// the topology of one of them that has any.
func (c *Controller) describeProcesses(
	ctx context.Context,
	addresses []string,
) (processes []*clusterpb.Process, layout *clusterpb.Topology, err error) {
	for _, address := range addresses {
		description, err := NewOperator(c.config.Endpoint, []string{address}).describeFirst(ctx)
		if err != nil {
			return nil, nil, err
		}
		if description.Topology != nil {
			layout = description.Topology
		}
		report := description.Reports[0]
		processes = append(processes, &clusterpb.Process{Name: report.Name, Address: report.Address, Zone: report.Zone})
	}
	return processes, layout, nil
}

// checkExistingCluster refuses to take existing, which may be nil, for the cluster of processes if most are no members.
func checkExistingCluster(existing *clusterpb.Topology, processes []*clusterpb.Process) error {
	memberCount := 0
	for _, process := range processes {
		if topology.FindProcess(existing, process.Name).GetAddress() == process.Address {
			memberCount++
		}
	}
	if existing != nil && 2*memberCount < len(processes) {
		return txn.ErrInvalidArgument.Withf("a store is in cluster %q, which has only %d of the %d stores; "+
			"a new cluster needs empty stores", existing.ClusterId, memberCount, len(processes))
	}
	return nil
}

// ServeInit answers Operator.Initialize. It blocks for up to changeTimeout.
func (c *Controller) ServeInit(ctx context.Context, conn *wire.Conn, frame wire.Frame) error {
	var request clusterpb.InitRequest
	if err := conn.Parse(frame, &request); err != nil {
		return err
	}
	if err := conn.AuthorizeAction("init", "request", request.String()); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	processes, existing, err := c.describeProcesses(ctx, request.Addresses)
	if err != nil {
		return err
	}
	if err := checkExistingCluster(existing, processes); err != nil {
		return err
	}
	layout, err := topology.PlanCluster(uuid.NewString(), processes, &request)
	if err != nil {
		return err
	}
	topology.AssignRoles(layout, c.config.RelayCount, func(string) bool { return false })
	local := c.config.Replicas.GetReplica(0)
	if existing == nil && local != nil {
		for _, address := range request.Addresses {
			if err := NewOperator(c.config.Endpoint, []string{address}).CheckUpgraded(ctx); err != nil {
				return err
			}
		}
		snapshot := codec.Encode(
			&clusterpb.Snapshot{Topology: layout, State: &pb.State{ClusterVersion: wire.MaxVersion}})
		if err := local.Log.Bootstrap(
			ctx,
			topology.GetAddresses(layout, layout.Partitions[0].Placement.Members),
			snapshot,
		); err != nil {
			return err
		}
	}
	conn.Reply(frame, &clusterpb.InitResult{IsNew: existing == nil}, nil)
	return nil
}

// awaitJoiner returns the process at address, which may have just started, once it knows the cluster.
func (c *Controller) awaitJoiner(ctx context.Context, address string) (*clusterpb.Process, error) {
	for start := time.Now(); ; {
		processes, layout, err := c.describeProcesses(ctx, []string{address})
		if err == nil && layout != nil {
			return processes[0], nil
		} else if err == nil {
			err = txn.ErrUnavailable.Withf(
				"store at %s has not found the cluster; its --peers must name a running store",
				address,
			)
		}
		if !transport.IsRetryable(err) || time.Since(start) > timing.CallTimeout ||
			!wakeup.Sleep(ctx, membership.TickInterval) {
			return nil, err
		}
	}
}

// checkDiskSpace returns an error if the disk of the process at address is full.
func (c *Controller) checkDiskSpace(ctx context.Context, address string) error {
	description, err := NewOperator(c.config.Endpoint, []string{address}).describeFirst(ctx)
	if err == nil && description.Reports[0].IsDiskFull {
		return txn.ErrInvalidArgument.Withf("the store at %s has a full disk, so it can take no copies", address)
	}
	return err
}

// planChange modifies next as request asks, or returns the reason why that change could not complete. See planFunc
// for presumedNames.
func planChange(
	next *clusterpb.Topology, added []*clusterpb.Process, request *clusterpb.ChangeRequest,
	view *membership.View, presumedNames []string,
) error {
	isAvailable := func(name string) bool { return topology.AcceptsCopies(view.Reports[name]) }
	if len(request.RemoveNames) > 0 || (request.ReplicaCount != 0 && request.ReplicaCount < next.ReplicaCount) {
		// The processes that stay replace others. A stalled one merely delays any other change.
		isAvailable = view.GetAvailability().CanTakeOver
	}
	if err := topology.PlanChange(next, added, request, func(name string) bool {
		return isAvailable(name) || slices.Contains(presumedNames, name)
	}); err != nil {
		return err
	}
	return topology.CheckRemoval(next, request.RemoveNames, view.LastReports)
}

// ServeChange answers Operator.Change. It blocks for up to changeTimeout.
func (c *Controller) ServeChange(ctx context.Context, conn *wire.Conn, frame wire.Frame) error {
	var request clusterpb.ChangeRequest
	if err := conn.Parse(frame, &request); err != nil {
		return err
	}
	if err := conn.AuthorizeAction("cluster change", "request", request.String()); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	var added []*clusterpb.Process
	for _, address := range request.AddAddresses {
		process, err := c.awaitJoiner(ctx, address)
		if err != nil {
			return err
		}
		if err := c.checkDiskSpace(ctx, address); err != nil {
			return err
		}
		added = append(added, process)
	}
	planner := requestPlanner{cluster: c.config.Cluster, isAwaited: isReportLate}
	if request.Rebalance {
		// A rebalance that omits a process fails, so it also waits for one that may have just returned or freed space.
		planner.isAwaited = refusesCopies
	}
	for {
		offered, next, err := planner.planTopology(ctx, func(next *clusterpb.Topology, view *membership.View, presumedNames []string) error {
			for _, process := range added {
				// A new process takes nodes only if there are too few relays.
				process.IsStorageOnly = next.UsesDigests
			}
			return planChange(next, added, &request, view, presumedNames)
		})
		if err != nil {
			return err
		} else if err := c.checkShardLimit(offered, next); err != nil {
			return err
		}
		c.assignRoles(next, c.config.Cluster.GetView())
		if c.config.Cluster.GetState().GetClusterVersion() >= wire.ClusterVersion6 {
			topology.MarkBalancing(next, added, &request)
		}
		err = c.commitTopology(ctx, next)
		if !errors.Is(err, partition.ErrTopologyChanged) || !wakeup.Sleep(ctx, membership.TickInterval) {
			conn.Reply(frame, next, err)
			return nil
		}
	}
}
