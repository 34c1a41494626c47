package overlay

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/seqkv/seqkv/internal/txn"
)

// Scan merges stored pages with the mutations until the result has limit rows or keyRange is
// exhausted. It needs several pages, which fetchPage must read from one snapshot, only if stored rows
// were deleted. If an add fails on that snapshot, Scan returns its failure and no page.
func (w *Index) Scan(
	fetchPage func(keyRange txn.Range, limit int) (*txn.ScanResponse, error),
	keyRange txn.Range, limit int, reverse bool,
) (*txn.ScanResponse, *txn.Failure, error) {
	limit = cmp.Or(limit, txn.MaxScanRows)
	result := &txn.ScanResponse{Covered: keyRange}
	byteCount := 0
	// remaining is the part of keyRange that is not merged yet.
	for remaining, pageLimit := keyRange, limit; ; pageLimit = min(2*pageLimit, txn.MaxScanRows) {
		page, err := fetchPage(remaining, pageLimit)
		if err != nil {
			return nil, nil, err
		}
		result.ReadVersion, result.TransactionID = page.ReadVersion, page.TransactionID
		result.ExpiryClockLag = page.ExpiryClockLag
		merged := remaining
		if page.More {
			var isExhausted bool
			merged, remaining, isExhausted = w.splitRange(remaining, page.ContinueKey, reverse)
			page.More = !isExhausted
		}
		for item := range w.mergeKeys(page.Entries, merged, reverse) {
			if len(result.Entries) == limit {
				return TruncatePage(result, reverse), nil, nil
			}
			if failure := w.ApplyTo(&item); failure != nil {
				return nil, failure, nil
			}
			if !item.Exists {
				continue
			}
			result.Entries = append(result.Entries, item)
			// A page stops before the next row could take it over txn.MaxScanBytes.
			byteCount += len(item.Key) + len(item.Value)
			if byteCount > txn.MaxScanBytes-txn.MaxKeyBytes-txn.MaxValueBytes {
				return TruncatePage(result, reverse), nil, nil
			}
		}
		if !page.More {
			return result, nil, nil
		}
		if len(result.Entries) == limit {
			return TruncatePage(result, reverse), nil, nil
		}
	}
}

// TruncatePage ends page after its last row.
func TruncatePage(page *txn.ScanResponse, reverse bool) *txn.ScanResponse {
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
