package kvservice

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/frontend/convert"
	"github.com/seqkv/seqkv/internal/txn"
)

func TestFullPageFitsDefaultReceiveLimit(t *testing.T) {
	for _, size := range []struct{ keyBytes, valueBytes int }{{8, 411}, {txn.MaxKeyBytes, 0}, {8, txn.MaxValueBytes}} {
		for _, isReverse := range []bool{false, true} {
			page := &txn.ScanResponse{ReadResponse: txn.ReadResponse{ReadVersion: math.MaxUint64}}
			for index := range txn.MaxScanBytes/(size.keyBytes+size.valueBytes) + 1 {
				page.Entries = append(page.Entries, txn.Item{
					Key: fmt.Appendf(nil, "%0*d", size.keyBytes, index), Value: make([]byte, size.valueBytes),
					Version: math.MaxUint64, Exists: true,
				})
			}
			if isReverse {
				slices.Reverse(page.Entries)
			}
			truncated := truncatePage(page, isReverse)
			require.LessOrEqual(t, convert.EncodeScanResponse(truncated).SizeVT(), maxPageMessageBytes)
			require.True(t, truncated.More)
			remainder := txn.Range{Start: truncated.ContinueKey}
			if isReverse {
				remainder = txn.Range{End: truncated.ContinueKey}
			}
			for index, item := range page.Entries {
				require.Equal(t, index < len(truncated.Entries), truncated.Covered.Contains(item.Key))
				require.Equal(t, index >= len(truncated.Entries), remainder.Contains(item.Key))
			}
		}
	}
}

func TestFullPageWithDeadlinesFitsDefaultReceiveLimit(t *testing.T) {
	page := &txn.ScanResponse{}
	for index := range txn.MaxScanRows {
		page.Entries = append(page.Entries, txn.Item{
			Key: fmt.Appendf(nil, "%0200d", index), Value: make([]byte, 219), Version: math.MaxUint64, Exists: true,
			ExpireTime: math.MaxInt64,
		})
	}
	require.LessOrEqual(t, convert.EncodeScanResponse(truncatePage(page, false)).SizeVT(), maxPageMessageBytes)
}
