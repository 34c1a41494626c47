package metrics

import (
	"math"
	"sync/atomic"
	"time"
)

// The buckets of a Distribution cover 100 µs to 105 s, and each is 9% wider than the last.
const (
	minBucketBound     = 100 * time.Microsecond
	bucketsPerDoubling = 8
	bucketCount        = 20*bucketsPerDoubling + 1
)

// Distribution counts durations. Unlike a Prometheus histogram, it takes a weight, so that a batch costs one call. It is
// safe for concurrent use, and the zero value is ready.
type Distribution struct {
	buckets [bucketCount]atomic.Uint64
}

// BucketCounts is a Distribution at one time.
type BucketCounts [bucketCount]uint64

// Observe adds count observations of duration.
func (d *Distribution) Observe(duration time.Duration, count int) {
	index := math.Ceil(bucketsPerDoubling * math.Log2(float64(max(duration, minBucketBound))/float64(minBucketBound)))
	d.buckets[min(int(index), bucketCount-1)].Add(uint64(count))
}

// GetCounts returns all observations so far.
func (d *Distribution) GetCounts() *BucketCounts {
	var counts BucketCounts
	for index := range counts {
		counts[index] = d.buckets[index].Load()
	}
	return &counts
}

// CountSince returns the number of observations that c has and baseline lacks.
func (c *BucketCounts) CountSince(baseline *BucketCounts) (count uint64) {
	for index := range c {
		count += c[index] - baseline[index]
	}
	return count
}

// FindQuantile returns the upper bound of the bucket with quantile, from 0 to 1, of the observations since baseline. It
// returns zero if there are none.
func (c *BucketCounts) FindQuantile(baseline *BucketCounts, quantile float64) time.Duration {
	rank, count := quantile*float64(c.CountSince(baseline)), uint64(0)
	for index := range c {
		if count += c[index] - baseline[index]; count > 0 && float64(count) >= rank {
			return time.Duration(float64(minBucketBound) * math.Exp2(float64(index)/bucketsPerDoubling))
		}
	}
	return 0
}
