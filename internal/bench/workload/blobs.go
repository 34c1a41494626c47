package workload

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"github.com/zeebo/xxh3"

	"github.com/seqkv/seqkv"
)

const (
	blobPrefix = "blob/"
	// One in blobPeriod transactions writes a blob to one of blobSlotCount slots.
	blobPeriod    = 50
	blobSlotCount = 10_000
	minBlobBytes  = 5 << 10
	maxBlobBytes  = 250 << 10
	// The transaction of each second fills one of hugeSlotCount further slots almost to the limit.
	hugeSlotCount = 16
	hugePartCount = 16
	hugePartBytes = seqkv.MaxTransactionBytes/hugePartCount - 256
	manifestBytes = 64
)

// A slot has the parts of a blob and a manifest, whose counters sum to zero. The number of slots in
// use grows, so their rows are not counted.
var blobDataset = Dataset{
	MarkerPrefix: playerDataset.MarkerPrefix, RowsPerPlayer: ItemsPerPlayer, GenerateRows: GenerateRows,
	ListRanges: func(first, end, playerCount int) []seqkv.Range {
		getBound := func(player int) []byte {
			return appendDigits([]byte(blobPrefix), player*(blobSlotCount+hugeSlotCount)/playerCount, 5)
		}
		return []seqkv.Range{GetKeyRange(first, end), {Start: getBound(first), End: getBound(end)}}
	},
	AddRow: func(totals *Totals, key, value []byte) error {
		if !bytes.HasPrefix(key, []byte(blobPrefix)) {
			return totals.AddRow(key, value)
		}
		if len(value) < headerBytes || binary.LittleEndian.Uint64(value) != xxh3.HashSeed(value[8:], xxh3.Hash(key)) {
			return fmt.Errorf("%w: key %q has %d bytes that were not written to it", ErrWrongAnswer, key, len(value))
		}
		totals.Sum += binary.LittleEndian.Uint64(value[8:])
		return nil
	},
}

// newBlob returns a checksum of key and of all that follows, counter, and random bytes.
func newBlob(key []byte, counter uint64, length int, random *rand.Rand) []byte {
	blob := binary.LittleEndian.AppendUint64(make([]byte, 8, length+8), counter)
	for source := rand.NewPCG(random.Uint64(), random.Uint64()); len(blob) < length; {
		blob = binary.LittleEndian.AppendUint64(blob, source.Uint64())
	}
	blob = blob[:length]
	binary.LittleEndian.PutUint64(blob, xxh3.HashSeed(blob[8:], xxh3.Hash(key)))
	return blob
}

// writeBlob overwrites a slot without reading it.
func (t *Transaction) writeBlob(writer Writer) {
	slot, partCount, partBytes := t.random.IntN(blobSlotCount), 1, drawLogUniform(minBlobBytes, maxBlobBytes, t.random)
	if t.isPeriodic {
		slot, partCount, partBytes = blobSlotCount+t.random.IntN(hugeSlotCount), hugePartCount, hugePartBytes
	}
	var sum uint64
	for part := range partCount {
		key, counter := fmt.Appendf(nil, "%s%05d/%02d", blobPrefix, slot, part), t.random.Uint64()
		writer.Put(key, newBlob(key, counter, partBytes, t.random))
		sum += counter
	}
	key := fmt.Appendf(nil, "%s%05d/manifest", blobPrefix, slot)
	writer.Put(key, newBlob(key, -sum, manifestBytes, t.random))
}
