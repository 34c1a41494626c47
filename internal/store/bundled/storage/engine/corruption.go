package engine

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
)

// Only the content of a file is evidence of damage: a wrong checksum or format, or a file that is
// missing or too short. A failed read is not, because the next one may succeed; see unreadable.go.

// errPebbleCorruption makes Pebble report an error that wraps it as damage, with the name of the file.
var errPebbleCorruption = pebble.ErrCorruption //nolint:staticcheck // Pebble has no other way to mark an error.

var readErrorCounter = newCounter("read_errors_total", "Reads of table files that failed with an I/O error.")

// damagedTableError names the table file in which damage was found, for Repair.
type damagedTableError struct {
	path  string
	cause error
}

func (e *damagedTableError) Error() string { return fmt.Sprintf("%s: %v", e.path, e.cause) }

// Is matches only ErrUnreadable. If cause were unwrapped, Pebble would report each table as damaged whose
// read is refused with this error.
func (e *damagedTableError) Is(target error) bool {
	return errors.Is(target, ErrUnreadable) && errors.Is(e.cause, ErrUnreadable)
}

// newDamageError returns an ErrCorrupt for the table file at path.
func newDamageError(path string, cause error) error {
	return ErrCorrupt.Withf("storage is corrupt: %w", &damagedTableError{path: path, cause: cause})
}

// findDamagedPath returns the table file that err reports as damaged, or "".
func findDamagedPath(err error) string {
	if damage, isFound := errors.AsType[*damagedTableError](err); isFound {
		return damage.path
	}
	if info := pebble.ExtractDataCorruptionInfo(err); info != nil {
		return info.Path
	}
	return ""
}

func (f *pacedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if !strings.HasSuffix(name, tableFileSuffix) {
		return f.FS.Open(name, options...)
	}
	file, err := openTable(f.FS, name, options...)
	if err != nil {
		return nil, err
	}
	isRandom := slices.Contains(options, vfs.RandomReadsOption)
	return &tableFile{File: file, path: name, engine: f.engine, isRandom: isRandom}, nil
}

// tableFile is a table file that is open for reading.
type tableFile struct {
	vfs.File
	path   string
	engine *Engine
	// isRandom is false for the files from which compactions and scrubs read their blocks in order.
	isRandom bool
}

func (f *tableFile) ReadAt(data []byte, offset int64) (int, error) {
	// At each read of a damaged block, Pebble searches for a flipped bit, which takes seconds if the
	// block is large. Readers of one block take turns, and Close waits for all of them. So once the
	// engine is known to be corrupt, it reads no table file.
	if first := f.engine.corruption.Load(); first != nil {
		time.Sleep(timing.PollInterval)
		return 0, *first
	}
	if f.isRandom {
		tableReadCounter.Inc()
	}
	failures, address := &f.engine.readFailures, blockAddress{path: f.path, offset: offset}
	length, err := f.readTimed(data, offset)
	if err == nil || (length == len(data) && errors.Is(err, io.EOF)) {
		failures.recordSuccess(address)
		return length, nil
	}
	f.engine.abortExcise(err)
	if pebble.IsCorruptionError(err) {
		return length, err
	}
	if failures.recordFailure(address, err, time.Now()) {
		return length, fmt.Errorf("%w: %w at offset %d: %w", errPebbleCorruption, ErrUnreadable, offset, err)
	} else if failures.isRepairing && errors.Is(err, syscall.EIO) {
		// This ends after minFailedReads.
		return f.ReadAt(data, offset)
	}
	end := offset + int64(len(data))
	if info, statErr := f.Stat(); statErr == nil && info.Size() < end {
		return length, fmt.Errorf("%w: file has %d bytes, expected at least %d", errPebbleCorruption, info.Size(), end)
	}
	readErrorCounter.Inc()
	if !f.isRandom && f.engine.isOpen.Load() {
		// Pebble would retry a failed compaction in a busy loop.
		f.engine.sleep(timing.MaxRetryDelay)
	}
	if !errors.Is(err, syscall.EIO) {
		// The cause is not wrapped, because Pebble takes io.EOF for the end of a file.
		err = errors.New(err.Error())
	}
	return length, txn.ErrUnavailable.Withf("cannot read %d bytes at offset %d of %s: %w", len(data), offset, f.path, err)
}

// limitedFile is a file whose reads wait for a limiter.
type limitedFile struct {
	vfs.File
	ctx     context.Context
	limiter *rate.Limiter
}

func (f *limitedFile) ReadAt(data []byte, offset int64) (int, error) {
	if err := f.limiter.WaitN(f.ctx, min(len(data), f.limiter.Burst())); err != nil {
		return 0, err
	}
	return f.File.ReadAt(data, offset)
}

// readTable calls read with a reader of the table file at path that bypasses Pebble's caches.
func (e *Engine) readTable(
	ctx context.Context,
	path string,
	limiter *rate.Limiter,
	read func(*sstable.Reader) error,
) error {
	file, err := e.fs.Open(path)
	if err != nil {
		return err
	}
	return readTableFile(ctx, &limitedFile{File: file, ctx: ctx, limiter: limiter}, read)
}

// readTableFile calls read with a reader of file, and closes both.
func readTableFile(ctx context.Context, file sstable.ReadableFile, read func(*sstable.Reader) error) error {
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(ctx, readable, sstable.ReaderOptions{})
	if err != nil {
		_ = readable.Close()
		return err
	}
	defer reader.Close()
	return read(reader)
}

// keySpan is the Pebble keys in [start, end). The zero value is empty.
type keySpan struct{ start, end []byte }

// extend returns the smallest span that contains s and other.
func (s keySpan) extend(other keySpan) keySpan {
	if s.end == nil || rowcache.IsBelow(other.start, s.start) {
		s.start = other.start
	}
	if rowcache.IsBelow(s.end, other.end) {
		s.end = other.end
	}
	return s
}

func getTableSpan(info pebble.SSTableInfo) keySpan {
	span := keySpan{start: info.Smallest.UserKey, end: info.Largest.UserKey}
	if !info.Largest.IsExclusiveSentinel() {
		span.end = rowcache.GetSuccessor(span.end)
	}
	return span
}

// storedTable is what Pebble uses of one table file.
type storedTable struct {
	span keySpan
	// size is zero if Pebble uses only parts of the file.
	size int64
}

func (e *Engine) getTablePath(number fmt.Stringer) string {
	return e.fs.PathJoin(e.options.Dir, number.String()+tableFileSuffix)
}

// listTables returns the table files of the current version of the database, by path.
func (e *Engine) listTables() (map[string]storedTable, error) {
	levels, err := e.db.SSTables()
	tables := map[string]storedTable{}
	for _, level := range levels {
		for _, info := range level {
			path := e.getTablePath(info.BackingSSTNum)
			stored := storedTable{span: tables[path].span.extend(getTableSpan(info))}
			if !info.Virtual {
				stored.size = int64(info.Size)
			}
			tables[path] = stored
		}
	}
	return tables, err
}
