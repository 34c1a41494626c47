package activity

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// accessCost is added to the value bytes of an access. The sum, its cost, determines its probability.
	accessCost = 1024
	// maxSampleKeyBytes truncates the key of a sample.
	maxSampleKeyBytes = 256
)

// sample is one access, which stands for weight accesses.
type sample struct {
	key        string
	valueBytes int
	weight     float64
	// isCommitted is nil unless the access is a write, which counts once it is set.
	isCommitted *atomic.Bool
}

// sampler keeps an unbiased sample of the accesses in the current and the previous period. An access is in it with
// the probability min(1, cost/stride). Each period begins with every access, and doubles stride whenever it has
// capacity samples.
type sampler struct {
	capacity int
	stride   atomic.Int64

	mutex             sync.Mutex
	current, previous []sample
}

func newSampler(capacity int) *sampler {
	s := &sampler{capacity: capacity}
	s.stride.Store(accessCost)
	return s
}

// draw selects among the accesses of one request. Their costs are consecutive intervals, and it takes those that
// contain offset plus a multiple of stride.
type draw struct {
	sampler        *sampler
	stride, offset int64
	isCommitted    *atomic.Bool
}

// startDraw returns false if the draw selects nothing from accessCount accesses with up to maxValueBytes in all,
// so that most requests cost one random number.
func (s *sampler) startDraw(accessCount, maxValueBytes int) (draw, bool) {
	stride := s.stride.Load()
	offset := rand.Int64N(stride)
	return draw{sampler: s, stride: stride, offset: offset}, offset < int64(accessCount*accessCost+maxValueBytes)
}

func (d *draw) offerAccess(key []byte, valueBytes int) {
	if d.offset -= int64(accessCost + valueBytes); d.offset < 0 {
		d.offset &= d.stride - 1 // stride is a power of two.
		d.sampler.addSample(sample{
			key: string(key[:min(len(key), maxSampleKeyBytes)]), valueBytes: valueBytes,
			weight: computeWeight(d.stride, valueBytes), isCommitted: d.isCommitted,
		})
	}
}

func computeWeight(stride int64, valueBytes int) float64 {
	return max(1, float64(stride)/float64(accessCost+valueBytes))
}

// resample gives added the probability of stride, unless it has a lower one, and reports whether it remains.
func (added *sample) resample(stride int64) bool {
	previousWeight := added.weight
	added.weight = max(previousWeight, computeWeight(stride, added.valueBytes))
	return added.weight == previousWeight || rand.Float64()*added.weight < previousWeight
}

func (s *sampler) addSample(added sample) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// The stride may have grown during the draw.
	stride := s.stride.Load()
	if added.resample(stride) {
		s.current = append(s.current, added)
	}
	for len(s.current) >= s.capacity {
		stride *= 2
		remaining := s.current[:0]
		for _, candidate := range s.current {
			if candidate.resample(stride) {
				remaining = append(remaining, candidate)
			}
		}
		clear(s.current[len(remaining):])
		s.current = remaining
		s.stride.Store(stride)
	}
}

func (s *sampler) startPeriod() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.current, s.previous = make([]sample, 0, len(s.current)), s.current
	s.stride.Store(accessCost)
}

func (s *sampler) copySamples() []sample {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Concat(s.previous, s.current)
}
