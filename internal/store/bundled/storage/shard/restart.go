package shard

import (
	"context"
	"encoding/binary"
	"log/slog"
	"math"
	"time"

	"github.com/seqkv/seqkv/internal/txn"
)

// dumpSpaceDivisor gives the share of the disk space above the reserve that a dump of the cache may take.
const dumpSpaceDivisor = 2

// PrepareRestart precedes a planned stop. The next start then has the cache, the applied batches and the pins.
func (m *Manager) PrepareRestart(ctx context.Context) (err error) {
	data := m.data.Load()
	if data == nil {
		return nil
	}
	data.isRestarting.Store(true)
	var maxDumpBytes int64
	// Only a replay finds the lost ranges that were deleted since the last checkpoint.
	if directory := m.config.Directory; data.loss.Load() == nil {
		maxDumpBytes = (directory.GetFreeBytes() - directory.GetReserveBytes()) / dumpSpaceDivisor
	}
	if !data.engine.PrepareRestart(maxDumpBytes) {
		_, err = data.engine.Checkpoint(ctx)
	}
	data.engine.SaveCacheList()
	for _, p := range data.pins.listPins() {
		p.awaitCheckpoint(ctx)
	}
	return err
}

// awaitCheckpoint waits without p.mutex, which a release needs. A failure shows in the reads of p.
func (p *pin) awaitCheckpoint(ctx context.Context) {
	p.mutex.RLock()
	export := p.export
	p.mutex.RUnlock()
	if export != nil {
		_ = export.WaitForCheckpoint(ctx)
	}
}

// closePins releases every pin of d, whose context has ended, or retains it for the next start.
func (d *Store) closePins() {
	d.pins.mutex.Lock()
	defer d.pins.mutex.Unlock()
	for id, p := range d.pins.byID {
		if !d.isRestarting.Load() {
			p.release()
			continue
		}
		p.mutex.Lock()
		if p.export != nil {
			p.export.Retain(p.encode(id))
			p.export = nil
			openSnapshots.Dec()
		}
		p.mutex.Unlock()
	}
}

func (p *pin) encode(id uint64) (buffer []byte) {
	for _, number := range []uint64{id, uint64(p.purpose), uint64(p.minFreeBytes), uint64(time.Since(p.creationTime))} {
		buffer = binary.AppendUvarint(buffer, number)
	}
	return txn.AppendBytes(buffer, encodeMetadata(p.copies.served, p.loss, nil))
}

// restorePins adopts the pins that closePins has retained. Their idle timeouts start again.
func (d *Store) restorePins() {
	d.pins.byID = map[uint64]*pin{}
	for _, restored := range d.engine.TakeRestoredExports() {
		reader, now := txn.NewReader(restored.Metadata), time.Now()
		id := reader.ReadUvarint()
		p := &pin{
			purpose: pinPurpose(reader.ReadUvarint()), minFreeBytes: int64(reader.ReadUvarint()),
			creationTime: now.Add(-time.Duration(reader.ReadUvarint())), renewalTime: now,
			sequence: restored.Position.Sequence, export: restored.Export,
			maxSpareBytes: math.MinInt64,
		}
		served, loss, _, err := decodeMetadata(reader.ReadBytes())
		if err != nil || reader.Failed() {
			slog.Warn("dropping a long snapshot", "cause", "its record from the last stop is malformed")
			restored.Close()
			continue
		}
		p.copies, p.loss, d.pins.byID[id] = newCopySet(served), loss, p
		openSnapshots.Inc()
	}
}

// getMissingPinError returns the error for a pin that has no export, which the next start may restore.
func (d *Store) getMissingPinError() error {
	if d.isRestarting.Load() && d.ctx.Err() != nil {
		return errNotHeld
	}
	return errNotPinned
}
