package engine

import (
	"context"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/txn"
)

// ReleaseOutcomes lets the outcomes of x expire, so that it keeps only rows.
func (x *Export) ReleaseOutcomes() { x.engine.history.releaseOutcomes(x) }

// Read serves the keys and the scan of request, which has a Version, from x. Until the checkpoint is
// written it reads memory, and from then on it bypasses the cache. It must not run concurrently with Close.
func (x *Export) Read(ctx context.Context, request *pb.ReadRequest) *pb.ReadResult {
	if err := validateRequest(request); err != nil {
		return store.NewFailedResult(err)
	}
	if x.pinInMemory() {
		defer x.engine.unpinSnapshot(x.request.snapshot)
		return x.engine.readPinned(x.request.snapshot, request)
	}
	if err := x.request.wait(ctx); err != nil {
		return store.NewFailedResult(txn.ErrUnavailable.Withf("checkpoint of the snapshot failed: %w", err))
	}
	stored, err := newStoredReader(x.request.data, rowKeyspace)
	result := &pb.ReadResult{Version: x.Position.Version}
	if err == nil {
		defer stored.close()
		result.Values, err = readStoredValues(stored, request, x.Position.Bulk)
	}
	if err == nil && request.Scan != nil {
		result.Rows, result.More, err = scanStoredRows(stored, request, x.Position.Bulk)
	}
	if err == nil {
		err = x.Position.Bulk.checkRead(request, result)
	}
	if err != nil {
		return store.NewFailedResult(x.engine.reportError(err))
	}
	return result
}

// pinInMemory pins the snapshot of x if its checkpoint is pending and it is still readable.
func (x *Export) pinInMemory() bool {
	select {
	case <-x.request.done:
		return false
	default:
	}
	h, s := &x.engine.history, x.request.snapshot
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isClosed || s.stamp < max(h.firstStamp, h.snapshots[0].stamp) {
		return false
	}
	s.pins.Add(1)
	x.engine.users.Add(1)
	return true
}

func readStoredValues(stored *storedReader, request *pb.ReadRequest, bulk *BulkState) (values []byte, err error) {
	remainingBytes := store.GetByteLimit(request, txn.MaxReadBytes)
	var w rowcache.Window
	stored.usesIndex = true
	for _, key := range request.Keys {
		if err := stored.readKey(&w, key); err != nil {
			return nil, err
		}
		version, value := uint64(rowcache.VersionAbsent), []byte(nil)
		if w.GetRowCount() > 0 && !bulk.isHidden(key) {
			version, value = w.GetVersion(0), w.GetValue(0)
		}
		remainingBytes -= len(value)
		if remainingBytes < 0 {
			return nil, store.ErrReadTooLarge
		}
		values = store.AppendValue(values, version, value)
	}
	return values, nil
}

func scanStoredRows(
	stored *storedReader, request *pb.ReadRequest, bulk *BulkState,
) (rows []*pb.Row, hasMore bool, err error) {
	var page rowcache.RowBuffer
	scan, maxBytes := request.Scan, store.GetByteLimit(request, txn.MaxScanBytes)
	addRow := func(key, value []byte, version uint64) bool {
		rowCount := page.GetRowCount()
		hasMore = rowCount == int(scan.Limit) || (rowCount > 0 && page.GetByteCount()+len(key)+len(value) > maxBytes)
		if !hasMore {
			page.Append(key, value, version)
		}
		return !hasMore
	}
	for _, part := range bulk.listVisibleRanges(txn.Range{Start: scan.Start, End: scan.End}, scan.Reverse) {
		if err == nil && !hasMore {
			err = stored.iterate(part.Start, rowcache.NormalizeEnd(part.End), scan.Reverse, addRow)
		}
	}
	return page.CloneRows(), hasMore, err
}
