package topology

import (
	"bytes"
	"slices"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// minSampleCount is the number of samples below which nothing is concluded about their keys.
	minSampleCount = 16
	// A split key lies between the quantiles splitQuantile and 1-splitQuantile of the load. The wider that range, the
	// shorter the key, and the less likely it is to fall among the keys of one entity.
	splitQuantile = 0.35
	// minSplitShare is the part of the latest load that must be on each side of a split key.
	minSplitShare = 0.15
	// minAppendShare is the part of the latest writes that must be above the earlier ones in a shard that is appended to.
	minAppendShare = 0.8
)

// KeySample is one access of a key, which stands for Load of them.
type KeySample struct {
	Key     []byte
	Load    float64
	IsWrite bool
	// IsLatest marks the samples of the last interval.
	IsLatest bool
	// Window is the number of the interval.
	Window uint32
}

// SampleSet is samples in key order.
type SampleSet []KeySample

// NewSampleSet sorts samples.
func NewSampleSet(samples []KeySample) SampleSet {
	slices.SortFunc(samples, func(a, b KeySample) int { return bytes.Compare(a.Key, b.Key) })
	return samples
}

// Update returns added together with the samples of s from firstWindow on. It sets IsLatest for those of lastWindow.
func (s SampleSet) Update(added SampleSet, firstWindow, lastWindow uint32) SampleSet {
	merged := make(SampleSet, 0, len(s)+len(added))
	for len(s) > 0 || len(added) > 0 {
		source := &s
		if len(s) == 0 || (len(added) > 0 && bytes.Compare(added[0].Key, s[0].Key) < 0) {
			source = &added
		}
		if sample := (*source)[0]; sample.Window >= firstWindow {
			sample.IsLatest = sample.Window == lastWindow
			merged = append(merged, sample)
		}
		*source = (*source)[1:]
	}
	return merged
}

// selectRange returns the samples in keyRange.
func (s SampleSet) selectRange(keyRange txn.Range) SampleSet {
	search := func(key []byte) int {
		index, _ := slices.BinarySearchFunc(s, key, func(sample KeySample, key []byte) int {
			return bytes.Compare(sample.Key, key)
		})
		return index
	}
	if len(keyRange.End) == 0 {
		return s[search(keyRange.Start):]
	}
	return s[search(keyRange.Start):search(keyRange.End)]
}

// partition returns the samples that satisfy isSelected, and the others.
func (s SampleSet) partition(isSelected func(*KeySample) bool) (selected, others SampleSet) {
	selectedCount := 0
	for index := range s {
		if isSelected(&s[index]) {
			selectedCount++
		}
	}
	all := make(SampleSet, len(s))
	selected, others = all[:0:selectedCount], all[selectedCount:selectedCount]
	for index := range s {
		if isSelected(&s[index]) {
			selected = append(selected, s[index])
		} else {
			others = append(others, s[index])
		}
	}
	return selected, others
}

func (s SampleSet) getLoad() (load float64) {
	for _, sample := range s {
		load += sample.Load
	}
	return load
}

// getShareFrom returns the part of the load that is at or above key.
func (s SampleSet) getShareFrom(key []byte) float64 {
	return s.selectRange(txn.Range{Start: key}).getLoad() / s.getLoad()
}

// getQuantile requires that s is not empty.
func (s SampleSet) getQuantile(quantile float64) []byte {
	remaining := s.getLoad() * quantile
	for _, sample := range s {
		remaining -= sample.Load
		if remaining < 0 {
			return sample.Key
		}
	}
	return s[len(s)-1].Key
}

// MeasureLoad returns the usage of keyRange without its size. The samples cover seconds, and the latest ones
// latestSeconds. If the range is being appended to, appendKey is a short key among the latest writes.
func (s SampleSet) MeasureLoad(
	keyRange txn.Range, seconds, latestSeconds float64,
) (usage *clusterpb.ShardUsage, appendKey []byte) {
	isLatest := func(sample *KeySample) bool { return sample.IsLatest }
	s = s.selectRange(keyRange)
	writes, reads := s.partition(func(sample *KeySample) bool { return sample.IsWrite })
	usage = &clusterpb.ShardUsage{
		Range:    &clusterpb.KeyRange{Start: keyRange.Start, End: keyRange.End},
		ReadLoad: uint64(reads.getLoad() / seconds), WriteLoad: uint64(writes.getLoad() / seconds),
	}
	// A key that divided the earlier load must also divide the latest. Sequential keys have moved past it.
	if latest, earlier := s.partition(isLatest); min(len(latest), len(earlier)) >= minSampleCount {
		key := txn.FindSeparator(earlier.getQuantile(splitQuantile), earlier.getQuantile(1-splitQuantile))
		if share := latest.getShareFrom(key); key != nil && min(share, 1-share) >= minSplitShare {
			usage.LoadSplitKey = key
		}
	}
	latest, earlier := writes.partition(isLatest)
	if len(latest) == 0 && len(earlier) >= 4*minSampleCount {
		// Sequential writes have left the range.
		usage.WriteLoad = 0
	} else if len(latest) >= minSampleCount {
		// After a split at appendKey, the earlier writes are in the previous shard.
		usage.IsAppending = len(earlier) == 0 ||
			latest.getShareFrom(slices.Concat(earlier.getQuantile(minAppendShare), []byte{0})) >= minAppendShare
		if usage.IsAppending {
			usage.WriteLoad = uint64(latest.getLoad() / latestSeconds)
			appendKey = txn.FindSeparator(latest[0].Key, latest[len(latest)-1].Key)
		}
	}
	return usage, appendKey
}
