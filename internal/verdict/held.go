package verdict

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/metrics"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// maxHeldBytes limits the verdicts that a relay holds for one link. It treats further ones as lost.
const maxHeldBytes = 64 << 20

var (
	heldVerdicts = metrics.NewCounter("seqkv_relay_held_verdicts_total",
		"Verdicts that this relay received before the sequencer knew that their batch was committed.")
	lateReleases = metrics.NewCounter("seqkv_relay_late_releases_total",
		"Held verdicts whose commit the sequencer reported before any replica.")
)

// heldFrame has the verdicts of one store.TypeHold frame.
type heldFrame struct {
	position  store.CommitPosition
	verdicts  []store.Verdict
	byteCount int
}

// heldFrames are those of one link. They are of one epoch, in sequence order.
type heldFrames struct {
	frames    []heldFrame
	byteCount int
}

// add returns false if frame exceeds maxHeldBytes.
func (h *heldFrames) add(frame heldFrame) bool {
	if len(h.frames) > 0 && !h.frames[0].position.HasSameEpoch(frame.position) {
		// Their sequencer has given them up, and their nodes resend.
		*h = heldFrames{}
	}
	if h.byteCount+frame.byteCount > maxHeldBytes {
		return false
	}
	h.frames, h.byteCount = append(h.frames, frame), h.byteCount+frame.byteCount
	return true
}

// takeCommitted appends the verdicts that the commit of position makes durable to verdicts, and forgets them.
func (h *heldFrames) takeCommitted(position store.CommitPosition, verdicts []store.Verdict) []store.Verdict {
	h.frames = slices.DeleteFunc(h.frames, func(frame heldFrame) bool {
		if !position.Includes(frame.position) {
			return false
		}
		if h.byteCount -= frame.byteCount; verdicts == nil {
			verdicts = frame.verdicts
		} else {
			verdicts = append(verdicts, frame.verdicts...)
		}
		return true
	})
	return verdicts
}

// HandleHold keeps the verdicts of a store.TypeHold frame. If a report has preceded them, it passes them on and returns them.
func (r *Relay) HandleHold(conn *wire.Conn, frame wire.Frame) []store.Verdict {
	reader := txn.NewReader(frame.Body)
	held := heldFrame{position: store.ReadCommitPosition(&reader), byteCount: len(frame.Body)}
	var err error
	if held.verdicts, err = decodePublication(bytes.Clone(reader.ReadFixed(uint64(reader.Len())))); reader.Failed() {
		err = errors.New("body has no position")
	}
	heldVerdicts.Add(float64(len(held.verdicts)))
	if err != nil {
		_ = conn.ReportMalformed(frame, err)
	}
	r.mutex.Lock()
	source := r.sources[conn]
	if source == nil {
		r.mutex.Unlock()
		return nil
	}
	if source.lastReceive = time.Now(); err != nil || !source.held.add(held) {
		source.malformedCount++
		r.announceState()
	}
	verdicts := source.held.takeCommitted(r.committed, nil)
	r.mutex.Unlock()
	return r.deliverVerdicts(verdicts)
}

// HandleCommitted is ObserveCommit for a store.TypeCommitted frame.
func (r *Relay) HandleCommitted(conn *wire.Conn, frame wire.Frame) []store.Verdict {
	reader := txn.NewReader(frame.Body)
	position := store.ReadCommitPosition(&reader)
	if reader.Failed() || reader.Len() > 0 {
		_ = conn.ReportMalformed(frame, errors.New("body is no position"))
		return nil
	}
	return r.observeCommit(position, conn)
}

// ObserveCommit passes on the held verdicts of the batches that position, which is committed, includes. It returns them.
func (r *Relay) ObserveCommit(position store.CommitPosition) []store.Verdict {
	return r.observeCommit(position, nil)
}

// observeCommit takes the link of the report, or nil.
func (r *Relay) observeCommit(position store.CommitPosition, reporter *wire.Conn) (verdicts []store.Verdict) {
	r.mutex.Lock()
	if !r.committed.Includes(position) {
		r.committed = position
	}
	for conn, source := range r.sources {
		previousCount := len(verdicts)
		if verdicts = source.held.takeCommitted(position, verdicts); conn == reporter {
			lateReleases.Add(float64(len(verdicts) - previousCount))
		}
	}
	r.mutex.Unlock()
	return r.deliverVerdicts(verdicts)
}
