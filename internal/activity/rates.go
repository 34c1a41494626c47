package activity

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/pb"
)

const (
	// A prefix ends with one of prefixSeparators. A report has maxPrefixDepth levels below the requested prefix.
	prefixSeparators = "/:"
	maxPrefixDepth   = 3
	// minSampleCount keeps a rare key that happened to be sampled from appearing with the weight of its sample.
	minSampleCount = 5
	maxHotKeys     = 10
)

// Indexes of rates.
const (
	measureReads = iota
	measureWrites
	measureConflicts
	measureRefusals
	measureBytes
	measureCount
)

var measureNames = [measureCount]string{"reads", "writes", "conflicts", "refusals", "bytes"}

// rates has the amounts per second of one key or prefix.
type rates [measureCount]float64

type rateTable map[string]rates

// sampleSum estimates the accesses of one key or prefix.
type sampleSum struct {
	sampleCount             int
	accessCount, valueBytes float64
}

func (s sampleSum) getCount() uint64 { return uint64(math.Round(s.accessCount)) }

// nameFunc appends the rows of a report that key counts for. The requested prefix has prefixBytes.
type nameFunc func(names []string, key string, prefixBytes int) []string

func appendKey(names []string, key string, _ int) []string { return append(names, key) }

// appendPrefixes includes the requested prefix if that ends with a separator.
func appendPrefixes(names []string, key string, prefixBytes int) []string {
	for index, depth := max(prefixBytes-1, 0), 0; index < len(key) && depth < maxPrefixDepth; index++ {
		if strings.IndexByte(prefixSeparators, key[index]) >= 0 {
			names = append(names, key[:index+1])
			if index >= prefixBytes {
				depth++
			}
		}
	}
	return names
}

// sumSamples adds up the samples whose keys start with prefix, by the results of appendNames. It omits a sum that is
// not exact and has fewer than minSampleCount samples.
func sumSamples(samples []sample, prefix string, appendNames nameFunc) map[string]sampleSum {
	sums := make(map[string]sampleSum, len(samples))
	var names []string
	for _, next := range samples {
		if !strings.HasPrefix(next.key, prefix) || next.isCommitted != nil && !next.isCommitted.Load() {
			continue
		}
		names = appendNames(names[:0], next.key, len(prefix))
		for _, name := range names {
			sum := sums[name]
			sum.sampleCount++
			sum.accessCount += next.weight
			sum.valueBytes += next.weight * float64(next.valueBytes)
			sums[name] = sum
		}
	}
	maps.DeleteFunc(sums, func(_ string, sum sampleSum) bool {
		return sum.sampleCount < minSampleCount && sum.accessCount > float64(sum.sampleCount)
	})
	return sums
}

func (t rateTable) addRows(rows []*seqkvv1.Top_Usage) {
	for _, row := range rows {
		sum := t[string(row.Key)]
		sum[measureReads] += row.ReadsPerSecond
		sum[measureWrites] += row.WritesPerSecond
		sum[measureConflicts] += row.ConflictsPerSecond
		sum[measureRefusals] += row.RefusalsPerSecond
		sum[measureBytes] += row.BytesPerSecond
		t[string(row.Key)] = sum
	}
}

// rankNames returns up to limit keys of amounts whose getAmount is positive, in descending order of that.
func rankNames[Value any](amounts map[string]Value, limit int, getAmount func(Value) float64) []string {
	type rankedName struct {
		name   string
		amount float64
	}
	var ranking []rankedName
	for name, value := range amounts {
		if amount := getAmount(value); amount > 0 {
			ranking = append(ranking, rankedName{name, amount})
		}
	}
	slices.SortFunc(ranking, func(a, b rankedName) int {
		if a.amount != b.amount {
			return cmp.Compare(b.amount, a.amount)
		}
		return strings.Compare(a.name, b.name)
	})
	names := make([]string, min(len(ranking), limit))
	for index := range names {
		names[index] = ranking[index].name
	}
	return names
}

// selectBusiest returns the first limit rows of each measure, in the order of their best rank.
func (t rateTable) selectBusiest(limit int) (rows []*seqkvv1.Top_Usage) {
	var rankings [][]string
	for _, measure := range []int{measureBytes, measureReads, measureWrites, measureConflicts, measureRefusals} {
		rankings = append(rankings, rankNames(t, limit, func(row rates) float64 { return row[measure] }))
	}
	isSelected := map[string]bool{}
	for rank := range limit {
		for _, ranking := range rankings {
			if rank >= len(ranking) || isSelected[ranking[rank]] {
				continue
			}
			name := ranking[rank]
			isSelected[name] = true
			rows = append(rows, &seqkvv1.Top_Usage{
				Key: []byte(name), ReadsPerSecond: t[name][measureReads], WritesPerSecond: t[name][measureWrites],
				BytesPerSecond: t[name][measureBytes], ConflictsPerSecond: t[name][measureConflicts],
				RefusalsPerSecond: t[name][measureRefusals],
			})
		}
	}
	return rows
}

// MergeHotKeys adds up the concatenated results of Recorder.GetHotKeys, and returns the keys with the most conflicts
// and refusals.
func MergeHotKeys(hotKeys []*pb.SequencerStatus_HotKey) (merged []*pb.SequencerStatus_HotKey) {
	sums := map[string]*pb.SequencerStatus_HotKey{}
	for _, hotKey := range hotKeys {
		sum := sums[string(hotKey.Key)]
		sums[string(hotKey.Key)] = &pb.SequencerStatus_HotKey{
			Key: hotKey.Key, ConflictCount: sum.GetConflictCount() + hotKey.ConflictCount,
			RefusalCount: sum.GetRefusalCount() + hotKey.RefusalCount,
		}
	}
	getLossCount := func(sum *pb.SequencerStatus_HotKey) float64 { return float64(sum.ConflictCount + sum.RefusalCount) }
	for _, key := range rankNames(sums, maxHotKeys, getLossCount) {
		merged = append(merged, sums[key])
	}
	return merged
}
