package engine

import (
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
)

// RunBuilder encodes the runs of a bulk load in memory, once for all copies. It needs no engine. The zero value is
// ready for use.
type RunBuilder struct {
	table objstorage.MemObj
	// writer is nil before the first row of a run.
	writer             *sstable.Writer
	deadlines          [][]byte
	key, packed, value []byte
}

// AddRow adds row, which is valid and has a higher key than the previous one, and does not retain it.
func (b *RunBuilder) AddRow(row *pb.Row) error {
	if b.writer == nil {
		// These are the options of Pebble's last level.
		b.writer = sstable.NewWriter(&b.table, sstable.WriterOptions{
			TableFormat: sstable.TableFormatPebblev4, BlockSize: blockBytes, Compression: sstable.SnappyCompression,
			FilterPolicy: getFilterPolicy(firstLargeLevel),
		})
	}
	if row.ExpireTime != 0 {
		b.deadlines = append(b.deadlines, store.AppendExpiryEntry(nil, row.ExpireTime, row.Key))
	}
	version, value := store.PackValue(&b.packed, row.Version, row.Value, row.ExpireTime)
	b.key, b.value = rowKeyspace.appendKey(b.key[:0], row.Key), appendStoredValue(b.value[:0], version, value)
	return b.writer.Set(b.key, b.value)
}

// FinishRun returns the fields of the run for clusterpb.RunChunk, and starts another. table is valid until the next
// AddRow.
func (b *RunBuilder) FinishRun() (table []byte, deadlines [][]byte, err error) {
	if b.writer != nil {
		err = b.writer.Close()
	}
	table, deadlines = b.table.Data(), b.deadlines
	b.writer, b.deadlines = nil, nil
	b.table.Abort()
	return table, deadlines, err
}
