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
	// lossDelay converts a loss rate to a latency. A commit needs about five segments in a row, and each
	// that is lost can cost TCP's least retransmission timeout of 200 ms.
	lossDelay   = 5 * 200 * time.Millisecond
	maxLossRate = 0.05
)

// segmentCounts has the data segments of one direction, and those among them that show a loss.
type segmentCounts struct{ total, lost uint32 }

// connIndex has the open connections of an Endpoint. A store has thousands, and a LossMeter for each peer.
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

// LossMeter estimates the recent packet loss on the connections of an Endpoint, from the kernel's counters.
// Round trips show a loss of a few percent too rarely. It is not safe for concurrent use.
type LossMeter struct {
	endpoint *Endpoint
	peerName string
	lastTime time.Time
	// previous has the sent and the received segments of each connection at lastTime.
	previous map[*Conn][2]segmentCounts
	// total and lost are the decayed sums of both directions.
	total, lost [2]float64
}

// NewLossMeter covers the connections to the process with peerName, or all for "".
func (e *Endpoint) NewLossMeter(peerName string) *LossMeter {
	return &LossMeter{endpoint: e, peerName: peerName}
}

// MeasureDelay returns the latency that the loss in the worse direction is equivalent to. It is zero at
// the first call, and on systems other than Linux.
func (m *LossMeter) MeasureDelay(now time.Time) time.Duration {
	decay := math.Exp2(-now.Sub(m.lastTime).Seconds() / lossHalfLife.Seconds())
	for direction := range m.total {
		m.total[direction], m.lost[direction] = decay*m.total[direction], decay*m.lost[direction]
	}
	current := make(map[*Conn][2]segmentCounts, len(m.previous))
	for _, conn := range m.endpoint.conns.listConns(m.peerName) {
		if counts, err := countSegments(conn.socket.Conn); err == nil {
			current[conn] = counts
			m.addSegments(conn, counts)
		}
	}
	m.previous, m.lastTime = current, now
	rate := max(m.lost[0]/max(m.total[0], minLossSegments), m.lost[1]/max(m.total[1], minLossSegments), 0)
	return time.Duration(min(rate, maxLossRate) * float64(lossDelay))
}

func (m *LossMeter) addSegments(conn *Conn, counts [2]segmentCounts) {
	previous, isKnown := m.previous[conn]
	if !isKnown {
		return
	}
	for direction, next := range counts {
		m.total[direction] += float64(next.total - previous[direction].total)
		// The count falls when a retransmission turns out to have been needless.
		m.lost[direction] += float64(int32(next.lost - previous[direction].lost))
	}
}
