package postings

import (
	"encoding/binary"
	"slices"

	"github.com/seqkv/seqkv/internal/txn"
)

// The key of a range delete is
//
//	length of the prefix that all keys of its range have (2) | start | end | length of start (2)
//
// If two ranges overlap, the prefix of one starts with that of the other. So a lookup reads one range of postings for
// each length that occurs, whatever the number of range deletes elsewhere.

const lengthBytes = 2

// getCommonPrefix returns a prefix of all keys of keyRange.
func getCommonPrefix(keyRange txn.Range) []byte {
	start, end := keyRange.Start, keyRange.End
	length := countSharedBytes(start, end)
	if length < len(start) && length == len(end)-1 && end[length] == start[length]+1 {
		length++
	}
	return start[:length]
}

// EncodeRangeDelete returns the key of the posting for a delete of keyRange.
func EncodeRangeDelete(keyRange txn.Range) []byte {
	key := binary.BigEndian.AppendUint16(nil, uint16(len(getCommonPrefix(keyRange))))
	return binary.BigEndian.AppendUint16(slices.Concat(key, keyRange.Start, keyRange.End), uint16(len(keyRange.Start)))
}

// DecodeRangeDelete is the inverse of EncodeRangeDelete. The result aliases key.
func DecodeRangeDelete(key []byte) (keyRange txn.Range, prefixLength int) {
	bounds := key[lengthBytes : len(key)-lengthBytes]
	startLength := binary.BigEndian.Uint16(key[len(key)-lengthBytes:])
	return txn.Range{Start: bounds[:startLength], End: bounds[startLength:]}, int(binary.BigEndian.Uint16(key))
}

// FindRangeDeleteKeys returns posting keys that include those of all range deletes which overlap keyRanges and have one
// of prefixLengths.
func FindRangeDeleteKeys(keyRanges txn.RangeSet, prefixLengths []int) txn.RangeSet {
	var ranges []txn.Range
	for _, length := range prefixLengths {
		for _, keyRange := range keyRanges {
			prefix := getCommonPrefix(keyRange)
			key := append(binary.BigEndian.AppendUint16(nil, uint16(length)), prefix[:min(length, len(prefix))]...)
			ranges = append(ranges, txn.PrefixRange(key))
		}
	}
	return txn.NewRangeSet(ranges...)
}
