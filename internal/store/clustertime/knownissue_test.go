package clustertime

import (
	"fmt"
	"testing"
	"time"

	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/internal/pb"
)

// A sequencer of the third release writes no CommitClock.Epoch. The store gets its last batch with the next epoch.
func TestKnownIssueFailoverFromThirdReleaseLosesMeasuredTime(t *testing.T) {
	const failoverDuration = time.Second
	c := newTestCluster(t, 0)
	clock := &c.clocks[0]
	clock.ObservePosition(GetPosition(&pb.State{Epoch: 17, Sequence: 10, CommitClock: &pb.CommitClock{}}))
	c.runFor(failoverDuration)
	clock.ObservePosition(GetPosition(&pb.State{Epoch: 18, Sequence: 11, CommitClock: &pb.CommitClock{}}))
	var symptom error
	if steady := clock.Read().Steady; steady < failoverDuration {
		symptom = fmt.Errorf("clock has measured %s of the failover, expected %s", steady, failoverDuration)
	}
	knownissue.ExpectFailure(t, "mixed-failover-expiry-lag", symptom)
}
