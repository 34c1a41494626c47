package rowcache

import (
	"bytes"
	"slices"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
)

// RowBuffer is a list of rows in one reusable byte slice, in the form of store.PackValue.
type RowBuffer struct {
	data []byte
	rows []bufferedRow
}

type bufferedRow struct {
	version                   uint64
	start, valueStart, rowEnd int
}

func (b *RowBuffer) Reset() { b.data, b.rows = b.data[:0], b.rows[:0] }

func (b *RowBuffer) GetRowCount() int { return len(b.rows) }

// finishRow adds the row whose key and value were appended to b.data.
func (b *RowBuffer) finishRow(keyLength int, version uint64) {
	start := 0
	if len(b.rows) > 0 {
		start = b.rows[len(b.rows)-1].rowEnd
	}
	b.rows = append(
		b.rows,
		bufferedRow{version: version, start: start, valueStart: start + keyLength, rowEnd: len(b.data)},
	)
}

func (b *RowBuffer) GetKey(index int) []byte {
	r := &b.rows[index]
	return b.data[r.start:r.valueStart:r.valueStart]
}

func (b *RowBuffer) GetValue(index int) []byte {
	r := &b.rows[index]
	return b.data[r.valueStart:r.rowEnd:r.rowEnd]
}

// CloneRows copies the rows of b with three allocations.
func (b *RowBuffer) CloneRows() []*pb.Row {
	clone := RowBuffer{data: bytes.Clone(b.data), rows: b.rows}
	return clone.TakeRows()
}

// TakeRows returns the rows of b, and leaves b empty and without its memory.
func (b *RowBuffer) TakeRows() []*pb.Row {
	if b.GetRowCount() == 0 {
		return nil
	}
	rows, pointers := make([]pb.Row, len(b.rows)), make([]*pb.Row, len(b.rows))
	for index := range rows {
		r := &rows[index]
		r.Key = b.GetKey(index)
		r.Version, r.Value, r.ExpireTime = store.UnpackValue(b.rows[index].version, b.GetValue(index))
		pointers[index] = r
	}
	*b = RowBuffer{}
	return pointers
}

// Append adds a row.
func (b *RowBuffer) Append(key, value []byte, version uint64) {
	b.data = append(append(b.data, key...), value...)
	b.finishRow(len(key), version)
}

func (b *RowBuffer) GetVersion(index int) uint64 { return b.rows[index].version }

// GetByteCount returns the size of the keys and values.
func (b *RowBuffer) GetByteCount() int { return len(b.data) }

// GetCapacity returns the bytes that b retains for keys and values.
func (b *RowBuffer) GetCapacity() int { return cap(b.data) }

// CloneRecords returns a copy of each row's key followed by its value.
func (b *RowBuffer) CloneRecords() (records [][]byte) {
	data := slices.Clone(b.data)
	for _, r := range b.rows {
		records = append(records, data[r.start:r.rowEnd:r.rowEnd])
	}
	return records
}

// Window is all the rows that a base has in [Start, End), in the direction of reading.
type Window struct {
	RowBuffer
	Start, End []byte
}

// Reverse reverses the order of the rows. No row may be added afterwards.
func (w *Window) Reverse() { slices.Reverse(w.rows) }

// HasOneKey reports whether Start is the only key in the range of w.
func (w *Window) HasOneKey() bool {
	return len(w.End) == len(w.Start)+1 && w.End[len(w.Start)] == 0 && bytes.HasPrefix(w.End, w.Start)
}
