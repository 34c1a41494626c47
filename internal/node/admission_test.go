package node

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/lane"
	"github.com/seqkv/seqkv/internal/store/client"
	"github.com/seqkv/seqkv/internal/txn"
)

// busyClusterRate is so high that the other nodes can have caused any latency.
const busyClusterRate = 1_000_000

// testCluster is one node's controller with a server for each stage.
type testCluster struct {
	*admissionController
	serve [stageCount]func()
	// requestCount counts the requests that reached a server.
	requestCount atomic.Int64
}

// newTestCluster has servers that take 1 ms, in a cluster that decides clusterRate entries per second.
func newTestCluster(clusterRate float64) *testCluster {
	start, serve := time.Now(), func() { time.Sleep(time.Millisecond) }
	getConsumedCount := func() uint64 { return uint64(time.Since(start).Seconds() * clusterRate) }
	controller := newAdmissionController(0, getConsumedCount)
	return &testCluster{admissionController: controller, serve: [...]func(){serve, serve}}
}

// limitRate makes the server of limited finish rate requests per second. Sending on the result stalls it.
func (c *testCluster) limitRate(limited stage, rate int) chan struct{} {
	server := make(chan struct{}, 1)
	c.serve[limited] = func() {
		server <- struct{}{}
		time.Sleep(time.Second / time.Duration(rate))
		<-server
	}
	return server
}

// runTransaction makes three dependent reads and a commit.
func (c *testCluster) runTransaction(ctx context.Context) error {
	for index, current := range []stage{stageRead, stageRead, stageRead, stageCommit} {
		admitted, err := c.admit(ctx, 100, index > 0)
		if err != nil {
			return err
		}
		c.requestCount.Add(1)
		c.serve[current]()
		c.releaseAnswered(admitted, current, time.Since(admitted.start))
	}
	return nil
}

type loadResult struct {
	commitCount, refusalCount atomic.Int64
	// lastLatency is that of the last arrival.
	lastLatency time.Duration
	callers     sync.WaitGroup
}

// offerLoad returns after the last arrival. Each caller retries refusals at once, for 2 s.
func (c *testCluster) offerLoad(ctx context.Context, rate int, duration time.Duration) *loadResult {
	result := &loadResult{}
	for remaining := int(float64(rate) * duration.Seconds()); remaining > 0; remaining-- {
		time.Sleep(time.Second / time.Duration(rate))
		isLast := remaining == 1
		result.callers.Go(func() {
			arrival := time.Now()
			for time.Since(arrival) < 2*time.Second {
				if c.runTransaction(ctx) == nil {
					result.commitCount.Add(1)
					break
				}
				result.refusalCount.Add(1)
			}
			if isLast {
				result.lastLatency = time.Since(arrival)
			}
		})
	}
	return result
}

func TestAdmissionRefusesOnlyTheExcessAndRecovers(t *testing.T) {
	for name, test := range map[string]struct {
		scarce stage
		rate   int
	}{"reads": {stageRead, 3000}, "commits": {stageCommit, 1000}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := newTestCluster(busyClusterRate)
				cluster.limitRate(test.scarce, test.rate)
				before := cluster.offerLoad(t.Context(), 900, 2*time.Second)
				overload := cluster.offerLoad(t.Context(), 2000, 30*time.Second)
				require.InDelta(t, 30_000, overload.commitCount.Load(), 300)
				after := cluster.offerLoad(t.Context(), 600, 2*time.Second)
				overload.callers.Wait()
				after.callers.Wait()

				require.Zero(t, before.refusalCount.Load()+after.refusalCount.Load())
				require.Less(t, overload.lastLatency, 500*time.Millisecond)
				require.Less(t, after.lastLatency, 10*time.Millisecond)
				require.EqualValues(t, 60_000, overload.commitCount.Load()+overload.refusalCount.Load(),
					"one refusal each")
				commitCount := before.commitCount.Load() + overload.commitCount.Load() + after.commitCount.Load()
				require.Equal(t, 4*commitCount, cluster.requestCount.Load(), "a refused transaction costs no request")
			})
		})
	}
}

func TestAdmissionAbsorbsStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newTestCluster(busyClusterRate)
		server := cluster.limitRate(stageCommit, 1000)
		time.AfterFunc(time.Second, func() {
			server <- struct{}{}
			time.Sleep(time.Second)
			<-server
		})
		result := cluster.offerLoad(t.Context(), 500, 5*time.Second)
		result.callers.Wait()
		require.Zero(t, result.refusalCount.Load())
	})
}

func TestAdmissionAcceptsOnlyLatencyThatLoadDoesNotCause(t *testing.T) {
	for name, test := range map[string]struct {
		clusterRate       float64
		isRefusalExpected bool
	}{"slow disk": {1000, false}, "overloaded cluster": {busyClusterRate, true}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := newTestCluster(test.clusterRate)
				require.NoError(t, cluster.runTransaction(t.Context()))
				cluster.serve[stageCommit] = func() { time.Sleep(700 * time.Millisecond) }
				first := cluster.offerLoad(t.Context(), 1000, 5*time.Second)
				second := cluster.offerLoad(t.Context(), 1000, 5*time.Second)
				first.callers.Wait()
				second.callers.Wait()
				require.Equal(t, test.isRefusalExpected, second.refusalCount.Load() > 0)
			})
		})
	}
}

func TestClosedLoopOnSlowClusterIsNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, start := newTestCluster(busyClusterRate), time.Now()
		cluster.limitRate(stageCommit, 1000)
		var callers sync.WaitGroup
		var refusalCount atomic.Int64
		for range 200 {
			callers.Go(func() {
				for time.Since(start) < 10*time.Second {
					if cluster.runTransaction(t.Context()) != nil {
						refusalCount.Add(1)
					}
				}
			})
		}
		callers.Wait()
		require.Zero(t, refusalCount.Load())
	})
}

func TestLargeRequestsDoNotDelaySmallOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newTestCluster(0)
		for range largeWindowBytes / txn.MaxTransactionBytes {
			_, err := cluster.admit(t.Context(), txn.MaxTransactionBytes, true)
			require.NoError(t, err)
		}
		require.NoError(t, cluster.runTransaction(t.Context()))

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := cluster.admit(ctx, lane.MaxSmallBytes+1, true)
		require.ErrorIs(t, err, txn.ErrOverloaded)
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

func TestSlowBulkRequestsDoNotDelaySmallOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newTestCluster(busyClusterRate)
		require.NoError(t, cluster.runTransaction(t.Context()))
		for _, latency := range []time.Duration{time.Millisecond, maxCommitTimeout} {
			admitted, err := cluster.admit(t.Context(), lane.MaxSmallBytes, false)
			require.NoError(t, err)
			cluster.releaseAnswered(admitted, stageCommit, latency)
		}
		for range minWindowBytes/lane.MaxSmallBytes + 1 {
			_, err := cluster.admit(t.Context(), lane.MaxSmallBytes, true)
			require.NoError(t, err)
		}
		require.NoError(t, cluster.runTransaction(t.Context()))

		_, err := cluster.admit(t.Context(), lane.MaxSmallBytes, false)
		require.ErrorIs(t, err, txn.ErrOverloaded)
	})
}

// A cluster this slow cannot be told from one with a slow disk.
func TestOverloadOfSlowClusterCausesNoTimeouts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity = 200
		cluster := newTestCluster(capacity)
		require.NoError(t, cluster.runTransaction(t.Context()))
		cluster.limitRate(stageCommit, capacity)
		commit := cluster.serve[stageCommit]
		var timeoutCount atomic.Int64
		cluster.serve[stageCommit] = func() {
			start := time.Now()
			commit()
			if time.Since(start) > client.CallTimeout {
				timeoutCount.Add(1)
			}
		}
		cluster.offerLoad(t.Context(), 5*capacity, 30*time.Second).callers.Wait()
		require.Zero(t, timeoutCount.Load())
	})
}

func TestTimeoutsNarrowTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newTestCluster(busyClusterRate)
		admitted, err := cluster.admit(t.Context(), 0, false)
		require.NoError(t, err)
		time.Sleep(client.CallTimeout)
		cluster.releaseFailed(admitted, txn.ErrDeadlineExceeded)
		require.Equal(t, minWindowBytes, cluster.small.limitBytes)
	})
}

// Large messages of other nodes, for example, cause such a latency. Some answers are fast, so the base stays.
func TestModerateLatencyOfLightlyLoadedClusterRefusesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newTestCluster(2000)
		var commitCount atomic.Int64
		cluster.serve[stageCommit] = func() {
			if commitCount.Add(1)%100 != 1 {
				time.Sleep(2 * minTargetLatency)
			}
			time.Sleep(time.Millisecond)
		}
		result := cluster.offerLoad(t.Context(), 500, 10*time.Second)
		result.callers.Wait()
		require.Zero(t, result.refusalCount.Load())
		require.Less(t, result.lastLatency, 3*minTargetLatency)
	})
}

// A node without CPU gets no views, so the cluster seems idle while every answer is slow.
func TestStaleViewsDoNotRaiseTheTargetForGood(t *testing.T) {
	var consumedCount uint64
	tracker, now := latencyTracker{getConsumedCount: func() uint64 { return consumedCount }}, time.Now()
	require.False(t, tracker.observe(stageCommit, time.Millisecond, now))
	for range 10 {
		now = now.Add(time.Second)
		tracker.observe(stageCommit, time.Second, now)
	}
	consumedCount += busyClusterRate
	require.True(t, tracker.observe(stageCommit, time.Second, now.Add(rateInterval)))
}
