package reservation

import (
	"bytes"
	"slices"
	"sort"

	"github.com/seqkv/seqkv/internal/txn"
)

const (
	indexSlots = 1 << 12
	// maxSearchSteps limits the elements that the searches for one entry or one reservation reject. A search that
	// reaches it finds nothing, so the retries race.
	maxSearchSteps = 256
)

// hashNode is an element of a hashIndex. It is part of the memory of its owner.
type hashNode struct {
	hash  uint64
	owner *Reservation
	next  *hashNode
	// link is the pointer to this node, or nil outside an index.
	link **hashNode
}

// hashIndex has chains of nodes, newest first. The zero value is empty.
type hashIndex [indexSlots]*hashNode

func (x *hashIndex) getChain(hash uint64) *hashNode { return x[hash%indexSlots] }

func (x *hashIndex) add(node *hashNode) {
	node.link = &x[node.hash%indexSlots]
	node.next, *node.link = *node.link, node
	if node.next != nil {
		node.next.link = &node.next
	}
}

// unlink removes n from its index, if it is in one.
func (n *hashNode) unlink() {
	if n.link == nil {
		return
	}
	*n.link = n.next
	if n.next != nil {
		n.next.link = n.link
	}
	n.next, n.link = nil, nil
}

// search looks for an active reservation that is older than order.
type search struct {
	order     uint64
	stepCount int
}

func (s *search) isMatch(r *Reservation) bool { return r.order < s.order && r.state == stateActive }

// takeStep reports whether the search may continue after a rejected element.
func (s *search) takeStep() bool {
	s.stepCount++
	return s.stepCount < maxSearchSteps
}

// findHashes returns a match that has one of hashes in x, or nil.
func (s *search) findHashes(x *hashIndex, hashes []uint64) *Reservation {
	for _, hash := range hashes {
		for node := x.getChain(hash); node != nil; node = node.next {
			if node.hash == hash && s.isMatch(node.owner) {
				return node.owner
			}
			if node.hash == hash && !s.takeStep() {
				return nil
			}
		}
	}
	return nil
}

// writeIndex finds the writes of active reservations by hash and by range.
type writeIndex struct {
	byHash hashIndex
	count  int
	// sorted is in key order. The writes of the reservations in unsorted join it at the next search by range, so
	// a workload without ranges sorts nothing. Both keep those that were removed until compact.
	sorted     []*write
	unsorted   []*Reservation
	hasRemoved bool
}

func (x *writeIndex) add(r *Reservation) {
	for index := range r.writes {
		x.byHash.add(&r.writes[index].hashNode)
	}
	x.count, x.unsorted = x.count+len(r.writes), append(x.unsorted, r)
}

func (x *writeIndex) remove(r *Reservation) {
	for index := range r.writes {
		r.writes[index].unlink()
	}
	x.count, x.hasRemoved = x.count-len(r.writes), true
}

// compact must be called between a change of the footprint of a removed reservation and the next add or search.
func (x *writeIndex) compact() {
	if x.hasRemoved {
		x.sorted = slices.DeleteFunc(x.sorted, func(w *write) bool { return w.link == nil })
		x.unsorted = slices.DeleteFunc(x.unsorted, func(r *Reservation) bool { return r.state != stateActive })
		x.hasRemoved = false
	}
}

// findPosition returns the index in x.sorted of the first key that is not below key.
func (x *writeIndex) findPosition(key []byte) int {
	return sort.Search(len(x.sorted), func(index int) bool { return bytes.Compare(x.sorted[index].key, key) >= 0 })
}

// findWriteInRange returns a match that writes a key of keyRange, or nil.
func (s *search) findWriteInRange(x *writeIndex, keyRange txn.Range) *Reservation {
	for _, r := range x.unsorted {
		for index := range r.writes {
			x.sorted = slices.Insert(x.sorted, x.findPosition(r.writes[index].key), &r.writes[index])
		}
	}
	x.unsorted = x.unsorted[:0]
	for _, w := range x.sorted[x.findPosition(keyRange.Start):] {
		if !isBelowEnd(w.key, keyRange.End) {
			break
		}
		if s.isMatch(w.owner) {
			return w.owner
		}
		if !s.takeStep() {
			break
		}
	}
	return nil
}

func isBelowEnd(key, end []byte) bool { return len(end) == 0 || bytes.Compare(key, end) < 0 }

// readIndex finds the exclusive reservations that read a key.
type readIndex struct {
	byHash hashIndex
	// ranges is in order of start.
	ranges []readRange
	// ownerCount is the number of reservations.
	ownerCount int
}

type readRange struct {
	txn.Range
	owner *Reservation
	// highestEnd is the highest End of this range and the earlier ones.
	highestEnd []byte
}

func (x *readIndex) add(r *Reservation) {
	x.ownerCount++
	r.readNodes = make([]hashNode, len(r.readHashes))
	for index, hash := range r.readHashes {
		r.readNodes[index] = hashNode{hash: hash, owner: r}
		x.byHash.add(&r.readNodes[index])
	}
	if len(r.readRanges) == 0 {
		return
	}
	for _, keyRange := range r.readRanges {
		x.ranges = slices.Insert(x.ranges, x.countStartsThrough(keyRange.Start), readRange{Range: keyRange, owner: r})
	}
	x.updateHighestEnds()
}

func (x *readIndex) remove(r *Reservation) {
	x.ownerCount--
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
	var highestEnd []byte
	for index := range x.ranges {
		element := &x.ranges[index]
		if index == 0 || (len(highestEnd) > 0 && isBelowEnd(highestEnd, element.End)) {
			highestEnd = element.End
		}
		element.highestEnd = highestEnd
	}
}

func (x *readIndex) countStartsThrough(key []byte) int {
	return sort.Search(len(x.ranges), func(index int) bool { return bytes.Compare(x.ranges[index].Start, key) > 0 })
}

// findReader returns a match that reads a key that attempt writes, or nil.
func (s *search) findReader(x *readIndex, attempt *Attempt) *Reservation {
	if r := s.findHashes(&x.byHash, attempt.MutationHashes); r != nil || len(x.ranges) == 0 {
		return r
	}
	for index := range attempt.Transaction.Mutations {
		key := attempt.Transaction.Mutations[index].Key
		for count := x.countStartsThrough(key); count > 0 && isBelowEnd(key, x.ranges[count-1].highestEnd); count-- {
			if element := &x.ranges[count-1]; s.isMatch(element.owner) && isBelowEnd(key, element.End) {
				return element.owner
			}
			if !s.takeStep() {
				return nil
			}
		}
	}
	return nil
}
