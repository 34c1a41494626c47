package bundled

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/storage"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// maxCopyBurstBytes is the burst of Backend.copyLimiter.
	maxCopyBurstBytes = 2 << 20
	// pageBytes is the size of one page of a shard copy.
	pageBytes = 256 << 10
	// exportTimeout is the silence after which an export has failed.
	exportTimeout = 30 * time.Second
	// maxBackupAttempts limits the snapshots that a backup tries to pin on all shards.
	maxBackupAttempts = 10
)

// serveExport sends the rows and outcomes of one extent.
func (b *Backend) serveExport(conn *wire.Conn, frame wire.Frame) error {
	var request clusterpb.ExportRequest
	if err := conn.Parse(frame, &request); err != nil {
		return err
	}
	data := b.data.Load()
	if data == nil || request.Extent == nil {
		return errNotHeld
	}
	if err := data.applied.waitFor(data.ctx, request.Sequence, readTimeout); err != nil {
		return err
	}
	send := func(dump *pb.Dump) error {
		conn.Send(wire.Frame{Type: wire.TypeReply}, dump)
		return conn.WaitWritable(data.ctx)
	}
	if request.Kind == clusterpb.ExportRequest_KIND_SNAPSHOT {
		return data.exportSnapshot(&request, send)
	}
	return data.exportPages(&request, send)
}

// exportSnapshot sends an empty dump once the snapshot is pinned, and then its content.
func (d *dataStore) exportSnapshot(request *clusterpb.ExportRequest, send func(*pb.Dump) error) error {
	before := findExtent(d.holdings.Load().served, request.Extent)
	if before == nil || before.FromSequence > request.Sequence {
		return errNotHeld
	}
	export, err := d.engine.OpenExport(&request.Sequence)
	if err != nil {
		return err
	}
	defer export.Close()
	if after := findExtent(d.holdings.Load().served, request.Extent); after == nil || after.FromSequence != before.FromSequence {
		return errNotHeld
	}
	if err := send(&pb.Dump{}); err != nil {
		return err
	}
	return export.Emit(d.ctx, storage.Selection{
		Ranges:         []txn.Range{getRange(request.Extent)},
		IncludeOutcome: func(id txn.ID) bool { return containsSlot(request.Extent, getSlot(id[:])) },
	}, send)
}

// exportPages sends rows or outcomes, each page from the snapshot that is the latest at the time.
func (d *dataStore) exportPages(request *clusterpb.ExportRequest, send func(*pb.Dump) error) (err error) {
	holdings := d.holdings.Load()
	if findExtent(holdings.served, request.Extent) == nil {
		return errNotHeld
	}
	remaining, lastID := getRange(request.Extent), txn.ID{}
	copy(lastID[:], request.AfterId)
	for dump := (&pb.Dump{}); !dump.Last; {
		if request.Kind == clusterpb.ExportRequest_KIND_ROWS {
			dump, err = d.engine.ReadRowPage(remaining, pageBytes)
		} else {
			dump, err = d.engine.ReadOutcomePage(lastID, pageBytes)
		}
		if err != nil {
			return err
		}
		if d.holdings.Load() != holdings {
			return errNotHeld
		}
		if count := len(dump.Rows); count > 0 {
			remaining.Start = getSuccessor(dump.Rows[count-1].Key)
		}
		if count := len(dump.Outcomes); count > 0 {
			lastID = txn.Record(dump.Outcomes[count-1]).ID()
		}
		dump.Outcomes = slices.DeleteFunc(dump.Outcomes, func(outcome []byte) bool { return !containsSlot(request.Extent, getSlot(outcome[:len(lastID)])) })
		if err := send(dump); err != nil {
			return err
		}
	}
	return nil
}

func getSuccessor(key []byte) []byte { return append(key[:len(key):len(key)], 0) }

// receiveDump returns the next chunk of an export, at no more than Config.CopyRate.
func (b *Backend) receiveDump(ctx context.Context, stream *peerStream) (*pb.Dump, error) {
	dump := &pb.Dump{}
	if err := stream.receive(dump, exportTimeout); err != nil {
		return nil, err
	}
	if err := b.copyLimiter.WaitN(ctx, min(dump.SizeVT(), maxCopyBurstBytes)); err != nil {
		return nil, txn.AsError(err)
	}
	return dump, nil
}

// Backup implements store.Backend. It pins one snapshot on a copy of every shard, and then reads
// the shards in key order.
func (b *Backend) Backup(ctx context.Context, emit func(*pb.Dump) error) error {
	var streams []*peerStream
	var err error
	for range maxBackupAttempts {
		if streams, err = b.pinShards(ctx); err == nil || !wakeup.Sleep(ctx, tickInterval) {
			break
		}
	}
	if err != nil {
		return err
	}
	defer closeStreams(streams)
	for index, stream := range streams {
		for isLast := false; !isLast; {
			dump, err := b.receiveDump(ctx, stream)
			if err != nil {
				return err
			}
			isLast, dump.Last = dump.Last, dump.Last && index == len(streams)-1
			// The source estimates its whole engine, which has a share of all copies.
			topology := b.topology.Load()
			dump.EstimatedBytes = dump.EstimatedBytes * uint64(min(len(topology.Processes), len(streams)*int(topology.ReplicaCount))) / uint64(topology.ReplicaCount)
			if err := emit(dump); err != nil {
				return err
			}
		}
		stream.close()
	}
	return nil
}

func closeStreams(streams []*peerStream) {
	for _, stream := range streams {
		if stream != nil {
			stream.close()
		}
	}
}

// pinShards returns one export per shard, all at the same fresh snapshot.
func (b *Backend) pinShards(ctx context.Context) ([]*peerStream, error) {
	snapshot, err := b.fetchHead(ctx)
	routing := b.routing.Load()
	if err != nil {
		return nil, err
	} else if routing.topology == nil {
		return nil, errNotInitialized
	}
	streams := make([]*peerStream, len(routing.shards))
	results := make(chan error, len(streams))
	for index, extent := range routing.shards {
		request := &clusterpb.ExportRequest{Extent: extent, Sequence: snapshot.sequence, Kind: clusterpb.ExportRequest_KIND_SNAPSHOT}
		go func() {
			var err error
			streams[index], err = b.pinShard(ctx, routing.copies[index], request)
			results <- err
		}()
	}
	for range streams {
		err = errors.Join(err, <-results)
	}
	if err != nil {
		closeStreams(streams)
		return nil, txn.ErrUnavailable.Withf("cannot pin batch %d on every shard: %v", snapshot.sequence, err)
	}
	return streams, nil
}

func (b *Backend) pinShard(ctx context.Context, copies []*peer, request *clusterpb.ExportRequest) (stream *peerStream, err error) {
	err = errNoSource
	for _, source := range copies {
		address := b.config.Address
		if source != nil {
			address = source.address
		}
		if stream, err = b.openStream(ctx, address, dialTimeout, typeExport, request); err != nil {
			continue
		}
		if err = stream.receive(&pb.Dump{}, exportTimeout); err == nil {
			return stream, nil
		}
		stream.close()
	}
	return nil, err
}
