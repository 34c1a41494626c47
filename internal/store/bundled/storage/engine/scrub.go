package engine

import (
	"context"
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv/internal/txn"
)

// scrubBurstBytes is the most that a scrub reads without a pause.
const scrubBurstBytes = 512 << 10

var (
	scrubbedBytesCounter = newCounter(
		"scrubbed_bytes_total",
		"Bytes of table files whose checksums a scrub has verified.",
	)
	scrubCounter = newCounter("scrubs_total", "Scrubs that verified every table file.")
)

// Scrub verifies every block of the table files that exist at the call, at no more than
// bytesPerSecond. It reports damage like a read does. After an I/O error it continues with the other
// files, and returns the last such error. It must have returned before Close is called.
func (e *Engine) Scrub(ctx context.Context, bytesPerSecond int64) error {
	tables, err := e.listTables()
	if err != nil {
		return err
	}
	limiter := rate.NewLimiter(rate.Limit(bytesPerSecond), scrubBurstBytes)
	var lastErr error
	// The order of a map is random, so a process that restarts before the end still covers all files.
	for path := range tables {
		switch err := e.reportError(e.scrubTable(ctx, path, limiter)); {
		case ctx.Err() != nil && !errors.Is(err, ErrCorrupt):
			return txn.AsError(ctx.Err())
		case errors.Is(err, ErrCorrupt):
			return err
		case err != nil:
			lastErr = err
		}
	}
	if lastErr == nil {
		scrubCounter.Inc()
	}
	return lastErr
}

func (e *Engine) verifyTable(ctx context.Context, path string, limiter *rate.Limiter) error {
	err := e.readTable(ctx, path, limiter, func(reader *sstable.Reader) error {
		if err := reader.ValidateBlockChecksums(); err != nil {
			return err
		}
		scrubbedBytesCounter.Add(float64(reader.BlockReader().Readable().Size()))
		return nil
	})
	if !pebble.IsCorruptionError(err) && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	tables, listErr := e.listTables()
	if _, isInUse := tables[path]; !isInUse {
		// A compaction has replaced the file.
		return listErr
	}
	return newDamageError(path, err)
}
