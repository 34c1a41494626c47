package reservation

import (
	"bytes"
	"encoding/binary"

	"github.com/seqkv/seqkv/internal/txn"
)

// keyPrefix is the first 16 bytes of a key, padded with zeros. It decides most comparisons without a cache miss.
type keyPrefix struct{ high, low uint64 }

func getKeyPrefix(key []byte) keyPrefix {
	if len(key) < 16 {
		var padded [16]byte
		key = padded[:copy(padded[:], key)][:16]
	}
	return keyPrefix{binary.BigEndian.Uint64(key), binary.BigEndian.Uint64(key[8:])}
}

func (p keyPrefix) isBelow(other keyPrefix) bool {
	return p.high < other.high || (p.high == other.high && p.low < other.low)
}

// orderedKey is a key with its prefix.
type orderedKey struct {
	prefix keyPrefix
	bytes  []byte
}

func newOrderedKey(key []byte) orderedKey { return orderedKey{getKeyPrefix(key), key} }

// maxEnd is above every key and every bound of a range.
var maxEnd = newOrderedKey(bytes.Repeat([]byte{0xff}, 2*txn.MaxKeyBytes))

func getOrderedEnd(keyRange txn.Range) orderedKey {
	if len(keyRange.End) == 0 {
		return maxEnd
	}
	return newOrderedKey(keyRange.End)
}

func (k *orderedKey) isBelow(other *orderedKey) bool {
	if k.prefix != other.prefix {
		return k.prefix.isBelow(other.prefix)
	}
	return bytes.Compare(k.bytes, other.bytes) < 0
}
