package shard

import (
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/timing"
)

// maxLagSamples limits the samples of a process whose storage has stopped.
const maxLagSamples = 1024

// steadyLagDuration is the time after which a lag of up to timing.WarningDelay is not expected to shrink any more.
const steadyLagDuration = 5 * time.Second

type lagSample struct {
	time     time.Time
	sequence uint64
}

// AddToReport adds the progress and the copies of storage to report, and reports whether the engine is
// loading its cache. It measures the lag, so one goroutine must call it on every tick.
func (m *Manager) AddToReport(report *clusterpb.Report, now time.Time) (isWarming bool) {
	data := m.data.Load()
	if data == nil {
		// The samples may be of a history that the next Store does not follow.
		report.StoredPosition, m.lagSamples = m.config.storedPosition.Load(), nil
		return false
	}
	m.config.pacer.update(now, m.config.Cluster.GetView().Reports)
	report.StoredBytes, report.Load = data.storedBytes.Load(), data.load.Load()
	m.config.Directory.SetCompactionBytes(data.engine.EstimateCompactionBytes())
	report.MissDelay = data.engine.GetMissDelay().Microseconds()
	durable := data.engine.GetDurable().Sequence
	report.AppliedSequence, report.DurableSequence = data.applied.GetValue(), durable
	// Missing rows leave the engine's state only after they have become a part of the loss.
	bulk := data.engine.GetApplied().Bulk
	copies, loss := data.loadCopies()
	loss = addMissingRows(loss, bulk, copies.served)
	report.Extents, report.Loss, report.Import = copies.getDurableExtents(durable), loss, data.importProgress.Load()
	if replays := data.replays.Load(); replays != nil {
		report.Replays = *replays
	}
	lostRanges.Set(float64(len(loss.GetRows()) + len(loss.GetOutcomes())))
	if lag := m.measureLag(now, report.AppliedSequence); data.hasCaughtUp.Load() || data.isCatchUpComplete(now, lag) {
		data.hasCaughtUp.Store(true)
		report.Lag = lag.Microseconds()
		storageLag.Set(lag.Seconds())
	}
	return data.engine.IsWarming()
}

// isCatchUpComplete reports whether d has reached the head of the log, or follows it at a tolerable distance.
func (d *Store) isCatchUpComplete(now time.Time, lag time.Duration) bool {
	if d.lastBacklogTime.IsZero() || lag > timing.WarningDelay {
		d.lastBacklogTime = now
	}
	// Reads wait for storage that is not paced.
	isAtHead := lag == 0 || (lag <= membership.TickInterval && IsPaced(d.config.Cluster.GetView()))
	return d.hasReplayed() && (isAtHead || now.Sub(d.lastBacklogTime) >= steadyLagDuration)
}

// measureLag returns the time since the first batch after appliedSequence became known.
func (m *Manager) measureLag(now time.Time, appliedSequence uint64) time.Duration {
	sample := lagSample{time: now, sequence: m.config.Cluster.GetState().GetSequence()}
	if last := len(m.lagSamples) - 1; last == maxLagSamples {
		m.lagSamples[last].sequence = sample.sequence
	} else {
		m.lagSamples = append(m.lagSamples, sample)
	}
	m.lagSamples = slices.DeleteFunc(
		m.lagSamples,
		func(sample lagSample) bool { return sample.sequence <= appliedSequence },
	)
	if len(m.lagSamples) == 0 {
		return 0
	}
	return now.Sub(m.lagSamples[0].time)
}
