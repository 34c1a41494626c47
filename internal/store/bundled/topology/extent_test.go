package topology

import (
	"testing"

	"github.com/seqkv/seqkv/internal/golden"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/codec"
	"github.com/seqkv/seqkv/internal/txn"
)

func TestSlotFormat(t *testing.T) {
	sampleID := txn.ID{1, 2, 3, 4, 5, 6, 0x70, 8, 0x80, 10, 11, 12, 13, 14, 15, 16}
	golden.Check(t, "slot_v1", codec.AppendMessage(nil, &clusterpb.Extent{SlotStart: GetSlot(sampleID[:])}))
}
