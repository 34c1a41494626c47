package shard

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
)

const (
	// samplesPerWindow is the number of samples that a window has under a steady load. Each time that it gains twice as
	// many, the sampling rate is halved.
	samplesPerWindow = 2048
	// windowCount is the number of windows over which the load is averaged.
	windowCount = 8
	// maxSampledKeyBytes limits the memory of a sample, and the length of a split key.
	maxSampledKeyBytes = 128
)

type sampleWindow struct {
	samples  []topology.KeySample
	duration time.Duration
}

// sampler keeps a random sample of the keys that were recently read and written. It knows no shards, so splits and
// merges lose no measurement.
type sampler struct {
	// stride is the load for which one sample stands, or zero while nothing is sampled.
	stride atomic.Uint64

	mutex       sync.Mutex
	current     []topology.KeySample
	windowStart time.Time
	windows     []sampleWindow
	// lastWindow is the number of the last element of windows.
	lastWindow uint32

	// sorted is the last result of getSamples, which had the windows through sortedWindow.
	sorted       topology.SampleSet
	sortedWindow uint32
}

func (s *sampler) addReads(request *pb.ReadRequest, result *pb.ReadResult) {
	stride := s.stride.Load()
	if stride == 0 {
		return
	}
	for _, key := range request.Keys {
		s.addAccess(key, 1, stride, false)
	}
	if request.Scan != nil {
		s.addAccess(request.Scan.Start, uint64(1+len(result.Rows)), stride, false)
	}
}

func (s *sampler) addWrites(writes []store.Write) {
	stride := s.stride.Load()
	if stride == 0 {
		return
	}
	for index := range writes {
		s.addAccess(writes[index].Key, uint64(1+len(writes[index].Value)/topology.BytesPerKey), stride, true)
	}
}

func (s *sampler) addAccess(key []byte, load, stride uint64, isWrite bool) {
	if rand.Uint64N(stride) >= load {
		return
	}
	key = bytes.Clone(key[:min(len(key), maxSampledKeyBytes)])
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.current = append(s.current, topology.KeySample{Key: key, Load: float64(max(load, stride)), IsWrite: isWrite})
	if len(s.current)%(2*samplesPerWindow) == 0 {
		s.stride.Store(2 * s.stride.Load())
	}
}

// finishWindow starts the next window, in which nothing is sampled unless isEnabled. It returns the load per second.
func (s *sampler) finishWindow(now time.Time, isEnabled bool) float64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.stride.Load() > 0 {
		kept := s.windows[max(len(s.windows)+1-windowCount, 0):]
		s.windows = slices.Concat(kept, []sampleWindow{{s.current, now.Sub(s.windowStart)}})
		s.lastWindow++
	}
	var windowLoad, totalLoad, seconds float64
	for _, window := range s.windows {
		windowLoad = 0
		for _, sample := range window.samples {
			windowLoad += sample.Load
		}
		totalLoad, seconds = totalLoad+windowLoad, seconds+window.duration.Seconds()
	}
	s.current, s.windowStart = nil, now
	s.stride.Store(uint64(windowLoad)/samplesPerWindow + 1)
	if !isEnabled {
		s.stride.Store(0)
		s.windows = nil
	}
	if seconds == 0 {
		return 0
	}
	return totalLoad / seconds
}

// getSamples returns the samples of the finished windows and the seconds that all and the last of them cover.
// It sorts only the new windows. One goroutine at a time may call it.
func (s *sampler) getSamples() (_ topology.SampleSet, seconds, latestSeconds float64) {
	s.mutex.Lock()
	windows, lastWindow := s.windows, s.lastWindow
	s.mutex.Unlock()
	firstWindow := lastWindow + 1 - uint32(len(windows))
	var added []topology.KeySample
	for index, window := range windows {
		latestSeconds = window.duration.Seconds()
		seconds += latestSeconds
		if number := firstWindow + uint32(index); number > s.sortedWindow {
			for _, sample := range window.samples {
				sample.Window = number
				added = append(added, sample)
			}
		}
	}
	s.sorted, s.sortedWindow = s.sorted.Update(topology.NewSampleSet(added), firstWindow, lastWindow), lastWindow
	return s.sorted, seconds, latestSeconds
}
