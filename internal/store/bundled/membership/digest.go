package membership

import (
	"maps"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/health"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/codec"
)

// Each replica of partition 0 hears every process, and adds the reports that have changed significantly to its own. It
// needs neither a leader nor a quorum for that. A process is live while any live replica forwards it as live.
// See journal/report-digests.md.

const (
	// A measurement has changed significantly if it differs by a quarter, and by its tolerance.
	lagTolerance   = TickInterval / 2
	queueTolerance = 10 * time.Millisecond
)

// digestEntry is the last significant report of one process.
type digestEntry struct {
	// received is the last report that was compared, and report the one that is forwarded.
	received, report *clusterpb.Report
	isLive           bool
	// version and extentsVersion are those of the digestSource at the last change of the entry, and of its extents.
	version, extentsVersion uint64
	// encoded and encodedWithExtents are nil until a subscriber needs them.
	encoded, encodedWithExtents []byte
}

// digestSource has the reports that this process has received directly, and its own.
type digestSource struct {
	entries map[string]*digestEntry
	// version grows with each change, urgentVersion is that of the last one that affects routing, and removalVersion
	// that of the last removal of an entry.
	version, urgentVersion, removalVersion uint64
}

// observeReport records the last report of a process.
func (d *digestSource) observeReport(received *clusterpb.Report, isLive bool) {
	entry := d.entries[received.Name]
	if entry != nil && entry.received == received && entry.isLive == isLive {
		return
	}
	report := received.CloneVT()
	report.Time, report.SteadyDuration, report.EchoTime, report.State, report.IsPaced = 0, 0, 0, nil, false
	if entry != nil && entry.isLive == isLive && !differsSignificantly(entry.report, report) {
		entry.received = received
		return
	}
	d.version++
	next := &digestEntry{
		received: received, report: report, isLive: isLive, version: d.version, extentsVersion: d.version,
	}
	if entry != nil && slices.EqualFunc(entry.report.Extents, report.Extents, (*clusterpb.Extent).EqualVT) {
		next.extentsVersion = entry.extentsVersion
	}
	if entry == nil || entry.isLive != isLive || isUrgent(entry.report, report) {
		d.urgentVersion = d.version
	}
	d.entries[received.Name] = next
}

// removeOthers removes the entries of the processes that are not in processes.
func (d *digestSource) removeOthers(processes map[string]*clusterpb.Process) {
	for name := range d.entries {
		if processes[name] == nil {
			delete(d.entries, name)
			d.version++
			d.removalVersion = d.version
		}
	}
}

// appendChanges appends a Report with only the digest for a subscriber that has knownVersion, which may be zero.
func (d *digestSource) appendChanges(buffer []byte, knownVersion uint64) []byte {
	if knownVersion < d.removalVersion {
		knownVersion = 0
	}
	// Concatenated protobuf messages are merged.
	buffer = codec.AppendMessage(buffer, &clusterpb.Report{Digest: &clusterpb.Digest{IsComplete: knownVersion == 0}})
	if knownVersion == d.version {
		return buffer
	}
	for _, entry := range d.entries {
		if entry.version > knownVersion {
			buffer = append(buffer, entry.encode(entry.extentsVersion > knownVersion)...)
		}
	}
	return buffer
}

func (e *digestEntry) encode(hasExtents bool) []byte {
	encoded, report := &e.encodedWithExtents, e.report
	if !hasExtents {
		encoded = &e.encoded
	}
	if *encoded == nil {
		if !hasExtents {
			report = report.CloneVT()
			report.Extents = nil
		}
		*encoded = codec.AppendMessage(nil, &clusterpb.Report{Digest: &clusterpb.Digest{
			Reports: []*clusterpb.ForwardedReport{{Report: report, IsLive: e.isLive, HasSameExtents: !hasExtents}},
		}})
	}
	return *encoded
}

// differsSignificantly reports whether a process could act differently on next than on previous. Any field that
// clearMeasurements keeps is significant. Only the holders of partitions act on the exact measurements, and they get
// every report directly.
func differsSignificantly(previous, next *clusterpb.Report) bool {
	return differsBy(previous.Lag, next.Lag, lagTolerance) ||
		differsBy(previous.CpuDelay, next.CpuDelay, queueTolerance) ||
		differsBy(previous.MissDelay, next.MissDelay, queueTolerance) ||
		differsBy(previous.TableReadLatency, next.TableReadLatency, queueTolerance) ||
		differsBy(previous.Delay, next.Delay, health.DelayTolerance) ||
		differsBy(previous.ReadLatency, next.ReadLatency, health.DelayTolerance) ||
		!clearMeasurements(previous.CloneVT()).EqualVT(clearMeasurements(next.CloneVT()))
}

// differsBy compares two durations in microseconds.
func differsBy(first, second int64, tolerance time.Duration) bool {
	low, high := min(first, second), max(first, second)
	return high-low > max(tolerance.Microseconds(), high/4)
}

// clearMeasurements reduces the fields of report that change all the time to whether they are zero, or clears them.
func clearMeasurements(report *clusterpb.Report) *clusterpb.Report {
	const penaltyStep = health.MaxPenalty / 10
	report.SendTime, report.Lag, report.Latency, report.Delay, report.MedianDelay, report.CpuDelay = 0, 0, 0, 0, 0, 0
	report.StoredBytes, report.Load, report.EnqueuedBytes, report.ClientVersion, report.FreeBytes = 0, 0, 0, 0, nil
	report.AppliedSequence, report.ReadLatency = min(report.AppliedSequence, 1), min(report.ReadLatency, 1)
	report.MissDelay, report.TableReadLatency = min(report.MissDelay, 1), min(report.TableReadLatency, 1)
	report.Penalty, report.CpuShare, report.SustainedCpuShare = report.Penalty/penaltyStep, 0, 0
	if report.Import != nil {
		report.Import.CopiedBytes = 0
	}
	for _, replica := range report.Replicas {
		replica.QueueDepth, replica.QueueBytes, replica.LogBytes, replica.AppliedIndex, replica.EntryCount = 0, 0, 0, 0, 0
	}
	return report
}

// digestTable is the immutable result of the digests on one connection, by process name.
type digestTable map[string]*clusterpb.ForwardedReport

// applyDigest returns the table that follows t, and whether the view should not wait for its next tick.
func (t digestTable) applyDigest(digest *clusterpb.Digest) (next digestTable, hasUrgentChange bool) {
	if digest == nil {
		return nil, t != nil
	} else if !digest.IsComplete && len(digest.Reports) == 0 {
		return t, false
	}
	if next = maps.Clone(t); digest.IsComplete || next == nil {
		next = make(digestTable, len(digest.Reports))
	}
	for _, forwarded := range digest.Reports {
		if forwarded.Report == nil {
			continue
		}
		previous := t[forwarded.Report.Name]
		if forwarded.HasSameExtents {
			forwarded.Report.Extents = previous.GetReport().GetExtents()
		}
		hasUrgentChange = hasUrgentChange || previous == nil || previous.IsLive != forwarded.IsLive ||
			isUrgent(previous.Report, forwarded.Report)
		next[forwarded.Report.Name] = forwarded
	}
	return next, hasUrgentChange
}

// findForwarded returns the best of the reports of the process with name in tables, or nil: a live one, and among
// equals the latest.
func findForwarded(tables []digestTable, name string) (best *clusterpb.ForwardedReport) {
	for _, table := range tables {
		candidate := table[name]
		if candidate != nil && (best == nil || (candidate.IsLive && !best.IsLive) ||
			(candidate.IsLive == best.IsLive && candidate.Report.SendTime > best.Report.SendTime)) {
			best = candidate
		}
	}
	return best
}
