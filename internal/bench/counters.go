package bench

import (
	"bytes"
	"context"
	"io"
	"maps"
	"slices"
	"strings"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/seqkv/seqkv/internal/devcluster"
)

const fallbackLookupsMetric = "seqkv_fallback_lookups_total"

// addCounters adds factor times each seqkv counter, and each histogram's sum and count, to
// counters. Label values follow the name, after a colon each.
func addCounters(counters map[string]float64, families []*dto.MetricFamily, factor float64) {
	for _, family := range families {
		if !strings.HasPrefix(family.GetName(), "seqkv_") {
			continue
		}
		for _, metric := range family.GetMetric() {
			var labels string
			for _, label := range metric.GetLabel() {
				labels += ":" + label.GetValue()
			}
			if value := metric.GetCounter().GetValue(); value != 0 {
				counters[family.GetName()+labels] += factor * value
			}
			if histogram := metric.GetHistogram(); histogram.GetSampleCount() != 0 {
				counters[family.GetName()+"_sum"+labels] += factor * histogram.GetSampleSum()
				counters[family.GetName()+"_count"+labels] += factor * float64(histogram.GetSampleCount())
			}
		}
	}
}

// sumCounter returns the sum of the counter with the given name over its labels.
func sumCounter(counters map[string]float64, name string) (sum float64) {
	for key, value := range counters {
		if base, _, _ := strings.Cut(key, ":"); base == name {
			sum += value
		}
	}
	return sum
}

func fetchMetrics(ctx context.Context, process *devcluster.Process) (map[string]*dto.MetricFamily, error) {
	text, err := process.Fetch(ctx, "/metrics")
	if err != nil {
		return nil, err
	}
	return parseMetrics(bytes.NewReader(text))
}

func parseMetrics(text io.Reader) (map[string]*dto.MetricFamily, error) {
	parser := expfmt.NewTextParser(model.UTF8Validation)
	return parser.TextToMetricFamilies(text)
}

// addStoreCounters is addCounters for the metrics of each store.
func addStoreCounters(
	ctx context.Context,
	counters map[string]float64,
	stores []*devcluster.Process,
	factor float64,
) error {
	for _, store := range stores {
		families, err := fetchMetrics(ctx, store)
		if err != nil {
			return err
		}
		addCounters(counters, slices.Collect(maps.Values(families)), factor)
	}
	return nil
}
