package standby

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

// takeoverTimeout is the time without a renewal after which another log replica replaces the follower.
const takeoverTimeout = 3 * time.Second

// Config configures an Agent.
type Config struct {
	// Endpoint and Address are those of the store process, and Log is its backend.
	Endpoint *wire.Endpoint
	Address  string
	Log      store.Log
	// PrimaryArchive, if set, has the batches that the log of the primary no longer has.
	PrimaryArchive objectstore.Store
}

// Agent does the work of a pair inside a store process. On a standby it shares the copy and warms the cache. With a replica
// of the log it also runs the follower, and on a new primary informs the predecessors. Otherwise it has no goroutine.
type Agent struct {
	config Config
	local  Cluster
	view   atomic.Pointer[pb.View]
	// renewalTime is when the follower's renewal was last seen to change.
	renewalTime atomic.Pointer[time.Time]
	// hasPrecedence lets this process replace the follower at once. It is set when it becomes the leader of the log.
	hasPrecedence atomic.Bool
	failureLog    rate.Sometimes
	// archiveOutage belongs to the follower, and outlasts its tenure.
	archiveOutage outage

	mutex    sync.Mutex
	duty     duty
	stopDuty context.CancelFunc
	isClosed bool
	tasks    sync.WaitGroup
}

// duty is what an Agent has to do. A change restarts its task. The zero value is none.
type duty struct {
	isFollowing, isInforming, isWarming, isLeader bool
	term                                          uint64
	partitionCount                                int
	// recoveryVersion is Recovery.BaseVersion, if the role must be confirmed by the peer.
	recoveryVersion uint64
}

// NewAgent returns an idle Agent. The caller must call Close.
func NewAgent(config Config) *Agent {
	a := &Agent{config: config, stopDuty: func() {}, failureLog: rate.Sometimes{Interval: timing.LogInterval}}
	a.local = Cluster{log: config.Log, describe: func() *pb.PeerCluster {
		return describeCluster(config.Endpoint.GetClusterID(), a.view.Load())
	}}
	config.Endpoint.Handle(sliceService, a.serveSlicePart)
	return a
}

// ObserveView gets every view of the store process. It does not block.
func (a *Agent) ObserveView(view *pb.View) {
	replication := view.GetState().GetReplication()
	if replication == nil {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	previous := a.view.Swap(view)
	if previous == nil {
		publishMetrics(a)
	}
	if previous == nil || previous.State.Replication.Renewal != replication.Renewal {
		a.renewalTime.Store(new(time.Now()))
	}
	if next := a.selectDuty(view); next != a.duty && !a.isClosed {
		a.stopDuty()
		ctx, cancel := context.WithCancel(context.Background())
		a.duty, a.stopDuty = next, cancel
		a.hasPrecedence.Store(next.isLeader)
		if next.isFollowing {
			a.tasks.Go(func() { a.repeatTask(ctx, "follow the primary", a.followPrimary) })
		} else if next.isInforming {
			a.tasks.Go(func() { a.repeatTask(ctx, "inform the former primary", a.informPredecessors) })
		}
		if next.recoveryVersion != 0 {
			a.tasks.Go(func() { a.confirmRecoveredRole(ctx) })
		}
		if cache, hasCache := a.config.Log.(rowCache); hasCache && next.isWarming {
			a.tasks.Go(func() { a.warmCache(ctx, cache) })
		}
	}
}

func (a *Agent) selectDuty(view *pb.View) duty {
	switch replication := view.State.Replication; {
	case !slices.Contains(view.LogAddresses, a.config.Address):
		return duty{isWarming: replication.Role == pb.Replication_ROLE_STANDBY, term: replication.Term}
	case replication.Role == pb.Replication_ROLE_STANDBY:
		return duty{
			isFollowing: true, isWarming: true, isLeader: slices.Index(view.LeaderAddresses, a.config.Address) == 0,
			term: replication.Term, partitionCount: len(view.LeaderAddresses),
		}
	case replication.Role == pb.Replication_ROLE_PRIMARY && len(listSuccessions(replication)) > 0:
		return duty{isInforming: true, term: replication.Term, recoveryVersion: getUnconfirmedRecovery(view.State)}
	}
	return duty{recoveryVersion: getUnconfirmedRecovery(view.State)}
}

// repeatTask runs task again and again until ctx ends.
func (a *Agent) repeatTask(ctx context.Context, description string, task func(context.Context) error) {
	for isRunning := true; isRunning; isRunning = wakeup.Sleep(ctx, timing.MaxRetryDelay) {
		if err := task(ctx); err != nil && ctx.Err() == nil {
			a.failureLog.Do(func() { slog.Warn("cannot "+description, "error", err) })
		}
	}
}

// mayReplaceFollower reports whether this process should become the follower. The epoch makes a wrong answer safe.
func (a *Agent) mayReplaceFollower() bool {
	return a.hasPrecedence.Load() || time.Since(*a.renewalTime.Load()) >= takeoverTimeout
}

// followPrimary is one tenure as the follower, if it is due. Only a process that reaches the primary begins one.
func (a *Agent) followPrimary(ctx context.Context) error {
	if !a.mayReplaceFollower() {
		return nil
	}
	view := a.view.Load()
	replication := view.State.Replication
	primary, err := connectToPeer(ctx, a.config.Endpoint, replication.Peer)
	if err != nil {
		return err
	}
	defer primary.Client.Close()
	if !a.mayReplaceFollower() {
		return nil
	}
	state, err := a.local.sendUpdate(ctx, a.view.Load().State.Epoch, &pb.ReplicationUpdate{
		Action: pb.ReplicationUpdate_ACTION_ACQUIRE, Term: replication.Term, Peer: replication.Peer,
	})
	if err != nil {
		return err
	} else if state.Replication.Role != pb.Replication_ROLE_STANDBY {
		return nil
	}
	a.hasPrecedence.Store(false)
	slog.Info("following the primary", "cluster_id", replication.Peer.ClusterId, "epoch", state.Epoch, "version", state.Version)
	return newFollower(a, primary, state).run(ctx, len(view.LeaderAddresses))
}

func (a *Agent) informPredecessors(ctx context.Context) error {
	replication := a.view.Load().State.Replication
	if replication.Role != pb.Replication_ROLE_PRIMARY {
		return nil
	}
	var calls errgroup.Group
	for _, succession := range listSuccessions(replication) {
		calls.Go(func() error {
			predecessor, err := connectToPeer(ctx, a.config.Endpoint, succession.Predecessor)
			if err != nil {
				return err
			}
			defer predecessor.Client.Close()
			return endSuccession(ctx, a.local, predecessor.Cluster, replication.Term, succession)
		})
	}
	err := calls.Wait()
	if errors.Is(err, errNotDeposed) {
		// Each attempt is a record in the log and in the audit log of a cluster that serves.
		slog.Error("two clusters may take commits", "error", err)
		wakeup.Sleep(ctx, timing.LogInterval)
		return nil
	}
	return err
}

// Close stops the work of a.
func (a *Agent) Close() {
	a.mutex.Lock()
	a.isClosed = true
	a.stopDuty()
	a.mutex.Unlock()
	a.tasks.Wait()
}
