package feed

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// maxEntryWindows is the number of windows per partition: the leading one, and one each for the index of recent
	// writes and the splitter while they are far behind it.
	maxEntryWindows = 3
	// maxAwaitedEntries is the distance beyond the end of a window up to which a request waits for that window.
	// maxDrainedEntries replaces it for a consumerJoin while a drain reads the window. A drain skips nothing, so a second
	// stream would only take half of a link that is already too slow.
	maxAwaitedEntries = 16 << 10
	maxDrainedEntries = 16 * maxAwaitedEntries
	// maxTrailingBytes limits the prefetched entries of a window that is behind another, and may have been abandoned.
	maxTrailingBytes = 2 * store.MaxChunkBytes
	// entryRetention is how long a window keeps entries after their first request, which can precede their batch.
	entryRetention = 2 * time.Second
	// windowIdleTimeout is the time without a request after which a window closes.
	windowIdleTimeout = 10 * time.Second
)

// consumerKind says how a request selects its window.
type consumerKind uint8

const (
	// consumerJoin needs the entries of committed batches, and opens a window wherever it is.
	consumerJoin consumerKind = iota
	// consumerDrain needs entries before their batch. It opens no window behind another, since it can read summaries.
	consumerDrain
)

var errBehindWindows = errors.New("the position precedes the prefetched entries")

// recordSource is the part of a Feed that a prefetcher uses.
type recordSource interface {
	getHistory() (uint64, error)
	getWindowBytes() int
	readRecords(ctx context.Context, partition uint32, position uint64, emit func(*pb.Chunk)) error
}

// prefetcher receives the entries of the other queue partitions as they commit, which is before their batch does. The
// consumers that need all entries share its streams. See journal/partitions-at-the-target.md.
type prefetcher struct {
	ctx    context.Context
	source recordSource

	// mutex also guards the fields of each window.
	mutex sync.Mutex
	// windows are by partition.
	windows map[uint32][]*entryWindow
}

// entryWindow is consecutive entries of one partition, from one stream.
type entryWindow struct {
	partition uint32
	// history is that of the local replica of the commit log when the window was opened.
	history uint64
	cancel  context.CancelFunc
	// idleTimer closes the window unless a request resets it or waits.
	idleTimer   *time.Timer
	waiterCount int
	// requestTime is that of the last request, and drainTime that of the last one of a consumerDrain.
	requestTime, drainTime time.Time

	// requested ends at requestedEnd. prefetched continues it to end, and has prefetchedBytes of entries.
	requested         chunkWindow
	prefetched        []*pb.Chunk
	requestedEnd, end uint64
	prefetchedBytes   int
	// err is the reason that no entry follows end.
	err error
	// changed, if not nil, is closed by the next change of prefetched or err.
	changed chan struct{}
}

func newPrefetcher(ctx context.Context, source recordSource) *prefetcher {
	return &prefetcher{ctx: ctx, source: source, windows: make(map[uint32][]*entryWindow)}
}

// awaitChunk is awaitEntries for a consumerJoin.
func (p *prefetcher) awaitChunk(ctx context.Context, partition uint32, position uint64) (*pb.Chunk, error) {
	return p.awaitEntries(ctx, partition, position, consumerJoin)
}

// awaitEntries returns at least one entry of partition from position. The caller must not modify the slices of the
// result. It returns txn.ErrTruncated if no reachable replica has the entry any longer.
func (p *prefetcher) awaitEntries(
	ctx context.Context, partition uint32, position uint64, consumer consumerKind,
) (*pb.Chunk, error) {
	history, err := p.source.getHistory()
	if err != nil {
		return nil, err
	}
	maxBytes := p.source.getWindowBytes()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for {
		window := p.selectWindow(partition, history, position, consumer)
		if window == nil && consumer == consumerDrain && p.hasWindowAfter(partition, history, position) {
			return nil, errBehindWindows
		} else if window == nil {
			window = p.openWindow(partition, history, position)
		}
		window.idleTimer.Reset(windowIdleTimeout)
		if window.requestTime = time.Now(); consumer == consumerDrain {
			window.drainTime = window.requestTime
		}
		if chunk := window.takeChunk(position, maxBytes); chunk != nil {
			return chunk, nil
		} else if err := window.err; err != nil {
			p.closeWindow(window)
			return nil, err
		} else if ctx.Err() != nil {
			return nil, txn.AsError(ctx.Err())
		}
		window.waiterCount++
		p.awaitChange(ctx, window)
		window.waiterCount--
	}
}

// selectWindow returns the most advanced window that has position or will get it soon, or nil. It requires p.mutex.
func (p *prefetcher) selectWindow(partition uint32, history, position uint64, consumer consumerKind) (selected *entryWindow) {
	for _, window := range p.windows[partition] {
		maxPosition := window.end + maxAwaitedEntries
		if consumer == consumerJoin && time.Since(window.drainTime) < timing.StallTimeout {
			maxPosition = window.end + maxDrainedEntries
		}
		if window.history == history && position <= maxPosition &&
			(position >= window.requestedEnd || window.requested.find(position) != nil) &&
			(selected == nil || window.requestedEnd > selected.requestedEnd) {
			selected = window
		}
	}
	return selected
}

// hasWindowAfter reports whether a window of partition has passed position. It requires p.mutex.
func (p *prefetcher) hasWindowAfter(partition uint32, history, position uint64) bool {
	return slices.ContainsFunc(p.windows[partition], func(window *entryWindow) bool {
		return window.history == history && window.requestedEnd > position
	})
}

// openWindow requires p.mutex. At maxEntryWindows, it closes the least recently requested window but the leading one.
func (p *prefetcher) openWindow(partition uint32, history, position uint64) *entryWindow {
	if windows := p.windows[partition]; len(windows) == maxEntryWindows {
		leading := slices.MaxFunc(windows, func(first, second *entryWindow) int {
			return cmp.Compare(first.requestedEnd, second.requestedEnd)
		})
		others := slices.DeleteFunc(slices.Clone(windows), func(window *entryWindow) bool {
			return window == leading && window.history == history
		})
		p.closeWindow(slices.MinFunc(others, func(first, second *entryWindow) int {
			return first.requestTime.Compare(second.requestTime)
		}))
	}
	ctx, cancel := context.WithCancel(p.ctx)
	window := &entryWindow{partition: partition, history: history, cancel: cancel, requestedEnd: position, end: position}
	window.idleTimer = time.AfterFunc(windowIdleTimeout, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if window.waiterCount == 0 {
			p.closeWindow(window)
		} else if ctx.Err() == nil {
			window.idleTimer.Reset(windowIdleTimeout)
		}
	})
	p.windows[partition] = append(p.windows[partition], window)
	prefetchStreams.Inc()
	go p.fillWindow(ctx, window, position)
	return window
}

// closeWindow requires p.mutex. The requests that wait for window select another.
func (p *prefetcher) closeWindow(window *entryWindow) {
	window.cancel()
	window.idleTimer.Stop()
	window.signalChange()
	p.windows[window.partition] = slices.DeleteFunc(p.windows[window.partition],
		func(other *entryWindow) bool { return other == window })
}

// awaitChange also returns when ctx ends. It requires p.mutex, which it releases while it waits.
func (p *prefetcher) awaitChange(ctx context.Context, window *entryWindow) {
	if window.changed == nil {
		window.changed = make(chan struct{})
	}
	changed := window.changed
	p.mutex.Unlock()
	defer p.mutex.Lock()
	select {
	case <-changed:
	case <-ctx.Done():
	}
}

// fillWindow appends the entries from position to window, until an error or the end of ctx.
func (p *prefetcher) fillWindow(ctx context.Context, window *entryWindow, position uint64) {
	err := p.source.readRecords(ctx, window.partition, position, func(chunk *pb.Chunk) {
		maxBytes := p.source.getWindowBytes()
		p.mutex.Lock()
		defer p.mutex.Unlock()
		window.prefetched, window.end = append(window.prefetched, chunk), window.end+uint64(len(chunk.Entries))
		window.prefetchedBytes += countBytes(chunk)
		window.requested.trim(entryRetention, maxBytes-window.prefetchedBytes)
		window.signalChange()
		for ctx.Err() == nil && (window.prefetchedBytes > maxBytes/2 || (window.prefetchedBytes > maxTrailingBytes &&
			p.hasWindowAfter(window.partition, window.history, window.requestedEnd))) {
			p.awaitChange(ctx, window)
		}
	})
	p.mutex.Lock()
	defer p.mutex.Unlock()
	window.err = err
	window.signalChange()
}

// takeChunk returns the entries from position in one chunk, or nil if w does not have them yet.
func (w *entryWindow) takeChunk(position uint64, maxBytes int) *pb.Chunk {
	for position >= w.requestedEnd && len(w.prefetched) > 0 {
		next := w.prefetched[0]
		w.prefetched[0], w.prefetched = nil, w.prefetched[1:]
		w.requested.add(next, nil)
		w.requestedEnd, w.prefetchedBytes = w.requested.getEnd(), w.prefetchedBytes-countBytes(next)
		w.requested.trim(entryRetention, maxBytes-w.prefetchedBytes)
		w.signalChange()
	}
	retained := w.requested.find(position)
	if retained == nil {
		return nil
	}
	chunk, offset := retained.chunk, position-retained.chunk.Start
	return &pb.Chunk{
		Partition: w.partition, Start: position, Entries: chunk.Entries[offset:], Times: chunk.Times[offset:],
		Committed: chunk.Committed,
	}
}

func (w *entryWindow) signalChange() {
	if w.changed != nil {
		close(w.changed)
		w.changed = nil
	}
}
