//go:build unix

package loadgen

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const workerVariable = "LOADGEN_TEST_WORKER"

func TestMain(m *testing.M) {
	if os.Getenv(workerVariable) == "" {
		os.Exit(m.Run())
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	if err := ServeWorker(ctx, openTestTarget); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// testTarget commits every transaction after Delay.
type testTarget struct {
	Delay time.Duration
	count atomic.Int64
}

func openTestTarget(_ context.Context, _ string, config []byte) (Target, error) {
	target := &testTarget{}
	if err := json.Unmarshal(config, target); err != nil || target.Delay < 0 {
		return nil, errors.New("delay is negative")
	}
	return target, nil
}

func (t *testTarget) NewExecutor(*rand.Rand) Executor {
	return func(record *Record) (State, error) {
		record.ID[0] = 1
		time.Sleep(t.Delay)
		t.count.Add(1)
		return StateCommitted, nil
	}
}

func (t *testTarget) GetCounters() map[string]float64 {
	return map[string]float64{"count": float64(t.count.Load())}
}

func (t *testTarget) Close() error { return nil }

func newWorkerPoolOptions(t *testing.T, workerCount int, delay time.Duration) WorkerPoolOptions {
	return WorkerPoolOptions{
		Command: []string{os.Args[0]}, Environment: []string{workerVariable + "=1"},
		WorkerCount: workerCount, FirstNumber: 1,
		LogDirectory: t.TempDir(), Seed: 1,
		Configure: func(worker *Worker) { worker.Config = &testTarget{Delay: delay} },
	}
}

// startLoad offers rate until Finish.
func startLoad(t *testing.T, options WorkerPoolOptions, rate float64) *WorkerPool {
	workerPool, err := StartWorkerPool(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(workerPool.Close)
	require.NoError(t, workerPool.Begin(t.Context(), Schedule{Start: Now(), End: Never, Rate: rate}, 0))
	return workerPool
}

func waitForPending(t *testing.T, workerPool *WorkerPool, count int) {
	require.Eventually(t, func() bool { return workerPool.Collect() >= count }, time.Minute, time.Millisecond)
}

func TestPausedWorkerReportsTheArrivalsThatItMissed(t *testing.T) {
	const rate, pause = 1000, 500 * time.Millisecond
	workerPool := startLoad(t, newWorkerPoolOptions(t, 1, 0), rate)
	child := workerPool.Workers[0].GetChild()
	require.NoError(t, child.Signal(syscall.SIGSTOP))
	time.Sleep(2 * pause)
	require.NoError(t, child.Signal(syscall.SIGCONT))
	measurement, err := workerPool.Finish(t.Context())
	require.NoError(t, err)

	result := measurement.GetResult()
	expected := rate * pause.Seconds()
	require.Greater(t, float64(result.SlowCount), expected-4*math.Sqrt(expected))
	require.Greater(t, result.GeneratorLatenessP99, ToMilliseconds(pause))
	require.False(t, result.IsSustained)
}

func TestKilledWorkerLeavesItsPendingRecords(t *testing.T) {
	options, withIDCount := newWorkerPoolOptions(t, 1, time.Hour), 0
	options.Observe = func(record *Record) {
		if record.State == StatePending && record.ID[0] == 1 {
			withIDCount++
		}
	}
	workerPool := startLoad(t, options, 200)
	waitForPending(t, workerPool, 1)
	require.NotEqual(t, Never, workerPool.GetOldestPendingStart())
	waitForPending(t, workerPool, workerPool.Collect()+20)
	workerPool.Workers[0].Kill()
	require.Positive(t, withIDCount)
	require.Zero(t, workerPool.Collect())
}

func TestRestartedWorkerLosesNoRecordOrCounter(t *testing.T) {
	options, observedCount := newWorkerPoolOptions(t, 2, 100*time.Millisecond), 0
	options.Observe = func(*Record) { observedCount++ }
	workerPool := startLoad(t, options, 1000)
	waitForPending(t, workerPool, 10)
	require.NoError(t, workerPool.Workers[0].Stop())
	require.NoError(t, workerPool.Workers[0].Start(t.Context()))
	measurement, err := workerPool.Finish(t.Context())
	require.NoError(t, err)
	require.Zero(t, measurement.Latencies.FailedCount)
	require.Positive(t, observedCount)
	require.EqualValues(t, observedCount, measurement.Counters["count"])
}

func TestOpenErrorReachesCoordinator(t *testing.T) {
	_, err := StartWorkerPool(t.Context(), newWorkerPoolOptions(t, 1, -1))
	require.ErrorContains(t, err, "node-1: delay is negative")
}
