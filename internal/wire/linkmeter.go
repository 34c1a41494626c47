package wire

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// lossHalfLife is the age at which a segment counts half.
	lossHalfLife = 700 * time.Millisecond
	// minLossSegments keeps one retransmission on an idle link from counting as a high rate.
	minLossSegments = 400
	// bulkSegmentBytes is the mean size from which received segments are taken for a bulk transfer. It is below the
	// payload of a full segment on any path.
	bulkSegmentBytes = 1024
	// minBytesPerSecond keeps one queued packet on an idle link from counting as a long queue.
	minBytesPerSecond = 1 << 20
	// maxMeasuredConns limits the system calls of one measurement. The order of a map selects other connections each
	// time, and their counters cover the calls that omitted them.
	maxMeasuredConns = 128
)

// Indexes of socketCounters.segments.
const (
	directionSent = iota
	directionReceived
)

// segmentCounts has the data segments of one direction, and those among them that show a loss.
type segmentCounts struct{ total, lost uint32 }

// socketCounters is the kernel's account of one connection.
type socketCounters struct {
	segments                         [2]segmentCounts
	acknowledgedBytes, receivedBytes uint64
	// queuedBytes is the memory of the packets that TCP has sent, and that the network interface has not.
	queuedBytes uint32
}

// connIndex has the open connections of an Endpoint. A store has thousands, and a LinkMeter for each peer.
type connIndex struct {
	mutex sync.Mutex
	// byPeer has no empty slices.
	byPeer map[string][]*Conn
}

// add keeps conn in the index until it closes.
func (i *connIndex) add(conn *Conn) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.byPeer == nil {
		i.byPeer = make(map[string][]*Conn)
	}
	i.byPeer[conn.Peer.Name] = append(i.byPeer[conn.Peer.Name], conn)
	context.AfterFunc(conn.ctx, func() { i.remove(conn) })
}

func (i *connIndex) remove(conn *Conn) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	name := conn.Peer.Name
	i.byPeer[name] = slices.DeleteFunc(i.byPeer[name], func(other *Conn) bool { return other == conn })
	if len(i.byPeer[name]) == 0 {
		delete(i.byPeer, name)
	}
}

// listConns returns the connections to the process with peerName, or all for "".
func (i *connIndex) listConns(peerName string) (conns []*Conn) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if peerName != "" {
		return slices.Clone(i.byPeer[peerName])
	}
	for _, peerConns := range i.byPeer {
		conns = append(conns, peerConns...)
	}
	return conns
}

// LinkStats describes the recent traffic of some connections. It is zero on systems other than Linux.
type LinkStats struct {
	// LossRate is the share of lost segments in the worse direction. Round trips show a loss of a few percent
	// too rarely.
	LossRate float64
	// SendQueueDelay is how long a packet now waits for this machine's own network interface.
	SendQueueDelay time.Duration
}

// LinkMeter derives LinkStats from the kernel's counters. It is not safe for concurrent use.
type LinkMeter struct {
	endpoint *Endpoint
	peerName string
	lastTime time.Time
	// previous has the counters of each connection at lastTime.
	previous map[*Conn]socketCounters
	// total and lost are the decayed sums of the segments of both directions.
	total, lost [2]float64
}

// NewLinkMeter covers the connections to the process with peerName, or all for "".
func (e *Endpoint) NewLinkMeter(peerName string) *LinkMeter {
	return &LinkMeter{endpoint: e, peerName: peerName}
}

// MeasureStats ignores a connection in the first call that finds it.
func (m *LinkMeter) MeasureStats(now time.Time) LinkStats {
	seconds := now.Sub(m.lastTime).Seconds()
	decay := math.Exp2(-seconds / lossHalfLife.Seconds())
	for direction := range m.total {
		m.total[direction], m.lost[direction] = decay*m.total[direction], decay*m.lost[direction]
	}
	current := make(map[*Conn]socketCounters, len(m.previous))
	var sentBytes, queuedBytes float64
	for index, conn := range m.endpoint.conns.listConns(m.peerName) {
		if previous, isKnown := m.previous[conn]; isKnown && index >= maxMeasuredConns {
			current[conn] = previous
			continue
		}
		counters, err := readSocketCounters(conn.socket.Conn)
		if err != nil {
			continue
		}
		current[conn] = counters
		if previous, isKnown := m.previous[conn]; isKnown {
			m.addSegments(previous, counters)
			sentBytes += float64(counters.acknowledgedBytes - previous.acknowledgedBytes)
			queuedBytes += float64(counters.queuedBytes)
		}
	}
	m.previous, m.lastTime = current, now
	stats := LinkStats{LossRate: m.getLossRate()}
	if seconds > 0 {
		// By Little's law.
		stats.SendQueueDelay = time.Duration(queuedBytes / max(sentBytes/seconds, minBytesPerSecond) * float64(time.Second))
	}
	return stats
}

func (m *LinkMeter) getLossRate() (rate float64) {
	for direction, total := range m.total {
		rate = max(rate, m.lost[direction]/max(total, minLossSegments))
	}
	return rate
}

// addSegments leaves out a received bulk transfer. A receiver sees only gaps, and there one lost segment puts a whole
// window after a gap, as does a segment that another core delivers a few microseconds late.
func (m *LinkMeter) addSegments(previous, current socketCounters) {
	for direction, next := range current.segments {
		count := float64(next.total - previous.segments[direction].total)
		if direction == directionReceived &&
			float64(current.receivedBytes-previous.receivedBytes) > count*bulkSegmentBytes {
			continue
		}
		m.total[direction] += count
		// The count falls when a retransmission turns out to have been needless.
		m.lost[direction] += float64(int32(next.lost - previous.segments[direction].lost))
	}
}
