package bench

import (
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/bench/loadgen"
)

func TestDistributionInterpolatesWithinBuckets(t *testing.T) {
	histograms := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "seqkv_stage_duration_seconds", Buckets: []float64{0.001, 0.002, 0.004, 0.008},
	}, []string{"stage"})
	for index := range 100 {
		histograms.WithLabelValues("read").Observe([]float64{0.003, 0.007}[index/80])
	}
	histograms.WithLabelValues("unused")
	registry := prometheus.NewRegistry()
	registry.MustRegister(histograms)
	families, err := registry.Gather()
	require.NoError(t, err)
	values := map[string]float64{"seqkv_other_total": 1}
	addHistograms(values, families)
	require.Equal(t, map[string]Distribution{"stage:read": {Count: 100, Mean: 3.8, P50: 3.25, P99: 7.8}},
		getDistributions(values))
}

func TestTimeTableHasMedianNinetiethAndLastMachine(t *testing.T) {
	step := StepReport{Result: loadgen.Result{DurationSeconds: 10}}
	for _, number := range []int{3, 10, 1, 2, 4, 5, 6, 7, 8, 9} {
		value := float64(number)
		step.Machines = append(step.Machines, &Machine{
			Name: strings.Repeat("x", number), Role: machineStore, Load: map[string]float64{loadWaiting: 10 * value},
			Phases: map[string]Distribution{"read": {Count: 7, P50: value, P99: 2 * value}},
		})
	}
	var text strings.Builder
	step.writeTimeTable(&text)
	require.Contains(t, text.String(), "store\tread\t7\t-\t5.0 / 9.0 / 10.0\t10.0 / 18.0 / 20.0\txxxxxxxxxx\n")
	require.Contains(t, text.String(), "store\t10\t-\t-\t-\t-\t50.0 / 90.0 / 100\t-\t-\n")
}
