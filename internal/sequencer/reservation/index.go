package reservation

import "math"

const (
	indexSlots = 1 << 13
	// maxSearchSteps limits the elements that the searches for one entry or one reservation reject. A search that
	// reaches it finds nothing more, so the retries race.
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
type hashIndex struct {
	// used has a bit for each slot that may have a chain. Unlike heads, it stays in the CPU cache.
	used  [indexSlots / 64]uint64
	heads [indexSlots]*hashNode
}

func (x *hashIndex) getChain(hash uint64) *hashNode {
	slot := hash % indexSlots
	word, bit := &x.used[slot/64], uint64(1)<<(slot%64)
	if *word&bit == 0 {
		return nil
	}
	if x.heads[slot] == nil {
		*word &^= bit
	}
	return x.heads[slot]
}

func (x *hashIndex) add(node *hashNode) {
	slot := node.hash % indexSlots
	x.used[slot/64] |= 1 << (slot % 64)
	node.link = &x.heads[slot]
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

// newSearch returns the search for r. A nil r is a first attempt, which is younger than every reservation.
func newSearch(r *Reservation) search {
	if r == nil {
		return search{order: math.MaxUint64}
	}
	return search{order: r.order}
}

func (s *search) isMatch(r *Reservation) bool { return r.order < s.order && r.state == stateActive }

// takeStep reports whether the search may continue after a rejected element.
func (s *search) takeStep() bool {
	s.stepCount++
	return s.stepCount < maxSearchSteps
}

// findHashes returns a match that has one of hashes in x, and that hash, or nil.
func (s *search) findHashes(x *hashIndex, hashes []uint64) (*Reservation, uint64) {
	for _, hash := range hashes {
		for node := x.getChain(hash); node != nil; node = node.next {
			if node.hash == hash && s.isMatch(node.owner) {
				return node.owner, hash
			}
			if node.hash == hash && !s.takeStep() {
				return nil, 0
			}
		}
	}
	return nil, 0
}
