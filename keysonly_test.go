package seqkv_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
)

func TestKeysOnlyCallsReturnNoValues(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, db, _ *seqkv.DB) {
		key := []byte("large")
		version := putValue(t, db, string(key), string(make([]byte, 200_000))).Version
		expected := seqkv.Item{Key: key, Version: version, Exists: true}

		request := seqkv.ReadRequest{Keys: slices.Repeat([][]byte{key}, 200)}
		_, err := db.Read(t.Context(), request)
		require.ErrorIs(t, err, seqkv.ErrInvalidArgument)
		request.KeysOnly = true
		response, err := db.Read(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, slices.Repeat([]seqkv.Item{expected}, 200), response.Entries)

		page, err := db.Scan(t.Context(), seqkv.ScanRequest{KeysOnly: true})
		require.NoError(t, err)
		require.Equal(t, []seqkv.Item{expected}, page.Entries)

		_, err = db.RunTransaction(t.Context(), func(tx *seqkv.Txn) error {
			for rowCount := 1; rowCount <= 2; rowCount++ {
				page, err := tx.Scan(t.Context(), seqkv.ScanRequest{KeysOnly: true})
				if err != nil {
					return err
				}
				require.Len(t, page.Entries, rowCount)
				require.False(t, slices.ContainsFunc(page.Entries, func(item seqkv.Item) bool { return item.Value != nil }))
				tx.Put(fmt.Append(nil, "own/", rowCount), []byte("value"))
			}
			return nil
		})
		require.NoError(t, err)
	})
}
