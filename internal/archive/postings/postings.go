// Package postings encodes, sorts and merges the entries of the history index. It does no I/O.
package postings

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"

	"github.com/seqkv/seqkv/internal/txn"
)

// A block has ascending postings in three columns, which compress a fifth better apart. The first two follow their length.
//
//	for each posting: difference from the previous version (zigzag) << 1 | whether the key differs (uvarint)
//	for each key: length shared with the previous key (uvarint) | length of its suffix (uvarint)
//	for each key: suffix

// blockBytes is the size after which a block ends.
const blockBytes = 32 << 10

// Posting says that the commit with Version changed Key.
type Posting struct {
	Key     []byte
	Version uint64
}

// Compare orders postings by key, and then by version.
func Compare(a, b Posting) int {
	if order := bytes.Compare(a.Key, b.Key); order != 0 {
		return order
	}
	return cmp.Compare(a.Version, b.Version)
}

// Block is encoded postings, whose keys are in Keys.
type Block struct {
	Data []byte
	Keys txn.Range
}

// Writer divides ascending postings into blocks.
type Writer struct {
	versions, lengths, suffixes []byte
	firstKey                    []byte
	last                        Posting
}

// Add ignores a posting that equals the previous one.
func (w *Writer) Add(posting Posting) {
	shared := countSharedBytes(posting.Key, w.last.Key)
	isSameKey := shared == len(posting.Key) && shared == len(w.last.Key)
	if isSameKey && posting.Version == w.last.Version {
		return
	} else if len(w.versions) == 0 {
		shared, isSameKey, w.last.Version, w.firstKey = 0, false, 0, bytes.Clone(posting.Key)
	}
	difference := int64(posting.Version - w.last.Version)
	tag := uint64(difference<<1^difference>>63) << 1
	if w.last.Version = posting.Version; !isSameKey {
		suffix := posting.Key[shared:]
		w.lengths = binary.AppendUvarint(binary.AppendUvarint(w.lengths, uint64(shared)), uint64(len(suffix)))
		w.suffixes, w.last.Key, tag = append(w.suffixes, suffix...), append(w.last.Key[:shared], suffix...), tag|1
	}
	w.versions = binary.AppendUvarint(w.versions, tag)
}

func (w *Writer) getSize() int { return len(w.versions) + len(w.lengths) + len(w.suffixes) }

// IsFull reports whether the caller should call TakeBlock.
func (w *Writer) IsFull() bool { return w.getSize() >= blockBytes }

// TakeBlock returns the postings since its last call. Data is nil if there are none.
func (w *Writer) TakeBlock() Block {
	if len(w.versions) == 0 {
		return Block{}
	}
	data := make([]byte, 0, w.getSize()+2*binary.MaxVarintLen32)
	data = append(txn.AppendBytes(txn.AppendBytes(data, w.versions), w.lengths), w.suffixes...)
	w.versions, w.lengths, w.suffixes = w.versions[:0], w.lengths[:0], w.suffixes[:0]
	return Block{Data: data, Keys: txn.Range{Start: w.firstKey, End: txn.NewKeyRange(w.last.Key).End}}
}

func countSharedBytes(a, b []byte) (count int) {
	for ; count+8 <= min(len(a), len(b)); count += 8 {
		if difference := binary.LittleEndian.Uint64(a[count:]) ^ binary.LittleEndian.Uint64(b[count:]); difference != 0 {
			return count + bits.TrailingZeros64(difference)/8
		}
	}
	for count < len(a) && count < len(b) && a[count] == b[count] {
		count++
	}
	return count
}

// Reader decodes one block. Its Posting is valid until the next call of Next.
type Reader struct {
	Posting
	versions, lengths, suffixes txn.Reader
}

// Reset moves r before the first posting of block.
func (r *Reader) Reset(block []byte) {
	*r = Reader{Posting: Posting{Key: r.Key[:0]}, suffixes: txn.NewReader(block)}
	if len(block) > 0 {
		r.versions, r.lengths = txn.NewReader(r.suffixes.ReadBytes()), txn.NewReader(r.suffixes.ReadBytes())
	}
}

// SplitColumns returns the parts of data, which ends with block, that should be compressed apart.
func SplitColumns(data, block []byte) [3][]byte {
	var r Reader
	r.Reset(block)
	suffixStart := len(data) - r.suffixes.Len()
	lengthStart := suffixStart - r.lengths.Len()
	return [3][]byte{data[:lengthStart], data[lengthStart:suffixStart], data[suffixStart:]}
}

// Next reports whether there is another posting.
func (r *Reader) Next() bool {
	if r.versions.Len() == 0 {
		return false
	}
	tag := r.versions.ReadUvarint()
	if r.Version += tag>>2 ^ -(tag >> 1 & 1); tag&1 != 0 {
		shared := r.lengths.ReadPrefixOf(r.Key)
		r.Key = append(r.Key[:len(shared)], r.suffixes.ReadFixed(r.lengths.ReadUvarint())...)
	}
	return !r.hasFailed()
}

func (r *Reader) hasFailed() bool {
	return r.versions.Failed() || r.lengths.Failed() || r.suffixes.Failed()
}

// Err returns an error if Next has stopped at malformed data.
func (r *Reader) Err() error {
	if r.hasFailed() {
		return txn.ErrMalformed.Withf("a block of postings is malformed after version %d", r.Version)
	}
	return nil
}

// Visit passes each posting of block to visit, which must not retain its key.
func Visit(block []byte, visit func(Posting)) error {
	var reader Reader
	for reader.Reset(block); reader.Next(); {
		visit(reader.Posting)
	}
	return reader.Err()
}

// Filter returns block without the postings that isRemoved selects, or nil if there are no such postings.
func Filter(block []byte, isRemoved func(Posting) bool) ([]byte, error) {
	var writer Writer
	isChanged := false
	err := Visit(block, func(posting Posting) {
		if isRemoved(posting) {
			isChanged = true
		} else {
			writer.Add(posting)
		}
	})
	if err != nil || !isChanged {
		return nil, err
	}
	return append([]byte{}, writer.TakeBlock().Data...), nil
}

// Source returns its next block, or nil after the last.
type Source func() ([]byte, error)
