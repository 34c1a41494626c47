package shard

import (
	"context"

	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// maxCopyBurstBytes is the burst of the rate limit.
const maxCopyBurstBytes = 2 << 20

// ExportClient reads the exports of store processes, for imports and backups, under one rate limit.
type ExportClient struct {
	endpoint *wire.Endpoint
	limiter  *rate.Limiter
}

// NewExportClient returns an ExportClient that receives at most bytesPerSecond.
func NewExportClient(endpoint *wire.Endpoint, bytesPerSecond int64) *ExportClient {
	return &ExportClient{endpoint: endpoint, limiter: rate.NewLimiter(rate.Limit(bytesPerSecond), maxCopyBurstBytes)}
}

// OpenExport sends request to the process at address. The stream closes when ctx ends.
func (c *ExportClient) OpenExport(
	ctx context.Context,
	address string,
	request *clusterpb.ExportRequest,
) (*transport.Stream, error) {
	return transport.OpenStream(ctx, c.endpoint, address, timing.AttemptTimeout, transport.TypeExport, request)
}

// NewOutcomeExport returns the request for the outcomes of extents with an ID in ids, whose bounds may have any
// length. ids.Start must not be above every ID.
func NewOutcomeExport(extents []*clusterpb.Extent, ids txn.Range, sequence uint64) *clusterpb.ExportRequest {
	return &clusterpb.ExportRequest{
		Kind: clusterpb.ExportRequest_KIND_OUTCOMES, Extent: extents[0], OutcomeExtents: extents[1:],
		Sequence: sequence,
		AfterId:  getPreviousID(roundUpToID(ids.Start)), EndId: ids.End,
	}
}

// PinSnapshot is OpenExport for a request of KIND_SNAPSHOT. It returns once the snapshot is pinned.
func (c *ExportClient) PinSnapshot(
	ctx context.Context,
	address string,
	request *clusterpb.ExportRequest,
) (*transport.Stream, error) {
	stream, err := c.OpenExport(ctx, address, request)
	if err != nil {
		return nil, err
	}
	if err := stream.Receive(&pb.Dump{}, timing.TransferTimeout); err != nil {
		stream.Close()
		return nil, err
	}
	return stream, nil
}

// ReceiveDump returns the next chunk of an export, within the rate limit.
func (c *ExportClient) ReceiveDump(ctx context.Context, stream *transport.Stream) (*pb.Dump, error) {
	dump := &pb.Dump{}
	if err := stream.Receive(dump, timing.TransferTimeout); err != nil {
		return nil, err
	}
	if err := waitForBytes(ctx, c.limiter, dump.SizeVT()); err != nil {
		return nil, err
	}
	return dump, nil
}

// waitForBytes follows the transfer of byteCount bytes.
func waitForBytes(ctx context.Context, limiter *rate.Limiter, byteCount int) error {
	if err := limiter.WaitN(ctx, min(byteCount, maxCopyBurstBytes)); err != nil {
		return txn.AsError(err)
	}
	return nil
}
