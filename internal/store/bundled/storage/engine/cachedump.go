package engine

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/txn"
)

// The dump of the cache, which is a part of the restart state (restartstate.go), has one file for each part of a table.
// A file is a sequence of blocks, each after its length and its checksum. The checksum depends on the position of the
// block and on the seed of the dump. No file is synced, because the log has the same writes.

const (
	dumpPartBytes        = 32 << 20
	dumpBlockBytes       = 256 << 10
	dumpBlockHeaderBytes = 12
	// maxDumpBlockBytes allows for a last leaf in which each row has the largest value.
	maxDumpBlockBytes = dumpBlockBytes + rowcache.PageBytes/32*(txn.MaxValueBytes+rowcache.PageBytes)
	maxDumpWorkers    = 4
	// cleanRowTimeout is the time after which a dump writes only dirty rows, because its disk is slow.
	cleanRowTimeout = 5 * time.Second
)

// cacheDump describes the files of a dump.
type cacheDump struct {
	seed uint64
	// isComplete is false if rows that were in use may be missing.
	isComplete bool
	// blockCounts has an element for each of listTables, and in that one for each part.
	blockCounts [3][]uint64
}

func listTables(cache *rowcache.Cache) [3]*rowcache.Table {
	return [3]*rowcache.Table{cache.Rows, cache.Outcomes, cache.Deadlines}
}

// dumpFile is the file of one part.
type dumpFile struct {
	fs   vfs.FS
	path string
	seed uint64
}

func (e *Engine) newDumpFile(dump *cacheDump, tableIndex, partIndex int) dumpFile {
	name := fmt.Sprintf("rows-%d-%d", tableIndex, partIndex)
	return dumpFile{fs: e.options.FS, path: e.getRestartPath(name), seed: xxh3.HashStringSeed(name, dump.seed)}
}

func newDumpWorkers() *errgroup.Group {
	workers := new(errgroup.Group)
	workers.SetLimit(min(runtime.GOMAXPROCS(0), maxDumpWorkers))
	return workers
}

// writeDump writes the cache, which nothing uses any more, and fills dump.
func (e *Engine) writeDump(dump *cacheDump, cleanRowDeadline time.Time) error {
	var hasOmittedRows atomic.Bool
	omitsCleanRows := func() bool {
		if !time.Now().Before(cleanRowDeadline) {
			hasOmittedRows.Store(true)
		}
		return hasOmittedRows.Load()
	}
	workers := newDumpWorkers()
	for tableIndex, t := range listTables(e.cache) {
		parts := t.DivideForDump(e.durableStamp, int(min(dumpPartBytes, e.options.getTableBytes())))
		blockCounts := make([]uint64, len(parts))
		dump.blockCounts[tableIndex] = blockCounts
		for partIndex, part := range parts {
			workers.Go(func() (err error) {
				blockCounts[partIndex], err = e.newDumpFile(dump, tableIndex, partIndex).writePart(part, omitsCleanRows)
				return err
			})
		}
	}
	err := workers.Wait()
	dump.isComplete = dump.isComplete && !hasOmittedRows.Load()
	return err
}

func (f dumpFile) writePart(part *rowcache.DumpPart, omitsCleanRows func() bool) (blockCount uint64, err error) {
	file, err := f.fs.Create(f.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, err
	}
	buffer := make([]byte, dumpBlockHeaderBytes, dumpBlockBytes+2*rowcache.PageBytes)
	for ; !part.IsEncoded() && err == nil; blockCount++ {
		buffer = part.AppendBlock(buffer[:dumpBlockHeaderBytes], dumpBlockBytes, omitsCleanRows())
		block := buffer[dumpBlockHeaderBytes:]
		binary.LittleEndian.PutUint32(buffer, uint32(len(block)))
		binary.LittleEndian.PutUint64(buffer[4:], xxh3.HashSeed(block, f.seed+blockCount))
		_, err = file.Write(buffer)
	}
	return blockCount, errors.Join(err, file.Close())
}

// readDump fills cache, which is new. After an error, cache must be closed.
func (e *Engine) readDump(dump *cacheDump, cache *rowcache.Cache) error {
	var parts [3][]*rowcache.RestoredPart
	workers := newDumpWorkers()
	for tableIndex, t := range listTables(cache) {
		for partIndex, blockCount := range dump.blockCounts[tableIndex] {
			part := t.NewRestoredPart()
			parts[tableIndex] = append(parts[tableIndex], part)
			workers.Go(func() error {
				file := e.newDumpFile(dump, tableIndex, partIndex)
				// The pool can then reuse the memory of the file.
				return errors.Join(file.readPart(part, blockCount, e.lifetime.Err), file.fs.Remove(file.path))
			})
		}
	}
	err := workers.Wait()
	for tableIndex, t := range listTables(cache) {
		if err == nil {
			err = cache.Restore(t, parts[tableIndex])
		}
	}
	return err
}

func (f dumpFile) readPart(part *rowcache.RestoredPart, blockCount uint64, checkCanceled func() error) error {
	file, err := f.fs.Open(f.path, vfs.SequentialReadsOption)
	if err != nil {
		return err
	}
	defer file.Close()
	var header [dumpBlockHeaderBytes]byte
	block := make([]byte, 0, dumpBlockBytes+2*rowcache.PageBytes)
	for blockIndex := range blockCount {
		if _, err := io.ReadFull(file, header[:]); err != nil {
			return fmt.Errorf("block %d of %s: %w", blockIndex, f.path, err)
		}
		length := int(min(binary.LittleEndian.Uint32(header[:]), maxDumpBlockBytes))
		block = slices.Grow(block[:0], length)[:length]
		if _, err := io.ReadFull(file, block); err != nil {
			return fmt.Errorf("block %d of %s: %w", blockIndex, f.path, err)
		} else if xxh3.HashSeed(block, f.seed+blockIndex) != binary.LittleEndian.Uint64(header[4:]) {
			return fmt.Errorf("block %d of %s has a wrong checksum", blockIndex, f.path)
		} else if err := errors.Join(part.AddBlock(block), checkCanceled()); err != nil {
			return err
		}
	}
	return nil
}
