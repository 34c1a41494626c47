package seqkv

import (
	"bytes"
	"cmp"
	"context"
	"slices"
)

// Scan reads one page of a key range, including this transaction's writes. The transaction
// conflicts if another one first writes into ScanResponse.Covered, even to a key that was absent.
// If ScanResponse.More is set, scan again from ScanResponse.ContinueKey.
func (tx *Txn) Scan(ctx context.Context, request ScanRequest) (*ScanResponse, error) {
	if tx.err != nil {
		return nil, tx.err
	}
	keyRange, err := request.GetRange()
	if err == nil && request.HasReadVersion {
		err = ErrInvalidArgument.Withf("a scan inside a transaction cannot set its own read version")
	}
	if err != nil {
		return nil, tx.failAttempt(err)
	}
	var response *ScanResponse
	if len(tx.request.Mutations) == 0 {
		response, err = tx.fetchPage(ctx, keyRange, request.Limit, request.Reverse)
	} else {
		response, err = tx.scanWithOwnWrites(ctx, keyRange, cmp.Or(request.Limit, MaxScanRows), request.Reverse)
	}
	if err != nil {
		return nil, err
	}
	covered := Range{Start: tx.copyBytes(response.Covered.Start), End: tx.copyBytes(response.Covered.End)}
	tx.request.ReadRanges = append(tx.request.ReadRanges, covered)
	return response, nil
}

func (tx *Txn) fetchPage(ctx context.Context, keyRange Range, limit int, reverse bool) (*ScanResponse, error) {
	page, err := tx.db.backend.Scan(ctx, ScanRequest{
		Start: keyRange.Start, End: keyRange.End, Limit: limit, Reverse: reverse,
		ReadVersion: tx.request.ReadVersion, HasReadVersion: tx.request.HasReadVersion,
	})
	if err != nil {
		return nil, tx.failAttempt(err)
	}
	tx.request.ReadVersion, tx.request.HasReadVersion = page.ReadVersion, true
	return page, nil
}

// scanWithOwnWrites merges stored pages with the transaction's writes until the result is full or
// keyRange is exhausted. It needs several pages only if the transaction deleted stored rows.
func (tx *Txn) scanWithOwnWrites(ctx context.Context, keyRange Range, limit int, reverse bool) (*ScanResponse, error) {
	writes := tx.updateWriteIndex()
	result := &ScanResponse{Covered: keyRange}
	byteCount := 0
	// remaining is the part of keyRange that is not merged yet.
	for remaining, pageLimit := keyRange, limit; ; pageLimit = min(2*pageLimit, MaxScanRows) {
		page, err := tx.fetchPage(ctx, remaining, pageLimit, reverse)
		if err != nil {
			return nil, err
		}
		result.ReadVersion, result.TransactionID = page.ReadVersion, page.TransactionID
		merged := remaining
		if page.More {
			var isExhausted bool
			if merged, remaining, isExhausted = writes.splitRange(remaining, page.ContinueKey, reverse); isExhausted {
				page.More = false
			}
		}
		for item := range writes.mergeKeys(page.Entries, merged, reverse) {
			if len(result.Entries) == limit {
				return truncatePage(result, reverse), nil
			}
			if err := tx.applyOwnWrites(&item); err != nil {
				return nil, err
			}
			if !item.Exists {
				continue
			}
			result.Entries = append(result.Entries, item)
			// A page stops before the next row could take it over MaxScanBytes.
			if byteCount += len(item.Key) + len(item.Value); byteCount > MaxScanBytes-MaxKeyBytes-MaxValueBytes {
				return truncatePage(result, reverse), nil
			}
		}
		if !page.More {
			return result, nil
		}
		if len(result.Entries) == limit {
			return truncatePage(result, reverse), nil
		}
	}
}

// truncatePage ends page after its last row.
func truncatePage(page *ScanResponse, reverse bool) *ScanResponse {
	lastKey := page.Entries[len(page.Entries)-1].Key
	page.More = true
	if reverse {
		page.ContinueKey = bytes.Clone(lastKey)
		page.Covered.Start = page.ContinueKey
	} else {
		page.ContinueKey = slices.Concat(lastKey, []byte{0})
		page.Covered.End = page.ContinueKey
	}
	return page
}
