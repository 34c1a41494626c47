package router

import (
	"bytes"
	"context"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/barrier"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/shard"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/txn"
)

// ReadPages implements store.Backend. It reads a random copy of each shard, so that concurrent calls
// spread over the copies and a repeated one avoids a copy that fails.
func (r *Router) ReadPages(ctx context.Context, request *pb.PageRequest, emit func(*pb.Dump) error) error {
	head, err := barrier.FetchHead(ctx, r.config.Barrier)
	table := r.table.Load()
	if err != nil {
		return err
	} else if table.Topology == nil {
		return membership.ErrNotInitialized
	}
	// The streams close when ctx ends.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pages := &pageReader{router: r, table: table, sequence: head.Sequence, emit: emit}
	if request.HasOutcomes {
		return pages.emitOutcomes(ctx, txn.Range{Start: request.Start, End: request.End})
	}
	return pages.emitRows(ctx, txn.Range{Start: request.Start, End: request.End})
}

type pageReader struct {
	router *Router
	table  *routingTable
	// sequence is the batch that each page must include.
	sequence uint64
	emit     func(*pb.Dump) error
}

func (p *pageReader) drawSource(assignment *clusterpb.Shard) (address string, err error) {
	copies := p.table.FindCopies(topology.GetHolders(assignment.Placement), assignment.Extent)
	if len(copies) == 0 {
		return "", shard.ErrNoSource
	}
	return copies[rand.N(len(copies))].Address, nil
}

func (p *pageReader) emitRows(ctx context.Context, keyRange txn.Range) error {
	exports, first := p.router.config.Exports, p.table.shards.SearchKey(keyRange.Start)
	assignments := p.table.Topology.Shards[first : first+len(p.table.shards.FindOverlapping(keyRange))]
	for index, assignment := range assignments {
		address, err := p.drawSource(assignment)
		if err != nil {
			return err
		}
		extent, part := assignment.Extent.CloneVT(), topology.IntersectRanges(keyRange,
			topology.GetRange(assignment.Extent))
		extent.Start, extent.End = part.Start, part.End
		stream, err := exports.OpenExport(ctx, address,
			&clusterpb.ExportRequest{Kind: clusterpb.ExportRequest_KIND_ROWS, Extent: extent, Sequence: p.sequence})
		if err != nil {
			return err
		}
		for isLast := false; !isLast; {
			dump, err := exports.ReceiveDump(ctx, stream)
			if err != nil {
				return err
			}
			if count := len(dump.Rows); count > 0 {
				dump.ResumeKey = append(bytes.Clone(dump.Rows[count-1].Key), 0)
			}
			isLast, dump.Last = dump.Last, dump.Last && index == len(assignments)-1
			if err := p.emit(dump); err != nil {
				return err
			}
		}
		stream.Close()
	}
	return nil
}

// outcomeSource is the stream of the outcomes that one process provides, in ID order.
type outcomeSource struct {
	stream   *transport.Stream
	buffered [][]byte
	isDone   bool
}

// emitOutcomes merges the shards, over which IDs are hashed, so that one ID can resume the stream.
func (p *pageReader) emitOutcomes(ctx context.Context, ids txn.Range) error {
	sources, err := p.openOutcomeSources(ctx, ids)
	if err != nil {
		return err
	}
	var position pb.Dump
	for {
		dump := &pb.Dump{Last: true}
		for _, source := range sources {
			for len(source.buffered) == 0 && !source.isDone {
				page, err := p.router.config.Exports.ReceiveDump(ctx, source.stream)
				if err != nil {
					return err
				}
				position.Sequence, position.Version =
					max(position.Sequence, page.Sequence), max(position.Version, page.Version)
				source.buffered, source.isDone = page.Outcomes, page.Last
			}
			if !source.isDone {
				lastID := txn.Record(source.buffered[len(source.buffered)-1]).ID()
				if end := append(lastID[:], 0); dump.Last || bytes.Compare(end, dump.ResumeKey) < 0 {
					dump.ResumeKey, dump.Last = end, false
				}
			}
		}
		complete := txn.Range{End: dump.ResumeKey}
		for _, source := range sources {
			for len(source.buffered) > 0 && complete.Contains(source.buffered[0][:len(txn.ID{})]) {
				dump.Outcomes, source.buffered = append(dump.Outcomes, source.buffered[0]), source.buffered[1:]
			}
		}
		dump.Sequence, dump.Version = position.Sequence, position.Version
		if err := p.emit(dump); err != nil || dump.Last {
			return err
		}
	}
}

// openOutcomeSources opens one stream per process, because a process scans all of its outcomes for each.
func (p *pageReader) openOutcomeSources(ctx context.Context, ids txn.Range) (sources []*outcomeSource, err error) {
	extentsByAddress := map[string][]*clusterpb.Extent{}
	for _, assignment := range p.table.Topology.Shards {
		address, err := p.drawSource(assignment)
		if err != nil {
			return nil, err
		}
		extentsByAddress[address] = append(extentsByAddress[address], assignment.Extent)
	}
	for _, address := range slices.Sorted(maps.Keys(extentsByAddress)) {
		request := shard.NewOutcomeExport(extentsByAddress[address], ids, p.sequence)
		stream, err := p.router.config.Exports.OpenExport(ctx, address, request)
		if err != nil {
			return nil, err
		}
		sources = append(sources, &outcomeSource{stream: stream})
	}
	return sources, nil
}
