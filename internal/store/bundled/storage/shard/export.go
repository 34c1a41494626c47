package shard

import (
	"runtime"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/engine"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// pageBytes is the size of one page of a shard copy.
	pageBytes = 256 << 10
	// The exports of a process read one page at a time for each coresPerPageRead of its cores. The few stores that share
	// the shards of a lost one are the sources of all its copies, and no rate limits their scans of outcomes.
	coresPerPageRead = 8
)

func getPageReadCount() int { return max(runtime.GOMAXPROCS(0)/coresPerPageRead, 1) }

func newPageReadLimit() *semaphore.Weighted { return semaphore.NewWeighted(int64(getPageReadCount())) }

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
	if err := data.awaitApplied(data.ctx, request.Sequence, timing.AttemptTimeout); err != nil {
		return err
	}
	send := func(dump *pb.Dump) error {
		conn.SendCompressed(wire.Frame{Type: wire.TypeReply}, dump)
		return conn.WaitWritable(data.ctx)
	}
	if request.Kind == clusterpb.ExportRequest_KIND_SNAPSHOT {
		return data.exportSnapshot(&request, send, conn.Close)
	}
	return data.exportPages(&request, send)
}

// exportSnapshot sends an empty dump once the snapshot is pinned, and then its content. abort makes send fail.
func (d *Store) exportSnapshot(request *clusterpb.ExportRequest, send func(*pb.Dump) error, abort func()) error {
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
	defer d.watchExportSpace(export, abort)()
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
func (d *Store) exportPages(request *clusterpb.ExportRequest, send func(*pb.Dump) error) error {
	copies, loss := d.loadCopies()
	extents := topology.ExtentSet(request.OutcomeExtents).Merge(request.Extent)
	if !containsExtents(copies.served, extents) {
		return errNotHeld
	}
	rows, lastID := topology.GetRange(request.Extent), txn.ID{}
	copy(lastID[:], request.AfterId)
	ids := txn.Range{Start: roundUpToID(getSuccessor(lastID[:])), End: request.EndId}
	lost := rangeSet(loss.GetOutcomes()).findOverlap(ids)
	if request.Kind == clusterpb.ExportRequest_KIND_ROWS {
		lost = rangeSet(loss.GetRows()).findOverlap(rows)
	}
	if lost != nil {
		return errLost
	}
	options := engine.PageOptions{MaxBytes: pageBytes, IsPacked: request.AcceptsPackedPages}
	var pages *engine.PageReader
	if request.Kind == clusterpb.ExportRequest_KIND_ROWS {
		if options.IsPacked {
			options.MaxVersion = request.MaxVersion
		}
		pages = d.engine.NewRowReader(rows, options)
	} else {
		ids.Start = getSuccessor(lastID[:])
		pages = d.engine.NewOutcomeReader(ids, extents.ContainsID, options)
	}
	// A faster source would fill the buffers of the connection, which the end of each pass discards.
	limiter := rate.NewLimiter(rate.Inf, maxCopyBurstBytes)
	if request.BytesPerSecond > 0 {
		limiter = rate.NewLimiter(rate.Limit(request.BytesPerSecond), maxCopyBurstBytes)
	}
	for {
		dump, err := d.readPage(pages)
		if err != nil {
			return err
		}
		if !d.copies.Load().hasKept(copies, extents) || d.crossesFallback(request.Sequence, dump.Sequence) {
			return errNotHeld
		}
		if request.Kind != clusterpb.ExportRequest_KIND_ROWS {
			scannedOutcomes.Add(float64(pages.GetScannedCount()))
		}
		if err := send(dump); err != nil || dump.Last {
			return err
		}
		if err := waitForBytes(d.ctx, limiter, dump.SizeVT()); err != nil {
			return err
		}
	}
}

func (d *Store) readPage(pages *engine.PageReader) (*pb.Dump, error) {
	if err := d.config.pageReads.Acquire(d.ctx, 1); err != nil {
		return nil, txn.AsError(err)
	}
	defer d.config.pageReads.Release(1)
	return pages.ReadPage()
}

func getSuccessor(key []byte) []byte { return append(key[:len(key):len(key)], 0) }
