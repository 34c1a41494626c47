package kvservice

import (
	"slices"

	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// maxPageMessageBytes is the default receive limit of gRPC clients.
	maxPageMessageBytes = 4 << 20
	// Upper bounds of the encoded bytes of a ScanResponse without its entries, and of an Entry without
	// its key and value.
	pageOverheadBytes  = 3*txn.MaxKeyBytes + 128
	entryOverheadBytes = 40
)

// truncatePage returns the longest prefix of page whose message has at most maxPageMessageBytes.
func truncatePage(page *txn.ScanResponse, isReverse bool) *txn.ScanResponse {
	size := pageOverheadBytes
	for index, item := range page.Entries {
		size += len(item.Key) + len(item.Value) + entryOverheadBytes
		if size <= maxPageMessageBytes {
			continue
		}
		truncated := *page
		truncated.Entries, truncated.More = page.Entries[:index], true
		if lastKey := page.Entries[index-1].Key; isReverse {
			truncated.ContinueKey, truncated.Covered.Start = lastKey, lastKey
		} else {
			truncated.ContinueKey = append(slices.Clip(lastKey), 0)
			truncated.Covered.End = truncated.ContinueKey
		}
		return &truncated
	}
	return page
}
