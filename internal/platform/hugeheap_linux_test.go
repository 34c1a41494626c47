//go:build !race

package platform

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAllocationOfUsedPagesIsNotTouched(t *testing.T) {
	const byteCount = 1 << 30
	// The next allocation reuses these pages.
	require.NotEmpty(t, allocateUntouched(byteCount)[:1])
	runtime.GC()
	var before, after unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &before))
	require.Len(t, allocateUntouched(byteCount), byteCount)
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &after))
	require.Less(t, int(after.Maxrss-before.Maxrss)<<10, byteCount/4)
}
