package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
)

// The strings are those that protocol version 3 sends and compares.
func TestHealthEncoding(t *testing.T) {
	for encoding, expected := range map[string]Health{
		"ready": HealthReady, "storage is loading its cache": HealthWarming, "unreachable": healthUnready,
	} {
		require.Equal(t, expected, GetHealth(&clusterpb.Report{Health: encoding}))
		require.Equal(t, encoding, expected.String())
	}
	require.Equal(t, healthUnready, GetHealth(&clusterpb.Report{Health: "disk is full"}))
	require.Equal(t, healthUnready, GetHealth(nil))
}
