package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/bench/loadgen"
)

func TestRowsSeparateFailuresAndCompareWithTheBaseline(t *testing.T) {
	recording, err := MergeFiles([]string{goldenRecordingPath})
	require.NoError(t, err)
	measurement := recording.Steps[0].Measurement
	measurement.End = measurement.Start.Add(2 * loadgen.IntervalLength)
	faulty := measurement.GetInterval(measurement.Start.Add(loadgen.IntervalLength))
	faulty.SlowCount, faulty.LongestFirstAttempt = 75, 120*time.Millisecond
	failures := &faulty.Latencies
	failures.FailedCount, failures.RefusedCount, failures.GivenUpCount = 70, 10, 20

	rows, err := recording.GetRows([]string{"faulty:1:2", "warm:0:1"}, "warm")
	require.NoError(t, err)
	require.Equal(t, []int64{10, 40, 20}, []int64{rows[0].RefusedCount, rows[0].ErrorCount, rows[0].GivenUpCount})
	require.Equal(t, []float64{60_000, 0, 1}, []float64{rows[0].WorstP99, rows[0].Ratio, rows[1].Ratio})
	require.Equal(t, []int64{75, 0}, []int64{rows[0].SlowCount, rows[1].SlowCount})
	require.Equal(t, 120.0, rows[0].LongestFirstAttempt)
	require.Equal(t, recording.GetReport().Intervals[0].P50, rows[1].MedianP50)

	for _, text := range []string{"warm", "warm:1:1", "warm:-1:1", "warm:0:3", "warm:0:1s"} {
		_, err := recording.GetRows([]string{text}, "")
		require.ErrorContains(t, err, "expected NAME:FIRST:END", text)
	}
	_, err = recording.GetRows([]string{"warm:0:1"}, "cold")
	require.ErrorContains(t, err, `--baseline is "cold"`)
}
