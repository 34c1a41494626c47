package client

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	// commitAvoidDuration spans several commit timeouts, so that every address gets its turn.
	commitAvoidDuration = 10 * timing.AttemptTimeout
	maxTimeoutFactor    = 4
)

// failureTimes has the time of the last failure of each address. It is safe for concurrent use.
type failureTimes struct {
	// avoidDuration is how long a route prefers other addresses after one has failed.
	avoidDuration time.Duration
	byAddress     sync.Map
}

func newFailureTimes(avoidDuration time.Duration) *failureTimes {
	return &failureTimes{avoidDuration: avoidDuration}
}

func (f *failureTimes) getTime(address string) time.Time {
	stored, _ := f.byAddress.Load(address)
	failureTime, _ := stored.(time.Time)
	return failureTime
}

// route chooses the store process for a dedicated connection: the leader of a partition, or else
// the store of the primary link, or else any other. It is not safe for concurrent use.
type route struct {
	client    *Client
	partition uint32
	failures  *failureTimes
	// listPreferred, if not nil, returns the addresses that replace the leader, starting with the best.
	listPreferred func(*pb.View) []string
	// failureCount counts the attempts that have failed since the last success.
	failureCount int
}

func (r *route) getLeader(view *pb.View) string {
	if r.listPreferred != nil {
		return cmp.Or(r.listPreferred(view)...)
	} else if int(r.partition) < len(view.LeaderAddresses) {
		return view.LeaderAddresses[r.partition]
	}
	return ""
}

func (r *route) selectAddress() string {
	addresses := append([]string{r.getLeader(r.client.GetView()), r.client.getPrimaryStore()},
		r.client.listAddresses()...)
	if r.listPreferred != nil {
		addresses = append(r.listPreferred(r.client.GetView()), addresses...)
	}
	addresses = slices.DeleteFunc(addresses, func(address string) bool { return address == "" })
	if leaders := r.client.GetView().LeaderAddresses; r.partition == anyPartition && len(leaders) > 0 && leaders[0] != "" {
		addresses = append(slices.DeleteFunc(addresses, func(address string) bool { return address == leaders[0] }), leaders[0])
	}
	for _, address := range addresses {
		if time.Since(r.failures.getTime(address)) > r.failures.avoidDuration {
			return address
		}
	}
	return slices.MinFunc(addresses, func(left, right string) int {
		return r.failures.getTime(left).Compare(r.failures.getTime(right))
	})
}

// recordFailure avoids address for a while, and backs off if failures repeat.
func (r *route) recordFailure(ctx context.Context, address string) {
	r.failures.byAddress.Store(address, time.Now())
	r.client.requestCheck()
	wakeup.Sleep(ctx, min(time.Duration(r.failureCount)*2*time.Millisecond, timing.MinResponseTimeout))
	r.failureCount++
}

func (r *route) recordSuccess() { r.failureCount = 0 }

// scaleTimeout lengthens timeout as failures repeat, so that an attempt succeeds on a slow network.
func (r *route) scaleTimeout(timeout time.Duration) time.Duration {
	return timeout * time.Duration(min(1+r.failureCount/2, maxTimeoutFactor))
}

// watchLeader returns a context that ends when a view names a new leader other than address.
func (r *route) watchLeader(
	ctx context.Context,
	address string,
	view *viewState,
) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for leader := r.getLeader(view.View); ; {
			select {
			case <-ctx.Done():
				return
			case <-view.changed:
			}
			view = r.client.view.Load()
			previous := leader
			leader = r.getLeader(view.View)
			if leader != previous && leader != "" && leader != address {
				return
			}
		}
	}()
	return ctx, cancel
}

// run calls attempt on one store process after another until it reports that it is finished or
// ctx ends. The context of an attempt ends when the partition gets a new leader.
func (r *route) run(ctx context.Context, attempt func(ctx context.Context, address string) (isFinished bool)) {
	for ctx.Err() == nil {
		view := r.client.view.Load()
		address := r.selectAddress()
		attemptContext, cancel := r.watchLeader(ctx, address, view)
		isFinished := attempt(attemptContext, address)
		hasNewLeader := attemptContext.Err() != nil
		cancel()
		switch {
		case isFinished:
			return
		case hasNewLeader:
			r.failures.byAddress.Delete(r.getLeader(r.client.GetView()))
		default:
			r.recordFailure(ctx, address)
		}
	}
}
