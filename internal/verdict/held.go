package verdict

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// The sequencer sends the commits of a batch to the relays while the batch is being replicated. A
// relay holds them until its own store process, or else the sequencer, finds the batch committed.

// maxHeldBatches exceeds the batches that a sequencer has in flight.
const maxHeldBatches = 64

// BatchID identifies a batch, because one sequencer writes each epoch.
type BatchID struct{ Epoch, Sequence uint64 }

// includes reports whether the commit of id implies that of other.
func (id BatchID) includes(other BatchID) bool {
	return id.Epoch == other.Epoch && id.Sequence >= other.Sequence
}

func (id BatchID) appendTo(body []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(body, id.Epoch), id.Sequence)
}

type heldBatch struct {
	id       BatchID
	verdicts []store.Verdict
}

// PublishHeld sends the commits among verdicts, whose batch is not durable yet.
func (p *Publisher) PublishHeld(id BatchID, verdicts []store.Verdict) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, verdict := range verdicts {
		if link := p.findLink(verdict); link != nil && verdict.Record.Status() == txn.StatusCommitted {
			if len(link.body) == 0 {
				link.body = id.appendTo(link.body)
			}
			link.body = appendPublication(link.body, verdict)
		}
	}
	for _, link := range p.relays {
		if len(link.body) > 0 {
			link.conn.Send(wire.Frame{Type: store.TypePublishHeld, Body: link.body}, nil)
			link.body, link.held = resetBody(link.body), append(link.held, id)
		}
	}
}

// Confirm reports that the batch id is durable. The next Publish has its verdicts.
func (p *Publisher) Confirm(id BatchID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, link := range p.relays {
		if link.hasCommits = len(link.held) > 0 && link.held[0] == id; link.hasCommits {
			link.held = link.held[1:]
			link.conn.Write(wire.Frame{Type: store.TypeConfirm, Body: id.appendTo(nil)}, nil)
		}
	}
}

// HandleHeld handles a store.TypePublishHeld or store.TypeConfirm frame.
func (r *Relay) HandleHeld(frame wire.Frame) error {
	reader := txn.NewReader(frame.Body)
	id := BatchID{Epoch: reader.ReadUvarint(), Sequence: reader.ReadUvarint()}
	if reader.Failed() {
		return errors.New("body has no batch ID")
	}
	if frame.Type == store.TypeConfirm {
		r.ObserveCommit(id)
		return nil
	}
	verdicts, err := decodePublication(r.id, frame.Body[len(frame.Body)-reader.Len():])
	r.heldMutex.Lock()
	r.held = append(r.held[max(len(r.held)-maxHeldBatches, 0):], heldBatch{id: id, verdicts: verdicts})
	committed := r.committed
	r.heldMutex.Unlock()
	r.ObserveCommit(committed)
	return err
}

// ObserveCommit passes on the held verdicts of the batches through id, which is committed.
func (r *Relay) ObserveCommit(id BatchID) {
	r.heldMutex.Lock()
	defer r.heldMutex.Unlock()
	if !r.committed.includes(id) {
		r.committed = id
	}
	r.held = slices.DeleteFunc(r.held, func(batch heldBatch) bool {
		if id.includes(batch.id) {
			r.nodes.publish(batch.verdicts)
		}
		return id.includes(batch.id)
	})
}
