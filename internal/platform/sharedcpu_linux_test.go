package platform

import (
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestForeignCPUTimeIncludesAnotherProcess(t *testing.T) {
	before, isSupported := getForeignCPUTime()
	require.True(t, isSupported)
	var childTime time.Duration
	for childTime < time.Second {
		child := exec.CommandContext(t.Context(), "sh", "-c", `i=0; while [ $i -lt 200000 ]; do i=$((i+1)); done`)
		require.NoError(t, child.Run())
		childTime += child.ProcessState.UserTime() + child.ProcessState.SystemTime()
	}
	after, _ := getForeignCPUTime()
	// The kernel samples the CPUs, so its counters are not exact.
	require.Greater(t, after-before, childTime/2)
}
