// Package changefeed serves the watches of one store process.
//
// A cursor follows the committed batches and matches each change against an index of the ranges of its
// watches. Usually there is one, at the head. A watch that starts at an earlier version gets another, which
// merges with the first when it reaches the same version. A watch without credit, or whose connection is
// congested, leaves its cursor and later starts again like a new one. So nothing is buffered for a slow
// consumer except the log itself. Without watches no cursor runs. See journal/change-feed.md.
package changefeed

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/metrics"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	// maxCursors limits the concurrent readers of the log. Further watches wait for one.
	maxCursors = 8
	// maxCatchUpCursors is the number of cursors with watches up to which the members of consumers start their own without a wait.
	maxCatchUpCursors = 5
	// maxJoinDistance is the number of versions that a watch waits for to share a cursor.
	maxJoinDistance = 1 << 16
	// replayDivisor gives the share of a replay that may remain when a similar one starts.
	replayDivisor = 8
	// progressGroups spreads the progress marks over their interval, so that they neither hold the mutex for
	// long nor wake all consumers at once.
	progressGroups = 20
	// watchesPerGroup consecutive watches of a connection share a group, and so a frame.
	watchesPerGroup = 64
	// maxProgressRounds limits the intervals between two marks. Each mark wakes a consumer, so a connection
	// with more than watchesPerGroup watches gets them less often.
	maxProgressRounds = 4
	// idleTimeout is how long a cursor without watches keeps its position for one that regains credit.
	idleTimeout = 5 * time.Second
)

var (
	watchCount  = metrics.NewGauge("seqkv_store_watches", "Watches that this store process serves.")
	cursorCount = metrics.NewGauge("seqkv_store_watch_cursors",
		"Readers of the log for watches. More than one means that some are catching up.")
	truncatedCount = metrics.NewCounter("seqkv_store_watches_truncated_total",
		"Watches that ended because their next change was no longer retained.")
)

// Hub has the watches of a store process. It is safe for concurrent use.
type Hub struct {
	history  store.History
	getState func() *pb.State
	ctx      context.Context
	cancel   context.CancelFunc
	tasks    sync.WaitGroup

	// mutex also guards every cursor, Subscriber and watch.
	mutex   sync.Mutex
	cursors []*cursor
	// groups has the watches by progress group. subscriberCount gives each subscriber another first group.
	groups          [progressGroups]map[*watch]struct{}
	subscriberCount atomic.Uint64
	// waiting has the watches that wait for a cursor.
	waiting map[*watch]struct{}
	// unsent has the subscribers with buffered events.
	unsent []*Subscriber
}

// NewHub returns a Hub on history. getState returns a recent state or nil, and must not block. The caller runs Run.
func NewHub(history store.History, getState func() *pb.State) *Hub {
	h := &Hub{history: history, getState: getState, waiting: map[*watch]struct{}{}}
	for index := range h.groups {
		h.groups[index] = map[*watch]struct{}{}
	}
	h.ctx, h.cancel = context.WithCancel(context.Background())
	return h
}

// Run sends progress marks until ctx ends, and then stops the cursors.
func (h *Hub) Run(ctx context.Context) {
	interval := txn.ProgressInterval / progressGroups
	for tick := uint64(0); wakeup.SleepUntilTick(ctx, interval); tick++ {
		group := tick % progressGroups
		h.mutex.Lock()
		for w := range h.groups[group] {
			if w.subscriber.isProgressDue(w, tick/progressGroups) {
				w.subscriber.addProgressMark(w)
			}
		}
		if group == 0 {
			for _, c := range slices.Clone(h.cursors) {
				if c.index.count == 0 && time.Since(c.idleSince) > idleTimeout {
					h.stopCursor(c)
				}
			}
			h.assignWaiting()
		}
		if interval = txn.ProgressInterval / progressGroups; len(h.cursors) == 0 && len(h.waiting) == 0 {
			interval = timing.HeartbeatInterval
		}
		h.unlockAndSend()
	}
	h.mutex.Lock()
	h.cancel()
	h.mutex.Unlock()
	h.tasks.Wait()
}

// RestartCursorsBefore makes the watches of the cursors that are before version read the log anew. A cursor
// may have records in memory that the log no longer retains.
func (h *Hub) RestartCursorsBefore(version uint64) {
	h.mutex.Lock()
	defer h.unlockAndSend()
	for _, c := range slices.Clone(h.cursors) {
		if c.version < version {
			for _, w := range h.stopCursor(c) {
				h.waiting[w] = struct{}{}
			}
		}
	}
	h.assignWaiting()
}

// unlockAndSend releases h.mutex. The system calls follow that, and the frames are in order already.
func (h *Hub) unlockAndSend() {
	unsent := h.unsent
	h.unsent = nil
	for _, subscriber := range unsent {
		subscriber.writeEvents()
	}
	h.mutex.Unlock()
	for _, subscriber := range unsent {
		subscriber.conn.Flush()
	}
}

// assign gives w, which has no cursor, one that is at or before its version. It requires h.mutex, as do
// all methods below.
func (h *Hub) assign(w *watch) {
	var nearest, idle *cursor
	activeCount := 0
	for _, c := range h.cursors {
		if c.version <= w.version && (nearest == nil || c.version > nearest.version) {
			nearest = c
		}
		if c.index.count > 0 {
			activeCount++
		} else if idle == nil || c.idleSince.Before(idle.idleSince) {
			idle = c
		}
	}
	if nearest == nil || w.version-nearest.version > maxJoinDistance {
		if (!w.isCatchUp || activeCount >= maxCatchUpCursors) && h.isReplayingAfter(w.version) {
			h.waiting[w] = struct{}{}
			return
		}
		if len(h.cursors) == maxCursors && idle != nil {
			h.stopCursor(idle)
		}
		if len(h.cursors) < maxCursors {
			nearest = h.startCursor(w.version)
		}
	}
	if nearest == nil {
		h.waiting[w] = struct{}{}
		return
	}
	nearest.attach(w)
}

// isReplayingAfter reports whether a cursor has most of the way from version to the leading one still
// ahead of it. The watches that arrive meanwhile wait and then share one replay, instead of each starting its
// own. That at most doubles their time to catch up.
func (h *Hub) isReplayingAfter(version uint64) bool {
	var leading uint64
	for _, c := range h.cursors {
		leading = max(leading, c.version)
	}
	return slices.ContainsFunc(h.cursors, func(c *cursor) bool {
		return c.index.count > 0 && c.version > version && leading-c.version > (leading-version)/replayDivisor
	})
}

// assignAll starts with the oldest watch, whose cursor can also serve the later ones.
func (h *Hub) assignAll(watches []*watch) {
	slices.SortFunc(watches, func(left, right *watch) int { return cmp.Compare(left.version, right.version) })
	for _, w := range watches {
		h.assign(w)
	}
}

func (h *Hub) assignWaiting() {
	watches := listWatches(h.waiting)
	clear(h.waiting)
	h.assignAll(watches)
}

func listWatches(set map[*watch]struct{}) (watches []*watch) {
	for w := range set {
		watches = append(watches, w)
	}
	return watches
}

func (h *Hub) startCursor(version uint64) *cursor {
	c := &cursor{hub: h, version: version, attached: make(chan struct{}, 1)}
	c.ctx, c.cancel = context.WithCancel(h.ctx)
	h.cursors = append(h.cursors, c)
	cursorCount.Inc()
	if h.ctx.Err() == nil {
		h.tasks.Go(c.run)
	}
	return c
}

// stopCursor returns the watches of c, which have no cursor afterwards.
func (h *Hub) stopCursor(c *cursor) (watches []*watch) {
	c.cancel()
	h.cursors = slices.DeleteFunc(h.cursors, func(other *cursor) bool { return other == c })
	cursorCount.Dec()
	c.index.visitAll(func(w *watch) { watches = append(watches, w) })
	for _, w := range watches {
		w.version, w.cursor = max(w.version, c.version), nil
	}
	return watches
}

// mergeCursor combines c with another cursor at the same version, if there is one.
func (h *Hub) mergeCursor(c *cursor) {
	index := slices.IndexFunc(h.cursors, func(other *cursor) bool { return other != c && other.version == c.version })
	if index < 0 {
		return
	}
	smaller, larger := c, h.cursors[index]
	if smaller.index.count > larger.index.count {
		smaller, larger = larger, smaller
	}
	for _, w := range h.stopCursor(smaller) {
		larger.attach(w)
	}
	h.assignWaiting()
}
