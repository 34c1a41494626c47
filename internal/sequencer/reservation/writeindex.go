package reservation

import (
	"bytes"
	"slices"
	"sort"

	"github.com/seqkv/seqkv/internal/txn"
)

// sortedWrite refers to writeIndex.owners[slot].writes[index]. It has no pointer, so it moves without write barriers.
type sortedWrite struct {
	prefix      keyPrefix
	slot, index int32
}

// writeIndex finds the writes of active reservations by hash and by range.
type writeIndex struct {
	byHash hashIndex
	count  int
	// owners has the reservation of each slot, or nil. A slot is reused only after compact has dropped its writes.
	owners                  []*Reservation
	freeSlots, removedSlots []int32
	// The writes of unsortedSlots join recent at the next search by range, so a workload without ranges sorts
	// nothing. compact merges recent into sorted. Both are in key order.
	unsortedSlots          []int32
	recent, sorted, merged []sortedWrite
}

func (x *writeIndex) add(r *Reservation) {
	for index := range r.writes {
		x.byHash.add(&r.writes[index].hashNode)
	}
	if len(x.freeSlots) == 0 {
		x.freeSlots, x.owners = append(x.freeSlots, int32(len(x.owners))), append(x.owners, nil)
	}
	r.slot, x.freeSlots = x.freeSlots[len(x.freeSlots)-1], x.freeSlots[:len(x.freeSlots)-1]
	x.owners[r.slot], x.unsortedSlots, x.count = r, append(x.unsortedSlots, r.slot), x.count+len(r.writes)
}

// remove leaves the writes of r in the sorted lists. compact must be called between a change of its footprint
// and the next search.
func (x *writeIndex) remove(r *Reservation) {
	for index := range r.writes {
		r.writes[index].unlink()
	}
	x.removedSlots, x.count = append(x.removedSlots, r.slot), x.count-len(r.writes)
}

func (x *writeIndex) compact() {
	if len(x.removedSlots)+len(x.recent) == 0 {
		return
	}
	for _, slot := range x.removedSlots {
		x.owners[slot] = nil
	}
	x.unsortedSlots = slices.DeleteFunc(x.unsortedSlots, func(slot int32) bool { return x.owners[slot] == nil })
	x.freeSlots, x.removedSlots = append(x.freeSlots, x.removedSlots...), x.removedSlots[:0]
	merged := x.merged[:0]
	recent := slices.DeleteFunc(x.recent, func(w sortedWrite) bool { return x.owners[w.slot] == nil })
	for _, w := range x.sorted {
		if x.owners[w.slot] == nil {
			continue
		}
		for ; len(recent) > 0 && x.precedes(&recent[0], &w); recent = recent[1:] {
			merged = append(merged, recent[0])
		}
		merged = append(merged, w)
	}
	x.sorted, x.merged, x.recent = append(merged, recent...), x.sorted, x.recent[:0]
}

func (x *writeIndex) precedes(first, second *sortedWrite) bool {
	if first.prefix != second.prefix {
		return first.prefix.isBelow(second.prefix)
	}
	return bytes.Compare(x.getKey(*first), x.getKey(*second)) < 0
}

func (x *writeIndex) getKey(w sortedWrite) []byte { return x.owners[w.slot].writes[w.index].key }

func (x *writeIndex) isBelow(w sortedWrite, key *orderedKey) bool {
	if w.prefix != key.prefix {
		return w.prefix.isBelow(key.prefix)
	}
	return bytes.Compare(x.getKey(w), key.bytes) < 0
}

func (x *writeIndex) countBelow(list []sortedWrite, key *orderedKey) int {
	return sort.Search(len(list), func(index int) bool { return !x.isBelow(list[index], key) })
}

// findWriteInRange returns a match that writes a key of keyRange, or nil.
func (s *search) findWriteInRange(x *writeIndex, keyRange txn.Range) *Reservation {
	for _, slot := range x.unsortedSlots {
		for index := range x.owners[slot].writes {
			key := newOrderedKey(x.owners[slot].writes[index].key)
			x.recent = slices.Insert(x.recent, x.countBelow(x.recent, &key), sortedWrite{key.prefix, slot, int32(index)})
		}
	}
	x.unsortedSlots = x.unsortedSlots[:0]
	start, end := newOrderedKey(keyRange.Start), getOrderedEnd(keyRange)
	for _, list := range [...][]sortedWrite{x.recent, x.sorted} {
		for index := x.countBelow(list, &start); index < len(list) && x.isBelow(list[index], &end); index++ {
			if owner := x.owners[list[index].slot]; s.isMatch(owner) {
				return owner
			}
			if !s.takeStep() {
				return nil
			}
		}
	}
	return nil
}
