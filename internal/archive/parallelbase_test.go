package archive

import (
	"context"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBaseKeepsItsSnapshotOnlyThroughAShortOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writeDuringOutage := func(outage time.Duration) (time.Duration, error) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			start := time.Now()
			err := retryWithSnapshot(ctx, "write", func() error {
				if time.Since(start) < outage {
					return syscall.ENOSPC
				}
				return nil
			})
			return time.Since(start), err
		}
		for _, outage := range []time.Duration{0, maxSnapshotStall / 2, maxSnapshotStall} {
			_, err := writeDuringOutage(outage)
			require.NoError(t, err)
		}
		duration, err := writeDuringOutage(time.Hour)
		require.ErrorIs(t, err, syscall.ENOSPC)
		require.Equal(t, maxSnapshotStall, duration)
	})
}
