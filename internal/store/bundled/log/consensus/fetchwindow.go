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
// the link, the source's disk or a CPU is busy, and beyond that they only queue in front of the commits.
// The zero value is a window of one. See journal/catch-up.md.
type fetchWindow struct {
	extraCount int
	// baseLatency is the lowest latency of an epoch, in ticks.
	baseLatency float64
	// inFlightTicks is the time that the fetches of this epoch have been in flight, which excludes the waits
	// for the local disk. Those would pass for a long round trip, and allow a queue of that length.
	inFlightTicks, replyCount int
}

func (w *fetchWindow) getSize() int { return 1 + w.extraCount }

func (w *fetchWindow) observeTick(inFlightCount int) { w.inFlightTicks += inFlightCount }

// observeReply ends an epoch once it is long enough. A tick is longer than most fetches, so their latency
// follows from Little's law.
func (w *fetchWindow) observeReply() {
	w.replyCount++
	if w.inFlightTicks < fetchEpochTicks*w.getSize() || w.replyCount < 2*w.getSize() {
		return
	}
	latency := float64(w.inFlightTicks) / float64(w.replyCount)
	if w.baseLatency == 0 || latency < w.baseLatency || w.extraCount == 0 {
		w.baseLatency = latency
	}
	if latency <= growLatencyRatio*w.baseLatency {
		w.extraCount = min(w.extraCount+1+w.extraCount/4, maxFetchWindow-1)
	} else if latency > shrinkLatencyRatio*w.baseLatency {
		w.extraCount = max(int(float64(w.getSize())*growLatencyRatio*w.baseLatency/latency)-1, 0)
	}
	w.inFlightTicks, w.replyCount = 0, 0
}
