package changefeed

import (
	"bytes"
	"cmp"
	"math/rand/v2"

	"github.com/seqkv/seqkv/internal/txn"
)

// unboundedEnd is above every key and every range bound.
var unboundedEnd = bytes.Repeat([]byte{0xff}, txn.MaxKeyBytes+2)

// rangeIndex finds the watches whose ranges contain a key or overlap a range. It is a treap ordered by
// start, in which each node has the highest end below it. The zero value is empty.
type rangeIndex struct {
	root  *watch
	count int
	// insertCount orders the watches that have the same start.
	insertCount uint64
}

// indexNode is the part of a watch that belongs to a rangeIndex.
type indexNode struct {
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

func (x *rangeIndex) insert(w *watch) {
	x.count, x.insertCount = x.count+1, x.insertCount+1
	end := getBoundedEnd(w.keyRange)
	w.indexNode = indexNode{start: w.keyRange.Start, end: end, maxEnd: end, priority: rand.Uint64(), serial: x.insertCount}
	lower, higher := splitTree(x.root, w)
	x.root = joinTrees(joinTrees(lower, w), higher)
}

func (x *rangeIndex) remove(w *watch) {
	x.count--
	x.root = joinTrees(splitTree(x.root, w))
	w.indexNode = indexNode{}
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

// The visit methods call a function that must not change the index.

func (x *rangeIndex) visitAll(visit func(*watch)) { visitTree(x.root, nil, unboundedEnd, 0, visit) }

func (x *rangeIndex) visitKey(key []byte, visit func(*watch)) { visitTree(x.root, key, key, 1, visit) }

func (x *rangeIndex) visitRange(keyRange txn.Range, visit func(*watch)) {
	visitTree(x.root, keyRange.Start, getBoundedEnd(keyRange), 0, visit)
}

// visitTree visits the nodes that end above low and whose start compares with high as less than
// limit: 0 excludes high, and 1 includes it.
func visitTree(node *watch, low, high []byte, limit int, visit func(*watch)) {
	for node != nil && bytes.Compare(node.maxEnd, low) > 0 {
		if bytes.Compare(node.start, high) >= limit {
			node = node.left
			continue
		}
		visitTree(node.left, low, high, limit, visit)
		if bytes.Compare(node.end, low) > 0 {
			visit(node)
		}
		node = node.right
	}
}
