package partition

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/datadir"
	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/clustertime"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// forcedRecoveryTimeout limits Set.ForceRecovery. It is below the timeout of the operator's request.
const forcedRecoveryTimeout = 15 * time.Second

// Cluster is the knowledge of the cluster that replicas read and add to.
type Cluster interface {
	GetView() *membership.View
	GetState() *pb.State
	OfferState(state *pb.State)
	OfferTopology(layout *clusterpb.Topology) bool
	IsStopping() bool
}

// Source finds the local replica of a partition. Set implements it.
type Source interface {
	// GetReplica returns nil if this process has no replica of partition.
	GetReplica(partition uint32) *Replica
	// RequireReplica returns txn.ErrUnavailable instead of nil.
	RequireReplica(partition uint32) (*Replica, error)
}

// Config configures the replicas of one process. The callbacks must not block.
type Config struct {
	// Endpoint carries the links, and its Name identifies this process. Address is where peers reach it.
	Endpoint *wire.Endpoint
	Address  string
	// Seeds are asked for the members of partition 0 while there is no topology.
	Seeds     []string
	Directory *datadir.Directory
	Clock     *clustertime.Clock
	Cluster   Cluster

	// GetCacheBytes returns the log cache size of each of replicaCount replicas.
	GetCacheBytes func(replicaCount int) int
	// LogRetentionBytes limits the log that all replicas together keep for a minority of copies.
	LogRetentionBytes int64
	// IndexBytes limits the memory that indexes the logs of all replicas.
	IndexBytes int64
	// MinLogAge is the age below which records are never truncated.
	MinLogAge time.Duration
	// TruncationPointBytes is the distance between possible truncation points.
	TruncationPointBytes uint64
	// DemotionDelay is consensus.Config.DemotionDelay.
	DemotionDelay time.Duration

	// Read is store.Log.Read of this process. Unlike the other callbacks, it blocks.
	Read func(context.Context, []*pb.ReadRequest) []*pb.ReadResult

	// OnChange reports a change of the replicas, of a leader or of the lease.
	OnChange func()
	// OnFailure reports that a replica has stopped, after which the process must exit.
	OnFailure func(error)
}

// Set is the replicas of one process. One goroutine at a time calls Place.
type Set struct {
	config   Config
	name     string
	replicas [store.MaxPartitions]atomic.Pointer[Replica]
	tasks    sync.WaitGroup
	// These are the fields of the report that RunTruncation decides.
	needsCheckpoint, isIndexFull atomic.Bool
	// unreadableSince is set for each log that was unreadable at the last attempt to open it.
	unreadableSince [store.MaxPartitions]atomic.Pointer[time.Time]
	commitReports   commitReports
	// relayedBytes is the expanded size of the records that the relays of hosts have proposed to this process.
	relayedBytes atomic.Uint64
	// proposalCount and proposalNanoseconds describe the commits since the last call of TakeProposalDuration.
	proposalCount, proposalNanoseconds atomic.Int64
}

// NewSet returns an empty Set.
func NewSet(config Config) *Set {
	return &Set{config: config, name: config.Endpoint.Name, commitReports: commitReports{isDue: make(chan struct{}, 1)}}
}

// GetReplica returns nil if this process has no replica of partition.
func (s *Set) GetReplica(partition uint32) *Replica {
	if partition >= store.MaxPartitions {
		return nil
	}
	return s.replicas[partition].Load()
}

// RequireReplica returns txn.ErrUnavailable if this process has no replica of partition.
func (s *Set) RequireReplica(partition uint32) (*Replica, error) {
	if local := s.GetReplica(partition); local != nil {
		return local, nil
	}
	return nil, txn.ErrUnavailable.Withf("store %q has no replica of partition %d", s.name, partition)
}

// GetReplicas returns the open replicas in partition order.
func (s *Set) GetReplicas() []*Replica {
	var replicas []*Replica
	for index := range s.replicas {
		if local := s.replicas[index].Load(); local != nil {
			replicas = append(replicas, local)
		}
	}
	return replicas
}

// GetKnownLeader returns the leader that the local replica of partition knows, or the zero value.
func (s *Set) GetKnownLeader(partition uint32) consensus.Leader {
	if local := s.GetReplica(partition); local != nil {
		return local.Log.GetLeader()
	}
	return consensus.Leader{}
}

// Place opens the replicas that the topology assigns to this process and deletes the
// others. Without a topology, the process may become a member of partition 0. The Raft groups follow
// the topology until ctx ends.
func (s *Set) Place(ctx context.Context, layout *clusterpb.Topology) error {
	for index := range max(len(layout.GetPartitions()), 1) {
		partition, local := uint32(index), s.GetReplica(uint32(index))
		isAssigned := layout == nil || topology.IsHolder(layout.Partitions[index].Placement, s.name)
		// A replica that its group removed can join again only from an empty directory.
		isObsolete := local != nil && layout != nil && !s.config.Directory.LacksIdentity() &&
			(!isAssigned || (local.Log.GetStatus().Role == consensus.RoleRemoved &&
				topology.IsMember(layout.Partitions[index].Placement, s.name)))
		if isObsolete {
			s.replicas[index].Store(nil)
			s.config.OnChange()
			if err := errors.Join(
				local.close(),
				s.config.Directory.Remove(s.config.Directory.GetLogPath(partition)),
			); err != nil {
				return fmt.Errorf("delete replica of partition %d: %w", partition, err)
			}
			local = nil
		}
		if isAssigned && local == nil {
			if err := s.tryOpenReplica(ctx, partition, layout); err != nil {
				return fmt.Errorf("open replica of partition %d: %w", partition, err)
			}
		}
	}
	return nil
}

func (s *Set) openReplica(ctx context.Context, partition uint32, layout *clusterpb.Topology) (err error) {
	seeds, replicaCount := s.config.Seeds, 1
	if layout != nil {
		isRemote := func(placement *clusterpb.Placement) bool { return !topology.IsHolder(placement, s.name) }
		replicaCount = len(slices.DeleteFunc(topology.GetPartitionPlacements(layout), isRemote))
		seeds = topology.GetAddresses(layout, topology.GetHolders(layout.Partitions[partition].Placement))
	} else if len(seeds) > membership.MaxConcurrentSeeds {
		// The members of a group contact an empty one. Probes among hundreds of empty stores would saturate them.
		seeds = nil
	}
	local := &Replica{
		config: &s.config, partition: partition, commitReports: &s.commitReports,
		seriesTurn: make(chan struct{}, 1), unappliedSlots: make(chan struct{}, maxUnappliedCount),
	}
	local.Log, err = consensus.Open(consensus.Config{
		Group:        partition,
		Name:         s.name,
		Address:      s.config.Address,
		Dir:          s.config.Directory.GetLogPath(partition),
		FS:           s.config.Directory.FS,
		Endpoint:     s.config.Endpoint,
		Seeds:        seeds,
		StateMachine: local,
		// The freshness barrier of protocol version 5 needs the leader of partition 0 to know of each commit first.
		HasPairCommit: func() bool {
			return partition != 0 || s.config.Endpoint.GetClusterVersion() >= wire.ClusterVersion6
		},
		RefusesLoss: partition != 0,
		// The commit log reveals what any other partition lacks.
		IsCopy:        partition == 0 && s.config.Directory.IsCopy(),
		IsSpaceNeeded: s.config.Directory.IsFull,
		CacheBytes:    s.config.GetCacheBytes(replicaCount),
		DemotionDelay: s.config.DemotionDelay,
		IsStopRequested: func(name string) bool {
			return s.config.Cluster.GetView().Reports[name].GetIsStopRequested()
		},
		// The lease follows the leadership of the commit log, so any other leader would cause a second handoff.
		GetPreferredLeader: func() string {
			if partition != 0 {
				return ""
			}
			return s.config.Cluster.GetState().GetStandby().GetCandidate().GetName()
		},
	})
	if err != nil {
		return err
	}
	if local.Log.GetStatus().LastIndex > consensus.BootstrapIndex {
		local.lastReplay.Store(new(time.Now()))
	}
	ctx, stop := context.WithCancel(ctx)
	local.stop = stop
	s.replicas[partition].Store(local)
	s.config.OnChange()
	s.tasks.Go(func() { local.manageGroup(ctx) })
	s.tasks.Go(func() { local.runVerification(ctx) })
	return nil
}

// ExpireWaits fails the waits on all replicas whose deadline is before now.
func (s *Set) ExpireWaits(now time.Time) {
	for _, local := range s.GetReplicas() {
		for _, list := range local.getWaitLists() {
			list.Expire(now)
		}
	}
}

// ForceRecovery ends the wait of every local replica for peers that do not answer. It returns nil once all
// their partitions commit or have been replaced.
func (s *Set) ForceRecovery(ctx context.Context, request *clusterpb.RecoverRequest) error {
	ctx, cancel := context.WithTimeout(ctx, forcedRecoveryTimeout)
	defer cancel()
	if err := s.callReplicas(func(local *Replica) error { return local.checkBeforeFence(ctx) }); err != nil {
		return err
	}
	return s.callReplicas(func(local *Replica) error {
		if role := local.Log.GetStatus().Role; role == consensus.RoleUninitialized || role == consensus.RoleRemoved {
			return nil
		}
		local.Log.SetCopiesCurrent(request.AreCopiesCurrent)
		if err := local.forceRecovery(ctx); err != nil {
			return txn.ErrUnavailable.Withf("partition %d has not recovered: %v", local.partition, err)
		}
		return nil
	})
}

// PrepareShutdown transfers the leadership of all replicas, within ctx.
func (s *Set) PrepareShutdown(ctx context.Context) error {
	return s.callReplicas(func(local *Replica) error {
		return local.Log.PrepareShutdown(ctx, local.findSequencerName())
	})
}

// callReplicas runs call for all replicas concurrently, and joins the errors.
func (s *Set) callReplicas(call func(*Replica) error) error {
	replicas := s.GetReplicas()
	errs := make([]error, len(replicas))
	var calls sync.WaitGroup
	for index, local := range replicas {
		calls.Go(func() { errs[index] = call(local) })
	}
	calls.Wait()
	return errors.Join(errs...)
}

// findSequencerName returns the holder of the lease, or else its standby, if r is the commit log. The lease follows
// the leadership, so any other successor would cause a second handoff.
func (r *Replica) findSequencerName() string {
	state, _ := r.GetState()
	return cmp.Or(state.GetHolder(), state.GetStandby()).GetCandidate().GetName()
}

// Close closes all replicas. The contexts given to Place must have ended.
func (s *Set) Close() (err error) {
	s.tasks.Wait()
	for _, local := range s.GetReplicas() {
		err = errors.Join(err, local.close())
	}
	return err
}
