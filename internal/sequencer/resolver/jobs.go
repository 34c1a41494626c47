package resolver

import "iter"

// maxLatencySamples limits the results of Batch.ListSamples.
const maxLatencySamples = 4

// Sample is an entry that is not a job's.
type Sample struct {
	// ReadVersion is zero if it has no reads.
	ReadVersion uint64
	EnqueueTime int64
}

// ListSamples yields some entries of the resolved batch b that have committed, evenly spread.
func (b *Batch) ListSamples() iter.Seq[Sample] {
	return func(yield func(Sample) bool) {
		step := 1 + len(b.items)/maxLatencySamples
		for index := 0; index < len(b.items); {
			it := b.items[index]
			if !it.isCommitted || it.entry.GetJobCost() > 0 {
				index++
				continue
			}
			sample := Sample{EnqueueTime: it.enqueueTime}
			if t := &it.transaction; len(t.ReadKeys)+len(t.ReadRanges) > 0 {
				sample.ReadVersion = t.ReadVersion
			}
			if index += step; !yield(sample) {
				return
			}
		}
	}
}
