package changefeed

import (
	"bytes"
	"slices"

	"github.com/seqkv/seqkv/internal/txn"
)

// maxPrefixTables limits the hash lookups for one key.
const maxPrefixTables = 16

// watchIndex finds the watches of a key or a range. Most watches have a prefix of one of a few lengths,
// and a hash lookup costs a key far fewer cache misses than a tree. The zero value is empty.
type watchIndex struct {
	count  int
	tables []prefixTable
	// hashed has the watches of tables, for range deletes. others has the remaining ones.
	hashed, others rangeTree
}

// prefixTable has the watches whose prefix has length bytes.
type prefixTable struct {
	length   int
	byPrefix map[string][]*watch
}

func (x *watchIndex) findTable(length int) int {
	return slices.IndexFunc(x.tables, func(table prefixTable) bool { return table.length == length })
}

func (x *watchIndex) insert(w *watch) {
	x.count++
	prefix := w.keyRange.Start
	index := x.findTable(len(prefix))
	if !bytes.Equal(txn.PrefixRange(prefix).End, w.keyRange.End) || (index < 0 && len(x.tables) == maxPrefixTables) {
		w.prefixIndex = -1
		x.others.insert(w)
		return
	}
	if index < 0 {
		index, x.tables = len(x.tables), append(x.tables, prefixTable{len(prefix), map[string][]*watch{}})
	}
	byPrefix := x.tables[index].byPrefix
	w.prefixIndex = len(byPrefix[string(prefix)])
	byPrefix[string(prefix)] = append(byPrefix[string(prefix)], w)
	x.hashed.insert(w)
}

func (x *watchIndex) remove(w *watch) {
	x.count--
	if w.prefixIndex < 0 {
		x.others.remove(w)
		return
	}
	x.hashed.remove(w)
	prefix := string(w.keyRange.Start)
	index := x.findTable(len(prefix))
	byPrefix := x.tables[index].byPrefix
	watches := byPrefix[prefix]
	last := len(watches) - 1
	watches[last].prefixIndex = w.prefixIndex
	watches[w.prefixIndex] = watches[last]
	watches[last] = nil
	byPrefix[prefix] = watches[:last]
	if last == 0 {
		delete(byPrefix, prefix)
	}
	if len(byPrefix) == 0 {
		x.tables = slices.Delete(x.tables, index, index+1)
	}
}

// The visit methods call a function that must not change the index.

func (x *watchIndex) visitKey(key []byte, visit func(*watch)) {
	for _, table := range x.tables {
		if table.length <= len(key) {
			for _, w := range table.byPrefix[string(key[:table.length])] {
				visit(w)
			}
		}
	}
	for _, w := range x.others.findKey(key) {
		visit(w)
	}
}

func (x *watchIndex) visitRange(keyRange txn.Range, visit func(*watch)) {
	x.hashed.visitRange(keyRange, visit)
	x.others.visitRange(keyRange, visit)
}

func (x *watchIndex) visitAll(visit func(*watch)) { x.visitRange(txn.Range{}, visit) }
