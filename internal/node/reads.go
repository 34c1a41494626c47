package node

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/flow"
	"github.com/seqkv/seqkv/internal/lane"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
)

func (n *Node) readStore(ctx context.Context, request *pb.ReadRequest, isBackground bool) (*pb.ReadResult, error) {
	size := 0
	for _, key := range request.Keys {
		size += len(key)
	}
	// A job such as an export reads one version throughout, so each of its reads waits.
	admitted, err := n.admit(ctx, size, request.Version != nil && !isBackground, isBackground)
	if err != nil {
		return nil, err
	}
	ctx, cancel := limitContext(ctx, admitted)
	defer cancel()
	request.MaxBytes, request.Timeout = lane.MaxSmallBytes, getTimeout(ctx)
	result, err := n.store.Read(ctx, request)
	if errors.Is(err, store.ErrLargeResult) {
		ctx, cancel := context.WithDeadline(ctx, admitted.Start.Add(timing.CallTimeout))
		defer cancel()
		request.MaxBytes = txn.MaxReadBytes
		if !isBackground {
			// The wait for the store's large lane must not hold the window of the small requests.
			n.limiter.Release(admitted)
			return n.store.Read(ctx, request)
		}
		result, err = n.store.Read(ctx, request)
	}
	if err != nil {
		n.limiter.ReleaseFailed(admitted, flow.StageRead, err)
		return nil, err
	}
	latency := time.Since(admitted.Start)
	if request.MaxBytes == lane.MaxSmallBytes {
		readSeconds.Observe(latency.Seconds())
	}
	if isBackground || result.SizeVT() <= lane.MaxSmallBytes {
		n.limiter.ReleaseAnswered(admitted, flow.StageRead, latency)
	} else {
		n.limiter.Release(admitted)
	}
	return result, nil
}

// getTimeout returns the pb.ReadRequest.Timeout of a call with ctx.
func getTimeout(ctx context.Context) uint32 {
	timeout := timing.CallTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(max(time.Until(deadline), 0), timeout)
	}
	return uint32(timeout.Milliseconds()) + 1
}

// Read returns the requested keys from one snapshot. Each Item.Key aliases the request.
func (n *Node) Read(ctx context.Context, request txn.ReadRequest) (*txn.ReadResponse, error) {
	read := func(ctx context.Context) (*txn.ReadResponse, error) { return n.readKeys(ctx, request) }
	return readUnexpired(ctx, n, !request.HasReadVersion, request.SnapshotID, read,
		func(response *txn.ReadResponse) *txn.ReadResponse { return response })
}

func (n *Node) readKeys(ctx context.Context, request txn.ReadRequest) (*txn.ReadResponse, error) {
	if err := txn.ValidateKeys(request.Keys); err != nil {
		return nil, err
	}
	storeRequest := &pb.ReadRequest{Keys: request.Keys, OmitsValues: request.KeysOnly}
	if request.HasReadVersion {
		storeRequest.Version = new(request.ReadVersion)
	}
	if err := selectSnapshot(storeRequest, request.SnapshotID); err != nil {
		return nil, err
	}
	result, err := n.readStore(ctx, storeRequest, request.Background)
	if err != nil {
		return nil, err
	}
	entries := make([]txn.Item, len(request.Keys))
	values := txn.NewReader(result.Values)
	for index, key := range request.Keys {
		version, value, expireTime := store.UnpackValue(store.ReadValue(&values))
		if request.KeysOnly {
			// A store before protocol version 7 has sent it.
			value = nil
		}
		entries[index] = txn.Item{
			Key: key, Value: value, Version: version, Exists: version != 0, ExpireTime: expireTime,
		}
	}
	if values.Failed() || values.Len() > 0 {
		return nil, txn.ErrMalformed.Withf("read result does not have %d values", len(entries))
	}
	return &txn.ReadResponse{
		ReadVersion: result.Version, TransactionID: n.NewID(), Entries: entries,
		ExpiryClockLag: n.store.GetExpiryClockLag(),
	}, nil
}

// Scan returns one page of a range from one snapshot.
func (n *Node) Scan(ctx context.Context, request txn.ScanRequest) (*txn.ScanResponse, error) {
	scan := func(ctx context.Context) (*txn.ScanResponse, error) { return n.scanPage(ctx, request) }
	return readUnexpired(ctx, n, !request.HasReadVersion, request.SnapshotID, scan,
		func(page *txn.ScanResponse) *txn.ReadResponse { return &page.ReadResponse })
}

func (n *Node) scanPage(ctx context.Context, request txn.ScanRequest) (*txn.ScanResponse, error) {
	keyRange, err := request.GetRange()
	if err != nil {
		return nil, err
	}
	storeRequest := &pb.ReadRequest{OmitsValues: request.KeysOnly, Scan: &pb.ScanRange{
		Start: keyRange.Start, End: keyRange.End, Limit: uint32(cmp.Or(request.Limit, txn.MaxScanRows)),
		Reverse: request.Reverse,
	}}
	if request.HasReadVersion {
		storeRequest.Version = new(request.ReadVersion)
	}
	if err := selectSnapshot(storeRequest, request.SnapshotID); err != nil {
		return nil, err
	}
	result, err := n.readStore(ctx, storeRequest, request.Background)
	if err != nil {
		return nil, err
	}
	response := &txn.ScanResponse{Covered: keyRange, More: result.More && len(result.Rows) > 0}
	response.ReadResponse = txn.ReadResponse{
		ReadVersion: result.Version, TransactionID: n.NewID(), Entries: make([]txn.Item, len(result.Rows)),
		ExpiryClockLag: n.store.GetExpiryClockLag(),
	}
	for index, row := range result.Rows {
		// The rows share one buffer, so a caller's append must not extend into the next row.
		response.Entries[index] = txn.Item{
			Key: slices.Clip(row.Key), Value: slices.Clip(row.Value), Version: row.Version, Exists: true,
			ExpireTime: row.ExpireTime,
		}
	}
	if request.KeysOnly {
		response.ClearValues()
	}
	if response.More {
		response.ContinueKey = bytes.Clone(result.Rows[len(result.Rows)-1].Key)
		if request.Reverse {
			response.Covered.Start = response.ContinueKey
		} else {
			response.ContinueKey = append(response.ContinueKey, 0)
			response.Covered.End = response.ContinueKey
		}
	}
	return response, nil
}
