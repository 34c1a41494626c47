package engine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv/internal/platform"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// The settings that depend on the size of a store are measured in journal/storage-at-scale.md.
const (
	blockBytes = 8 << 10
	// maxManifestBytes bounds the history that Open replays.
	maxManifestBytes = 4 << 20
	// warmingBlockCacheBytes is the block cache while the row cache is loaded. That reads each block once, so a
	// larger one would only cost page faults.
	warmingBlockCacheBytes = 32 << 20
	// Tables leave reservedFileCount or a quarter of the process's descriptors to sockets and logs.
	reservedFileCount = 4096
	minOpenTables     = 1000
	maxOpenTables     = 100_000
)

// getMaxOpenTables returns how many tables stay open. Opening one again takes four reads.
func getMaxOpenTables(openFileLimit int) int {
	return min(max(openFileLimit-max(openFileLimit/4, reservedFileCount), minOpenTables), maxOpenTables)
}

// getBaseLevelBytes returns the size of the level below level 0, which each compaction of level 0 rewrites.
// It should hold the rows that are written often, and little else.
func (o *Options) getBaseLevelBytes() int64 {
	const minTableCount, preferredTableCount = 2, 32
	tableBytes := int64(o.getTableBytes())
	return max(o.MemoryBytes/4, min(o.MemoryBytes, preferredTableCount*tableBytes), minTableCount*tableBytes)
}

func (e *Engine) getStagingDirectory() string { return e.options.FS.PathJoin(e.options.Dir, "staging") }

// openDatabase opens Pebble. All data reaches it by ingestion, so it needs no log and no memtable.
func (e *Engine) openDatabase(overrides ...func(*pebble.Options)) (err error) {
	if err := probeSpace(e.options.FS, e.options.Dir); isDiskFull(err) {
		return err
	}
	if err := e.restoreManifests(); err != nil {
		return err
	}
	e.fs = &pacedFS{FS: e.options.FS, engine: e, limiter: rate.NewLimiter(writeBytesPerSecond, bytesPerSync)}
	e.depth = e.options.readDepth()
	e.recordedDepth = e.depth
	e.tables = e.newTableIndex()
	options := &pebble.Options{
		FS:                         e.fs,
		Logger:                     pebbleLogger{e.options.Logger},
		FormatMajorVersion:         pebble.FormatColumnarBlocks,
		DisableWAL:                 true,
		MemTableSize:               64 << 10,
		CacheSize:                  max(e.options.MemoryBytes*blockCachePercent/100, 1<<20),
		BytesPerSync:               bytesPerSync,
		TargetByteDeletionRate:     deleteBytesPerSecond,
		L0CompactionThreshold:      2 * int(e.depth), // Pebble scores twice the depth.
		L0StopWritesThreshold:      1000,
		LBaseMaxBytes:              e.options.getBaseLevelBytes(),
		MaxOpenFiles:               getMaxOpenTables(platform.GetOpenFileLimit()) / 2,
		MaxManifestFileSize:        maxManifestBytes,
		CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				_ = e.reportError(newDamageError(info.Path, info.Details))
			},
			BackgroundError: e.reportCompactionError,
			CompactionBegin: e.compactions.recordBegin,
			CompactionEnd: func(info pebble.CompactionInfo) {
				e.compactions.recordEnd(info)
				wakeup.Notify(e.metricsSignal)
			},
			TableIngested: func(pebble.TableIngestInfo) { wakeup.Notify(e.metricsSignal) },
		},
	}
	options.Experimental.ReadSamplingMultiplier = -1
	options.Experimental.SpanPolicyFunc = e.getSpanPolicy
	for level := range options.Levels {
		options.TargetFileSizes[level] = int64(e.options.getTableBytes())
		options.Levels[level] = pebble.LevelOptions{
			BlockSize:    blockBytes,
			Compression:  func() *sstable.CompressionProfile { return sstable.SnappyCompression },
			FilterPolicy: getFilterPolicy(level),
		}
	}
	// Row blocks take 40% less CPU to write than columnar blocks, and are smaller here.
	options.Experimental.EnableColumnarBlocks = func() bool { return false }
	for _, override := range overrides {
		override(options)
	}
	options.EnsureDefaults()
	options.Cache = pebble.NewCache(options.CacheSize)
	defer options.Cache.Unref()
	e.isOpening.Store(true)
	e.db, err = pebble.Open(e.options.Dir, options)
	e.isOpening.Store(false)
	if err != nil {
		// Pebble does not mark missing and truncated files, or a damaged name in OPTIONS, as corruption.
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, pebble.ErrDBNotPristine) ||
			errors.Is(err, pebble.ErrDBDoesNotExist) || errors.Is(err, io.ErrUnexpectedEOF) ||
			strings.Contains(err.Error(), "object size mismatch") || strings.Contains(err.Error(), " name from file ") {
			return ErrCorrupt.Withf("storage is corrupt: %w", err)
		}
		return err
	}
	e.pebbleOptions = options
	return nil
}

// clearStagingDirectory creates that directory, or removes all of its entries except keptName and parity files.
func (e *Engine) clearStagingDirectory(keptName string) error {
	if err := e.fs.MkdirAll(e.getStagingDirectory(), 0o700); err != nil {
		return err
	}
	names, err := e.fs.List(e.getStagingDirectory())
	for _, name := range e.omitParityInUse(names) {
		if name != keptName {
			err = errors.Join(err, e.fs.RemoveAll(e.fs.PathJoin(e.getStagingDirectory(), name)))
		}
	}
	return err
}

// shrinkBlockCache limits the block cache to warmingBlockCacheBytes until restore is called.
func (e *Engine) shrinkBlockCache() (restore func()) {
	return e.pebbleOptions.Cache.Reserve(int(max(e.pebbleOptions.CacheSize-warmingBlockCacheBytes, 0)))
}

// readPosition returns the position of the last checkpoint, and false if there is none.
func (e *Engine) readPosition() (Position, bool, error) {
	stored, closer, err := e.db.Get(positionKeyspace.appendKey(nil, nil))
	if errors.Is(err, pebble.ErrNotFound) {
		if fileCount := e.db.Metrics().Total().TablesCount; fileCount > 0 {
			return Position{}, false, ErrCorrupt.Withf("storage has %d table files but no position", fileCount)
		}
		return Position{}, false, nil
	}
	if err != nil {
		return Position{}, false, err
	}
	defer closer.Close()
	position, err := decodePosition(bytes.Clone(stored))
	if err == nil {
		position.Epoch, err = e.readEpoch()
	}
	return position, true, err
}

// readEpoch returns zero if only earlier releases have made checkpoints.
func (e *Engine) readEpoch() (uint64, error) {
	stored, closer, err := e.db.Get(positionKeyspace.appendKey(nil, epochKey))
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	epoch, _ := binary.Uvarint(stored)
	return epoch, closer.Close()
}

// setPosition writes what readPosition reads.
func (w *runWriter) setPosition(position Position) error {
	if err := w.set(positionKeyspace, nil, position.encode()); err != nil || position.Epoch == 0 {
		return err
	}
	return w.set(positionKeyspace, epochKey, binary.AppendUvarint(nil, position.Epoch))
}

func (e *Engine) getSublevelCount() int64 {
	return e.discountSublevels(e.db.Metrics().Levels[0].Sublevels)
}

// classifyError returns an ErrCorrupt if err means that stored data is damaged or missing.
func classifyError(err error) error {
	if _, isClassified := errors.AsType[*txn.Error](err); isClassified {
		return err
	}
	if pebble.IsCorruptionError(err) {
		return ErrCorrupt.Withf("storage is corrupt: %w", err)
	}
	if isDiskFull(err) {
		return txn.ErrDiskFull.Withf("storage disk is full: %w", err)
	}
	return err
}

// reportError classifies err and reports the first corruption.
func (e *Engine) reportError(err error) error {
	if err = classifyError(err); errors.Is(err, ErrCorrupt) && e.corruption.CompareAndSwap(nil, new(err)) {
		e.options.Logger.Error("storage is corrupt", "directory", e.options.Dir, "error", err)
		if e.options.OnCorruption != nil {
			e.options.OnCorruption(err)
		}
	}
	return err
}

func (e *Engine) reportCompactionError(err error) {
	if e.lifetime.Err() == nil && e.corruption.Load() == nil && !errors.Is(err, errOpening) && !errors.Is(err, errStaleCompaction) {
		e.options.Logger.Error("storage compaction failed", "error", e.reportError(err))
	}
}

type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug("pebble", "message", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("pebble", "message", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return. Pebble calls it when it cannot tell what its manifest contains.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.Errorf(format, arguments...)
	panic("storage: " + fmt.Sprintf(format, arguments...))
}
