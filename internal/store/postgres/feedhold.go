package postgres

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
)

// maxFeedBytes limits the log that is kept for change feeds.
const maxFeedBytes = 1 << 30

// logCutoff selects the records that no change feed needs: those through position, and those before time.
type logCutoff struct{ position, time int64 }

// logMark says that the gateway had read byteCount bytes of records at position.
type logMark struct{ position, byteCount int64 }

// feedHold decides what the log keeps for change feeds. Only runLogCleaner uses it.
type feedHold struct {
	marks []logMark
	// lastFeedTime is when a gateway last served a feed.
	lastFeedTime time.Time
	// startTime is that of this gateway. If hadMarker, the retention starts anew then, because all gateways
	// may have been down, and no consumer could connect meanwhile.
	startTime                 time.Time
	isMarkerLoaded, hadMarker bool
}

func (h *feedHold) isResuming(retention time.Duration) bool {
	return h.hadMarker && time.Since(h.startTime) <= retention
}

func (h *feedHold) isHolding(retention time.Duration) bool {
	return h.isResuming(retention) || time.Since(h.lastFeedTime) <= retention
}

// syncMarker reads the feed marker at the first call, and writes it at later ones.
func (h *feedHold) syncMarker(ctx context.Context, s *session, retention time.Duration) error {
	err := s.runConfirmed(ctx, roundTimeout, func(batch *pgx.Batch) {
		if h.isMarkerLoaded {
			batch.Queue(`SELECT setval('feed_marker', $1::boolean::integer)`, h.isHolding(retention))
		} else {
			batch.Queue(`SELECT last_value = 1 FROM feed_marker`).QueryRow(scanInto(&h.hadMarker))
		}
	})
	h.isMarkerLoaded = h.isMarkerLoaded || err == nil
	return err
}

// updateCutoff must be called at intervals. The bytes that precede the gateway's start are not counted, so the
// log can exceed its limit once, until the gateway has read that many itself or the records are old.
func (h *feedHold) updateCutoff(g *Gateway) logCutoff {
	retention := g.config.FeedRetention
	if retention == 0 {
		return logCutoff{position: math.MaxInt64}
	}
	if slices.ContainsFunc(g.membership.Load().members, (*pb.Member).GetHasFeed) {
		h.lastFeedTime = time.Now()
	}
	limit := int64(maxFeedBytes)
	if !h.isHolding(retention) {
		limit = store.IdleFeedBytes
	}
	current := logMark{position: g.head.Load().position, byteCount: g.readLogBytes.Load()}
	h.marks = append(h.marks, current)
	maxMarks := int(retention/g.config.timing.rotationInterval) + 2
	for len(h.marks) > maxMarks || (len(h.marks) > 1 && current.byteCount-h.marks[1].byteCount > limit) {
		h.marks = h.marks[1:]
	}
	cutoff := logCutoff{position: g.releasedPosition.Load()}
	if !h.isResuming(retention) {
		cutoff.time = g.Now() - retention.Microseconds()
	}
	if current.byteCount-h.marks[0].byteCount > limit {
		cutoff.position = max(cutoff.position, h.marks[0].position)
	}
	return cutoff
}
