package consensus

import (
	"context"
	"errors"
	"net"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus/logpb"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
)

// retryUntilDone repeats step while it returns txn.ErrUnavailable. If ctx ends first, the error
// names the last reason.
func (l *Log) retryUntilDone(ctx context.Context, step func(*replica) error) error {
	ticker := time.NewTicker(timing.PollInterval)
	defer ticker.Stop()
	for {
		err := l.call(step)
		if !errors.Is(err, txn.ErrUnavailable) || l.ctx.Err() != nil {
			return err
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return txn.AsError(ctx.Err()).Withf("%v: %w", err, ctx.Err())
		}
	}
}

// Bootstrap turns the running, uninitialized replicas at addresses, which include this one, into a
// group whose state machines start with Restore(BootstrapIndex, snapshot). Call it on any one of
// them. If the group exists already, it changes nothing. It returns once this replica is ready.
func (l *Log) Bootstrap(ctx context.Context, addresses []string, snapshot []byte) error {
	distinct := slices.Compact(slices.Sorted(slices.Values(addresses)))
	if len(distinct) != len(addresses) || len(addresses) > maxMembers || !slices.Contains(addresses, l.config.Address) {
		return txn.ErrInvalidArgument.Withf(
			"addresses %q must be distinct, at most %d, and include the advertised address %s",
			addresses, maxMembers, l.config.Address)
	}
	if err := checkSnapshotSize(snapshot); err != nil {
		return err
	}
	var nextTick int64
	return l.retryUntilDone(ctx, func(r *replica) error {
		if r.now >= nextTick {
			nextTick = r.now + probeIntervalTicks
			r.requestBootstrap(addresses, snapshot)
		}
		return r.checkReady()
	})
}

// TransferLeadership makes the named voter, or for "" the most current one, the leader. Leader only.
func (l *Log) TransferLeadership(ctx context.Context, name string) error {
	isStarted := false
	return l.retryUntilDone(ctx, func(r *replica) error {
		leader := r.getLeader()
		switch {
		case name != "" && leader.Name == name, name == "" && isStarted && leader.ID != 0 && !leader.IsLocal:
			return nil
		case isStarted && leader.ID == 0:
			return txn.ErrUnavailable.Withf("the election in term %d has not finished", r.term)
		case name != "" && findMember(r.getMembership(), func(member *logpb.Member) bool {
			return member.Name == name && !member.IsLearner
		}) == nil:
			return txn.ErrInvalidArgument.Withf("no voter is named %q", name)
		}
		if err := r.transferLeadership(name); err != nil {
			return err
		}
		isStarted = true
		return txn.ErrUnavailable.Withf("the successor has not taken over in term %d", r.term)
	})
}

// AddMember adds a running replica as a learner, waits until it has caught up and makes it a
// voter. It can be repeated after a failure. Leader only.
func (l *Log) AddMember(ctx context.Context, name, address string) error {
	if _, _, err := net.SplitHostPort(address); err != nil || name == "" {
		return txn.ErrInvalidArgument.Withf("member needs a name and a host:port address; got %q and %q", name, address)
	}
	return l.changeMembership(ctx, func(r *replica) error { return r.stepAddMember(name, address) })
}

// RemoveMember removes a member, unless the active voters that remain are no quorum. Leader only.
// To remove the leader, transfer leadership first. A name that is not a member is not an error.
func (l *Log) RemoveMember(ctx context.Context, name string) error {
	return l.changeMembership(ctx, func(r *replica) error { return r.stepRemoveMember(name) })
}

// changeMembership waits through elections, because the fence of a joining replica causes one that
// this leader usually wins.
func (l *Log) changeMembership(ctx context.Context, step func(*replica) error) error {
	wasLeader := false
	return l.retryUntilDone(ctx, func(r *replica) error {
		wasLeader = wasLeader || r.isLeader()
		if wasLeader && r.leaderID == 0 {
			return r.checkReady()
		}
		return step(r)
	})
}

// PrepareShutdown waits until no peer is recovering and then hands leadership over, within ctx. The
// successor is the member with preferredName, if there is a healthy one.
func (l *Log) PrepareShutdown(ctx context.Context, preferredName string) error {
	return l.retryUntilDone(ctx, func(r *replica) error {
		r.isStopping = true
		r.advance()
		if err := r.checkPeers(); err != nil {
			return err
		}
		// Without a healthy successor there is nothing to wait for.
		if r.startHandoff(preferredName) == nil {
			// If this transfer times out, the next goes to the most current voter.
			preferredName = ""
			return txn.ErrUnavailable.Withf("the successor has not taken over in term %d", r.term)
		}
		// The successor may need this replica's vote.
		if r.raft != nil && r.leaderID == 0 && r.now-r.transferTick < transferTimeoutTicks {
			return r.checkReady()
		}
		return nil
	})
}

// startHandoff transfers leadership to the voter with preferredName, or else to the most current one.
func (r *replica) startHandoff(preferredName string) error {
	if r.transferLeadership(preferredName) == nil {
		return nil
	}
	return r.transferLeadership("")
}
