package engine

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"

	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/txn"
)

// maxBisections limits the estimates that one search for a key takes.
const maxBisections = 48

// EstimateRowBytes returns the size of keyRange in the table files, without the rows since the last checkpoint.
func (e *Engine) EstimateRowBytes(keyRange txn.Range) (uint64, error) {
	return e.estimateBytes(rowKeyspace, keyRange)
}

// HashRowTables returns a number that changes with the tables that overlap keyRange. It reads no file.
func (e *Engine) HashRowTables(keyRange txn.Range) (uint64, error) {
	if err := e.addUser(); err != nil {
		return 0, err
	}
	defer e.users.Done()
	levels, err := e.db.SSTables(pebble.WithKeyRangeFilter(
		rowKeyspace.appendKey(nil, keyRange.Start), rowKeyspace.appendEnd(nil, rowcache.NormalizeEnd(keyRange.End))))
	var tableNumbers []byte
	for _, table := range slices.Concat(levels...) {
		tableNumbers = binary.AppendUvarint(tableNumbers, uint64(table.FileNum))
	}
	return xxh3.Hash(tableNumbers), err
}

// EstimateOutcomeBytes is EstimateRowBytes for all outcomes.
func (e *Engine) EstimateOutcomeBytes() (uint64, error) {
	return e.estimateBytes(outcomeKeyspace, txn.Range{})
}

func (e *Engine) estimateBytes(space keyspace, keyRange txn.Range) (uint64, error) {
	s, err := e.pinSnapshot(nil)
	if err != nil {
		return 0, err
	}
	defer e.unpinSnapshot(s)
	start, end := space.appendKey(nil, keyRange.Start), space.appendEnd(nil, rowcache.NormalizeEnd(keyRange.End))
	byteCount, err := e.estimateSpanBytes(start, end)
	if err != nil {
		return 0, e.reportError(err)
	}
	return byteCount, nil
}

// estimateSpanBytes replaces pebble.DB.EstimateDiskUsage. In Pebble 2.1.7 that updates the cached sums of a level
// without the database's mutex, which is a data race with Metrics and with the choice of compactions.
func (e *Engine) estimateSpanBytes(start, end []byte) (byteCount uint64, err error) {
	if bytes.Compare(start, end) >= 0 {
		return 0, nil
	}
	levels, err := e.db.SSTables(pebble.WithKeyRangeFilter(start, end), pebble.WithApproximateSpanBytes())
	for _, tables := range levels {
		for index := range tables {
			byteCount += tables[index].ApproximateSpanBytes
		}
	}
	return byteCount, err
}

// FindKeyAtSize returns a stored key before which keyRange has from minBytes to maxBytes, or one that is close to
// that. It returns nil if the table files have no row in keyRange.
func (e *Engine) FindKeyAtSize(keyRange txn.Range, minBytes, maxBytes uint64) (key []byte, err error) {
	s, err := e.pinSnapshot(nil)
	if err != nil {
		return nil, err
	}
	defer e.unpinSnapshot(s)
	iterator, err := e.db.NewIter(&pebble.IterOptions{
		LowerBound: rowKeyspace.appendKey(nil, keyRange.Start),
		UpperBound: rowKeyspace.appendEnd(nil, rowcache.NormalizeEnd(keyRange.End)),
	})
	if err != nil {
		return nil, e.reportError(err)
	}
	defer func() {
		if closeErr := iterator.Close(); closeErr != nil {
			key, err = nil, e.reportError(closeErr)
		}
	}()
	getKey := func(isValid bool) []byte {
		if !isValid {
			return nil
		}
		return bytes.Clone(iterator.Key()[1:])
	}
	low, high := getKey(iterator.First()), getKey(iterator.Last())
	for count := 0; count < maxBisections && rowcache.IsBelow(low, high); count++ {
		middle := txn.FindMiddleKey(low, high)
		if middle == nil {
			break
		}
		key = getKey(iterator.SeekGE(rowKeyspace.appendKey(nil, middle)))
		if key == nil {
			break
		}
		switch byteCount, err := e.EstimateRowBytes(txn.Range{Start: keyRange.Start, End: key}); {
		case err != nil:
			return nil, err
		case byteCount < minBytes:
			low = key
		case byteCount > maxBytes:
			high = getKey(iterator.SeekLT(rowKeyspace.appendKey(nil, middle)))
		default:
			return key, nil
		}
	}
	return low, nil
}
