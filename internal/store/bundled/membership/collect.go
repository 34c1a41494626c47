package membership

import (
	"maps"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
)

// forwardedPart is the part of a view that describes the processes that are no neighbors. It is rebuilt only when one
// of its inputs has changed, so that the views of an idle process cost no work per process.
type forwardedPart struct {
	view View
	// plan is nil if the part must not be reused. changeCount is Tracker.forwardedChangeCount, and sourceNames has the
	// processes whose digests counted.
	plan        *linkPlan
	changeCount uint64
	sourceNames []string
}

// collectReports sets the peers and the reports of v. It returns the arrival times of those of the holders of
// partitions, and whether the forwarded ones are those of the previous view.
func (t *Tracker) collectReports(v *View, now time.Time) (reportTimes map[string]time.Time, hasSameForwarded bool) {
	plan, part, changeCount := v.plan, &t.forwarded, t.forwardedChangeCount.Load()
	tables, sourceNames := t.listDigestTables(plan)
	reportTimes = map[string]time.Time{t.name: now}
	addProcesses := func(target *View, processes []*clusterpb.Process) {
		for _, process := range processes {
			name, p := process.Name, t.peers[process.Address]
			if name == t.name || p == nil {
				continue
			}
			selected, isLive := t.selectReport(plan, tables, p, name, now)
			if selected.Report == nil {
				continue
			}
			if target.LastReports[name] = selected.Report; p.GetName() == name {
				if target.Peers[name] = p; isLive {
					target.Reports[name] = selected.Report
				}
			}
			if plan.partitionHolders[name] {
				reportTimes[name] = selected.time
			}
		}
	}
	hasSameForwarded = part.plan == plan && t.connectedPlan == plan && part.changeCount == changeCount &&
		slices.Equal(part.sourceNames, sourceNames)
	if !hasSameForwarded {
		*part = forwardedPart{plan: t.connectedPlan, changeCount: changeCount, sourceNames: sourceNames}
		part.view.Peers = make(map[string]*Peer, len(plan.processes))
		part.view.Reports = make(map[string]*clusterpb.Report, len(plan.processes))
		part.view.LastReports = make(map[string]*clusterpb.Report, len(plan.processes))
		addProcesses(&part.view, plan.forwarded)
	}
	v.Peers, v.Reports, v.LastReports =
		maps.Clone(part.view.Peers), maps.Clone(part.view.Reports), maps.Clone(part.view.LastReports)
	addProcesses(v, plan.direct)
	if t.observer == nil {
		v.Reports[t.name], v.LastReports[t.name] = v.Local, v.Local
	}
	if plan.forwardsReports {
		t.digest.observeReport(v.Local, true)
	}
	return reportTimes, hasSameForwarded
}

// listDigestTables returns the digests of the live holders of partition 0, and their names.
func (t *Tracker) listDigestTables(plan *linkPlan) (tables []digestTable, names []string) {
	for _, name := range topology.GetHolders(plan.layout.Partitions[0].Placement) {
		if t.isPeerLive(name) {
			if received := t.peers[plan.processes[name].Address].report.Load(); received.Name == name && received.digest != nil {
				tables, names = append(tables, received.digest), append(names, name)
			}
		}
	}
	return tables, names
}

// selectReport returns the last report of p, which is the process with name, or nil. It has an arrival time only if
// p has sent it to this process.
func (t *Tracker) selectReport(
	plan *linkPlan, tables []digestTable, p *Peer, name string, now time.Time,
) (selected receivedReport, isLive bool) {
	direct, forwarded := p.report.Load(), findForwarded(tables, name)
	hasDirect, isNeighbor := direct != nil && direct.Name == name, plan.isNeighbor(name)
	if hasDirect && !p.isSeed && (isNeighbor || p.unsubscribe != nil) {
		selected, isLive = *direct, p.isLive()
		if plan.forwardsReports {
			t.digest.observeReport(direct.Report, isLive)
		}
	} else if last := t.digest.entries[name]; last != nil {
		t.digest.observeReport(last.received, false)
	}
	isForwarded := forwarded.GetIsLive() && (!isNeighbor || (!isLive && now.Before(p.forwardingEnd)))
	if isForwarded && !isLive && p.GetName() != name {
		p.name.Store(&name)
	}
	// A process that is being replaced may share p with its successor.
	if p.GetName() == name {
		p.readLink.setPlan(isForwarded, plan.needsReadLinks && plan.shardHolders[name] && !isNeighbor)
	}
	if isForwarded && !isLive {
		return receivedReport{Report: forwarded.Report}, !p.readLink.hasFailed.Load()
	} else if selected.Report == nil {
		selected.Report = forwarded.GetReport()
	}
	return selected, isLive
}
