package resolver

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
)

const (
	hotKeySlotCount = 512
	maxHotKeys      = 10
	hotKeyHalfLife  = 30 * time.Second
)

// hotKeys counts conflicts per key in constant space. Keys that share a slot cancel each other's
// counts, so a count is a lower bound and only frequent keys remain.
type hotKeys struct {
	slots [hotKeySlotCount]struct {
		key   []byte
		count uint64
	}
	nextDecay time.Duration
}

func (h *hotKeys) countConflict(key []byte) {
	switch slot := &h.slots[hashKey(key)%hotKeySlotCount]; {
	case bytes.Equal(slot.key, key):
		slot.count++
	case slot.count == 0:
		slot.key, slot.count = append(slot.key[:0], key...), 1
	default:
		slot.count--
	}
}

func (h *hotKeys) decay(now time.Duration) {
	if now < h.nextDecay {
		return
	}
	h.nextDecay = now + hotKeyHalfLife
	for index := range h.slots {
		h.slots[index].count /= 2
	}
}

// GetHotKeys returns the keys with the most recent conflicts, in descending order of count. A
// range is represented by its start.
func (r *Resolver) GetHotKeys() []*pb.SequencerStatus_HotKey {
	var keys []*pb.SequencerStatus_HotKey
	for _, slot := range &r.hotKeys.slots {
		if slot.count > 0 {
			keys = append(keys, &pb.SequencerStatus_HotKey{Key: bytes.Clone(slot.key), ConflictCount: slot.count})
		}
	}
	slices.SortFunc(keys, func(a, b *pb.SequencerStatus_HotKey) int {
		return cmp.Or(cmp.Compare(b.ConflictCount, a.ConflictCount), bytes.Compare(a.Key, b.Key))
	})
	return keys[:min(len(keys), maxHotKeys)]
}
