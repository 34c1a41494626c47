package feed

import (
	"context"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// maxReadAheadChunks limits the chunks that a cursor has read before they are needed.
const maxReadAheadChunks = 4

// entryCursor reads the entries of one partition. While the local replica has a backlog, another goroutine
// reads and decompresses the following chunks.
type entryCursor struct {
	ctx    context.Context
	cancel context.CancelFunc
	reader *Reader
	// isPrefetched says that reader is used only while the prefetcher cannot be.
	isPrefetched bool
	// position is that of the next entry.
	position uint64
	// buffered are the entries of the last chunk that no batch has taken yet.
	buffered [][]byte
	// readAhead is not nil from when readChunks starts, which then owns reader, until it has been drained.
	readAhead chan chunkResult
}

type chunkResult struct {
	chunk *pb.Chunk
	err   error
}

// newEntryCursor returns a cursor that works until ctx ends. The caller closes it.
func newEntryCursor(ctx context.Context, reader *Reader) *entryCursor {
	c := &entryCursor{reader: reader, position: reader.request.Start}
	c.ctx, c.cancel = context.WithCancel(ctx)
	return c
}

// readEntry returns the next entry, or nil if a peer has filtered it out.
func (c *entryCursor) readEntry() (entry txn.Entry, err error) {
	if len(c.buffered) == 0 {
		chunk, err := c.readChunk()
		if err != nil {
			return nil, err
		}
		c.buffered = chunk.Entries
	}
	if len(c.buffered[0]) > 0 {
		entry = c.buffered[0]
	}
	c.buffered, c.position = c.buffered[1:], c.position+1
	return entry, nil
}

func (c *entryCursor) skipEntry() error {
	_, err := c.readEntry()
	return err
}

func (c *entryCursor) readChunk() (*pb.Chunk, error) {
	if c.readAhead != nil {
		if result, isOpen := <-c.readAhead; isOpen {
			return result.chunk, result.err
		}
		c.readAhead = nil
	}
	if feed, request := c.reader.feed, c.reader.request; c.isPrefetched && feed.canPrefetch(request.Partition) {
		c.reader.Close()
		chunk, err := feed.prefetcher.awaitChunk(c.ctx, request.Partition, request.Start)
		request.Start += uint64(len(chunk.GetEntries()))
		return chunk, err
	}
	chunk, err := c.reader.readChunk(c.ctx)
	if err == nil && c.hasBacklog(chunk) {
		c.readAhead = make(chan chunkResult, maxReadAheadChunks)
		go c.readChunks(c.readAhead)
	}
	return chunk, err
}

// readChunks sends chunks to results until the backlog has ended.
func (c *entryCursor) readChunks(results chan<- chunkResult) {
	defer close(results)
	for hasBacklog := true; hasBacklog; {
		chunk, err := c.reader.readChunk(c.ctx)
		hasBacklog = err == nil && c.hasBacklog(chunk)
		results <- chunkResult{chunk: chunk, err: err}
	}
}

// hasBacklog reports whether chunk, the last one read, is large and the local replica has the next entry. A peer
// would be blamed for the wait for an entry that does not exist yet.
func (c *entryCursor) hasBacklog(chunk *pb.Chunk) bool {
	if len(chunk.Entries) < store.MaxChunkEntries/2 && countBytes(chunk) < store.MaxChunkBytes/2 {
		return false
	}
	request := c.reader.request
	local := c.reader.feed.replicas.GetReplica(request.Partition)
	return c.reader.stream == nil && local != nil && local.GetEnd(request.Kind) > request.Start
}

func countBytes(chunk *pb.Chunk) (byteCount int) {
	for _, entry := range chunk.Entries {
		byteCount += len(entry)
	}
	return byteCount
}

func (c *entryCursor) close() {
	c.cancel()
	if c.readAhead != nil {
		for range c.readAhead { //nolint:revive // This waits for readChunks.
		}
	}
	c.reader.Close()
}
