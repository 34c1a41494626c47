package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store"
)

func TestSamplesAreThoseOfTheLastWindowsInKeyOrder(t *testing.T) {
	s, now := &sampler{}, time.Now()
	s.finishWindow(now, true)
	const lastWindow = 3 * windowCount
	for window := 1; window <= lastWindow; window++ {
		s.addWrites([]store.Write{{Key: fmt.Appendf(nil, "%03d", 100-window)}})
		s.finishWindow(now.Add(time.Duration(window)*time.Second), true)
		if window%5 == 0 {
			s.getSamples()
		}
	}
	samples, seconds, _ := s.getSamples()
	require.EqualValues(t, windowCount, seconds)
	require.Len(t, samples, windowCount)
	for index, sample := range samples {
		require.Equal(t, fmt.Sprintf("%03d", 100-lastWindow+index), string(sample.Key))
		require.Equal(t, index == 0, sample.IsLatest)
	}
}
