package store

import (
	"encoding/binary"
	"iter"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

// AppendPackedRow appends row to Dump.PackedRows. A store decodes a batch several times, and these rows
// then cost it no allocation.
func AppendPackedRow(packed []byte, row *pb.Row) []byte {
	packed = binary.AppendUvarint(binary.AppendUvarint(packed, row.Version), uint64(row.ExpireTime))
	return txn.AppendBytes(txn.AppendBytes(packed, row.Key), row.Value)
}

// ListRows yields the Rows and then the PackedRows of dump. A row is valid until the next one, but its key
// and value alias dump. A truncated row is the last, and is empty.
func ListRows(dump *pb.Dump) iter.Seq[*pb.Row] {
	return func(yield func(*pb.Row) bool) {
		for _, row := range dump.Rows {
			if !yield(row) {
				return
			}
		}
		row := &pb.Row{}
		for reader := txn.NewReader(dump.PackedRows); reader.Len() > 0; {
			row.Version, row.ExpireTime = reader.ReadUvarint(), int64(reader.ReadUvarint())
			row.Key, row.Value = reader.ReadBytes(), reader.ReadBytes()
			if reader.Failed() {
				yield(&pb.Row{})
				return
			} else if !yield(row) {
				return
			}
		}
	}
}
