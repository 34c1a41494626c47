package sequencer_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/sequencer"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

var (
	counterKey = []byte("counter")
	increment  = txn.Transaction{Mutations: []txn.Mutation{{Kind: txn.MutationAdd, Key: counterKey, Delta: 1}}}
)

func newRead(key []byte, readVersion uint64) txn.Transaction {
	return txn.Transaction{HasReadVersion: true, ReadVersion: readVersion, ReadKeys: [][]byte{key}}
}

func (n *node) waitForVerdicts(timeout time.Duration, count int) {
	n.t.Helper()
	n.waitUntil(timeout, func() bool { return len(n.verdicts) == count })
}

func (c *cluster) requireCounter(expected int) {
	c.t.Helper()
	var actual []byte
	c.change(func() { _, actual = c.store.GetRow(counterKey) })
	require.Equal(c.t, fmt.Sprint(expected), string(actual))
}

func TestBacklogOnSlowStoreKeepsTheEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const backlog = 20_000
		c := startCluster(t, 1)
		holder := c.startNode(1)
		c.startNode(1)
		c.change(func() { c.commitLatency, holder.isPaused = 600*time.Millisecond, true })
		for range backlog {
			c.enqueue(0, increment)
		}
		start := time.Now()
		c.change(func() { holder.isPaused = false })
		holder.waitForVerdicts(time.Minute, backlog)
		require.Greater(t, time.Since(start), 2*leaseDuration)
		require.EqualValues(t, 1, c.getState().Epoch)
		c.requireCounter(backlog)
	})
}

func TestSequencerPausedPastItsLeaseLandsAndReportsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 1)
		paused, successor := c.startNode(1), c.startNode(1)
		c.change(func() { paused.areCommitsHeld = true })
		for range 2 {
			c.enqueue(0, increment)
			synctest.Wait()
		}
		c.change(func() { paused.isPaused, paused.areCommitsHeld = true, false })
		successor.waitForVerdicts(leaseDuration+100*time.Millisecond, 2)

		c.change(func() { paused.isPaused = false })
		c.waitUntil(time.Second, func() bool { return c.fencedCount == 2 && paused.isReadyStandby() })
		paused.waitForVerdicts(time.Second, 0)
		require.EqualValues(t, 2, c.getState().Epoch)
		c.requireCounter(2)
	})
}

func TestHolderWhoseBatchesDoNotCommitStopsRenewing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 1)
		stuck, successor := c.startNode(1), c.startNode(1)
		c.change(func() { stuck.areCommitsHeld = true })
		c.enqueue(0, increment)
		successor.waitForVerdicts(2*leaseDuration+100*time.Millisecond, 1)
		c.requireCounter(1)
	})
}

// startDeferringCluster returns a cluster whose version has the verdict that asks for a resend.
func startDeferringCluster(t *testing.T) *cluster {
	c := startCluster(t, 1)
	c.change(func() { c.store.State.ClusterVersion = wire.MaxVersion })
	return c
}

func TestBatchWhosePrefetchOutlastsTheLeaseIsDecided(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const entryCount = 100
		c := startDeferringCluster(t)
		holder := c.startNode(1)
		c.startNode(1)
		c.change(func() { c.readLatencyPerKey, holder.isPaused = leaseDuration/20, true })
		for index := range entryCount {
			c.enqueue(0, txn.Transaction{
				Mutations: []txn.Mutation{{Kind: txn.MutationAdd, Key: fmt.Append(nil, index), Delta: 1}},
			})
		}
		c.change(func() { holder.isPaused = false })
		holder.waitForVerdicts(leaseDuration, entryCount)
		require.EqualValues(t, 1, c.getState().Epoch)
	})
}

func newLargestConditions() (t txn.Transaction) {
	for index := range txn.MaxOperations {
		t.Conditions = append(t.Conditions, txn.Condition{Kind: txn.ConditionAbsent, Key: fmt.Append(nil, index)})
	}
	return t
}

func TestEntryWhoseReadsTimeOutIsAbortedAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startDeferringCluster(t)
		holder := c.startNode(1)
		c.startNode(1)
		c.change(func() { c.readLatencyPerKey, holder.isPaused = 10*time.Millisecond, true })
		c.enqueue(0, newLargestConditions())
		c.enqueue(0, increment)
		c.change(func() { holder.isPaused = false })
		holder.waitForVerdicts(leaseDuration, 2)
		require.Equal(t, txn.StatusAborted, holder.verdicts[0].Status())
		c.requireCounter(1)

		time.Sleep(2 * leaseDuration)
		require.EqualValues(t, 1, c.getState().Epoch)
		c.change(func() { require.Less(t, c.readKeyCount, txn.MaxOperations/2, "reads started after the timeout") })
	})
}

// submit enqueues t, and again for each request to resend, as a node does. It returns the last status.
func (c *cluster) submit(t txn.Transaction) txn.Status {
	t.ID = txn.NewID(c.Now())
	status := txn.StatusDeferred
	for attemptCount := 0; status == txn.StatusDeferred && attemptCount < 20; attemptCount++ {
		c.change(func() {
			for _, n := range c.nodes {
				n.verdicts = nil
			}
			c.store.Enqueue(0, txn.EncodeEntry(&t, 1), c.Now())
		})
		c.waitUntil(2*leaseDuration, func() bool {
			for _, n := range c.nodes {
				if last := len(n.verdicts) - 1; last >= 0 {
					status = n.verdicts[last].Status()
					return true
				}
			}
			return false
		})
	}
	return status
}

func TestStallOfReadsOnlyDelaysAnOrdinaryEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startDeferringCluster(t)
		holder := c.startNode(1)
		c.change(func() { holder.areReadsHeld = true })
		time.AfterFunc(txn.MaxQueueWait-100*time.Millisecond, func() { c.change(func() { holder.areReadsHeld = false }) })
		require.Equal(t, txn.StatusCommitted, c.submit(increment))
		c.requireCounter(1)
	})
}

// The ID is older than the holder, so only the store can tell whether it has an outcome.
func TestUnreadableOutcomeDelaysOnlyItsOwnEntry(t *testing.T) {
	for _, latency := range []time.Duration{0, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			c := startDeferringCluster(t)
			blocked, readable := increment, increment
			blocked.ID, readable.ID = txn.NewID(c.Now()), txn.NewID(c.Now())
			time.Sleep(time.Second)
			first := c.startNode(1)
			require.Equal(t, txn.StatusCommitted, c.submit(increment))
			first.member.Shutdown(t.Context())
			holder := c.startNode(1)
			c.startNode(1)
			resend := func(transactions ...txn.Transaction) {
				c.change(func() {
					holder.verdicts = nil
					for _, transaction := range transactions {
						c.store.Enqueue(0, txn.EncodeEntry(&transaction, 1), c.Now())
					}
				})
			}
			requireVerdict := func(timeout time.Duration, id txn.ID, expected txn.Status) {
				t.Helper()
				holder.waitForVerdicts(timeout, 1)
				require.Equal(t, id, holder.verdicts[0].ID())
				require.Equal(t, expected, holder.verdicts[0].Status())
			}
			c.change(func() { c.unreadableID, c.unreadableLatency = blocked.ID, latency })
			resend(blocked, readable)
			// A read that does not return costs one timeout in the batch, and one in the probe.
			requireVerdict(min(latency, leaseDuration)+50*time.Millisecond, readable.ID, txn.StatusDeferred)
			resend(blocked, readable)
			requireVerdict(50*time.Millisecond, readable.ID, txn.StatusCommitted)
			for range 10 {
				time.Sleep(time.Second)
				other := increment
				other.ID = txn.NewID(c.Now())
				resend(blocked, other)
				requireVerdict(50*time.Millisecond, other.ID, txn.StatusCommitted)
			}
			resend()
			c.change(func() { c.unreadableID = txn.ID{} })
			requireVerdict(leaseDuration, blocked.ID, txn.StatusDeferred)
			resend(blocked)
			requireVerdict(50*time.Millisecond, blocked.ID, txn.StatusCommitted)
			c.requireCounter(13)
			require.EqualValues(t, 2, c.getState().Epoch)
		})
	}
}

func TestHolderWhoseProbesAllTimeOutHandsOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startDeferringCluster(t)
		holder, successor := c.startNode(1), c.startNode(1)
		resent := increment
		resent.ID = txn.NewID(c.Now())
		enqueue := func() { c.store.Enqueue(0, txn.EncodeEntry(&resent, 1), c.Now()) }
		c.change(enqueue)
		holder.waitForVerdicts(time.Second, 1)
		c.change(func() { holder.areReadsHeld = true })
		c.change(enqueue)
		c.waitUntil(3*leaseDuration, successor.isHolder)
		require.Equal(t, txn.StatusDeferred, holder.verdicts[1].Status())
	})
}

// With a standby, the lease is handed over between the attempts.
func TestOrdinaryEntryWhoseReadsNeverFinishIsAbortedAfterTheQueueWait(t *testing.T) {
	for _, nodeCount := range []int{1, 2} {
		synctest.Test(t, func(t *testing.T) {
			c := startDeferringCluster(t)
			for range nodeCount {
				c.startNode(1)
			}
			c.change(func() { c.readLatencyPerKey = time.Minute })
			start := time.Now()
			require.Equal(t, txn.StatusAborted, c.submit(increment))
			require.Greater(t, time.Since(start), txn.MaxQueueWait)
			require.LessOrEqual(t, time.Since(start), txn.MaxQueueWait+leaseDuration*3/4)
			require.EqualValues(t, nodeCount, c.getState().Epoch)
		})
	}
}

// This is the queue that a holder leaves behind if an entry stops it.
func TestSuccessorReadsNothingForOverdueEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 1)
		c.enqueue(0, newLargestConditions())
		time.Sleep(txn.MaxQueueWait + time.Millisecond)
		c.enqueue(0, increment)
		c.startNode(1).waitForVerdicts(time.Second, 2)
		c.requireCounter(1)
		c.change(func() { require.Equal(t, 1, c.readKeyCount) })
	})
}

func TestHolderWhoseReadsAllTimeOutHandsOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 1)
		holder, successor := c.startNode(1), c.startNode(1)
		c.change(func() { holder.areReadsHeld = true })
		for range 4 {
			c.enqueue(0, increment)
			time.Sleep(leaseDuration / 2)
		}
		// The successor first asks for the entries that its predecessor has deferred.
		isOutcome := func(record txn.Record) bool { return record.Status() != txn.StatusDeferred }
		c.waitUntil(leaseDuration, func() bool {
			return successor.isHolder() && slices.ContainsFunc(successor.verdicts, isOutcome)
		})
		require.Equal(t, txn.StatusCommitted,
			successor.verdicts[slices.IndexFunc(successor.verdicts, isOutcome)].Status())
	})
}

func TestHandoffKeepsTheConflictWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 1)
		first, second := c.startNode(1), c.startNode(1)
		c.enqueue(0, increment)
		synctest.Wait()
		start := time.Now()
		first.member.Shutdown(t.Context())
		first.waitUntil(time.Millisecond, func() bool { return len(first.verdicts) == 1 && !first.isSequencing })

		c.enqueue(0, newRead([]byte("other"), 0))
		c.enqueue(0, newRead(counterKey, 0))
		second.waitForVerdicts(time.Second, 2)
		require.Less(t, time.Since(start), 20*time.Millisecond)
		require.Equal(t, txn.StatusCommitted, second.verdicts[0].Status())
		outcome, err := second.verdicts[1].Decode()
		require.NoError(t, err)
		require.Equal(t, &txn.Conflict{
			Reason: txn.ConflictKey, Key: counterKey, Version: 1, WinnerID: first.verdicts[0].ID(),
		}, outcome.Conflict)

		time.Sleep(time.Second)
		require.Nil(t, c.getState().Standby, "a member that has shut down must refuse offers")
	})
}

func TestColdSuccessorRebuildsTheConflictWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 2)
		first := c.startNode(1)
		for partition := range 2 {
			c.enqueue(partition, increment)
			first.waitForVerdicts(time.Second, partition+1)
		}
		first.member.Shutdown(t.Context())
		c.enqueue(0, newRead([]byte("other"), 0))
		c.enqueue(0, newRead(counterKey, 1))

		second := c.startNode(1)
		second.waitForVerdicts(time.Second, 2)
		require.Equal(t, txn.StatusCommitted, second.verdicts[0].Status())
		outcome, err := second.verdicts[1].Decode()
		require.NoError(t, err)
		require.Equal(t, &txn.Conflict{
			Reason: txn.ConflictKey, Key: counterKey, Version: 2, WinnerID: first.verdicts[1].ID(),
		}, outcome.Conflict)
	})
}

func TestHigherPriorityTakesOverOnceReady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 1)
		low, high := c.startNode(1), c.startNode(2)
		c.waitUntil(2*time.Second, func() bool { return high.isHolder() && low.isReadyStandby() })
		time.Sleep(3 * leaseDuration)
		require.EqualValues(t, 2, c.getState().Epoch)
	})
}

// A standby in a backoff would keep the next slow holder from handing over.
func TestNodeThatWasSlowIsTheLastChoiceOfStandby(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 1)
		slow, standby, spare := c.startNode(1), c.startNode(1), c.addNode(1)
		c.change(func() {
			// The latest registration gets the first offer.
			c.arbiter.RemoveCandidate(slow.candidate)
			c.arbiter.AddCandidate(slow.candidate)
			standby.renewalLatency, slow.renewalLatency = time.Millisecond, 50*time.Millisecond
		})
		c.waitUntil(5*time.Second, func() bool { return standby.isHolder() && spare.isReadyStandby() })
		c.change(func() { c.arbiter.RemoveCandidate(spare.candidate) })
		spare.member.Shutdown(t.Context())
		c.waitUntil(2*time.Second, slow.isReadyStandby)
	})
}

func TestPreferredNodeWhoseBatchesAreLostDoesNotWinTheLeaseBack(t *testing.T) {
	for _, otherCount := range []int{1, 2} {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t, 1)
			preferred := c.startNode(5)
			for range otherCount {
				c.addNode(1)
			}
			c.change(func() { preferred.areCommitsHeld = true })
			time.Sleep(30 * time.Second)
			require.EqualValues(t, 2, c.getState().Epoch)
			c.change(func() {
				require.Equal(t, otherCount == 1, preferred.isReadyStandby(), "it is the last choice of standby")
				preferred.areCommitsHeld = false
			})
			c.waitUntil(10*time.Second, preferred.isHolder)
		})
	}
}

func TestShutdownEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 1)
		n := c.startNode(1)
		c.change(func() { n.isPaused = true })
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Millisecond)
		defer cancel()
		start := time.Now()
		n.member.Shutdown(ctx)
		require.Equal(t, 30*time.Millisecond, time.Since(start))
	})
}

func TestIdleSequencerMovesTheHorizonAndAddsNoWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 1)
		n := c.startNode(1)
		time.Sleep(10*time.Second + 500*time.Millisecond)
		state := c.getState()
		require.EqualValues(t, 10, state.Sequence)
		require.InDelta(t, c.Now()-(72*time.Hour).Microseconds(), state.Horizon, 1e6)

		start := time.Now()
		c.enqueue(0, increment)
		n.waitForVerdicts(time.Second, 1)
		require.Equal(t, c.commitLatency, time.Since(start))
	})
}

func TestBacklogInOnePartitionDoesNotDelayAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const backlog = 40_000
		c := startCluster(t, 2)
		n := c.startNode(1)
		for range backlog {
			c.enqueue(0, increment)
		}
		synctest.Wait()
		c.enqueue(1, increment)
		c.waitUntil(time.Second, func() bool { return len(c.store.State.Cursors) == 2 })
		require.Less(t, c.getState().Cursors[0], uint64(backlog/2))
		n.waitForVerdicts(time.Second, backlog+1)
	})
}

// No batch is full, because the drain is the slowest stage.
func TestBacklogBeforeTheDrainCountsAsQueueDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const backlog = 20_000
		c := startCluster(t, 1)
		n := c.startNode(1)
		c.change(func() { c.chunkLatency, c.chunkEntries, n.isPaused = 10*time.Millisecond, 1000, true })
		for range backlog {
			c.enqueue(0, increment)
		}
		c.change(func() { n.isPaused = false })
		time.Sleep(155 * time.Millisecond)
		require.Greater(t, n.member.GetQueueDelay(), 100*time.Millisecond)

		n.waitForVerdicts(time.Second, backlog)
		c.enqueue(0, increment)
		n.waitForVerdicts(time.Second, backlog+1)
		require.Zero(t, n.member.GetQueueDelay())
	})
}

func TestMemberWithoutOfferOpensNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member := sequencer.New(sequencer.Config{OpenLog: func() sequencer.Log {
			t.Error("OpenLog was called")
			return nil
		}})
		member.ObserveView(&pb.View{State: &pb.State{}})
		require.Zero(t, member.GetQueueDelay())
		member.Shutdown(t.Context())
		member.AcceptOffer()
	})
}

// The backlog is several times the buffer of a drain, and some entries exceed a whole batch.
func TestStandbyKeepsUpWithEntriesThatFillItsBuffer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const entryCount = 60
		c := startCluster(t, 1)
		first, second := c.startNode(1), c.startNode(1)
		c.change(func() { c.commitLatency = 10 * time.Millisecond })
		for index := range entryCount {
			large := newRead(nil, 0)
			large.ReadKeys = slices.Repeat([][]byte{make([]byte, txn.MaxKeyBytes)}, []int{200, 1900, 4000}[index%3])
			c.enqueue(0, large)
		}
		first.waitForVerdicts(time.Minute, entryCount)
		first.member.Shutdown(t.Context())
		c.enqueue(0, newRead(counterKey, 0))
		second.waitForVerdicts(100*time.Millisecond, 1)
		require.Equal(t, txn.StatusCommitted, second.verdicts[0].Status())
	})
}

// Cluster time steps back when all stores restart with wall clocks that are behind.
func TestBackwardStepOfClusterTimeAbortsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 1)
		n := c.startNode(1)
		for count := 1; count <= 2; count++ {
			c.enqueue(0, increment)
			n.waitForVerdicts(time.Second, count)
			c.clockOffset.Add(-time.Minute.Microseconds())
		}
		c.requireCounter(2)
	})
}
