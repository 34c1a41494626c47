package platform

import (
	"io/fs"
	"testing"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/stretchr/testify/require"
)

func TestMemoryIsTheLowerOfMachineAndCgroup(t *testing.T) {
	const machineBytes = 8 << 30
	for name, test := range map[string]struct {
		limitBytes uint64
		err        error
		expected   int64
	}{
		"lower limit":  {limitBytes: 1 << 30, expected: 1 << 30},
		"higher limit": {limitBytes: 1 << 63, expected: machineBytes},
		"no limit":     {err: memlimit.ErrNoLimit, expected: machineBytes},
		"unreadable":   {err: fs.ErrPermission, expected: machineBytes},
	} {
		actual := selectMemoryBytes(machineBytes, func() (uint64, error) { return test.limitBytes, test.err })
		require.Equal(t, test.expected, actual, name)
	}
	require.Positive(t, GetMemoryBytes())
}
