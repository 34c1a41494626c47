package node

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// busyClusterRate is so high that the other nodes can have caused any latency.
const busyClusterRate = 1_000_000

// newTestController returns the controller of a node in a cluster that decides clusterRate entries per second.
func newTestController(clusterRate float64) *admissionController {
	start := time.Now()
	return &admissionController{getConsumedCount: func() uint64 { return uint64(time.Since(start).Seconds() * clusterRate) }}
}

// runLoad offers rate transactions per second to a simulated server that finishes one per
// millisecond, and returns the refusal count and the latency of the last transaction admitted.
func runLoad(t *testing.T, controller *admissionController, server chan struct{}, rate int, duration time.Duration) (int64, time.Duration) {
	var refusalCount, lastLatency atomic.Int64
	var transactions sync.WaitGroup
	for range int(float64(rate) * duration.Seconds()) {
		time.Sleep(time.Second / time.Duration(rate))
		transactions.Go(func() {
			arrival := time.Now()
			ticket, err := controller.admit(t.Context())
			if err != nil {
				refusalCount.Add(1)
				return
			}
			defer ticket.Release()
			start := time.Now()
			server <- struct{}{}
			time.Sleep(time.Millisecond)
			<-server
			controller.observeLatency(stageCommit, time.Since(start))
			lastLatency.Store(int64(time.Since(arrival)))
		})
	}
	transactions.Wait()
	return refusalCount.Load(), time.Duration(lastLatency.Load())
}

func TestAdmissionRefusesOnlyTheExcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller, server := newTestController(busyClusterRate), make(chan struct{}, 1)
		refusalCount, _ := runLoad(t, controller, server, 800, 2*time.Second)
		require.Zero(t, refusalCount)

		refusalCount, latency := runLoad(t, controller, server, 3000, 10*time.Second)
		require.InDelta(t, 20_000, refusalCount, 1000)
		require.Less(t, latency, 500*time.Millisecond)

		refusalCount, latency = runLoad(t, controller, server, 800, 3*time.Second)
		require.Zero(t, refusalCount)
		require.Equal(t, time.Millisecond, latency)
		require.Zero(t, controller.reduction)
	})
}

func TestAdmissionAbsorbsShortStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller, server := newTestController(busyClusterRate), make(chan struct{}, 1)
		time.AfterFunc(time.Second, func() {
			server <- struct{}{}
			time.Sleep(300 * time.Millisecond)
			<-server
		})
		refusalCount, _ := runLoad(t, controller, server, 500, 3*time.Second)
		require.Zero(t, refusalCount)
	})
}

func TestAdmissionAcceptsLatencyThatLoadDoesNotCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := newTestController(busyClusterRate)
		controller.observeLatency(stageCommit, time.Millisecond)
		var refusalCount atomic.Int64
		var transactions sync.WaitGroup
		for index := range 10_000 {
			time.Sleep(time.Millisecond)
			transactions.Go(func() {
				ticket, err := controller.admit(t.Context())
				if err == nil {
					time.Sleep(700 * time.Millisecond)
					controller.observeLatency(stageCommit, 700*time.Millisecond)
					ticket.Release()
				} else if index >= 5000 {
					refusalCount.Add(1)
				}
			})
		}
		transactions.Wait()
		require.Zero(t, refusalCount.Load())
	})
}

// TestAdmissionLeavesFloorAfterBacklog has a latency that falls from its peak as a backlog drains,
// but stays far above the base.
func TestAdmissionLeavesFloorAfterBacklog(t *testing.T) {
	for _, test := range []struct {
		name                string
		clusterRate         float64
		isExpectedAtMinimum bool
	}{{"slow disk", 100, false}, {"overloaded cluster", busyClusterRate, true}} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				controller, start := newTestController(test.clusterRate), time.Now()
				controller.observeLatency(stageCommit, time.Millisecond)
				var callers sync.WaitGroup
				for index := range 500 {
					callers.Go(func() {
						latency := 2*time.Second + time.Duration(index)*4*time.Millisecond
						for ; time.Since(start) < 20*time.Second; time.Sleep(20 * time.Millisecond) {
							if ticket, err := controller.admit(t.Context()); err == nil {
								time.Sleep(latency)
								controller.observeLatency(stageCommit, latency)
								ticket.Release()
								latency = time.Second
							}
						}
					})
				}
				callers.Wait()
				require.Equal(t, test.isExpectedAtMinimum, maxConcurrency-controller.reduction == minConcurrency)
			})
		})
	}
}
