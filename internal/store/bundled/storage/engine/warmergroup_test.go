package engine

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestWarmersLeaveCoresToOtherProcesses(t *testing.T) {
	for name, test := range map[string]struct {
		procCount, cpuCount int
		foreignCores        float64
		hasWaitingReads     bool
		expected            int64
	}{
		"own machine":             {8, 8, 0.3, false, 6},
		"large machine":           {32, 32, 0, false, maxWarmers},
		"one core":                {1, 1, 0, false, 1},
		"CPU quota on a big host": {4, 64, 30, false, 3},
		"shared machine":          {16, 16, 9, false, 3},
		"saturated machine":       {16, 16, 15, false, 1},
		"reads wait for the load": {16, 16, 15, true, maxWarmers},
	} {
		limit := getWarmerLimit(test.procCount, test.cpuCount, test.foreignCores, test.hasWaitingReads)
		assert.Equal(t, test.expected, limit, name)
	}
}

func TestWarmerGroupRunsEveryTaskWithinTheLimit(t *testing.T) {
	const taskCount = 1000
	group, errTask := (&Engine{lifetime: t.Context()}).newWarmerGroup(32), errors.New("task failed")
	var runningCount, finishedCount atomic.Int64
	for range taskCount {
		group.startTask(func() error {
			assert.LessOrEqual(t, runningCount.Add(1), int64(maxWarmers))
			runningCount.Add(-1)
			finishedCount.Add(1)
			return errTask
		})
	}
	require.ErrorIs(t, group.awaitTasks(), errTask)
	require.EqualValues(t, taskCount, finishedCount.Load())
}
