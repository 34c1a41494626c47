package relay

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/health"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/timing"
)

// Without a verdict link, nodes look their outcomes up, but no lookup finds the sequencer's request to resend an entry.
// With several queue partitions, such a relay can still enqueue and pass the barrier.

// verdictLossTimeout is the time without a verdict link from which the progress of the holder shows that the link is at
// fault. It exceeds the age of a view, and the time in which a new holder gets its links.
const verdictLossTimeout = timing.ElectionGrace

// verdictLossDetector tells a relay that is cut off from a working sequencer from one whose sequencer has stopped, in
// which case its nodes would gain nothing by moving. One goroutine calls update.
type verdictLossDetector struct {
	isCutOff atomic.Bool

	epoch      uint64
	lastUpdate time.Time
	// duration is the time without a link to the holder of epoch.
	duration time.Duration
	// sequence and renewal are those of the last state before duration reached verdictLossTimeout.
	sequence, renewal uint64
}

// update accepts a nil state. isLinked says that the frames of its holder arrive.
func (d *verdictLossDetector) update(now time.Time, state *pb.State, isLinked bool) {
	// The limit keeps a pause of this process from counting.
	d.duration, d.lastUpdate = d.duration+min(now.Sub(d.lastUpdate), timing.HeartbeatInterval), now
	if isLinked || state.GetHolder() == nil || state.Epoch != d.epoch {
		d.epoch, d.duration = state.GetEpoch(), 0
	}
	sequence, renewal := state.GetSequence(), state.GetHolder().GetRenewal()
	if d.duration < verdictLossTimeout {
		d.sequence, d.renewal = sequence, renewal
	}
	d.isCutOff.Store(sequence != d.sequence || renewal != d.renewal)
}

func (s *Server) updateVerdictLoss(now time.Time) {
	// A store without nodes gets no verdicts.
	view := s.view.Load()
	s.verdictLoss.update(now, view.GetState(), view.GetIsStorageOnly() || s.verdicts.IsLinked())
}

// setMaxPenalty makes the nodes that get view move from the store at address to another one, unless that is avoided.
func setMaxPenalty(view *pb.View, address string) {
	if index := slices.Index(view.StoreAddresses, address); index >= 0 {
		penalties := make([]uint32, len(view.StoreAddresses))
		copy(penalties, view.StorePenalties)
		penalties[index], view.StorePenalties = health.MaxPenalty, penalties
	}
}
