package engine

import (
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// The deadlines of a run can be as large as its table. They wait in a file, because the loader drops a store that stops
// reading. They then enter the expiry index before the table is ingested, as fast as there is memory for them. A sweep
// keeps the entries of a hidden range, and those of a run that fails later are obsolete.

const deadlineFileSuffix = ".deadlines"

// deadlineBlock is the entries of one chunk in a deadlineFile.
type deadlineBlock struct {
	byteCount int
	hash      uint64
}

// deadlineFile has the entries of the expiry index of one run. The zero value is empty.
type deadlineFile struct {
	// file is nil before the first entry.
	file   vfs.File
	path   string
	blocks []deadlineBlock
}

// appendEntries takes results of store.AppendExpiryEntry.
func (f *deadlineFile) appendEntries(e *Engine, entries [][]byte) error {
	var buffer []byte
	for _, entry := range entries {
		if len(entry) <= store.ExpireTimeBytes || len(entry) > store.ExpireTimeBytes+txn.MaxKeyBytes {
			return txn.ErrMalformed.Withf("run has a deadline of %d bytes", len(entry))
		}
		buffer = txn.AppendBytes(buffer, entry)
	}
	if len(buffer) == 0 {
		return nil
	} else if f.file == nil {
		f.path = e.fs.PathJoin(e.getStagingDirectory(), fmt.Sprintf("%06d%s", e.stagedFileCount.Add(1), deadlineFileSuffix))
		file, err := e.options.FS.Create(f.path, bulkCategory)
		if err != nil {
			return err
		}
		f.file = file
	}
	f.blocks = append(f.blocks, deadlineBlock{byteCount: len(buffer), hash: xxh3.Hash(buffer)})
	_, err := f.file.Write(buffer)
	return err
}

// addToIndex handles one run at a time, so that some complete before their loaders time out.
func (f *deadlineFile) addToIndex(ctx context.Context, e *Engine) error {
	if f.file == nil {
		return nil
	} else if err := e.deadlineRunLimiter.Acquire(ctx, 1); err != nil {
		return txn.AsError(err)
	}
	defer e.deadlineRunLimiter.Release(1)
	file, err := e.options.FS.Open(f.path)
	if err != nil {
		return err
	}
	defer file.Close()
	var offset int64
	var writes []store.Write
	for _, block := range f.blocks {
		content := make([]byte, block.byteCount)
		if _, err := file.ReadAt(content, offset); err != nil {
			return err
		} else if xxh3.Hash(content) != block.hash {
			return txn.ErrUnavailable.Withf("file %s has a wrong checksum at offset %d", f.path, offset)
		}
		offset, writes = offset+int64(block.byteCount), writes[:0]
		for reader := txn.NewReader(content); reader.Len() > 0; {
			expireTime, key := store.SplitExpiryEntry(reader.ReadBytes())
			writes = append(writes, store.Write{Key: key, ExpireTime: expireTime})
		}
		if err := e.writeWithinBudget(ctx, writeOptions{}, func(*Position) error {
			e.cache.AddDeadlines(writes)
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// removeFile leaves a failure to the next clearStagingDirectory.
func (f *deadlineFile) removeFile(fs vfs.FS) {
	if f.file != nil {
		_ = f.file.Close()
		_ = fs.Remove(f.path)
	}
}
