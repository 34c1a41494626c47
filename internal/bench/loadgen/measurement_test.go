package loadgen

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testStart = Time(time.Hour)

func newTestMeasurement() *Measurement {
	return newMeasurement(500, testStart, testStart.Add(2*time.Second))
}

func addRecords(measurement *Measurement, count int, state State, offset, latency time.Duration) {
	for range count {
		measurement.add(&Record{
			State: state, Start: testStart.Add(offset), End: testStart.Add(offset + latency), Attempts: 1,
		}, false)
	}
}

func TestFailuresAreSlowerThanAnyLimit(t *testing.T) {
	measurement := newTestMeasurement()
	addRecords(measurement, 998, StateCommitted, 0, time.Millisecond)
	addRecords(measurement, 2, StateRefused, 0, time.Microsecond)
	result := measurement.GetResult()
	require.Equal(t, []float64{1, 1, 60_000, 60_000}, []float64{result.P50, result.P99, result.P999, result.Max})
	require.EqualValues(t, 2, result.SlowCount)
	require.False(t, result.IsSustained, "only 99.8% committed")

	addRecords(measurement, 20, StateGivenUp, 0, time.Microsecond)
	require.Equal(t, 60_000.0, measurement.GetResult().P99)
}

func TestThroughputCountsByEndAndLatencyByStart(t *testing.T) {
	measurement := newTestMeasurement()
	addRecords(measurement, 10, StateCommitted, -time.Second, 1500*time.Millisecond)
	addRecords(measurement, 100, StateCommitted, time.Second, 5*time.Second)
	result := measurement.GetResult()
	require.Equal(t, 5.0, result.CommittedPerSecond)
	require.EqualValues(t, 100, result.TransactionCount)
	require.Equal(t, 5000.0, result.P50)
}

func TestBurstHasTheTransactionsThatArrivedInIt(t *testing.T) {
	measurement := newTestMeasurement()
	measurement.burst = Burst{Start: testStart, Length: time.Second / 2, Period: time.Second, Factor: 4}
	addRecords(measurement, 10, StateCommitted, 900*time.Millisecond, 200*time.Millisecond)
	require.Nil(t, measurement.GetResult().Burst)
	addRecords(measurement, 3, StateCommitted, 1400*time.Millisecond, 150*time.Millisecond)
	burst := measurement.GetResult().Burst
	require.EqualValues(t, 3, burst.TransactionCount)
	require.Equal(t, 150.0, burst.P99)
}

func TestAdmittedLatencyStartsAtTheLastSubmission(t *testing.T) {
	measurement := newTestMeasurement()
	phase := measurement.BeginPhase(testStart)
	addRecords(measurement, 5, StateRefused, 0, time.Second)
	record := Record{State: StateCommitted, Start: testStart, End: testStart.Add(time.Second)}
	record.Tag, record.LatenessMicroseconds = TagResubmitted, 900_000
	measurement.add(&record, false)
	require.Equal(t, 100*time.Millisecond, phase.Admitted.GetQuantile(1))
	record.Tag = 0
	measurement.add(&record, false)
	require.Equal(t, time.Second, phase.Admitted.GetQuantile(1), "a late generator is part of the latency")
}

func TestPhaseIncludesTransactionsInFlightAtItsStart(t *testing.T) {
	measurement := newTestMeasurement()
	steady, fault := measurement.BeginPhase(testStart), measurement.BeginPhase(testStart.Add(time.Second))
	addRecords(measurement, 1, StateCommitted, 0, time.Millisecond)
	addRecords(measurement, 1, StateCommitted, 999*time.Millisecond, 300*time.Millisecond)
	require.Equal(t, []time.Duration{time.Millisecond, 300 * time.Millisecond},
		[]time.Duration{steady.Latencies.Longest, fault.Latencies.Longest})
}

func TestWorstPeriodShowsWhatTheWholeHides(t *testing.T) {
	measurement := newMeasurement(100, testStart, testStart.Add(25*time.Second))
	phase := measurement.BeginPhase(testStart)
	for second := range time.Duration(25) {
		addRecords(measurement, 100, StateCommitted, second*time.Second, time.Millisecond)
	}
	start := testStart.Add(12 * time.Second)
	for range 15 {
		measurement.add(&Record{State: StateRefused, Start: start, End: start, Tag: TagNewPlayer}, false)
	}
	// These would be the p99 of a last period of 5 s.
	addRecords(measurement, 8, StateGivenUp, 24*time.Second, time.Millisecond)

	result := measurement.GetResult()
	require.Equal(t, 1.0, result.P99)
	require.Equal(t, WorstPeriod{WorstP99: 60_000, WorstOnlineP99: 1}, result.WorstPeriod)
	require.Equal(t, result.WorstPeriod, phase.Intervals.GetWorstPeriod())
	last := result.Periods[2]
	require.Equal(t, []any{15, 1.0, int64(8), int64(0)}, []any{last.Second, last.P99, last.FailedCount, last.RefusedCount})
	require.Equal(t, []int64{15, 15, 15},
		[]int64{result.RefusedCount, result.Intervals[12].RefusedCount, phase.Latencies.RefusedCount})
}

func TestMergedPartsEqualOneMeasurement(t *testing.T) {
	whole, parts := newTestMeasurement(), []*Measurement{newTestMeasurement(), newTestMeasurement()}
	whole.Rate *= 2
	for index, part := range parts {
		for _, measurement := range []*Measurement{whole, part} {
			addRecords(measurement, 500, StateCommitted, time.Duration(index)*time.Second,
				time.Duration(1+20*index)*time.Millisecond)
			addRecords(measurement, index, StateError, 0, time.Second)
			addRecords(measurement, 3, StateRefused, 0, time.Second)
			measurement.add(&Record{State: StateCommitted, Start: testStart, End: testStart, Tag: TagNewPlayer}, false)
		}
	}
	encoded, err := json.Marshal(parts[1])
	require.NoError(t, err)
	var decoded Measurement
	require.NoError(t, json.Unmarshal(encoded, &decoded))
	require.NoError(t, decoded.Validate())
	require.NoError(t, parts[0].Merge(&decoded))
	require.Equal(t, whole.GetResult(), parts[0].GetResult())

	decoded.End++
	require.ErrorContains(t, parts[0].Merge(&decoded), "measurement covers")
}

func TestPhaseSeparatesFirstAttemptFromRetries(t *testing.T) {
	start := Now().Add(-300 * time.Millisecond)
	measurement := newMeasurement(1, start, start.Add(time.Minute))
	phase := measurement.BeginPhase(start)
	retried := &Record{State: StateCommitted, Start: start, End: start.Add(time.Minute)}
	for range 3 {
		retried.BeginAttempt()
	}
	measurement.add(retried, false)
	measurement.add(&Record{State: StateCommitted, Start: start, End: start.Add(slowLatency), Attempts: 1}, false)
	require.Equal(t, slowLatency, phase.LongestWithoutRetry)
	require.GreaterOrEqual(t, phase.LongestFirstAttempt, 300*time.Millisecond)
	require.Less(t, phase.LongestFirstAttempt, phase.Latencies.Longest)
	require.EqualValues(t, 1, phase.SlowCount)
}
