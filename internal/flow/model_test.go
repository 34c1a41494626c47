package flow

import (
	"container/heap"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/txn"
)

// The model is a discrete-event simulation of a cluster under load. Its nodes run the production window and backlog,
// its resources the production meter, and its reports take the periods and hops of the real ones.

const (
	modelStoreCount = 12
	// The sequencer and the stores send their delays to each store with these periods.
	announcementPeriod = 50 * time.Millisecond
	peerReportPeriod   = 100 * time.Millisecond
	// bucketDuration is the resolution of the results.
	bucketDuration = 500 * time.Millisecond
)

// conditions are the load and the hardware at one time. A rate of zero is unlimited.
type conditions struct {
	offeredRate float64
	// The latencies exclude all queues, and vary by half of their value in both directions.
	readLatency, commitLatency time.Duration
	sequencerRate              float64
	sequencerStallEnd          time.Duration
	// These rates are of requests per node or store. firstStoreRate replaces storeRate on one store.
	nodeRate, linkRate, storeRate, firstStoreRate float64
	// missShare of the reads wait for the disk of a store, and firstMissShare of those on one store.
	diskRate, missShare, firstMissShare float64
}

type plantedBug int

const (
	noBug plantedBug = iota
	bugNoReports
	bugLatencyAsQueue
	bugWorstStore
	bugOldestFirst
	bugNoRecovery
	bugNoPings
	bugNoSurge
	bugAlwaysSurge
)

type scenario struct {
	nodeCount, readCount int
	duration             time.Duration
	getConditions        func(now time.Duration) conditions
	// retryCount is the number of times that a caller repeats a refused transaction at once.
	retryCount int
	// drainTime is how much later than 1 s after an overload the latency is normal again.
	drainTime time.Duration
	bug       plantedBug
}

type event struct {
	time time.Duration
	run  func()
}

type eventQueue []event

func (q eventQueue) Len() int           { return len(q) }
func (q eventQueue) Less(i, j int) bool { return q[i].time < q[j].time }
func (q eventQueue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(any)          { panic("use model.schedule") }
func (q *eventQueue) Pop() any          { panic("use model.run") }

// server is a resource that serves its queue in order.
type server struct {
	busyUntil   time.Duration
	waiterCount int
	meter       QueueMeter
}

type modelStore struct {
	cpu, disk server
	// sequencerDelay, cpuDelay and missDelay are as last sent, and report is what the nodes of the store get.
	sequencerDelay, cpuDelay, missDelay time.Duration
	report                              Delays
}

type modelNode struct {
	window  window
	backlog backlog
	// transactions has the transaction of each waiter.
	transactions map[*waiter]*modelTransaction
	cpu, link    server
	pings        PingMeter
	store        *modelStore
	report       Delays
}

type modelTransaction struct {
	node                     *modelNode
	arrival                  time.Duration
	requestIndex, retryCount int
}

// bucket counts the commits and failures that happened in it, and has the latencies of the commits that began in it.
type bucket struct {
	commitCount, refusalCount, timeoutCount int
	latencies                               []time.Duration
}

type model struct {
	scenario
	conditions
	now       time.Duration
	random    *rand.Rand
	events    eventQueue
	nodes     []modelNode
	stores    [modelStoreCount]modelStore
	sequencer server
	buckets   []bucket
}

func runModel(s scenario) *model {
	m := &model{
		scenario: s, random: rand.New(rand.NewPCG(1, 2)), nodes: make([]modelNode, s.nodeCount),
		buckets: make([]bucket, (s.duration+time.Minute)/bucketDuration), conditions: s.getConditions(0),
	}
	for index := range m.nodes {
		m.nodes[index] = modelNode{
			window: window{limitBytes: maxWindowBytes}, store: &m.stores[index%modelStoreCount],
			transactions: make(map[*waiter]*modelTransaction),
		}
	}
	m.schedule(0, m.startArrival)
	m.schedule(0, m.tick)
	for len(m.events) > 0 {
		next, last := m.events[0], len(m.events)-1
		m.events[0], m.events = m.events[last], m.events[:last]
		heap.Fix(&m.events, 0)
		m.now = next.time
		next.run()
	}
	return m
}

func (m *model) schedule(delay time.Duration, run func()) {
	m.events = append(m.events, event{m.now + delay, run})
	heap.Fix(&m.events, len(m.events)-1)
}

// serve calls done once s, which has rate, has served a request.
func (m *model) serve(s *server, rate float64, done func()) {
	if rate == 0 {
		done()
		return
	}
	wait := max(s.busyUntil-m.now, 0)
	s.busyUntil = m.now + wait + time.Duration(float64(time.Second)/rate)
	s.waiterCount++
	m.schedule(s.busyUntil-m.now, func() {
		s.waiterCount--
		s.meter.ObserveDeparture(time.Time{}.Add(m.now), wait, s.waiterCount > 0)
		done()
	})
}

// tick changes the conditions, passes the reports on and refuses waiters.
func (m *model) tick() {
	m.conditions = m.getConditions(m.now)
	m.sequencer.busyUntil = max(m.sequencer.busyUntil, m.sequencerStallEnd)
	var cpuDelays, missDelays []time.Duration
	for index := range m.stores {
		s := &m.stores[index]
		phase, hop := m.now+time.Duration(index)*Interval, m.readLatency/2
		if delay := m.sequencer.meter.GetDelay(); phase%announcementPeriod == 0 {
			m.schedule(hop, func() { s.sequencerDelay = delay })
		}
		if cpuDelay, missDelay := s.cpu.meter.GetDelay(), s.disk.meter.GetDelay(); phase%peerReportPeriod == 0 {
			m.schedule(hop, func() { s.cpuDelay, s.missDelay = cpuDelay, missDelay })
		}
		cpuDelays, missDelays = append(cpuDelays, s.cpuDelay), append(missDelays, s.missDelay)
	}
	for index := range m.stores {
		s := &m.stores[index]
		delays := Delays{
			Sequencer: s.sequencerDelay, StoreCPU: s.cpu.meter.GetDelay(),
			ClusterCPU: GetMedian(cpuDelays), Misses: GetMedian(missDelays),
		}
		switch m.bug {
		case bugNoReports:
			delays = Delays{}
		case bugLatencyAsQueue:
			delays[Sequencer] += m.commitLatency
		case bugWorstStore:
			delays[ClusterCPU], delays[Misses] = slices.Max(cpuDelays), slices.Max(missDelays)
		}
		s.report, _ = DecodeReport(delays.EncodeReport())
	}
	for index := range m.nodes {
		m.refuseWaiters(&m.nodes[index])
	}
	if m.now < m.duration+time.Duration(1+m.retryCount)*txn.RefusalDelay {
		m.schedule(Interval, m.tick)
	}
}

func (m *model) refuseWaiters(n *modelNode) {
	for w := n.backlog.takeRefused(m.now, txn.RefusalDelay); w != nil; w = n.backlog.takeRefused(m.now, txn.RefusalDelay) {
		tx := n.transactions[w]
		delete(n.transactions, w)
		m.getBucket(m.now).refusalCount++
		if tx.retryCount++; tx.retryCount <= m.retryCount {
			m.begin(tx)
		}
	}
	if m.bug == bugOldestFirst {
		n.backlog.isOverloaded = false
	}
}

func (m *model) getBucket(time time.Duration) *bucket {
	return &m.buckets[min(int(time/bucketDuration), len(m.buckets)-1)]
}

func (m *model) startArrival() {
	m.begin(&modelTransaction{node: &m.nodes[m.random.IntN(len(m.nodes))], arrival: m.now})
	if m.now < m.duration {
		m.schedule(time.Duration(m.random.ExpFloat64()*float64(time.Second)/m.offeredRate), m.startArrival)
	}
}

func (m *model) begin(tx *modelTransaction) {
	n := tx.node
	if n.backlog.observeArrival(m.now, n.window.hasCapacity()); n.window.hasCapacity() {
		m.send(tx, n.window.addCharge(requestBytes))
	} else {
		waiting := &waiter{chargedBytes: requestBytes, arrival: m.now}
		n.transactions[waiting] = tx
		n.backlog.add(waiting)
	}
}

// send passes the next request of tx through the resources that it needs.
func (m *model) send(tx *modelTransaction, sentBytes int) {
	n, start, stage, latency := tx.node, m.now, StageRead, m.readLatency
	if tx.requestIndex == m.readCount {
		stage, latency = StageCommit, m.commitLatency
	}
	hop := time.Duration(float64(latency) * (0.5 + m.random.Float64()) / 2)
	answer := func() {
		m.schedule(hop, func() { m.serve(&n.cpu, m.nodeRate, func() { m.receive(tx, stage, start, sentBytes) }) })
	}
	m.serve(&n.link, m.linkRate, func() {
		m.schedule(hop, func() {
			if report := n.store.report; report != n.report {
				m.schedule(hop, func() { n.report = report })
			}
			if stage == StageCommit {
				m.serve(&m.sequencer, m.sequencerRate, answer)
			} else {
				m.read(answer)
			}
		})
	})
}

// read serves a read on the store that has its shard.
func (m *model) read(done func()) {
	index, rate, missShare := m.random.IntN(modelStoreCount), m.storeRate, m.missShare
	if index == 0 && m.firstStoreRate+m.firstMissShare > 0 {
		rate, missShare = m.firstStoreRate, m.firstMissShare
	}
	m.serve(&m.stores[index].cpu, rate, func() {
		if m.random.Float64() < missShare {
			m.serve(&m.stores[index].disk, m.diskRate, done)
		} else {
			done()
		}
	})
}

func (m *model) receive(tx *modelTransaction, stage Stage, start time.Duration, sentBytes int) {
	n := tx.node
	if n.window.observeAnswer(stage, m.now-start, sentBytes); n.window.isAdjustmentDue(m.now) {
		delays := n.report
		delays[NodeCPU] = n.cpu.meter.GetDelay()
		var needsPing bool
		delays[Link], needsPing = n.pings.GetDelay(n.window.sumAnswers(Link).getLatency())
		if needsPing && m.bug != bugNoPings {
			// A read takes two round trips.
			roundTrip := max(n.link.busyUntil-m.now, 0) + m.readLatency/2
			m.schedule(roundTrip, func() { n.pings.ObservePing(roundTrip) })
		}
		if m.bug == bugNoRecovery {
			n.window.lastNarrowing = m.now
		}
		n.window.adjust(m.now, &delays)
	}
	n.window.removeCharge(requestBytes)
	if m.bug == bugNoSurge || m.bug == bugAlwaysSurge {
		n.backlog.updateRates(m.now)
		n.backlog.isSurging = m.bug == bugAlwaysSurge
	}
	for w := n.backlog.takeAdmitted(m.now, &n.window); w != nil; w = n.backlog.takeAdmitted(m.now, &n.window) {
		m.send(n.transactions[w], w.sentBytes)
		delete(n.transactions, w)
	}
	switch tx.requestIndex++; {
	case m.now-start > callTimeout:
		m.getBucket(m.now).timeoutCount++
	case stage == StageRead:
		m.send(tx, n.window.addCharge(requestBytes))
	default:
		m.getBucket(m.now).commitCount++
		b := m.getBucket(tx.arrival)
		b.latencies = append(b.latencies, m.now-tx.arrival)
	}
}

// sumBuckets merges the buckets from start to end, and sorts the latencies.
func (m *model) sumBuckets(start, end time.Duration) (sum bucket) {
	for _, b := range m.buckets[start/bucketDuration : min(int(end/bucketDuration), len(m.buckets))] {
		sum = bucket{
			sum.commitCount + b.commitCount, sum.refusalCount + b.refusalCount, sum.timeoutCount + b.timeoutCount,
			append(sum.latencies, b.latencies...),
		}
	}
	slices.Sort(sum.latencies)
	return sum
}

func (b bucket) getPercentile(percent int) time.Duration {
	if len(b.latencies) == 0 {
		return 0
	}
	return b.latencies[len(b.latencies)*percent/100].Round(time.Millisecond)
}
