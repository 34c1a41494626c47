package bulkload

import (
	"bufio"
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/engine"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wire"
)

// A chunk has chunkBytes of a table, or chunkDeadlines entries of the expiry index.
const (
	chunkBytes     = 256 << 10
	chunkDeadlines = 1024
)

// upload sends the table of one run to its targets while that is being built. A target that fails is left out.
type upload struct {
	ctx context.Context
	// header has the fields of the first and the last chunk.
	header     *clusterpb.RunChunk
	targets    []*holder
	conns      []*wire.Conn
	hash       xxh3.Hasher
	hasStarted bool
}

// sendRun reports whether any target took r. It fails only if the source does.
func (s *Stager) sendRun(ctx context.Context, load *pb.BulkLoad, r *run) (isTaken bool, err error) {
	targets := slices.DeleteFunc(r.targets, func(h *holder) bool { return h.getError() != nil })
	if len(targets) == 0 || ctx.Err() != nil {
		return false, ctx.Err()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	u := &upload{ctx: ctx, targets: targets, conns: make([]*wire.Conn, len(targets)), header: &clusterpb.RunChunk{
		LoadNumber: load.Number, Range: &clusterpb.KeyRange{Start: r.keyRange.Start, End: r.keyRange.End},
	}}
	u.forEachTarget(func(index int) (err error) {
		if u.conns[index], err = transport.Dial(ctx, s.endpoint, targets[index].address, timing.LinkTimeout); err == nil {
			context.AfterFunc(ctx, u.conns[index].Close)
		}
		return err
	})
	chunks := bufio.NewWriterSize(u, chunkBytes)
	builder := engine.RunBuilder{Output: chunks}
	readErr := s.source.readRun(ctx, r, func(row *pb.Row) error {
		row.Version = cmp.Or(row.Version, load.Version)
		return builder.AddRow(row)
	})
	deadlines, err := builder.FinishRun()
	if err = cmp.Or(readErr, err, chunks.Flush()); err != nil {
		return false, permanentError{err}
	}
	for part := range slices.Chunk(deadlines, chunkDeadlines) {
		u.sendChunk(&clusterpb.RunChunk{Deadlines: part})
	}
	u.sendChunk(&clusterpb.RunChunk{IsLast: true, Checksum: u.hash.Sum64()})
	return u.forEachTarget(func(index int) error { return receiveReply(u.conns[index], nil) }), nil
}

// forEachTarget calls task concurrently for the targets that have not failed, and reports whether any call succeeded.
func (u *upload) forEachTarget(task func(index int) error) bool {
	hasSucceeded := make([]bool, len(u.targets))
	var tasks sync.WaitGroup
	for index, h := range u.targets {
		if h != nil {
			tasks.Go(func() { hasSucceeded[index] = u.checkTarget(index, task(index)) })
		}
	}
	tasks.Wait()
	return slices.Contains(hasSucceeded, true)
}

// checkTarget leaves the target with index out unless err is nil, which it reports.
func (u *upload) checkTarget(index int, err error) bool {
	if err != nil {
		u.targets[index].recordError(err)
		u.targets[index] = nil
	}
	return err == nil
}

// Write sends the next bytes of the table.
func (u *upload) Write(data []byte) (int, error) {
	_, _ = u.hash.Write(data)
	for part := range slices.Chunk(data, chunkBytes) {
		u.sendChunk(&clusterpb.RunChunk{Table: part})
	}
	return len(data), u.ctx.Err()
}

func (u *upload) sendChunk(chunk *clusterpb.RunChunk) {
	if !u.hasStarted || chunk.IsLast {
		chunk.LoadNumber, chunk.Range, u.hasStarted = u.header.LoadNumber, u.header.Range, true
	}
	for index, h := range u.targets {
		if h != nil {
			watchdog := time.AfterFunc(silenceTimeout, u.conns[index].Close)
			u.conns[index].Send(wire.Frame{Type: transport.TypeRun}, chunk)
			u.checkTarget(index, u.conns[index].WaitWritable(u.ctx))
			watchdog.Stop()
		}
	}
}

// receiveReply parses the reply to the request on conn into response, unless that is nil.
func receiveReply(conn *wire.Conn, response wire.Unmarshaler) error {
	// A store whose disk hangs keeps sending keepalives.
	defer time.AfterFunc(timing.TransferTimeout, conn.Close).Stop()
	return transport.ReceiveReply(conn, response, silenceTimeout)
}
