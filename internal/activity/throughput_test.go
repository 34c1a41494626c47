package activity

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/metrics"
)

func TestThroughputMeterWeighsBatchesAndForgetsOldOnes(t *testing.T) {
	var latencies metrics.Distribution
	latencies.Observe(time.Hour, 1e6)
	meter, start := NewThroughputMeter(&latencies), time.Now()
	require.Nil(t, meter.MeasureThroughput(start))
	for range 98 {
		latencies.Observe(2*time.Millisecond, 10)
	}
	latencies.Observe(300*time.Millisecond, 20)
	actual := meter.MeasureThroughput(start.Add(2 * time.Second))
	require.InDelta(t, 500, actual.CommitsPerSecond, 0)
	require.InEpsilon(t, 0.002, actual.P50Seconds, 0.1)
	require.InEpsilon(t, 0.3, actual.P99Seconds, 0.1)

	idle := meter.MeasureThroughput(start.Add(throughputWindow + time.Second))
	require.NotNil(t, idle)
	require.Zero(t, idle.CommitsPerSecond+idle.P99Seconds)
	require.Nil(t, meter.MeasureThroughput(start.Add(time.Minute)))
}
