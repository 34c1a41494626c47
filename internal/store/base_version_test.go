package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBaseVersionWithClockBehindTheSource(t *testing.T) {
	const sourceTime = 1_800_000_000_000_000
	const version uint64 = sourceTime*versionsPerMicrosecond - 5
	earlier := sourceTime - time.Hour.Microseconds()
	require.Greater(t, ChooseBaseVersion(version, sourceTime, earlier), version+versionMargin)
	require.Equal(t, 2*version+versionMargin, ChooseBaseVersion(2*version, sourceTime, sourceTime+1))
}
