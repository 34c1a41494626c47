package shard

import (
	"slices"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/engine"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// pageBytes is the size of one page of a shard copy.
const pageBytes = 256 << 10

// ServeExport sends the rows and outcomes of one extent.
func (m *Manager) ServeExport(conn *wire.Conn, frame wire.Frame) error {
	var request clusterpb.ExportRequest
	if err := conn.Parse(frame, &request); err != nil {
		return err
	}
	data := m.data.Load()
	if data == nil || request.Extent == nil {
		return errNotHeld
	}
	if err := data.applied.WaitFor(data.ctx, request.Sequence, timing.AttemptTimeout); err != nil {
		return err
	}
	send := func(dump *pb.Dump) error {
		conn.SendCompressed(wire.Frame{Type: wire.TypeReply}, dump)
		return conn.WaitWritable(data.ctx)
	}
	if request.Kind == clusterpb.ExportRequest_KIND_SNAPSHOT {
		return data.exportSnapshot(&request, send)
	}
	return data.exportPages(&request, send)
}

// exportSnapshot sends an empty dump once the snapshot is pinned, and then its content.
func (d *Store) exportSnapshot(request *clusterpb.ExportRequest, send func(*pb.Dump) error) error {
	copies, loss := d.loadCopies()
	before := topology.FindExtent(copies.served, request.Extent)
	if before == nil || before.FromSequence > request.Sequence {
		return errNotHeld
	}
	if len(loss.GetOutcomes()) > 0 || rangeSet(loss.GetRows()).findOverlap(topology.GetRange(request.Extent)) != nil {
		return errLost
	}
	export, err := d.engine.OpenExport(&request.Sequence)
	if err != nil {
		return err
	}
	defer export.Close()
	if !d.copies.Load().hasKept(copies, topology.ExtentSet{request.Extent}) {
		return errNotHeld
	}
	if err := send(&pb.Dump{}); err != nil {
		return err
	}
	return export.Emit(d.ctx, engine.Selection{
		Ranges:         []txn.Range{topology.GetRange(request.Extent)},
		IncludeOutcome: func(id txn.ID) bool { return topology.ContainsSlot(request.Extent, topology.GetSlot(id[:])) },
	}, send)
}

// exportPages sends rows or outcomes, each page from the snapshot that is the latest at the time.
func (d *Store) exportPages(request *clusterpb.ExportRequest, send func(*pb.Dump) error) (err error) {
	copies, loss := d.loadCopies()
	extents := topology.ExtentSet(request.OutcomeExtents).Merge(request.Extent)
	if !containsExtents(copies.served, extents) {
		return errNotHeld
	}
	remaining, lastID := topology.GetRange(request.Extent), txn.ID{}
	copy(lastID[:], request.AfterId)
	ids := txn.Range{Start: roundUpToID(getSuccessor(lastID[:])), End: request.EndId}
	lost := rangeSet(loss.GetOutcomes()).findOverlap(ids)
	if request.Kind == clusterpb.ExportRequest_KIND_ROWS {
		lost = rangeSet(loss.GetRows()).findOverlap(remaining)
	}
	if lost != nil {
		return errLost
	}
	for dump := (&pb.Dump{}); !dump.Last; {
		if request.Kind == clusterpb.ExportRequest_KIND_ROWS {
			dump, err = d.engine.ReadRowPage(remaining, pageBytes)
		} else {
			dump, err = d.engine.ReadOutcomePage(lastID, pageBytes)
		}
		if err != nil {
			return err
		}
		if !d.copies.Load().hasKept(copies, extents) {
			return errNotHeld
		}
		if count := len(dump.Rows); count > 0 {
			remaining.Start = getSuccessor(dump.Rows[count-1].Key)
		}
		if count := len(dump.Outcomes); count > 0 {
			scannedOutcomes.Add(float64(count))
			lastID = txn.Record(dump.Outcomes[count-1]).ID()
			dump.Last = dump.Last || !ids.Contains(lastID[:])
		}
		if last := len(dump.Rows) - 1; request.MaxVersion != nil && last > 0 {
			// The last row tells the requester how far the page went.
			lastRow, isNew := dump.Rows[last], func(row *pb.Row) bool { return row.Version > *request.MaxVersion }
			dump.Rows = append(slices.DeleteFunc(dump.Rows[:last], isNew), lastRow)
		}
		dump.Outcomes = slices.DeleteFunc(dump.Outcomes, func(outcome []byte) bool {
			id := outcome[:len(lastID)]
			return !ids.Contains(id) || !extents.ContainsID(id)
		})
		if err := send(dump); err != nil {
			return err
		}
	}
	return nil
}

func getSuccessor(key []byte) []byte { return append(key[:len(key):len(key)], 0) }
