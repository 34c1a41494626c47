package standby

import (
	"context"
	"io"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/bulkload"
	"github.com/seqkv/seqkv/internal/clustercopy"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

// The follower divides each slice among helpers, which are up to store.MaxPeerAddresses stores of the standby. Each reads
// its part from the primary, builds the tables and sends them to their copies. A helper has no state, and the follower
// stages whatever one has left out.

const (
	// sliceService takes one clusterpb.SlicePart per connection, in a frame of typeSlicePart. Empty frames of that type are
	// its keepalives.
	sliceService  = "standby-copy"
	typeSlicePart = wire.FirstServiceType
	// sliceConcurrency runs are in flight over all helpers, each on its own connection to the primary. A store takes 128.
	sliceConcurrency = 48
	// helperTimeout is the silence after which a helper has failed.
	helperTimeout = 5 * time.Second
)

// shareSlice returns those of helpers that have staged their part of slice, whose load is staging.
func (f *follower) shareSlice(ctx context.Context, snapshot *clustercopy.Snapshot, slice *bulkload.Source, helpers []string) []string {
	template := &clusterpb.SlicePart{
		Snapshot: snapshot.Share(slice.GetRange()), End: slice.End, PartCount: uint32(min(len(helpers), len(slice.Cells))),
		LoadNumber: f.writer.state.BulkLoad.Number, Addresses: f.local.describe().Addresses,
	}
	for _, cell := range slice.Cells {
		template.Cells = append(template.Cells, &clusterpb.PinnedCell{Start: cell.Start, ByteCount: cell.ByteCount})
	}
	remaining := slices.Clone(helpers)
	var calls sync.WaitGroup
	for index, address := range helpers[:template.PartCount] {
		part := template.CloneVT()
		part.PartIndex = uint32(index)
		calls.Go(func() {
			if err := f.requestSlicePart(ctx, address, part); err != nil && ctx.Err() == nil {
				slog.Warn("the copy continues without a store", "address", address, "error", err)
				remaining[index] = ""
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(remaining, func(address string) bool { return address == "" })
}

func (f *follower) requestSlicePart(ctx context.Context, address string, part *clusterpb.SlicePart) error {
	dialContext, cancel := context.WithTimeout(ctx, timing.LinkTimeout)
	defer cancel()
	conn, err := f.config.Endpoint.Dial(dialContext, address, sliceService)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Close)()
	conn.Send(wire.Frame{Type: typeSlicePart}, part)
	return transport.ReceiveReply(conn, nil, helperTimeout)
}

// serveSlicePart stops when the follower closes conn.
func (a *Agent) serveSlicePart(conn *wire.Conn) {
	frame, err := conn.ReceiveWithin(timing.TransferTimeout)
	if err != nil {
		return
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer conn.Close()
	tasks.Go(func() {
		for wakeup.Sleep(conn.Context(), timing.StallTimeout) {
			conn.Send(wire.Frame{Type: typeSlicePart}, nil)
		}
	})
	tasks.Go(func() {
		part := &clusterpb.SlicePart{}
		err := conn.Parse(frame, part)
		if err == nil {
			err = a.stageSlicePart(conn.Context(), part)
		}
		conn.Reply(frame, nil, err)
	})
	conn.SetReadDeadline(time.Time{})
	_, _ = conn.Receive()
}

func (a *Agent) stageSlicePart(ctx context.Context, part *clusterpb.SlicePart) error {
	if part.PartIndex >= part.PartCount || len(part.Cells) == 0 || len(part.Addresses) == 0 {
		return txn.ErrMalformed.Withf("a slice has part %d of %d, %d cells and %d addresses", part.PartIndex, part.PartCount,
			len(part.Cells), len(part.Addresses))
	}
	snapshot, leave := clustercopy.JoinSnapshot(newPeerEndpoint(a.config.Endpoint, part.Snapshot.GetClusterId()), part.Snapshot)
	defer leave()
	cells := make([]bulkload.Cell, len(part.Cells))
	for index, cell := range part.Cells {
		cells[index] = bulkload.Cell{Start: cell.Start, ByteCount: cell.ByteCount}
	}
	stager := bulkload.NewStager(a.config.Endpoint, part.Addresses, snapshot.NewSource(cells, part.End), bulkload.Options{
		Concurrency: min(max(sliceConcurrency/int(part.PartCount), 1), bulkload.DefaultConcurrency),
		Part:        bulkload.Part{Index: int(part.PartIndex), Count: int(part.PartCount)}, Progress: io.Discard,
	})
	return stager.StageRows(ctx, &pb.BulkLoad{Number: part.LoadNumber}, ctx.Err)
}
