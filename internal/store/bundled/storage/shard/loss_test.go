package shard

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/codec"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/engine"
	"github.com/seqkv/seqkv/internal/txn"
)

// drawRanges returns ranges of one-byte keys, of which one may be unbounded.
func drawRanges(random *rand.Rand, count, maxLength int) (ranges []txn.Range) {
	for range count {
		start := random.IntN(256)
		keyRange := txn.Range{Start: []byte{byte(start)}}
		if end := start + 1 + random.IntN(maxLength); end < 256 {
			keyRange.End = []byte{byte(end)}
		}
		ranges = append(ranges, keyRange)
	}
	return ranges
}

func TestLossCoversWhatWasAddedWithinItsLimit(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for count := range 200 {
		added := drawRanges(random, 1+count, 1)
		loss := addLoss(addLoss(nil, engine.Loss{Rows: added[:count/2]}), engine.Loss{Rows: added[count/2:]})
		require.LessOrEqual(t, len(loss.Rows), maxLostRanges)
		for _, keyRange := range added {
			require.True(t, rangeSet(loss.Rows).containsKey(keyRange.Start))
		}
	}
}

func TestImportSkipsExactlyWhatEverySourceHasLost(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		sources := map[string]rangeSet{}
		var list []importSource
		for _, address := range []string{"a", "b"} {
			loss := addLoss(nil, engine.Loss{Rows: drawRanges(random, 5, 60)})
			sources[address], list = loss.Rows, append(list, importSource{address: address, loss: loss})
		}
		for remaining, isDone := (txn.Range{}), false; !isDone; {
			address, part := selectPart(list, remaining, (*clusterpb.Loss).GetRows)
			for number := range 256 {
				if key := []byte{byte(number)}; part.Contains(key) && address == "" {
					require.True(t, sources["a"].containsKey(key) && sources["b"].containsKey(key))
				} else if part.Contains(key) {
					require.False(t, sources[address].containsKey(key))
				}
			}
			remaining.Start, isDone = part.End, len(part.End) == 0
		}
	}
}

func TestOutcomeBoundsAreRoundedToIDs(t *testing.T) {
	id := txn.ID{1, 14: 7, 15: 0xff}
	next := txn.ID{1, 14: 8}
	require.Equal(t, id[:], roundUpToID(id[:]))
	require.Equal(t, next[:], roundUpToID(getSuccessor(id[:])))
	require.Equal(t, next[:], roundUpToID(next[:15]))
	require.Equal(t, id[:], getPreviousID(next[:]))
	require.Nil(t, roundUpToID(bytes.Repeat([]byte{0xff}, 17)))
	require.Nil(t, getPreviousID(roundUpToID(nil)))
}

func TestEarlierReleaseFindsNoCopyInDamagedStorage(t *testing.T) {
	served := []*clusterpb.Extent{{SlotEnd: 5}}
	metadata := encodeMetadata(served, addLoss(nil, engine.Loss{Rows: []txn.Range{{Start: []byte("a")}}}), nil)
	var stored clusterpb.Holdings
	require.NoError(t, codec.Decode("metadata", metadata, &stored))
	require.Empty(t, stored.Extents)
	decoded, loss, _, err := decodeMetadata(metadata)
	require.NoError(t, err)
	require.True(t, decoded[0].EqualVT(served[0]))
	require.Len(t, loss.Rows, 1)
}
