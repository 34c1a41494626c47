package verdict

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// The origin of a relayed entry is the relay's ID followed by subscriptionBits bits for the
	// connection. It is even. An entry that was queued below cluster version 4 can have an odd one.
	subscriptionBits = 24
	subscriptionMask = 1<<subscriptionBits - 1
	// silenceTimeout is the time without a frame from the holder after which its link counts as down.
	silenceTimeout = 3 * timing.CommitHeartbeatInterval
)

// Relay is a relay's part of the verdict path. It gives each node connection an origin for
// its entries, and passes on the verdicts that sequencers push for those origins.
type Relay struct {
	id    uint64
	nodes *fanout

	mutex sync.Mutex
	// origins has the origin of each subscribed connection, and lastOrigin the latest one assigned.
	origins    map[*wire.Conn]uint64
	lastOrigin uint64
	sources    map[*wire.Conn]*relaySource
	// holder is the origin of the lease's holder, or zero.
	holder uint64
	// announced is what the nodes were last told.
	announced linkState
	// changeCount counts the changes of announced.
	changeCount uint64
	// committed is the last reported batch. Its verdicts may not have arrived yet.
	committed store.CommitPosition
}

// relaySource is the link from one Publisher.
type relaySource struct {
	announcement *pb.Announcement
	lastReceive  time.Time
	// malformedCount is the number of frames of verdicts that could not be parsed or held.
	malformedCount uint64
	held           heldFrames
}

// linkState changes whenever verdicts may have been missed. It is zero without a link to the holder.
type linkState struct {
	source    *relaySource
	lossCount uint64
	// isForwarding is that of the source's announcement.
	isForwarding bool
}

// NewRelay returns a Relay without subscribers.
func NewRelay() *Relay {
	id := (rand.Uint64() | 1<<subscriptionBits) &^ subscriptionMask
	return &Relay{
		id: id, lastOrigin: id, nodes: newFanout(),
		origins: make(map[*wire.Conn]uint64), sources: make(map[*wire.Conn]*relaySource),
	}
}

// Subscribe returns the origin for the entries that arrive on conn. From now on the relay sends
// store.TypeRelayState and store.TypeVerdict on it.
func (r *Relay) Subscribe(conn *wire.Conn) uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lastOrigin = r.id | (r.lastOrigin+2)&subscriptionMask
	r.origins[conn] = r.lastOrigin
	r.nodes.add(r.lastOrigin, conn)
	r.sendState(conn)
	return r.lastOrigin
}

// Remove forgets conn, which has closed. It reports whether conn was the link from the holder.
func (r *Relay) Remove(conn *wire.Conn) (wasHolder bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	source := r.sources[conn]
	r.nodes.remove(r.origins[conn], conn)
	delete(r.origins, conn)
	delete(r.sources, conn)
	r.announceState()
	return source != nil && source.announcement.Origin == r.holder
}

// Tick tells the nodes if the holder has changed or fallen silent. holder may be nil.
func (r *Relay) Tick(holder *pb.Slot) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.holder = holder.GetCandidate().GetOrigin()
	r.announceState()
}

// HandleAnnouncement records a store.TypeAnnounce frame, and returns the ID for the reply.
func (r *Relay) HandleAnnouncement(conn *wire.Conn, announcement *pb.Announcement) (relayID uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.sources[conn] == nil {
		r.sources[conn] = &relaySource{}
	}
	r.sources[conn].announcement, r.sources[conn].lastReceive = announcement, time.Now()
	r.announceState()
	return r.id
}

// HandleVerdicts passes on the verdicts of a store.TypePublish frame. They are durable, so it does
// not matter whether their sender still holds the lease. It returns them, and they alias frame.
func (r *Relay) HandleVerdicts(conn *wire.Conn, frame wire.Frame) []store.Verdict {
	return r.deliverVerdicts(r.receiveVerdicts(conn, frame))
}

// deliverVerdicts completes the origins of verdicts, which are durable, passes them on and returns them.
func (r *Relay) deliverVerdicts(verdicts []store.Verdict) []store.Verdict {
	if len(verdicts) == 0 {
		return nil
	}
	for index := range verdicts {
		verdicts[index].Origin = r.id | verdicts[index].Origin&subscriptionMask
	}
	r.nodes.publish(verdicts)
	return verdicts
}

// receiveVerdicts returns the verdicts of frame, or none after it has reported their loss.
func (r *Relay) receiveVerdicts(conn *wire.Conn, frame wire.Frame) []store.Verdict {
	verdicts, err := decodePublication(frame.Body)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	source := r.sources[conn]
	if source != nil {
		source.lastReceive = time.Now()
	}
	if err != nil {
		_ = conn.ReportMalformed(frame, err)
		if source != nil {
			source.malformedCount++
			r.announceState()
		}
	}
	return verdicts
}

// IsLinked reports whether the nodes were last told that the holder's verdicts arrive.
func (r *Relay) IsLinked() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.announced.source != nil
}

// GetSequencerStatus returns the holder's last report, or nil without a link to it.
func (r *Relay) GetSequencerStatus() *pb.SequencerStatus {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.announced.source == nil {
		return nil
	}
	return r.announced.source.announcement.Status
}

// GetSequencerDelay returns the queueing delay in the holder's last report.
func (r *Relay) GetSequencerDelay() time.Duration {
	return time.Duration(r.GetSequencerStatus().GetQueueDelay()) * time.Microsecond
}

// announceState requires r.mutex.
func (r *Relay) announceState() {
	var latest *relaySource
	for _, source := range r.sources {
		// A publisher repeats the relay's ID once it routes verdicts here.
		isRouting := source.announcement.Origin == r.holder && source.announcement.RelayId == r.id
		if isRouting && (latest == nil || source.lastReceive.After(latest.lastReceive)) {
			latest = source
		}
	}
	var state linkState
	if latest != nil && time.Since(latest.lastReceive) <
		silenceTimeout+getAnnouncementInterval(latest.announcement)-timing.CommitHeartbeatInterval {
		state = linkState{
			source: latest, lossCount: latest.announcement.LossCount + latest.malformedCount,
			isForwarding: latest.announcement.IsForwarding,
		}
	}
	if state != r.announced {
		r.announced = state
		r.changeCount++
		for conn := range r.origins {
			r.sendState(conn)
		}
	}
}

func (r *Relay) sendState(conn *wire.Conn) {
	conn.Send(wire.Frame{Type: store.TypeRelayState}, &pb.RelayState{IsLinked: r.announced.source != nil})
}

// appendPublication appends verdict to the body of a store.TypePublish or store.TypeForward frame: its
// origin as a uvarint, and its record with a length prefix. In the former, an origin lacks the relay's ID.
func appendPublication(body []byte, verdict store.Verdict) []byte {
	return txn.AppendBytes(binary.AppendUvarint(body, verdict.Origin), verdict.Record)
}

// decodePublication returns verdicts that alias body. On error it returns none.
func decodePublication(body []byte) ([]store.Verdict, error) {
	verdicts := make([]store.Verdict, 0, len(body)/(txn.RecordHeaderBytes+8)+1)
	for reader := txn.NewReader(body); reader.Len() > 0; {
		verdict := store.Verdict{Origin: reader.ReadUvarint(), Record: reader.ReadBytes()}
		if reader.Failed() || len(verdict.Record) < txn.RecordHeaderBytes {
			return nil, errors.New("body has a truncated verdict")
		}
		verdicts = append(verdicts, verdict)
	}
	return verdicts, nil
}
