package feed

import (
	"bytes"
	"cmp"
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/partition"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/bundled/waitlist"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// maxEntryInterval limits the time for which a source collects entries for storage. An entry is
	// not needed until its batch arrives, so it can wait longer than other messages.
	maxEntryInterval = 2 * membership.MaxCoalescingInterval
	// maxSourceStaleness is how long a replica that is not current keeps serving an idle stream.
	maxSourceStaleness = 3 * membership.TickInterval
)

// transformFunc appends the form in which a stream carries entry.
type transformFunc func(buffer []byte, entry txn.Entry) ([]byte, error)

// minEntriesPerSummarizer take about 0.2 ms, which is worth another goroutine, because commits wait for summaries.
const minEntriesPerSummarizer = 96

var summarizers = sync.Pool{New: func() any { return new(txn.Summarizer) }}

// summarizeChunk replaces the entries of chunk, which may be nil, with their summaries if kind asks for those.
func summarizeChunk(kind clusterpb.StreamRequest_Kind, chunk *pb.Chunk) error {
	if chunk == nil || kind != clusterpb.StreamRequest_KIND_SUMMARIES {
		return nil
	}
	entryCount := len(chunk.Entries)
	workerCount := max(min(entryCount/minEntriesPerSummarizer, maxExpanders, runtime.GOMAXPROCS(0)/2), 1)
	var errs [maxExpanders]error
	runWorkers(workerCount, func(worker int) {
		summarizer := summarizers.Get().(*txn.Summarizer)
		defer summarizers.Put(summarizer)
		entries := chunk.Entries[entryCount*worker/workerCount : entryCount*(worker+1)/workerCount]
		errs[worker] = transformEntries(entries, summarizer.AppendSummary)
	})
	return cmp.Or(errs[:]...)
}

var scratchBuffers = sync.Pool{New: func() any { return new([]byte) }}

// transformEntries replaces entries with slices of one new buffer. That has no spare capacity, because a receiver that
// retains the entries counts only their lengths.
func transformEntries(entries [][]byte, transform transformFunc) (err error) {
	scratch := scratchBuffers.Get().(*[]byte)
	defer scratchBuffers.Put(scratch)
	buffer := (*scratch)[:0]
	for index, entry := range entries {
		start := len(buffer)
		if buffer, err = transform(buffer, entry); err != nil {
			return err
		}
		entries[index] = buffer[start:]
	}
	*scratch, buffer = buffer, bytes.Clone(buffer)
	for index, entry := range entries {
		entries[index], buffer = buffer[:len(entry):len(entry)], buffer[len(entry):]
	}
	return nil
}

// ServeStream sends chunks of a local replica until that is no longer current or conn closes.
func (f *Feed) ServeStream(conn *wire.Conn, frame wire.Frame) error {
	var request clusterpb.StreamRequest
	if err := conn.Parse(frame, &request); err != nil {
		return err
	}
	if request.Kind == clusterpb.StreamRequest_KIND_FORWARDED {
		serveUntilClosed(conn, frame, func() error { return f.forwarder.sendChunks(conn, &request) })
		return nil
	}
	local, err := f.replicas.RequireReplica(request.Partition)
	if err != nil {
		return err
	}
	serveUntilClosed(conn, frame, func() error { return f.sendChunks(conn, &request, local) })
	return nil
}

// awaitNextChunk returns the chunk of a stream at position and its end, or nil if it is time for a heartbeat.
func (f *Feed) awaitNextChunk(
	ctx context.Context, request *clusterpb.StreamRequest, local *partition.Replica, router *entryRouter, position uint64,
) (chunk *pb.Chunk, end uint64, err error) {
	switch {
	case request.Kind == clusterpb.StreamRequest_KIND_RECORDS:
		return local.AwaitRecords(ctx, position)
	case request.AcceptsShards && f.cluster.GetTopology() != nil:
		chunk, err = f.splitter.awaitChunk(ctx, local, position, request.Extents)
	default:
		chunk, err = local.AwaitChunk(ctx, request.Kind, position)
	}
	if err == nil && chunk != nil && request.Kind == clusterpb.StreamRequest_KIND_ENTRIES {
		err = router.routeChunk(chunk)
	} else if err == nil {
		err = summarizeChunk(request.Kind, chunk)
	}
	return chunk, position + uint64(len(chunk.GetEntries())), err
}

// serveUntilClosed answers frame with the result of send, and returns once conn has closed.
func serveUntilClosed(conn *wire.Conn, frame wire.Frame, send func() error) {
	var sender sync.WaitGroup
	defer sender.Wait()
	defer conn.Close()
	sender.Go(func() { conn.Reply(frame, nil, send()) })
	// A store of protocol version 5 sends demands for batches, which are ignored.
	for {
		if _, err := conn.Receive(); err != nil {
			return
		}
	}
}

// sendChunks sends the chunks that request asks for, and heartbeats. It returns the error that ends the stream.
func (f *Feed) sendChunks(conn *wire.Conn, request *clusterpb.StreamRequest, local *partition.Replica) error {
	if request.AcceptsShards {
		defer f.splitter.addStream()()
	}
	router := &entryRouter{feed: f, extents: request.Extents}
	var sendTime time.Time
	for position := request.Start; ; {
		chunk, end, err := f.awaitNextChunk(conn.Context(), request, local, router, position)
		isHeartbeat := chunk == nil
		switch {
		case err != nil:
			return err
		case chunk != nil:
			position = end
			if request.Kind != clusterpb.StreamRequest_KIND_SUMMARIES && request.Kind != clusterpb.StreamRequest_KIND_RECORDS {
				chunk.Times, chunk.Committed = nil, nil
			}
		case local.WasCurrentWithin(maxSourceStaleness):
			if request.AcceptsShards && time.Since(sendTime) < topology.GetMinHeartbeatInterval(f.cluster.GetTopology()) {
				continue
			}
			chunk = &pb.Chunk{Partition: request.Partition, Start: position}
		default:
			if !local.IsReplaying() {
				// A reader takes a truncation as final only once every holder has said that it lacks position.
				conn.Send(wire.Frame{Type: wire.TypeReply}, &pb.Chunk{Partition: request.Partition, Start: position})
			}
			return waitlist.ErrTimeout
		}
		if request.Kind == clusterpb.StreamRequest_KIND_ENTRIES {
			conn.SendCompressed(wire.Frame{Type: wire.TypeReply}, chunk)
		} else {
			conn.Send(wire.Frame{Type: wire.TypeReply}, chunk)
		}
		sendTime = time.Now()
		if err := conn.WaitWritable(f.ctx); err != nil {
			return err
		}
		if !isHeartbeat && local.GetEnd(request.Kind) <= position {
			time.Sleep(min(time.Duration(request.Interval)*time.Microsecond, maxEntryInterval))
		}
	}
}
