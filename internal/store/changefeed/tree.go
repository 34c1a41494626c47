package changefeed

import (
	"bytes"
	"cmp"
	"math/rand/v2"

	"github.com/seqkv/seqkv/internal/txn"
)

// unboundedEnd is above every key and every range bound.
var unboundedEnd = bytes.Repeat([]byte{0xff}, txn.MaxKeyBytes+2)

// rangeTree finds the watches whose ranges contain a key or overlap a range. It is a treap ordered by
// start, in which each node has the highest end below it. The zero value is empty.
type rangeTree struct {
	root *watch
	// insertCount orders the watches that have the same start.
	insertCount uint64
	// last is the result of findKey. Its end is nil after a change.
	last keySearch
}

// treeNode is the part of a watch that belongs to a rangeTree.
type treeNode struct {
	left, right *watch
	// start, end and maxEnd are never unbounded.
	start, end, maxEnd []byte
	priority, serial   uint64
}

func getBoundedEnd(keyRange txn.Range) []byte {
	if len(keyRange.End) == 0 {
		return unboundedEnd
	}
	return keyRange.End
}

func (x *rangeTree) insert(w *watch) {
	x.insertCount, x.last.end = x.insertCount+1, nil
	end := getBoundedEnd(w.keyRange)
	w.treeNode = treeNode{
		start: w.keyRange.Start, end: end, maxEnd: end, priority: rand.Uint64(), serial: x.insertCount,
	}
	lower, higher := splitTree(x.root, w)
	x.root = joinTrees(joinTrees(lower, w), higher)
}

func (x *rangeTree) remove(w *watch) {
	x.last = keySearch{}
	x.root = joinTrees(splitTree(x.root, w))
	w.treeNode = treeNode{}
}

// splitTree returns the nodes below pivot and those above it. Neither has pivot itself.
func splitTree(node, pivot *watch) (lower, higher *watch) {
	switch {
	case node == nil:
		return nil, nil
	case node == pivot:
		return node.left, node.right
	case cmp.Or(bytes.Compare(node.start, pivot.start), cmp.Compare(node.serial, pivot.serial)) < 0:
		node.right, higher = splitTree(node.right, pivot)
		return updateMaxEnd(node), higher
	default:
		lower, node.left = splitTree(node.left, pivot)
		return lower, updateMaxEnd(node)
	}
}

func joinTrees(lower, higher *watch) *watch {
	switch {
	case lower == nil || higher == nil:
		return cmp.Or(lower, higher)
	case lower.priority > higher.priority:
		lower.right = joinTrees(lower.right, higher)
		return updateMaxEnd(lower)
	default:
		higher.left = joinTrees(lower, higher.left)
		return updateMaxEnd(higher)
	}
}

func updateMaxEnd(node *watch) *watch {
	node.maxEnd = node.end
	for _, child := range [...]*watch{node.left, node.right} {
		if child != nil && bytes.Compare(child.maxEnd, node.maxEnd) > 0 {
			node.maxEnd = child.maxEnd
		}
	}
	return node
}

func (x *rangeTree) visitRange(keyRange txn.Range, visit func(*watch)) {
	visitTree(x.root, keyRange.Start, getBoundedEnd(keyRange), visit)
}

// visitTree visits the nodes that overlap the keys from start up to but excluding end.
func visitTree(node *watch, start, end []byte, visit func(*watch)) {
	for node != nil && bytes.Compare(node.maxEnd, start) > 0 {
		visitTree(node.left, start, end, visit)
		if bytes.Compare(node.start, end) >= 0 {
			return
		}
		if bytes.Compare(node.end, start) > 0 {
			visit(node)
		}
		node = node.right
	}
}

// findKey returns the watches that contain key. The result is valid until the next call of any method.
func (x *rangeTree) findKey(key []byte) []*watch {
	if last := &x.last; bytes.Compare(key, last.start) < 0 || bytes.Compare(key, last.end) >= 0 {
		clear(last.watches)
		*last = keySearch{end: unboundedEnd, watches: last.watches[:0]}
		last.searchTree(x.root, key)
	}
	return x.last.watches
}

// keySearch has the watches of every key from start up to but excluding end. The keys of a transaction
// are mostly adjacent, so one search serves several.
type keySearch struct {
	start, end []byte
	watches    []*watch
}

func (s *keySearch) searchTree(node *watch, key []byte) {
	for node != nil {
		if bytes.Compare(node.maxEnd, key) <= 0 {
			s.raiseStart(node.maxEnd)
			return
		}
		if bytes.Compare(node.start, key) > 0 {
			s.lowerEnd(node.start)
			node = node.left
			continue
		}
		s.searchTree(node.left, key)
		if bytes.Compare(node.end, key) > 0 {
			s.watches = append(s.watches, node)
			s.raiseStart(node.start)
			s.lowerEnd(node.end)
		} else {
			s.raiseStart(node.end)
		}
		node = node.right
	}
}

func (s *keySearch) raiseStart(bound []byte) {
	if bytes.Compare(bound, s.start) > 0 {
		s.start = bound
	}
}

func (s *keySearch) lowerEnd(bound []byte) {
	if bytes.Compare(bound, s.end) < 0 {
		s.end = bound
	}
}
