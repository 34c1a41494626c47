package router

import (
	"context"
	"errors"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/barrier"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/shard"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// maxBackupAttempts limits the snapshots that a backup tries to pin on all shards.
const maxBackupAttempts = 10

// Backup pins one snapshot on a copy of every shard, and then reads the shards in key order.
func (r *Router) Backup(ctx context.Context, emit func(*pb.Dump) error) error {
	var streams []*transport.Stream
	var err error
	for range maxBackupAttempts {
		if streams, err = r.pinShards(ctx); err == nil || !wakeup.Sleep(ctx, membership.TickInterval) {
			break
		}
	}
	if err != nil {
		return err
	}
	defer closeStreams(streams)
	for index, stream := range streams {
		for isLast := false; !isLast; {
			dump, err := r.config.Exports.ReceiveDump(ctx, stream)
			if err != nil {
				return err
			}
			isLast, dump.Last = dump.Last, dump.Last && index == len(streams)-1
			// The source estimates its whole engine, which has a share of all copies.
			layout := r.config.Cluster.GetTopology()
			processCount := min(len(layout.Processes), len(streams)*int(layout.ReplicaCount))
			dump.EstimatedBytes = dump.EstimatedBytes * uint64(processCount) / uint64(layout.ReplicaCount)
			if err := emit(dump); err != nil {
				return err
			}
		}
		stream.Close()
	}
	return nil
}

func closeStreams(streams []*transport.Stream) {
	for _, stream := range streams {
		if stream != nil {
			stream.Close()
		}
	}
}

// pinShards returns one export per shard, all at the same fresh snapshot.
func (r *Router) pinShards(ctx context.Context) ([]*transport.Stream, error) {
	snapshot, err := barrier.FetchHead(ctx, r.config.Barrier)
	table := r.table.Load()
	if err != nil {
		return nil, err
	} else if table.Topology == nil {
		return nil, membership.ErrNotInitialized
	}
	streams := make([]*transport.Stream, len(table.shards))
	results := make(chan error, len(streams))
	for index, extent := range table.shards {
		request := &clusterpb.ExportRequest{
			Extent:   extent,
			Sequence: snapshot.Sequence,
			Kind:     clusterpb.ExportRequest_KIND_SNAPSHOT,
		}
		go func() {
			var err error
			streams[index], err = r.pinShard(ctx, table.copies[index], request)
			results <- err
		}()
	}
	for range streams {
		err = errors.Join(err, <-results)
	}
	if err != nil {
		closeStreams(streams)
		return nil, txn.ErrUnavailable.Withf("cannot pin batch %d on every shard: %v", snapshot.Sequence, err)
	}
	return streams, nil
}

func (r *Router) pinShard(
	ctx context.Context,
	copies []*membership.Peer,
	request *clusterpb.ExportRequest,
) (stream *transport.Stream, err error) {
	err = shard.ErrNoSource
	for _, source := range copies {
		address := r.config.Address
		if source != nil {
			address = source.Address
		}
		if stream, err = r.config.Exports.PinSnapshot(ctx, address, request); err == nil {
			return stream, nil
		}
	}
	return nil, err
}
