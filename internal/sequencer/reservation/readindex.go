package reservation

import (
	"slices"
	"sort"

	"github.com/seqkv/seqkv/internal/txn"
)

// maxKeySearches limits the pairs of a range delete and a reservation that are compared for one entry.
const maxKeySearches = 16 << 10

// readIndex finds the reservations that read a key, among the active ones that are or can become exclusive.
type readIndex struct {
	byHash hashIndex
	// ranges is in order of start.
	ranges []readRange
	owners []*Reservation
}

type readRange struct {
	start, end orderedKey
	// highestEnd is the highest end of this range and the earlier ones.
	highestEnd orderedKey
	owner      *Reservation
}

func (x *readIndex) add(r *Reservation) {
	x.owners = append(x.owners, r)
	r.readNodes = slices.Grow(r.memory.readNodes[:0], len(r.readHashes))[:len(r.readHashes)]
	for index, hash := range r.readHashes {
		r.readNodes[index] = hashNode{hash: hash, owner: r}
		x.byHash.add(&r.readNodes[index])
	}
	if len(r.readRanges) == 0 {
		return
	}
	for _, keyRange := range r.readRanges {
		element := readRange{start: newOrderedKey(keyRange.Start), end: getOrderedEnd(keyRange), owner: r}
		x.ranges = slices.Insert(x.ranges, x.countStartsThrough(&element.start), element)
	}
	x.updateHighestEnds()
}

func (x *readIndex) remove(r *Reservation) {
	x.owners = slices.DeleteFunc(x.owners, func(owner *Reservation) bool { return owner == r })
	for index := range r.readNodes {
		r.readNodes[index].unlink()
	}
	r.readNodes = nil
	if len(r.readRanges) > 0 {
		x.ranges = slices.DeleteFunc(x.ranges, func(element readRange) bool { return element.owner == r })
		x.updateHighestEnds()
	}
}

func (x *readIndex) updateHighestEnds() {
	var highestEnd orderedKey
	for index := range x.ranges {
		element := &x.ranges[index]
		if highestEnd.isBelow(&element.end) {
			highestEnd = element.end
		}
		element.highestEnd = highestEnd
	}
}

func (x *readIndex) countStartsThrough(key *orderedKey) int {
	return sort.Search(len(x.ranges), func(index int) bool { return key.isBelow(&x.ranges[index].start) })
}

// findOldestReader returns the oldest match that reads a key that attempt writes, or nil, and resets the bypassCount
// of the other readers. At maxSearchSteps it returns the oldest one so far.
func (s *search) findOldestReader(x *readIndex, attempt *Attempt) (oldest *Reservation) {
	visitReader := func(r *Reservation) {
		if s.isMatch(r) {
			s.order, oldest, r = r.order, r, oldest
		}
		if r != nil && r != oldest {
			r.bypassCount = 0
		}
	}
	for _, hash := range attempt.MutationHashes {
		for node := x.byHash.getChain(hash); node != nil; node = node.next {
			if node.hash != hash {
				continue
			}
			visitReader(node.owner)
			if !s.takeStep() {
				return oldest
			}
		}
	}
	x.visitReadersOfDeletedKeys(attempt.Transaction.Mutations, visitReader)
	if len(x.ranges) == 0 {
		return oldest
	}
	for index := range attempt.Transaction.Mutations {
		mutation := &attempt.Transaction.Mutations[index]
		key := newOrderedKey(mutation.Key)
		for count := x.countStartsBeforeEnd(mutation); count > 0 && key.isBelow(&x.ranges[count-1].highestEnd); count-- {
			if element := &x.ranges[count-1]; key.isBelow(&element.end) {
				visitReader(element.owner)
			}
			if !s.takeStep() {
				return oldest
			}
		}
	}
	return oldest
}

// countStartsBeforeEnd returns the number of ranges that start at or before a key that mutation writes.
func (x *readIndex) countStartsBeforeEnd(mutation *txn.Mutation) int {
	if mutation.Kind != txn.MutationDeleteRange {
		key := newOrderedKey(mutation.Key)
		return x.countStartsThrough(&key)
	}
	end := getOrderedEnd(txn.Range{End: mutation.End})
	return sort.Search(len(x.ranges), func(index int) bool { return !x.ranges[index].start.isBelow(&end) })
}

// visitReadersOfDeletedKeys calls visit for the reservations with a read key in a range delete of mutations.
func (x *readIndex) visitReadersOfDeletedKeys(mutations []txn.Mutation, visit func(*Reservation)) {
	for index, searchCount := 0, 0; index < len(mutations) && searchCount < maxKeySearches; index++ {
		mutation := &mutations[index]
		if mutation.Kind != txn.MutationDeleteRange {
			continue
		}
		searchCount += len(x.owners)
		for _, r := range x.owners {
			if r.hasReadKeyIn(txn.Range{Start: mutation.Key, End: mutation.End}) {
				visit(r)
			}
		}
	}
}
