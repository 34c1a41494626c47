package partition

import (
	"log/slog"
	"math"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/datadir"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/timing"
)

// FeedRetention decides what the logs keep for change feeds, within the limit for copies.
type FeedRetention struct {
	// Duration is the age up to which records are kept. Zero keeps none.
	Duration time.Duration

	// openCount counts the open feeds, and hasBegun says that one began since the last truncation.
	openCount         atomic.Int32
	hasBegun, hasFeed atomic.Bool
	// releasedSequence is the argument of the last call of Release.
	releasedSequence atomic.Uint64
	// lastFeedTime is when Set.RunTruncation last saw a report with a feed, or started with the marker.
	lastFeedTime time.Time
	// progressTime is when an archiver last reported to this process. archiverTime is when any process was last
	// known to have one. Both are nil at first.
	progressTime, archiverTime atomic.Pointer[time.Time]
	// hasMarker is the state of the data directory's feed marker, and hasMarkerFailed that its last update failed.
	hasMarker, hasMarkerFailed bool
}

// feedHold is the log that a replica keeps for change feeds: what released does not cover, up to limit, and for the other
// cluster of a pair what peerReleased does not cover, up to peerLimit. The zero value keeps nothing.
type feedHold struct {
	released, peerReleased *pb.State
	limit, peerLimit       logSize
}

// keeps reports whether the log before next is kept, if it begins size before its end.
func (h feedHold) keeps(size logSize, next *truncationPoint, partition uint32) bool {
	return (!size.exceeds(h.limit) && !next.isCoveredBy(h.released, partition)) ||
		(!size.exceeds(h.peerLimit) && !next.isCoveredBy(h.peerReleased, partition))
}

// BeginFeed lifts store.IdleFeedBytes on every store process, until Duration after end is called.
func (f *FeedRetention) BeginFeed() (end func()) {
	f.openCount.Add(1)
	f.hasBegun.Store(true)
	return func() { f.openCount.Add(-1) }
}

// Release ends the retention of the batches through sequence.
func (f *FeedRetention) Release(sequence uint64) { f.releasedSequence.Store(sequence) }

// HasFeed returns the field of this process's report.
func (f *FeedRetention) HasFeed() bool { return f.hasFeed.Load() }

// RecordArchiver notes that an archiver has reported its progress to this process.
func (f *FeedRetention) RecordArchiver() {
	now := time.Now()
	f.progressTime.Store(&now)
	f.archiverTime.Store(&now)
}

// HasArchiver returns the field of this process's report.
func (f *FeedRetention) HasArchiver() bool { return isRecent(&f.progressTime, timing.RequestTimeout) }

// KeepsLogForArchiver returns the field of this process's report.
func (f *FeedRetention) KeepsLogForArchiver() bool { return isRecent(&f.archiverTime, f.Duration) }

func isRecent(moment *atomic.Pointer[time.Time], maxAge time.Duration) bool {
	last := moment.Load()
	return last != nil && time.Since(*last) <= maxAge
}

func (f *FeedRetention) isHolding(now time.Time) bool { return now.Sub(f.lastFeedTime) <= f.Duration }

// loadMarker starts the retention anew if it had not ended when the process stopped. No consumer could
// connect meanwhile, and after a restart of all stores no report would tell of one.
func (f *FeedRetention) loadMarker(directory *datadir.Directory) {
	if f.hasMarker = directory.HasFeedMarker(); f.hasMarker {
		f.lastFeedTime = time.Now()
		// The marker does not tell the kind of the feed.
		f.archiverTime.Store(new(f.lastFeedTime))
	}
}

// saveMarker does I/O only when the retention has begun or ended.
func (f *FeedRetention) saveMarker(directory *datadir.Directory) {
	isHolding := f.Duration > 0 && f.isHolding(time.Now())
	if isHolding == f.hasMarker {
		return
	}
	err := directory.SetFeedMarker(isHolding)
	if err == nil {
		f.hasMarker = isHolding
	} else if !f.hasMarkerFailed {
		slog.Warn("cannot update the feed marker", "error", err)
	}
	f.hasMarkerFailed = err != nil
}

// updateHold returns the hold of each of replicaCount replicas, given the limit of all. It also returns the
// index of the oldest mark that a later call can need.
func (f *FeedRetention) updateHold(
	view *membership.View, state *pb.State, marks []mark, limit logSize, replicaCount int,
) (hold feedHold, markIndex int) {
	f.hasFeed.Store(f.hasBegun.Swap(false) || f.openCount.Load() > 0)
	if f.Duration == 0 || replicaCount == 0 {
		return hold, len(marks)
	}
	now := time.Now()
	for _, report := range view.Reports {
		if report.GetHasFeed() {
			f.lastFeedTime = now
		}
		if report.GetHasArchiver() {
			f.archiverTime.Store(&now)
		}
	}
	markIndex = findMark(marks, math.MaxUint64, now.Add(-f.Duration))
	if sequence, hasPeer := store.FindPeerSequence(state); hasPeer {
		peerIndex := findMark(marks, max(sequence, f.releasedSequence.Load()), now)
		if markIndex, hold.peerLimit = min(markIndex, peerIndex), limit.divide(replicaCount); peerIndex >= 0 {
			hold.peerReleased = marks[peerIndex].state
		}
	}
	if !f.isHolding(now) {
		limit.byteCount = min(limit.byteCount, store.IdleFeedBytes)
	}
	hold.limit = limit.divide(replicaCount)
	markIndex = max(markIndex, findMark(marks, f.releasedSequence.Load(), now))
	if markIndex >= 0 {
		hold.released = marks[markIndex].state
	}
	return hold, max(markIndex, 0)
}
