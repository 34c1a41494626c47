package workerpool

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

type taskFunc func()

func (f taskFunc) Run() { f() }

// synctest.Test also fails if a goroutine outlives Close.
func TestTasksRunConcurrentlyAndIdleWorkersAreLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pool Pool
		for _, taskCount := range []int{2 * maxIdleWorkers, 1} {
			var startedCount atomic.Int64
			release := make(chan struct{})
			for range taskCount {
				pool.Start(taskFunc(func() {
					startedCount.Add(1)
					<-release
				}))
			}
			synctest.Wait()
			require.EqualValues(t, taskCount, startedCount.Load())
			close(release)
			synctest.Wait()
			require.Len(t, pool.idleWorkers, maxIdleWorkers)
		}
		pool.Close()
		finished := make(chan struct{})
		pool.Start(taskFunc(func() { close(finished) }))
		<-finished
	})
}
