package engine

import (
	"io"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
)

// RunBuilder encodes one run of a bulk load once for all copies. It needs no engine.
type RunBuilder struct {
	// Output gets the table. It must not retain the arguments of Write.
	Output io.Writer
	// writer is nil before the first row of a run.
	writer             *sstable.Writer
	deadlines          [][]byte
	key, packed, value []byte
}

// AddRow adds row, which is valid and has a higher key than the previous one, and does not retain it.
func (b *RunBuilder) AddRow(row *pb.Row) error {
	if b.writer == nil {
		// These are the options of Pebble's last level.
		b.writer = sstable.NewWriter(tableStream{b.Output}, sstable.WriterOptions{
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

// FinishRun completes the table, which is empty if there was no row, and returns clusterpb.RunChunk.Deadlines.
func (b *RunBuilder) FinishRun() (deadlines [][]byte, err error) {
	if b.writer != nil {
		err = b.writer.Close()
	}
	return b.deadlines, err
}

// tableStream is an objstorage.Writable.
type tableStream struct{ output io.Writer }

func (s tableStream) Write(data []byte) error {
	_, err := s.output.Write(data)
	return err
}

func (tableStream) Finish() error { return nil }

func (tableStream) Abort() {}
