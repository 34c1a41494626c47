package partition

import (
	"encoding/binary"
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/txn"
)

// The encoder's output varies by release and processor, so this checks that stored bytes stay readable.
func TestStoredCompressedRecordExpands(t *testing.T) {
	stored, err := hex.DecodeString("0105008098281765060002000000" +
		"564c2a01020102030405067008800a0b0c0d0e0f10003a010000070d0daa2b00")
	require.NoError(t, err)
	actual, err := record(stored).expand()
	require.NoError(t, err)
	require.Equal(t, newSampleRecords(t)["entries"], actual)
}

func TestMalformedCompressedRecordIsRefused(t *testing.T) {
	compressed := newSampleRecords(t)["entries"].compress()
	_, err := compressed[:len(compressed)-1].expand()
	require.ErrorIs(t, err, txn.ErrMalformed)

	binary.LittleEndian.PutUint32(compressed[10:], 3)
	_, err = compressed.expand()
	require.ErrorIs(t, err, txn.ErrMalformed)

	_, err = record(binary.AppendUvarint(compressed[:recordHeaderBytes], maxExpandedBytes+1)).decode()
	require.ErrorIs(t, err, txn.ErrMalformed)
}

func TestExpansionCacheSharesAndEvicts(t *testing.T) {
	const maxCachedBytes = 16 << 20
	var cache expansionCache
	callCount := 0
	load := func(logIndex uint64) {
		_, _ = cache.load(logIndex, maxCachedBytes/3, maxCachedBytes, func() (record, error) {
			callCount++
			return nil, nil
		})
	}
	load(1)
	load(2)
	load(1)
	require.Equal(t, 2, callCount)
	load(3)
	load(1)
	require.Equal(t, 4, callCount)
	require.LessOrEqual(t, cache.byteCount, maxCachedBytes)
}
