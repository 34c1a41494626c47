package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
)

type fixture struct {
	Arbiter
	t          *testing.T
	replicated *pb.State
}

func newFixture(t *testing.T) *fixture { return &fixture{t: t, replicated: &pb.State{}} }

func (f *fixture) apply(now time.Duration, kind pb.Update_Kind, candidate *pb.Candidate) {
	require.NoError(f.t,
		store.ApplyUpdate(f.replicated, &pb.Update{Kind: kind, Candidate: candidate, Epoch: f.replicated.Epoch}))
	f.Observe(now, &pb.View{State: f.replicated.CloneVT(), LeaseDuration: 2_000_000})
}

func (f *fixture) getUpdates(now time.Duration) []*pb.Update {
	updates, _ := f.Tick(now)
	return updates
}

func TestHolderExpiresOneLeaseAfterItsLastRenewal(t *testing.T) {
	f, holder := newFixture(t), &pb.Candidate{Origin: 1, Priority: 1}
	f.apply(0, pb.Update_KIND_ACQUIRE, holder)
	f.apply(time.Second, pb.Update_KIND_RENEW, holder)
	require.Empty(t, f.getUpdates(2999*time.Millisecond))
	updates := f.getUpdates(3 * time.Second)
	require.Len(t, updates, 1)

	renewed := f.replicated.CloneVT()
	require.NoError(t, store.ApplyUpdate(renewed, &pb.Update{Kind: pb.Update_KIND_RENEW, Candidate: holder}))
	require.ErrorIs(t, store.ApplyUpdate(renewed, updates[0]), txn.ErrFenced,
		"an arbiter that missed a renewal must change nothing")
	require.NoError(t, store.ApplyUpdate(f.replicated, updates[0]))
	require.Nil(t, f.replicated.Holder)
}

func TestStandbyThatDoesNotAcquireIsReplaced(t *testing.T) {
	f, holder, standby := newFixture(t), &pb.Candidate{Origin: 1, Priority: 1}, &pb.Candidate{Origin: 2, Priority: 1}
	f.apply(0, pb.Update_KIND_ACQUIRE, holder)
	f.apply(0, pb.Update_KIND_CLAIM_STANDBY, standby)
	f.apply(500*time.Millisecond, pb.Update_KIND_VACATE, holder)
	require.Empty(t, f.getUpdates(699*time.Millisecond))
	require.Equal(t, standby.Origin, f.getUpdates(700 * time.Millisecond)[0].Candidate.Origin)
}

func TestOffersGoToOneCandidateAtATimeByPriority(t *testing.T) {
	f := newFixture(t)
	for origin, priority := range []uint32{9, 0, 1, 5, 1} {
		f.AddCandidate(&pb.Candidate{Origin: uint64(origin + 1), Priority: priority})
	}
	f.apply(0, pb.Update_KIND_ACQUIRE, &pb.Candidate{Origin: 1, Priority: 9})
	var actual []uint64
	for now := time.Duration(0); now < timing.StallTimeout; now += timing.TickInterval {
		if _, offer := f.Tick(now); offer != nil {
			require.Equal(t, time.Duration(len(actual))*timing.MinResponseTimeout, now)
			actual = append(actual, offer.Origin)
		}
	}
	require.Equal(t, []uint64{4, 5, 3}, actual)

	f.apply(timing.StallTimeout, pb.Update_KIND_CLAIM_STANDBY, &pb.Candidate{Origin: 4, Priority: 5})
	_, offer := f.Tick(2 * timing.StallTimeout)
	require.Nil(t, offer)
}

func TestStandbyIsVacatedWhenItsProcessLosesTheCommitLog(t *testing.T) {
	standby := &pb.Slot{Candidate: &pb.Candidate{Origin: 2, Address: "first"}, Renewal: 2}
	state := &pb.State{Holder: &pb.Slot{Candidate: &pb.Candidate{Origin: 1}, Renewal: 1}, Standby: standby}
	var arbiter Arbiter
	observeLeader := func(address string) []*pb.Update {
		arbiter.Observe(0, &pb.View{State: state, LeaseDuration: 2e6, LeaderAddresses: []string{address}})
		updates, _ := arbiter.Tick(0)
		return updates
	}
	require.Empty(t, observeLeader("first"))
	require.Empty(t, observeLeader(""))
	require.Equal(t, []*pb.Update{NewVacateUpdate(standby)}, observeLeader("second"))
}

func TestNewLeaderLeavesTheTakeoverToAReadyStandby(t *testing.T) {
	for _, hasAcquired := range []bool{false, true} {
		state := &pb.State{
			Holder:  &pb.Slot{Candidate: &pb.Candidate{Origin: 1, Address: "first"}, Renewal: 1},
			Standby: &pb.Slot{Candidate: &pb.Candidate{Origin: 2, Priority: 1}, Renewal: 2, Ready: true},
		}
		var arbiter Arbiter
		getOffer := func(now time.Duration, leader string) *pb.Candidate {
			arbiter.Observe(now, &pb.View{State: state.CloneVT(), LeaseDuration: 2e6, LeaderAddresses: []string{leader}})
			_, offer := arbiter.Tick(now)
			return offer
		}
		require.Nil(t, getOffer(0, "first"))
		newLeader := &pb.Candidate{Origin: 3, Priority: 1, Placement: pb.Candidate_PLACEMENT_LOG_LEADER}
		arbiter.AddCandidate(newLeader)
		require.Nil(t, getOffer(0, "third"))
		if hasAcquired {
			require.NoError(t, store.ApplyUpdate(state,
				&pb.Update{Kind: pb.Update_KIND_ACQUIRE, Candidate: state.Standby.Candidate}))
			require.Equal(t, newLeader, getOffer(1, "third"))
		} else {
			require.Nil(t, getOffer(takeoverTimeout-1, "third"))
			require.Equal(t, newLeader, getOffer(takeoverTimeout, "third"))
		}
	}
}

func TestVacantStandbySlotIsFirstLeftToTheStoresOfTheLog(t *testing.T) {
	for name, test := range map[string]struct {
		holderPlacement pb.Candidate_Placement
		candidate       *pb.Candidate
		expectedDelay   time.Duration
	}{
		"node":                {pb.Candidate_PLACEMENT_LOG_LEADER, &pb.Candidate{Priority: 1}, logReplicaTimeout},
		"store without a log": {pb.Candidate_PLACEMENT_LOG_REPLICA, &pb.Candidate{Priority: 1, Placement: pb.Candidate_PLACEMENT_STORE}, logReplicaTimeout},
		"log replica":         {pb.Candidate_PLACEMENT_LOG_LEADER, &pb.Candidate{Priority: 1, Placement: pb.Candidate_PLACEMENT_LOG_REPLICA}, 0},
		"higher priority":     {pb.Candidate_PLACEMENT_LOG_LEADER, &pb.Candidate{Priority: 2}, 0},
		"holder is a node":    {pb.Candidate_PLACEMENT_UNSPECIFIED, &pb.Candidate{Priority: 1}, 0},
	} {
		f, successor := newFixture(t), &pb.Candidate{Origin: 1, Priority: 1, Placement: test.holderPlacement}
		test.candidate.Origin = 2
		f.AddCandidate(test.candidate)
		f.apply(time.Second, pb.Update_KIND_CLAIM_STANDBY, successor)
		f.apply(time.Second, pb.Update_KIND_ACQUIRE, successor)
		var delay time.Duration
		for ; delay < time.Second; delay += timing.TickInterval {
			if _, offer := f.Tick(time.Second + delay); offer != nil {
				break
			}
		}
		require.Equal(t, test.expectedDelay, delay, name)
	}
}

func TestRestartedStoreVacatesTheSlotOfItsPreviousProcess(t *testing.T) {
	for _, kind := range []pb.Update_Kind{pb.Update_KIND_ACQUIRE, pb.Update_KIND_CLAIM_STANDBY} {
		f := newFixture(t)
		owner := &pb.Candidate{Origin: 1, Priority: 1, Address: "a", Placement: pb.Candidate_PLACEMENT_LOG_REPLICA}
		f.apply(0, kind, owner)
		f.AddCandidate(owner)
		f.AddCandidate(&pb.Candidate{Origin: 2, Priority: 1})
		require.Empty(t, f.getUpdates(0))
		f.AddCandidate(&pb.Candidate{Origin: 3, Priority: 1, Address: "a"})
		updates := f.getUpdates(0)
		require.Len(t, updates, 1)
		require.Equal(t, owner.Origin, updates[0].Candidate.Origin)
	}
}
