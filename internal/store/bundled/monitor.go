package bundled

import (
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/seqkv/seqkv/internal/buildinfo"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/consensus"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// tickInterval is the longest time between two passes of the monitor, and so the resolution
	// of waitList timeouts and of the lag.
	tickInterval   = 50 * time.Millisecond
	reportInterval = 90 * time.Millisecond
	// clockGrace is how long a leader without a clock waits for the replicas that have not reported.
	clockGrace = time.Second
	// maxReadyLag is the storage lag above which the process is not ready.
	maxReadyLag = time.Second
	// maxLagSamples limits the samples of a process whose storage has stopped.
	maxLagSamples = 1024
	// lagReplaying is Report.Lag until storage has caught up for the first time.
	lagReplaying = math.MaxInt64
)

// HealthReady is the health of a process that CheckReady accepts.
const HealthReady = "ready"

// healthWarming is the health of a process that is current, but whose reads would miss its cache.
const healthWarming = "storage is loading its cache"

var errNotInitialized = txn.ErrUnavailable.Withf("not initialized: run 'seqkv init', or start a store named in --peers")

type lagSample struct {
	time     time.Time
	sequence uint64
}

// monitor is the goroutine that builds this process's report and routing table. It never blocks
// on a disk or on the network.
type monitor struct {
	*Backend
	peers map[string]*peer // By address.

	lastReport     *clusterpb.Report
	lastReportTime time.Time
	leaderSince    time.Time
	// lagSamples has the times at which batches that storage has not applied were first known.
	lagSamples []lagSample
}

func (b *Backend) runMonitor() {
	m := &monitor{Backend: b, peers: make(map[string]*peer), lastReport: &clusterpb.Report{}}
	for wakeup.Wait(b.ctx, b.monitorSignal, tickInterval) {
		m.runPass(time.Now())
	}
}

func (m *monitor) runPass(now time.Time) {
	topology := m.topology.Load()
	m.connectPeers(topology)
	m.startClock(now)
	report := m.buildReport(now, topology)
	routing := m.buildRouting(topology, report)
	// The health in report was derived from the previous leader.
	if m.routing.Swap(routing).getLeader(0).name != routing.getLeader(0).name {
		wakeup.Notify(m.monitorSignal)
	}
	if m.clock.isRunning() {
		m.views.setLayout(routing)
	}
	for _, p := range []*proposer{&m.control, &m.enqueuer.proposer} {
		p.dispatch()
		p.expire(now)
	}
	for _, local := range m.getReplicas() {
		for _, list := range local.getWaitLists() {
			list.expire(now)
		}
	}
	if data := m.data.Load(); data != nil {
		data.applied.expire(now)
		data.filters.published.expire(now)
	}
	previous := m.lastReport
	if report.Health != previous.Health && (report.Health == HealthReady || previous.Health == HealthReady) {
		slog.Info("store health changed", "health", report.Health)
	}
	if now.Sub(m.lastReportTime) >= reportInterval || affectsRouting(previous, report) || report.Health != previous.Health ||
		report.TopologyVersion != previous.TopologyVersion || report.State.GetUpdateCount() != previous.State.GetUpdateCount() {
		report := report.CloneVT()
		report.Time = m.clock.now()
		m.subscribers.broadcast(report, topology)
		m.lastReport, m.lastReportTime = report, now
	}
}

// connectPeers keeps links to the processes of topology. The configured peers are used only while
// no other is reachable, because they may be other addresses of the same processes.
func (m *monitor) connectPeers(topology *clusterpb.Topology) {
	var addresses []string
	hasLivePeer := false
	for _, process := range topology.GetProcesses() {
		if process.Name != m.name {
			addresses = append(addresses, process.Address)
			hasLivePeer = hasLivePeer || (m.peers[process.Address] != nil && m.peers[process.Address].isLive())
		}
	}
	if !hasLivePeer {
		addresses = append(addresses, m.config.Peers...)
	}
	for _, address := range addresses {
		if m.peers[address] == nil && address != m.config.Address {
			m.peers[address] = m.startPeer(address)
		}
	}
	for address, p := range m.peers {
		if !slices.Contains(addresses, address) {
			p.stop()
			delete(m.peers, address)
		}
	}
}

// startClock starts cluster time on the leader of partition 0 if no process has a running clock:
// at the first start of a cluster and after a restart of all its processes.
func (m *monitor) startClock(now time.Time) {
	local, routing := m.getReplica(0), m.routing.Load()
	if m.clock.isRunning() || routing.getLeader(0).replica == nil || local == nil || !local.wasCurrentWithin(electionGrace) {
		m.leaderSince = now
		return
	}
	isSilent := func(name string) bool { return !routing.isLive(name) }
	if slices.ContainsFunc(routing.topology.Partitions[0].Placement.Members, isSilent) && now.Sub(m.leaderSince) < clockGrace {
		return
	}
	_, lastTime := local.getState()
	m.clock.observe(max(lastTime, m.config.WallClock().UnixMicro()))
}

func (m *monitor) buildReport(now time.Time, topology *clusterpb.Topology) *clusterpb.Report {
	report := &clusterpb.Report{
		Name: m.name, Address: m.config.Address, TopologyVersion: topology.GetVersion(), Lag: lagReplaying,
		IsDiskFull: m.isDiskFull.Load(), IsStopping: m.isStopping.Load(), Build: buildinfo.GetVersion(), MaxVersion: wire.MaxVersion,
	}
	var logProblem string
	for _, local := range m.getReplicas() {
		if problem := m.reportReplica(report, local, topology, now); logProblem == "" {
			logProblem = problem
		}
	}
	data := m.data.Load()
	if data != nil {
		durable := data.engine.GetDurable().Sequence
		report.AppliedSequence, report.DurableSequence = data.applied.value.Load(), durable
		report.Extents, report.Import = data.holdings.Load().getDurableExtents(durable), data.importProgress.Load()
		if lag := m.measureLag(now, report.AppliedSequence); data.hasCaughtUp.Load() || (lag <= tickInterval && data.hasReplayed()) {
			data.hasCaughtUp.Store(true)
			report.Lag = lag.Microseconds()
			storageLag.Set(lag.Seconds())
		}
	}
	report.Health = m.describeHealth(report, topology, logProblem)
	return report
}

// reportReplica adds local to report, and returns the reason why it is not ready, or "".
func (m *monitor) reportReplica(report *clusterpb.Report, local *replica, topology *clusterpb.Topology, now time.Time) string {
	status, readyErr := local.log.GetStatus(), local.log.CheckReady()
	if readyErr == nil {
		local.lastCurrent.Store(&now)
		if local.partition == 0 {
			report.State, _ = local.getState()
			m.views.offerState(report.State)
		}
	}
	replicaReport := &clusterpb.ReplicaReport{
		Partition: local.partition, Role: string(status.Role), Term: status.Leader.Term, IsCurrent: readyErr == nil, LogBytes: uint64(status.DiskBytes),
	}
	if state := m.views.getState(); state != nil {
		replicaReport.QueueDepth, replicaReport.QueueBytes = local.measureQueue(store.GetCursor(state, local.partition))
	}
	report.Replicas, report.IsDiskFull = append(report.Replicas, replicaReport), report.IsDiskFull || status.IsDiskFull
	if int(local.partition) >= len(topology.GetPartitions()) {
		return ""
	}
	placement := topology.Partitions[local.partition].Placement
	replicaReport.IsSettled = status.Role == consensus.RoleLeader && readyErr == nil && isSettled(status, placement)
	switch {
	case !isMember(placement, m.name) || readyErr == nil:
		return ""
	case len(status.Awaited) > 0:
		var names []string
		for _, member := range status.Awaited {
			names = append(names, fmt.Sprintf("%q", member.Name))
		}
		return fmt.Sprintf("partition %d is recovering and awaits %s; if they are lost, see 'seqkv cluster recover'", local.partition, strings.Join(names, ", "))
	default:
		return fmt.Sprintf("partition %d: %v", local.partition, readyErr)
	}
}

// measureLag returns the time since the first batch after appliedSequence became known.
func (m *monitor) measureLag(now time.Time, appliedSequence uint64) time.Duration {
	sample := lagSample{time: now, sequence: m.views.getState().GetSequence()}
	if last := len(m.lagSamples) - 1; last == maxLagSamples {
		m.lagSamples[last].sequence = sample.sequence
	} else {
		m.lagSamples = append(m.lagSamples, sample)
	}
	m.lagSamples = slices.DeleteFunc(m.lagSamples, func(sample lagSample) bool { return sample.sequence <= appliedSequence })
	if len(m.lagSamples) == 0 {
		return 0
	}
	return now.Sub(m.lagSamples[0].time)
}

func (m *monitor) describeHealth(report *clusterpb.Report, topology *clusterpb.Topology, logProblem string) string {
	process := findProcess(topology, m.name)
	switch {
	case report.IsStopping:
		return "shutting down"
	case topology == nil:
		return errNotInitialized.Message
	case process == nil:
		return "not a member of the cluster: run 'seqkv cluster add'"
	case process.Address != m.config.Address:
		return fmt.Sprintf("advertises %s, but the cluster knows it as %s", m.config.Address, process.Address)
	case logProblem != "":
		return logProblem
	case m.views.getState() == nil || !m.clock.isRunning() || m.routing.Load().getLeader(0).name == "":
		return "the commit log has no reachable leader"
	case report.Lag == lagReplaying:
		return fmt.Sprintf("storage is replaying batch %d of %d", report.AppliedSequence, m.views.getState().Sequence)
	}
	for _, shard := range topology.Shards {
		if isMember(shard.Placement, m.name) && findExtent(report.Extents, shard.Extent) == nil {
			return fmt.Sprintf("storage is copying shard %.64q (%d MiB so far)", shard.Extent.Start, report.Import.GetCopiedBytes()>>20)
		}
	}
	switch data := m.data.Load(); {
	case report.IsDiskFull:
		return "disk is full"
	case report.Lag > maxReadyLag.Microseconds():
		return fmt.Sprintf("storage is more than %s behind the log", maxReadyLag)
	case data != nil && data.engine.IsWarming():
		return healthWarming
	default:
		return HealthReady
	}
}
