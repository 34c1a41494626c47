package engine

import (
	"context"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"math"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv/internal/platform/dirsync"
)

// A lost block may have overwritten any key of its span, and a lost position invalidates every row. So each table has a
// parity file, from which a repair restores its exact bytes. See journal/bugs/flipped-bit-lost-wide-range.md.
//
// A parity file has the XOR of the table's stripes, a 64-bit hash of each sector, the size of the table, and a hash of
// all that. For a table of one stripe, that is a complete copy.
//
// Parity files contain rows, so none may outlast its table. They are in the staging directory, which earlier releases
// empty. Writing one is optional: after a failure, the next scrub tries again.

const (
	parityFileSuffix = ".parity"
	sectorBytes      = 4 << 10
	// stripeBytes is the longest run of damaged sectors that can be restored.
	stripeBytes = 64 * sectorBytes
	// fieldBytes is the size of a hash, and of the table's size.
	fieldBytes = 8
)

// errTableRestored means that a table file was replaced, so Pebble must be opened again.
var errTableRestored = errors.New("a table was restored from its parity file")

// getParityPath returns "" unless path is that of a staged table or one of Pebble.
func (e *Engine) getParityPath(path string) string {
	number, isTable := strings.CutSuffix(e.fs.PathBase(path), tableFileSuffix)
	switch {
	case !isTable:
		return ""
	case e.fs.PathDir(path) == e.getStagingDirectory():
		return path + parityFileSuffix
	}
	return e.fs.PathJoin(e.getStagingDirectory(), number+parityFileSuffix)
}

// omitParityInUse removes the parity files of Pebble's tables from names, which are in the staging directory. That
// includes tables that are missing, and those that a compaction is writing.
func (e *Engine) omitParityInUse(names []string) []string {
	// This fails if a table is missing.
	tables, listErr := e.listTables()
	return slices.DeleteFunc(names, func(name string) bool {
		number, isParity := strings.CutSuffix(name, parityFileSuffix)
		if !isParity || strings.HasSuffix(number, tableFileSuffix) {
			return false
		}
		path := e.fs.PathJoin(e.options.Dir, number+tableFileSuffix)
		if _, isListed := tables[path]; isListed || listErr != nil {
			return true
		}
		_, err := e.fs.Stat(path)
		return !errors.Is(err, fs.ErrNotExist)
	})
}

// parityEncoder computes the parity file of the bytes that are written to it.
type parityEncoder struct {
	stripe, hashes []byte
	// sector is the part after the last complete sector.
	sector    []byte
	byteCount int
}

func (p *parityEncoder) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		length := min(len(rest), sectorBytes-len(p.sector))
		if p.sector, rest = append(p.sector, rest[:length]...), rest[length:]; len(p.sector) == sectorBytes {
			p.finishSector()
		}
	}
	return len(data), nil
}

func (p *parityEncoder) finishSector() {
	if p.byteCount < stripeBytes {
		p.stripe = append(p.stripe, p.sector...)
	} else {
		xorIntoStripe(p.stripe, p.byteCount, p.sector)
	}
	p.hashes = binary.LittleEndian.AppendUint64(p.hashes, xxh3.Hash(p.sector))
	p.byteCount, p.sector = p.byteCount+len(p.sector), p.sector[:0]
}

// xorIntoStripe adds sector, which is at offset of its table, to stripe, or removes it.
func xorIntoStripe(stripe []byte, offset int, sector []byte) {
	column := stripe[offset%stripeBytes:]
	subtle.XORBytes(column, column, sector)
}

// finishFile returns the content of the parity file.
func (p *parityEncoder) finishFile() []byte {
	if len(p.sector) > 0 {
		p.finishSector()
	}
	content := binary.LittleEndian.AppendUint64(slices.Concat(p.stripe, p.hashes), uint64(p.byteCount))
	return binary.LittleEndian.AppendUint64(content, xxh3.Hash(content))
}

// writeParity writes the parity file of the table at tablePath, which must not be removed meanwhile.
func (e *Engine) writeParity(tablePath string, parity *parityEncoder) {
	path := e.getParityPath(tablePath)
	err := writeSyncedFile(e.options.FS, path, parity.finishFile())
	if err == nil && e.fs.PathDir(tablePath) != e.getStagingDirectory() {
		err = dirsync.Sync(e.options.FS, e.getStagingDirectory())
	}
	if err != nil {
		e.options.Logger.Warn("storage could not write a parity file; the next scrub will retry", "error", err)
		_ = e.options.FS.Remove(path)
	}
}

func readWholeFile(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

func writeSyncedFile(fileSystem vfs.FS, path string, content []byte) error {
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Sync(), file.Close())
}

// Link moves the parity file along when Pebble ingests a staged table.
func (f *pacedFS) Link(source, target string) error {
	err := f.FS.Link(source, target)
	if e := f.engine; err == nil && e.getParityPath(target) != "" &&
		f.FS.Rename(e.getParityPath(source), e.getParityPath(target)) == nil {
		_ = dirsync.Sync(f.FS, e.getStagingDirectory())
	}
	return err
}

// removeWithParity removes the file at path, but a table only after its parity file.
func (f *pacedFS) removeWithParity(path string) error {
	if parityPath := f.engine.getParityPath(path); parityPath != "" {
		f.engine.parityMutex.RLock()
		defer f.engine.parityMutex.RUnlock()
		if err := f.FS.Remove(parityPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return f.FS.Remove(path)
}

// tableParity is a decoded parity file.
type tableParity struct {
	stripe, hashes []byte
	tableBytes     int
}

// readParity returns nil unless the table at tablePath has an intact parity file.
func (e *Engine) readParity(tablePath string) *tableParity {
	content, err := readWholeFile(e.options.FS, e.getParityPath(tablePath))
	end := len(content) - 2*fieldBytes
	if err != nil || end < 0 || xxh3.Hash(content[:end+fieldBytes]) != binary.LittleEndian.Uint64(content[end+fieldBytes:]) {
		return nil
	}
	tableBytes := int(binary.LittleEndian.Uint64(content[end:]))
	stripeEnd := min(tableBytes, stripeBytes)
	if tableBytes < 0 || stripeEnd+(tableBytes+sectorBytes-1)/sectorBytes*fieldBytes != end {
		return nil
	}
	return &tableParity{stripe: content[:stripeEnd], hashes: content[stripeEnd:end], tableBytes: tableBytes}
}

// reconstructTable returns the original content of file, or nil if too much of it is damaged or unreadable. It
// consumes p.
func (p *tableParity) reconstructTable(file io.ReaderAt) []byte {
	content := make([]byte, p.tableBytes)
	getSector := func(offset int) []byte { return content[offset:min(offset+sectorBytes, len(content))] }
	isIntact := func(offset int) bool {
		return xxh3.Hash(getSector(offset)) == binary.LittleEndian.Uint64(p.hashes[offset/sectorBytes*fieldBytes:])
	}
	var damagedOffsets []int
	for offset := 0; offset < len(content); offset += sectorBytes {
		// The hash shows whether the read has failed.
		_, _ = file.ReadAt(getSector(offset), int64(offset))
		if isIntact(offset) {
			xorIntoStripe(p.stripe, offset, getSector(offset))
		} else {
			damagedOffsets = append(damagedOffsets, offset)
		}
	}
	for _, offset := range damagedOffsets {
		if copy(getSector(offset), p.stripe[offset%stripeBytes:]); !isIntact(offset) {
			return nil
		}
	}
	return content
}

// restoreTable returns errTableRestored if it has replaced the damaged table at path with its original content, and
// nil if that is impossible. One repair tries each table once.
func (e *Engine) restoreTable(path string) error {
	if _, wasTried := e.restoredTables[path]; wasTried || e.getParityPath(path) == "" {
		return nil
	}
	e.restoredTables[path] = false
	parity := e.readParity(path)
	if parity == nil {
		return nil
	}
	var damaged io.ReaderAt = strings.NewReader("")
	if file, err := e.options.FS.Open(path); err == nil {
		defer file.Close()
		damaged = file
	}
	content := parity.reconstructTable(damaged)
	if content == nil {
		return nil
	}
	stagedPath := e.fs.PathJoin(e.getStagingDirectory(), "restored-table")
	err := writeSyncedFile(e.options.FS, stagedPath, content)
	if err == nil {
		err = e.options.FS.Rename(stagedPath, path)
	}
	if err != nil {
		_ = e.options.FS.Remove(stagedPath)
		return err
	}
	if err := dirsync.Sync(e.options.FS, e.options.Dir); err != nil {
		return err
	}
	// The table may have been damaged before its parity was computed, or be unreadable again.
	err = e.readTable(e.lifetime, path, rate.NewLimiter(rate.Inf, 0), (*sstable.Reader).ValidateBlockChecksums)
	if err == nil {
		e.restoredTables[path] = true
		e.options.Logger.Warn("restored a damaged table from its parity file", "path", path)
	} else if !pebble.IsCorruptionError(err) {
		return err
	}
	return errTableRestored
}

// scrubTable is verifyTable, and writes the parity file of an intact table if that is missing or damaged.
func (e *Engine) scrubTable(ctx context.Context, path string, limiter *rate.Limiter) error {
	var parity *parityEncoder
	if e.readParity(path) == nil && !e.isSpaceLow() {
		parity = e.computeParity(ctx, path, limiter)
	}
	if err := e.verifyTable(ctx, path, limiter); err != nil || parity == nil {
		return err
	}
	e.parityMutex.Lock()
	defer e.parityMutex.Unlock()
	if _, err := e.fs.Stat(path); err == nil {
		e.writeParity(path, parity)
	}
	return nil
}

// computeParity returns nil if the table at path cannot be read.
func (e *Engine) computeParity(ctx context.Context, path string, limiter *rate.Limiter) *parityEncoder {
	file, err := e.options.FS.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	parity := &parityEncoder{}
	byteCount, err := io.Copy(parity, io.NewSectionReader(&limitedFile{File: file, ctx: ctx, limiter: limiter}, 0, math.MaxInt64))
	if info, statErr := file.Stat(); err != nil || statErr != nil || info.Size() != byteCount {
		return nil
	}
	return parity
}
