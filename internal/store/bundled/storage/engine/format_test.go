package engine

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/txn"
)

func TestStoredFormatMatchesGoldenBytes(t *testing.T) {
	e := openEngine(t, Options{})
	changes := makeNextBatch(e, makePut([]byte("key"), []byte("value")), makePut([]byte("empty"), nil))
	id, err := txn.ParseID("01900000-0000-7000-8000-000000000001")
	require.NoError(t, err)
	changes.Batch.Horizon = 1000
	changes.Outcomes = []txn.Record{txn.AppendRecord(nil, id, txn.Hash{0xaa}, txn.StatusCommitted, 2, 300, nil)}
	require.NoError(t, e.Apply(t.Context(), changes, []byte("metadata")))
	makeCheckpoint(t, e)

	iterator, err := e.db.NewIter(nil)
	require.NoError(t, err)
	defer iterator.Close()
	var actual strings.Builder
	for iterator.First(); iterator.Valid(); iterator.Next() {
		fmt.Fprintf(&actual, "%x %x\n", iterator.Key(), iterator.Value())
	}
	expected, err := os.ReadFile("testdata/format_v1.txt")
	require.NoError(t, err)
	require.Equal(t, string(expected), actual.String())
}

func TestNewerFormatIsRefused(t *testing.T) {
	_, err := decodePosition([]byte{formatVersion + 1})
	require.ErrorIs(t, err, txn.ErrIncompatible)
}

func FuzzDecodePosition(f *testing.F) {
	f.Add(Position{Sequence: 1, Version: 300, Horizon: 1e15, Metadata: []byte("metadata")}.encode())
	f.Fuzz(func(t *testing.T, stored []byte) {
		if position, err := decodePosition(stored); err == nil {
			decoded, err := decodePosition(position.encode())
			require.NoError(t, err)
			require.Equal(t, position, decoded)
		}
	})
}

func FuzzDecodeStoredValue(f *testing.F) {
	f.Add(appendStoredValue(nil, 300, []byte("value")))
	f.Fuzz(func(t *testing.T, stored []byte) {
		if version, value, err := decodeStoredValue(stored); err == nil {
			require.NotContains(t, []uint64{rowcache.VersionAbsent, rowcache.VersionUncached}, version)
			require.Equal(t, stored[len(stored)-len(value):], value)
		}
	})
}
