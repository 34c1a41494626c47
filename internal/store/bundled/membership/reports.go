package membership

import (
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/codec"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// PacedReportInterval replaces timing.HeartbeatInterval for the reports from and to a store that is storage only.
	PacedReportInterval = timing.MaintenanceInterval
	// Such a store gets the changes of a digest that do not affect routing once per digestIntervalPerStore for each store.
	// Under load most reports change, so the bytes would otherwise grow with the square of their number.
	digestIntervalPerStore = 4 * time.Millisecond
	// maxReportBacklogBytes is the unsent data at which reports to a subscriber are skipped.
	maxReportBacklogBytes = 64 << 10
	// topologyRepeatDelay is the age from which every neighbor sends a topology to a store that lacks it.
	topologyRepeatDelay = timing.StallTimeout
)

func getReportInterval(isPaced bool) time.Duration {
	if isPaced {
		return PacedReportInterval
	}
	return timing.HeartbeatInterval
}

// affectsRouting reports whether next differs from previous in a way that cannot wait for a tick.
func affectsRouting(previous, next *clusterpb.Report) bool {
	if previous.IsStopping != next.IsStopping || previous.IsStopRequested != next.IsStopRequested ||
		len(previous.Replicas) != len(next.Replicas) {
		return true
	}
	for index, replica := range next.Replicas {
		if old := previous.Replicas[index]; old.Term != replica.Term || old.Role != replica.Role {
			return true
		}
	}
	return false
}

// isUrgent reports whether next differs from previous in a way that cannot wait for PacedReportInterval.
func isUrgent(previous, next *clusterpb.Report) bool {
	return affectsRouting(previous, next) || previous.Readiness != next.Readiness
}

// isRenewal reports whether nodes would act on next as on previous.
func isRenewal(previous, next *pb.State) bool {
	return store.IsEquivalentView(&pb.View{State: previous}, &pb.View{State: next})
}

// subscriber is what one connection has been sent.
type subscriber struct {
	// lastSendTime is on the phase clock, plus offset. The offsets spread the paced reports of a log replica over its ticks.
	lastSendTime, offset           time.Duration
	hasReport                      bool
	topologyVersion, digestVersion uint64
	// digestTime is when it was sent digestVersion.
	digestTime time.Time
}

// subscriberSet is the connections that receive this process's reports.
type subscriberSet struct {
	mutex  sync.Mutex
	byConn map[*wire.Conn]*subscriber
}

// Subscribe makes conn receive this process's reports until Unsubscribe.
func (t *Tracker) Subscribe(conn *wire.Conn) {
	t.subscribers.mutex.Lock()
	t.subscribers.byConn[conn] = &subscriber{offset: time.Duration(len(t.subscribers.byConn)) * TickInterval}
	t.subscribers.mutex.Unlock()
	t.config.OnChange()
}

// Unsubscribe accepts a conn that has not subscribed.
func (t *Tracker) Unsubscribe(conn *wire.Conn) {
	t.subscribers.mutex.Lock()
	defer t.subscribers.mutex.Unlock()
	delete(t.subscribers.byConn, conn)
}

// listMemberAddresses returns the addresses of up to MaxConcurrentSeeds subscribers that are stores of a cluster.
func (s *subscriberSet) listMemberAddresses() (addresses []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for conn := range s.byConn {
		if conn.Peer.ClusterId != "" && conn.Peer.Address != "" {
			addresses = append(addresses, conn.Peer.Address)
		}
	}
	slices.Sort(addresses)
	return addresses[:min(len(addresses), MaxConcurrentSeeds)]
}

// getStoreName returns the name of the peer of conn, or "" for the relay of a host, which may have a store's name.
func getStoreName(conn *wire.Conn) string {
	if conn.Peer.Service == transport.RelayServiceName {
		return ""
	}
	return conn.Peer.Name
}

// PublishReport sends report to the subscribers whose interval has passed, or for which a change cannot wait. It
// follows PublishView.
func (t *Tracker) PublishReport(now time.Time, report *clusterpb.Report, layout *clusterpb.Topology) {
	previous, plan, view := t.lastReport, t.getPlan(layout), t.GetView()
	if t.lastReport = report; IsReady(report) != IsReady(previous) {
		slog.Info("store health changed", "health", report.Health)
	}
	hasUrgentChange := isUrgent(previous, report) || report.TopologyVersion != previous.TopologyVersion
	hasUpdate := report.State.GetUpdateCount() != previous.State.GetUpdateCount()
	hasChange := report.Health != previous.Health ||
		(hasUpdate && (!layout.GetUsesDigests() || !isRenewal(previous.State, report.State)))
	var body []byte
	var reportBytes int
	t.subscribers.mutex.Lock()
	defer t.subscribers.mutex.Unlock()
	for conn, s := range t.subscribers.byConn {
		name := getStoreName(conn)
		isPaced := plan.isStorageOnly || plan.processes[name].GetIsStorageOnly()
		interval, sendTime := getReportInterval(isPaced), t.readPhaseClock(now)
		if isPaced && !plan.isStorageOnly {
			sendTime += s.offset
		}
		isDue := !s.hasReport || hasUrgentChange || sendTime/interval != s.lastSendTime/interval ||
			(hasUpdate && plan.partitionHolders[name]) ||
			(!isPaced && (hasChange || (plan.forwardsReports && s.digestVersion < t.digest.urgentVersion)))
		if !isDue || conn.GetBacklogBytes() > maxReportBacklogBytes {
			continue
		}
		if body == nil {
			reading := t.config.Clock.Read()
			// Concatenated protobuf messages are merged.
			body = codec.AppendMessage(codec.AppendMessage(nil, report),
				&clusterpb.Report{Time: reading.Time, SteadyDuration: reading.Steady.Microseconds()})
			reportBytes = len(body)
		}
		body, s.lastSendTime, s.hasReport = body[:reportBytes], sendTime, true
		if plan.forwardsReports && isPaced && s.digestVersion >= max(t.digest.urgentVersion, t.digest.removalVersion, 1) &&
			now.Sub(s.digestTime) < time.Duration(len(plan.processes))*digestIntervalPerStore {
			body = t.digest.appendChanges(body, t.digest.version)
		} else if plan.forwardsReports {
			body, s.digestVersion, s.digestTime = t.digest.appendChanges(body, s.digestVersion), t.digest.version, now
		} else {
			s.digestVersion = 0
		}
		addition := &clusterpb.Report{SendTime: t.readSendTime(), EchoTime: view.Peers[name].getEchoTime(), IsPaced: isPaced}
		if s.topologyVersion != layout.GetVersion() && (s.topologyVersion == 0 || t.needsTopology(view, name, now)) {
			addition.Topology, s.topologyVersion = layout, layout.GetVersion()
		}
		conn.Send(wire.Frame{Type: transport.TypeReport, Body: body}, addition)
	}
}

// needsTopology reports whether this process should now send its topology to the subscriber with name, to which it has
// sent an earlier one. That of a large cluster has hundreds of kilobytes, so each store gets it from one neighbor first.
func (t *Tracker) needsTopology(view *View, name string, now time.Time) bool {
	layout, last := view.Topology, view.LastReports[name]
	if !layout.GetUsesDigests() || last == nil {
		return true
	} else if last.TopologyVersion >= layout.Version {
		return false
	}
	rank := slices.Index(layout.Processes, view.plan.getProcess(name))
	members := layout.Partitions[0].Placement.Members
	return members[rank%len(members)] == t.name || now.Sub(t.plan.startTime) >= topologyRepeatDelay ||
		last.TopologyVersion+1 < layout.Version
}
