package shard

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// A backup, a base of an archive and a standby read the pages of a pin that keeps its outcomes. Package clustercopy is
// their client.

// CopyIdleTimeout ends the pin of a copy whose process has stopped renewing it.
const CopyIdleTimeout = time.Minute

// pinPurpose selects the limits of a pin.
type pinPurpose int

const (
	pinForReads pinPurpose = iota
	// An erasure waits for a pin of pinForCopy, and ends one of pinForResumableCopy.
	pinForCopy
	pinForResumableCopy
)

// getPageCompressor fails only for invalid options.
var getPageCompressor = sync.OnceValue(func() *zstd.Encoder {
	compressor, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(true),
		zstd.WithEncoderConcurrency(getPageReadCount()), zstd.WithWindowSize(1<<20))
	return compressor
})

var recordBuffers = sync.Pool{New: func() any { return new([]byte) }}

func encodeSlot(slot uint64) []byte { return binary.BigEndian.AppendUint64(nil, slot) }

// GetSlotRanges returns the slots of extents in the form of clusterpb.PinReport.
func GetSlotRanges(extents topology.ExtentSet) txn.RangeSet {
	var ranges []txn.Range
	for _, extent := range extents {
		ranges = append(ranges, txn.Range{Start: encodeSlot(extent.SlotStart), End: encodeSlot(extent.SlotEnd)})
	}
	return txn.NewRangeSet(ranges...)
}

// usePin calls use while the pin of a copy with id is open.
func (m *Manager) usePin(id uint64, use func(*Store, *pin) error) error {
	data := m.data.Load()
	if data == nil {
		return errNotHeld
	}
	p := data.pins.getPin(id)
	if p == nil || p.purpose == pinForReads {
		return errNotPinned
	}
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	if p.export == nil {
		return data.getMissingPinError()
	}
	return use(data, p)
}

// getIntactRanges returns the keys and the slots that p has not lost. It requires p.mutex.
func (p *pin) getIntactRanges() (rows, slots txn.RangeSet) {
	if len(p.loss.GetOutcomes()) == 0 {
		slots = GetSlotRanges(p.copies.served)
	}
	lost := topology.DecodeRanges(p.loss.GetRows()).Add(p.export.Position.Bulk.GetMissing()...)
	return p.copies.served.GetRanges().Subtract(lost), slots
}

func getAuditAction(request *clusterpb.PinRequest) string {
	switch {
	case request.IsForStandby:
		return "standby copy"
	case request.YieldsToErasure:
		return "archive base"
	}
	return "backup"
}

// ServePin answers a transport.TypePin request.
func (m *Manager) ServePin(conn *wire.Conn, frame wire.Frame) error {
	var request clusterpb.PinRequest
	if err := conn.Parse(frame, &request); err != nil {
		return err
	}
	if request.Kind == clusterpb.PinRequest_KIND_CREATE {
		if err := conn.AuthorizeAction(getAuditAction(&request), "sequence", request.Sequence); err != nil {
			return err
		}
	}
	defer sendKeepalives(conn, frame.Type)()
	data, report := m.data.Load(), &clusterpb.PinReport{}
	var err error
	switch {
	case data == nil:
		return errNotHeld
	case request.Kind == clusterpb.PinRequest_KIND_CREATE && request.YieldsToErasure:
		_, err = data.createPin(request.Id, request.Sequence, pinForResumableCopy)
	case request.Kind == clusterpb.PinRequest_KIND_CREATE:
		_, err = data.createPin(request.Id, request.Sequence, pinForCopy)
	case request.Kind == clusterpb.PinRequest_KIND_RELEASE:
		if p := data.pins.getPin(request.Id); p != nil {
			p.release()
		}
		conn.Reply(frame, report, nil)
		return nil
	case request.Kind == clusterpb.PinRequest_KIND_LIST_CELLS:
		err = m.awaitPinCheckpoint(conn.Context(), request.Id)
	}
	if err != nil {
		return err
	}
	conn.Reply(frame, report, m.usePin(request.Id, func(_ *Store, p *pin) error {
		rows, slots := p.getIntactRanges()
		position := p.export.Position
		report.Version, report.Horizon, report.RestoreTime = position.Version, position.Horizon, position.RestoreTime
		report.Rows, report.Slots = topology.EncodeRanges(rows), topology.EncodeRanges(slots)
		if request.Kind != clusterpb.PinRequest_KIND_LIST_CELLS {
			return nil
		}
		for _, keyRange := range rows {
			cells, err := p.export.ListCells(keyRange)
			if err != nil {
				return err
			}
			report.Cells = append(report.Cells, cells...)
		}
		report.OutcomeBytes, err = p.export.EstimateOutcomeBytes()
		return err
	}))
	return nil
}

// awaitPinCheckpoint waits without the mutex of the pin, which its release needs.
func (m *Manager) awaitPinCheckpoint(ctx context.Context, id uint64) error {
	var wait func(context.Context) error
	if err := m.usePin(id, func(_ *Store, p *pin) error { wait = p.export.WaitForCheckpoint; return nil }); err != nil {
		return err
	}
	return wait(ctx)
}

// ServePinnedPage answers a transport.TypePinnedPage request with all pages of its range, so a long round trip costs
// no throughput. Before protocol version 7 it answers with only the first.
func (m *Manager) ServePinnedPage(conn *wire.Conn, frame wire.Frame) error {
	var request clusterpb.PinnedPageRequest
	if err := conn.Parse(frame, &request); err != nil {
		return err
	}
	defer sendKeepalives(conn, frame.Type)()
	if err := m.awaitPinCheckpoint(conn.Context(), request.Id); err != nil {
		return err
	}
	for unread := topology.DecodeRange(request.Range); ; {
		page, err := m.readPinnedPage(conn.Context(), request.Id, unread, topology.DecodeRanges(request.Slots))
		if err != nil {
			return err
		} else if conn.Reply(frame, page, nil); len(page.ResumeKey) == 0 || conn.Version < wire.ClusterVersion7 {
			return nil
		} else if err := conn.WaitWritable(conn.Context()); err != nil {
			return err
		}
		unread.Start = page.ResumeKey
	}
}

func (m *Manager) readPinnedPage(ctx context.Context, id uint64, keyRange txn.Range, slots txn.RangeSet) (*clusterpb.PinnedPage, error) {
	if err := m.config.pageReads.Acquire(ctx, 1); err != nil {
		return nil, txn.AsError(err)
	}
	defer m.config.pageReads.Release(1)
	var dump *pb.Dump
	if err := m.usePin(id, func(_ *Store, p *pin) (err error) {
		dump, err = p.readPage(keyRange, slots)
		return err
	}); err != nil {
		return nil, err
	}
	return encodePage(dump)
}

// readPage requires p.mutex.
func (p *pin) readPage(keyRange txn.Range, slots txn.RangeSet) (*pb.Dump, error) {
	intactRows, intactSlots := p.getIntactRanges()
	switch {
	case len(slots) == 0 && intactRows.Covers(keyRange):
		return p.export.ReadRowPage(keyRange)
	case len(slots) > 0 && len(slots.Subtract(intactSlots)) == 0:
		slot := encodeSlot(0)
		return p.export.ReadOutcomePage(keyRange, func(id []byte) bool {
			binary.BigEndian.PutUint64(slot, topology.GetSlot(id))
			return slots.Contains(slot)
		})
	default:
		return nil, errNotHeld
	}
}

// encodePage modifies dump.
func encodePage(dump *pb.Dump) (*clusterpb.PinnedPage, error) {
	page := &clusterpb.PinnedPage{
		ResumeKey: dump.ResumeKey, RowCount: int64(len(dump.Rows)), OutcomeCount: int64(len(dump.Outcomes)),
	}
	if page.RowCount+page.OutcomeCount == 0 {
		return page, nil
	}
	for _, row := range dump.Rows {
		page.ByteCount, page.MaxExpireTime = page.ByteCount+int64(len(row.Key)+len(row.Value)), max(page.MaxExpireTime, row.ExpireTime)
	}
	for _, record := range dump.Outcomes {
		page.ByteCount += int64(len(record))
	}
	if page.RowCount > 0 {
		page.FirstKey, page.LastKey = dump.Rows[0].Key, dump.Rows[page.RowCount-1].Key
	}
	dump.ResumeKey = nil
	dumpBytes := dump.SizeVT()
	buffer := recordBuffers.Get().(*[]byte)
	defer recordBuffers.Put(buffer)
	record := slices.Grow(binary.AppendUvarint((*buffer)[:0], uint64(dumpBytes)), dumpBytes)
	*buffer = record
	if _, err := dump.MarshalToSizedBufferVT(record[len(record) : len(record)+dumpBytes]); err != nil {
		return nil, err
	}
	page.Frame = getPageCompressor().EncodeAll(record[:len(record)+dumpBytes], make([]byte, 0, dumpBytes*2/3))
	page.Checksum = xxh3.Hash(page.Frame)
	return page, nil
}

// releaseResumablePins releases the pins of pinForResumableCopy that precede the batch with sequence.
func (s *pinSet) releaseResumablePins(sequence uint64) {
	for _, p := range s.listPins() {
		if p.purpose == pinForResumableCopy && p.sequence < sequence {
			p.release()
		}
	}
}
