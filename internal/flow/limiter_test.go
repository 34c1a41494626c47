package flow

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/lane"
	"github.com/seqkv/seqkv/internal/txn"
)

// callTimeout is that of a node.
const callTimeout = 4900 * time.Millisecond

// testCluster is one node's Limiter with a server for each stage.
type testCluster struct {
	*Limiter
	serve [stageCount]func()
	// requestCount counts the requests that reached a server.
	requestCount atomic.Int64
	// meter measures the server of limitRate, which is resource. isSilent hides it, as a store of protocol version 4 does.
	meter    QueueMeter
	resource Resource
	isSilent bool
}

// newTestCluster has servers that take 1 ms.
func newTestCluster() *testCluster {
	serve := func() { time.Sleep(time.Millisecond) }
	c := &testCluster{serve: [...]func(){serve, serve}}
	c.Limiter = NewLimiter(txn.RefusalDelay, func(time.Duration) (delays Delays) {
		if !c.isSilent {
			delays[c.resource] = c.meter.GetDelay()
		}
		return delays
	})
	return c
}

// limitRate makes the server of limited finish rate requests per second. Sending on the result stalls it.
func (c *testCluster) limitRate(limited Stage, rate int) chan struct{} {
	server := make(chan struct{}, 1)
	c.resource = [...]Resource{StageRead: Tables, StageCommit: Sequencer}[limited]
	var waiterCount atomic.Int64
	c.serve[limited] = func() {
		arrival := time.Now()
		waiterCount.Add(1)
		server <- struct{}{}
		c.meter.ObserveDeparture(time.Now(), time.Since(arrival), waiterCount.Add(-1) > 0)
		time.Sleep(time.Second / time.Duration(rate))
		<-server
	}
	return server
}

// runTransaction makes three dependent reads and a commit.
func (c *testCluster) runTransaction(ctx context.Context) error {
	for index, current := range []Stage{StageRead, StageRead, StageRead, StageCommit} {
		admitted, err := c.Admit(ctx, 100, index > 0)
		if err != nil {
			return err
		}
		c.requestCount.Add(1)
		c.serve[current]()
		c.ReleaseAnswered(admitted, current, time.Since(admitted.Start))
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
			for time.Since(arrival) < 2*time.Second && ctx.Err() == nil {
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
		scarce Stage
		rate   int
	}{"reads": {StageRead, 3000}, "commits": {StageCommit, 1000}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := newTestCluster()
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
		cluster := newTestCluster()
		server := cluster.limitRate(StageCommit, 1000)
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
		queueDelay        time.Duration
		isRefusalExpected bool
	}{"slow disk": {0, false}, "overloaded cluster": {600 * time.Millisecond, true}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := newTestCluster()
				cluster.getReport = func(time.Duration) Delays { return Delays{Sequencer: test.queueDelay} }
				require.NoError(t, cluster.runTransaction(t.Context()))
				cluster.serve[StageCommit] = func() { time.Sleep(700 * time.Millisecond) }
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
		cluster, start := newTestCluster(), time.Now()
		cluster.limitRate(StageCommit, 1000)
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
		cluster := newTestCluster()
		for range largeWindowBytes / txn.MaxTransactionBytes {
			_, err := cluster.Admit(t.Context(), txn.MaxTransactionBytes, true)
			require.NoError(t, err)
		}
		require.NoError(t, cluster.runTransaction(t.Context()))

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := cluster.Admit(ctx, lane.MaxSmallBytes+1, true)
		require.ErrorIs(t, err, txn.ErrOverloaded)
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

func TestSlowBulkRequestsDoNotDelaySmallOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newTestCluster()
		require.NoError(t, cluster.runTransaction(t.Context()))
		cluster.getReport = func(time.Duration) Delays { return Delays{BulkLog: time.Second} }
		for _, size := range []int{0, lane.MaxSmallBytes} {
			admitted, err := cluster.Admit(t.Context(), size, false)
			require.NoError(t, err)
			time.Sleep(2 * time.Second)
			cluster.ReleaseAnswered(admitted, StageCommit, 2*time.Second)
		}
		require.Equal(t, maxWindowBytes, cluster.windows[classSmall].limitBytes)
		for range minWindowBytes/lane.MaxSmallBytes + 1 {
			_, err := cluster.Admit(t.Context(), lane.MaxSmallBytes, true)
			require.NoError(t, err)
		}
		require.NoError(t, cluster.runTransaction(t.Context()))

		_, err := cluster.Admit(t.Context(), lane.MaxSmallBytes, false)
		require.ErrorIs(t, err, txn.ErrOverloaded)
		require.ErrorContains(t, err, "limited by bulk_log")
	})
}

// Without reports, a cluster this slow cannot be told from one with a slow disk.
func TestOverloadOfSlowClusterCausesNoTimeouts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity = 200
		cluster := newTestCluster()
		cluster.isSilent = true
		require.NoError(t, cluster.runTransaction(t.Context()))
		cluster.limitRate(StageCommit, capacity)
		commit := cluster.serve[StageCommit]
		var timeoutCount atomic.Int64
		cluster.serve[StageCommit] = func() {
			start := time.Now()
			commit()
			if time.Since(start) > callTimeout {
				timeoutCount.Add(1)
			}
		}
		cluster.offerLoad(t.Context(), 5*capacity, 30*time.Second).callers.Wait()
		require.Zero(t, timeoutCount.Load())
	})
}

func TestTimeoutsNarrowTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newTestCluster()
		admitted, err := cluster.Admit(t.Context(), 0, false)
		require.NoError(t, err)
		time.Sleep(callTimeout)
		cluster.ReleaseFailed(admitted, StageRead, txn.ErrDeadlineExceeded)
		require.Equal(t, minWindowBytes, cluster.windows[classSmall].limitBytes)
	})
}

func TestQueueOfSequencerDoesNotLimitNodeThatHasStoppedCommitting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newTestCluster()
		sendRequest := func(stage Stage, latency time.Duration) {
			admitted, err := cluster.Admit(t.Context(), 0, false)
			require.NoError(t, err)
			time.Sleep(latency)
			cluster.ReleaseAnswered(admitted, stage, latency)
		}
		sendRequest(StageCommit, 300*time.Millisecond)
		for index := range 1000 {
			if index == 500 {
				cluster.getReport = func(time.Duration) Delays { return Delays{Sequencer: time.Second} }
			}
			sendRequest(StageRead, time.Millisecond)
		}
		require.Equal(t, maxWindowBytes, cluster.windows[classSmall].limitBytes)
	})
}

// The reads of one cold store time out in this way.
func TestTimeoutAmongAnswersKeepsTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newTestCluster()
		admitted, err := cluster.Admit(t.Context(), 0, false)
		require.NoError(t, err)
		cluster.offerLoad(t.Context(), 10, callTimeout).callers.Wait()
		time.Sleep(Interval)
		cluster.ReleaseFailed(admitted, StageRead, txn.ErrDeadlineExceeded)
		require.Equal(t, maxWindowBytes, cluster.windows[classSmall].limitBytes)
	})
}

func TestOnlyStandingWaitForCPUNarrowsTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newTestCluster()
		cluster.serve[StageRead] = func() {
			receiveTime := time.Now()
			time.Sleep(200 * time.Millisecond)
			cluster.Wakeups.ObserveWakeup(receiveTime)
		}
		for range 2 {
			require.Equal(t, maxWindowBytes, cluster.windows[classSmall].limitBytes)
			admitted, err := cluster.Admit(t.Context(), 0, false)
			require.NoError(t, err)
			cluster.serve[StageRead]()
			cluster.ReleaseAnswered(admitted, StageRead, time.Since(admitted.Start))
		}
		require.Equal(t, minWindowBytes, cluster.windows[classSmall].limitBytes)
		require.Equal(t, NodeCPU, cluster.windows[classSmall].bottleneck)
	})
}

func TestWaitForTheKernelNarrowsTheWindow(t *testing.T) {
	const latency = 200 * time.Millisecond
	for lateness, expectedBytes := range map[time.Duration]int{0: maxWindowBytes, latency / 2: minWindowBytes} {
		synctest.Test(t, func(t *testing.T) {
			cluster := newTestCluster()
			for range 3 {
				admitted, err := cluster.Admit(t.Context(), 0, false)
				require.NoError(t, err)
				time.Sleep(latency)
				// The clock of this test makes no timer late.
				cluster.timers.observeExpiry(time.Now().Add(-lateness))
				cluster.timers.observeExpiry(time.Now().Add(-lateness))
				cluster.ReleaseAnswered(admitted, StageRead, latency)
			}
			require.Equal(t, expectedBytes, cluster.windows[classSmall].limitBytes)
		})
	}
}

func TestOnlySlowNodeSamplesItsTimers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter := timerMeter{samples: samples{time.Second, time.Second, time.Second}}
		for _, expected := range []time.Duration{time.Second, time.Second, 0} {
			require.Equal(t, expected, meter.takeSample(time.Second))
			time.Sleep(Interval)
		}
		fastMeter := timerMeter{samples: samples{time.Second, time.Second, time.Second}}
		require.Zero(t, fastMeter.takeSample(time.Millisecond))
		require.False(t, fastMeter.hasTimer)
	})
}

func TestReservationHoldsTheWindowUntilItsFirstRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newTestCluster()
		w := &cluster.windows[classSmall]
		w.limitBytes = requestBytes
		reservation, err := cluster.Reserve(t.Context())
		require.NoError(t, err)
		require.False(t, reservation.Release(), "the window has capacity")

		admitted, err := cluster.Admit(t.Context(), 0, false)
		require.NoError(t, err)
		time.AfterFunc(time.Second, func() { cluster.Release(admitted) })
		reservation, err = cluster.Reserve(t.Context())
		require.NoError(t, err)
		_, err = cluster.Reserve(t.Context())
		require.ErrorIs(t, err, txn.ErrOverloaded)

		require.True(t, reservation.Release())
		require.False(t, reservation.Release())
		require.Zero(t, w.usedBytes)
	})
}

// Large messages of other nodes, for example, cause such a latency.
func TestModerateLatencyOfLightlyLoadedClusterRefusesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newTestCluster()
		var commitCount atomic.Int64
		cluster.serve[StageCommit] = func() {
			if commitCount.Add(1)%100 != 1 {
				time.Sleep(100 * time.Millisecond)
			}
			time.Sleep(time.Millisecond)
		}
		result := cluster.offerLoad(t.Context(), 500, 10*time.Second)
		result.callers.Wait()
		require.Zero(t, result.refusalCount.Load())
		require.Less(t, result.lastLatency, 150*time.Millisecond)
	})
}

func TestExcessOfLargeRequestsIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callerCount, requestSize, rate = 150, 100 << 10, 20
		const warmUp, duration = 15 * time.Second, 30 * time.Second
		cluster, start := newTestCluster(), time.Now()
		cluster.limitRate(StageCommit, rate)
		var timelyCount, lateCount atomic.Int64
		commit := func() {
			admitted, err := cluster.Admit(t.Context(), requestSize, false)
			if err != nil {
				return
			}
			cluster.serve[StageCommit]()
			latency := time.Since(admitted.Start)
			cluster.ReleaseAnswered(admitted, StageCommit, latency)
			if time.Since(start) > warmUp && latency > txn.MaxQueueWait/2 {
				lateCount.Add(1)
			} else if time.Since(start) > warmUp {
				timelyCount.Add(1)
			}
		}
		var callers sync.WaitGroup
		for range callerCount {
			callers.Go(func() {
				for time.Since(start) < warmUp+duration {
					commit()
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		callers.Wait()
		require.Zero(t, lateCount.Load())
		require.Greater(t, float64(timelyCount.Load()), 0.9*rate*duration.Seconds())
		for range largeWindowBytes / requestSize {
			commit()
		}
		require.Equal(t, largeWindowBytes, cluster.windows[classLarge].limitBytes)
	})
}
