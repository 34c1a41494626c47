package bench

import (
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	dto "github.com/prometheus/client_model/go"
)

// histogramSeparator is between the phase and the upper bound of a bucket, or "count" or "sum", in a key of addHistograms.
const histogramSeparator = "|"

// Distribution summarizes the durations of one phase. For a histogram, whose buckets double in size, the percentiles are
// interpolated and the mean is exact.
type Distribution struct {
	Count float64 `json:"count"`
	Mean  float64 `json:"mean_ms,omitempty"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
}

func isHistogramKey(key string) bool { return strings.Contains(key, histogramSeparator) }

// addHistograms adds the cumulative buckets of each histogram of seconds to values. A phase is the name of the metric
// without its prefix and unit, followed by its label values.
func addHistograms(values map[string]float64, families []*dto.MetricFamily) {
	for _, family := range families {
		name, isOwn := strings.CutPrefix(family.GetName(), "seqkv_")
		name, isDuration := strings.CutSuffix(name, "_seconds")
		for _, metric := range family.GetMetric() {
			histogram, phase := metric.GetHistogram(), strings.TrimSuffix(name, "_duration")
			if !isOwn || !isDuration || histogram.GetSampleCount() == 0 {
				continue
			}
			for _, label := range metric.GetLabel() {
				phase += ":" + label.GetValue()
			}
			phase += histogramSeparator
			values[phase+"count"] += float64(histogram.GetSampleCount())
			values[phase+"sum"] += histogram.GetSampleSum()
			for _, bucket := range histogram.GetBucket() {
				values[phase+strconv.FormatFloat(bucket.GetUpperBound(), 'g', -1, 64)] += float64(bucket.GetCumulativeCount())
			}
		}
	}
}

// getDistributions summarizes the phases in values that have samples. It ignores the keys that addHistograms does not make.
func getDistributions(values map[string]float64) map[string]Distribution {
	buckets := map[string]map[float64]float64{}
	for key, count := range values {
		phase, boundText, _ := strings.Cut(key, histogramSeparator)
		if bound, err := strconv.ParseFloat(boundText, 64); err == nil && !math.IsInf(bound, 1) {
			if buckets[phase] == nil {
				buckets[phase] = map[float64]float64{}
			}
			buckets[phase][bound] = count
		}
	}
	distributions := map[string]Distribution{}
	toMilliseconds := func(seconds float64) float64 { return math.Round(seconds*1e5) / 100 }
	for phase, counts := range buckets {
		if count := values[phase+histogramSeparator+"count"]; count > 0 {
			distributions[phase] = Distribution{
				Count: count, Mean: toMilliseconds(values[phase+histogramSeparator+"sum"] / count),
				P50: toMilliseconds(interpolateRank(counts, 0.5*count)), P99: toMilliseconds(interpolateRank(counts, 0.99*count)),
			}
		}
	}
	return distributions
}

// interpolateRank returns the value with rank, given the cumulative counts by upper bound. Leading empty buckets may be
// absent. Above the last bound it returns that.
func interpolateRank(counts map[float64]float64, rank float64) float64 {
	bounds := slices.Sorted(maps.Keys(counts))
	lowerBound, lowerCount := bounds[0]/2, 0.0
	for _, bound := range bounds {
		if counts[bound] >= rank {
			return lowerBound + (bound-lowerBound)*(rank-lowerCount)/(counts[bound]-lowerCount)
		}
		lowerBound, lowerCount = bound, counts[bound]
	}
	return lowerBound
}
