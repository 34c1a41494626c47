package bench

import (
	"bytes"
	"os"
	"testing"

	"github.com/google/pprof/profile"
	"github.com/stretchr/testify/require"
)

// A renamed function would silently lower the cost. The test binary has the stores' code, and names its functions.
func TestMissFunctionsExist(t *testing.T) {
	binary, err := os.ReadFile(os.Args[0])
	require.NoError(t, err)
	for _, name := range missFunctions {
		require.True(t, bytes.Contains(binary, []byte(bundledPackage+name+"\x00")), name)
	}
}

func TestEachMissSampleCountsOnce(t *testing.T) {
	newSample := func(nanoseconds int64, names ...string) *profile.Sample {
		location := &profile.Location{}
		for _, name := range names {
			location.Line = append(location.Line, profile.Line{Function: &profile.Function{Name: bundledPackage + name}})
		}
		return &profile.Sample{Value: []int64{1, nanoseconds}, Location: []*profile.Location{{}, location}}
	}
	require.EqualValues(t, 110, sumMissSamples(&profile.Profile{Sample: []*profile.Sample{
		newSample(10, "other", missFunctions[0]), newSample(100, missFunctions...), newSample(1000, "other"),
	}}))
}
