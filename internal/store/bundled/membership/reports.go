package membership

import (
	"log/slog"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/codec"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wire"
)

// maxReportBacklogBytes is the unsent data at which reports to a subscriber are skipped.
const maxReportBacklogBytes = 64 << 10

// PublishReport sends report to the subscribers if timing.HeartbeatInterval has passed or a change cannot wait.
func (t *Tracker) PublishReport(now time.Time, report *clusterpb.Report, layout *clusterpb.Topology) {
	previous := t.lastReport
	if IsReady(report) != IsReady(previous) {
		slog.Info("store health changed", "health", report.Health)
	}
	isChanged := affectsRouting(previous, report) || report.Health != previous.Health ||
		report.TopologyVersion != previous.TopologyVersion ||
		report.State.GetUpdateCount() != previous.State.GetUpdateCount()
	// The pass that is due may come slightly early.
	if isChanged || now.Sub(t.lastReportTime) >= timing.HeartbeatInterval-timing.TickInterval {
		report := report.CloneVT()
		reading := t.config.Clock.Read()
		report.Time, report.SteadyDuration = reading.Time, reading.Steady.Microseconds()
		t.broadcastReport(report, layout)
		t.lastReport, t.lastReportTime = report, now
	}
}

// Subscribe makes conn receive this process's reports until unsubscribe.
func (t *Tracker) Subscribe(conn *wire.Conn) {
	t.subscribers.add(conn)
	t.config.OnChange()
}

// Unsubscribe accepts a conn that has not subscribed.
func (t *Tracker) Unsubscribe(conn *wire.Conn) { t.subscribers.remove(conn) }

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

// subscriberSet is the connections that receive this process's reports.
type subscriberSet struct {
	mutex sync.Mutex
	// topologyVersions has the last version sent on each connection.
	topologyVersions map[*wire.Conn]uint64
}

func (s *subscriberSet) add(conn *wire.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.topologyVersions[conn] = 0
}

func (s *subscriberSet) remove(conn *wire.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.topologyVersions, conn)
}

func (t *Tracker) broadcastReport(report *clusterpb.Report, layout *clusterpb.Topology) {
	s, peers := &t.subscribers, t.GetView().Peers
	frame := wire.Frame{Type: transport.TypeReport, Body: codec.AppendMessage(nil, report)}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for conn, version := range s.topologyVersions {
		if conn.GetBacklogBytes() > maxReportBacklogBytes {
			continue
		}
		// Concatenated protobuf messages are merged.
		addition := &clusterpb.Report{SendTime: t.readSendTime(), EchoTime: peers[conn.Peer.Name].getEchoTime()}
		if version != layout.GetVersion() {
			addition.Topology, s.topologyVersions[conn] = layout, layout.GetVersion()
		}
		conn.Send(frame, addition)
	}
}
