package engine

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/seqkv/seqkv/internal/store/bundled/rowcache"
	"github.com/seqkv/seqkv/internal/txn"
)

// Pebble's Bloom filters serve single keys only, so the read of a player's rows would seek in every level. A table
// therefore also has a Bloom filter of the prefixes of its keys that end in a separator. It is a table property,
// which Pebble keeps in memory while the table is open, and which a reader that does not know it ignores.
// See journal/cold-reads.md.

const (
	// prefixFilterName is stored in the tables. It covers isSeparator, maxFilteredPrefixes and prefixFilterPolicy.
	prefixFilterName = "seqkv.prefixes.1"
	// maxFilteredPrefixes limits the prefixes of one key, from the shortest.
	maxFilteredPrefixes = 8
	prefixFilterPolicy  = bloom.FilterPolicy(10)
	// A table has a filter only if the other tables have minBytesPerFilterByte times its size in the same key range.
	// That bounds the memory of each level's filters, and omits them in the last level, where reads rarely skip a table.
	minBytesPerFilterByte = 500
)

func isSeparator(character byte) bool { return character == '/' || character == ':' }

// findFilteredPrefix returns the longest prefix in the filters that all keys in [start, end) have, or nil.
func findFilteredPrefix(start, end []byte) (prefix []byte) {
	commonLength, count := rowcache.GetCommonPrefixLength(start, end), 0
	for index := 0; index < len(start) && index <= commonLength && count < maxFilteredPrefixes; index++ {
		if isSeparator(start[index]) && (index < commonLength || (len(end) == index+1 && end[index] == start[index]+1)) {
			prefix, count = start[:index+1], count+1
		}
	}
	return prefix
}

// prefixFilter excludes the tables without a key that has prefix, which includes the keyspace.
type prefixFilter struct{ prefix []byte }

func (*prefixFilter) Name() string { return prefixFilterName }

// Intersects gets an empty property for each block, and for a table without a filter.
func (f *prefixFilter) Intersects(property []byte) (bool, error) {
	return len(property) == 0 || prefixFilterPolicy.MayContain(pebble.TableFilter, property, f.prefix), nil
}

func (f *prefixFilter) SyntheticSuffixIntersects(property, _ []byte) (bool, error) {
	return f.Intersects(property)
}

// prefixCollector builds the filter of one table.
type prefixCollector struct {
	engine *Engine
	writer pebble.FilterWriter
	// first and last are the Pebble keys of rows.
	first, last []byte
	rowBytes    uint64
}

func (e *Engine) newPrefixCollector() pebble.BlockPropertyCollector {
	return &prefixCollector{engine: e, writer: prefixFilterPolicy.NewWriter(pebble.TableFilter)}
}

func (*prefixCollector) Name() string { return prefixFilterName }

// AddPointKey also gets the keys of deletes, so a read never skips one.
func (c *prefixCollector) AddPointKey(internalKey sstable.InternalKey, value []byte) error {
	key := internalKey.UserKey
	if keyspace(key[0]) != rowKeyspace {
		return nil
	}
	commonLength, count := rowcache.GetCommonPrefixLength(c.last, key), 0
	for index := 0; index < len(key) && count < maxFilteredPrefixes; index++ {
		if isSeparator(key[index]) {
			count++
			if index >= commonLength {
				c.writer.AddKey(key[:index+1])
			}
		}
	}
	if c.first == nil {
		c.first = bytes.Clone(key)
	}
	c.last, c.rowBytes = append(c.last[:0], key...), c.rowBytes+uint64(len(key)+len(value))
	return nil
}

func (c *prefixCollector) FinishTable(buffer []byte) ([]byte, error) {
	if c.first == nil || !c.engine.isOpen.Load() {
		return buffer, nil
	}
	filter := c.writer.Finish(nil)
	// The inputs of a compaction are part of this estimate. After an error the table has no filter.
	storedBytes, _ := c.engine.EstimateRowBytes(txn.Range{Start: c.first[1:], End: rowcache.GetSuccessor(c.last[1:])})
	if !c.engine.options.hasAllFilters && storedBytes < c.rowBytes+uint64(len(filter))*minBytesPerFilterByte {
		return buffer, nil
	}
	return append(buffer, filter...), nil
}

func (*prefixCollector) AddRangeKeys(sstable.Span) error                { return nil }
func (*prefixCollector) AddPrevDataBlockToIndexBlock()                  {}
func (*prefixCollector) FinishDataBlock(buffer []byte) ([]byte, error)  { return buffer, nil }
func (*prefixCollector) FinishIndexBlock(buffer []byte) ([]byte, error) { return buffer, nil }
func (*prefixCollector) SupportsSuffixReplacement() bool                { return false }

func (*prefixCollector) AddCollectedWithSuffixReplacement(_, _, _ []byte) error {
	return errors.ErrUnsupported
}
