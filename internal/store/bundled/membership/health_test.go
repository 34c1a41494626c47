package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
)

// The strings are those that protocol version 3 sends and compares.
func TestReadinessOfProtocolVersion3(t *testing.T) {
	for health, expected := range map[string]clusterpb.Readiness{
		"ready":                        clusterpb.Readiness_READINESS_READY,
		"storage is loading its cache": clusterpb.Readiness_READINESS_WARMING,
		"disk is full":                 clusterpb.Readiness_READINESS_UNREADY,
	} {
		report := &clusterpb.Report{Health: health}
		upgradeReport(report)
		require.Equal(t, expected, report.Readiness, health)
	}
}

func TestReadinessIgnoresTheDescription(t *testing.T) {
	report := &clusterpb.Report{Readiness: clusterpb.Readiness_READINESS_READY, Health: "another wording"}
	upgradeReport(report)
	require.True(t, IsReady(report))
	require.False(t, IsReady(nil))
}
