package consensus

const (
	// maxFetchWindow limits the fetches in flight.
	maxFetchWindow = 64
	// fetchEpochTicks is the least time over which the latency of a fetch is averaged.
	fetchEpochTicks = 5
	// The window grows while a fetch takes at most growLatencyRatio times as long as with a window of one,
	// and shrinks above shrinkLatencyRatio.
	growLatencyRatio   = 1.25
	shrinkLatencyRatio = 1.6
)

// fetchWindow chooses the number of overlapping fetches as TCP Vegas does. Their latency stays level until
// the link, a disk or a CPU is busy, and beyond that they only queue in front of the commits.
// The zero value is a window of one. See journal/catch-up.md.
type fetchWindow struct {
	extraCount int
	// baseLatency is the lowest latency of an epoch, in ticks.
	baseLatency float64
	epochTick   int64
	replyCount  int
}

func (w *fetchWindow) getSize() int { return 1 + w.extraCount }

// observeReply counts a reply at tick now. A tick is longer than most fetches, so their latency follows
// from their rate, by Little's law.
func (w *fetchWindow) observeReply(now int64) {
	w.replyCount++
	if now-w.epochTick < fetchEpochTicks || w.replyCount < 2*w.getSize() {
		return
	}
	latency := float64(w.getSize()) * float64(now-w.epochTick) / float64(w.replyCount)
	if w.baseLatency == 0 || latency < w.baseLatency || w.extraCount == 0 {
		w.baseLatency = latency
	}
	if latency <= growLatencyRatio*w.baseLatency {
		w.extraCount = min(w.extraCount+1+w.extraCount/4, maxFetchWindow-1)
	} else if latency > shrinkLatencyRatio*w.baseLatency {
		w.extraCount -= 1 + w.extraCount/4
	}
	w.epochTick, w.replyCount = now, 0
}
