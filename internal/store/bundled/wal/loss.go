package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seqkv/seqkv/internal/platform/dirsync"
)

// lossMarkerFileName is an empty file that exists from the first write after a loss until ClearLoss. Without it, a log
// whose copy was interrupted would pass for an intact one.
const lossMarkerFileName = "incomplete"

// lossState belongs to the goroutine that calls WriteBatch.
type lossState struct{ hasLoss, isLossSaved bool }

func (p *filePool) getLossMarkerPath() string { return p.fs.PathJoin(p.path, lossMarkerFileName) }

func (p *filePool) loadLossMarker() error {
	_, err := p.fs.Stat(p.getLossMarkerPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	p.hasLoss = true
	return err
}

// HasLoss reports whether an Open since the last ClearLoss has found no log, or one that lacks synced batches.
func (w *WAL) HasLoss() bool { return w.pool.hasLoss }

// SaveLoss makes the result of HasLoss durable. It must precede WriteBatch.
func (w *WAL) SaveLoss() error {
	p := w.pool
	if !p.hasLoss || p.isLossSaved {
		return nil
	}
	file, err := p.fs.Create(p.getLossMarkerPath(), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(file.Close(), dirsync.Sync(p.fs, p.path))
	}
	p.isLossSaved = err == nil
	return err
}

// ClearLoss durably records that the synced log is complete again.
func (w *WAL) ClearLoss() error {
	p := w.pool
	if !p.hasLoss {
		return nil
	}
	err := p.fs.Remove(p.getLossMarkerPath())
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		err = dirsync.Sync(p.fs, p.path)
	}
	p.hasLoss = err != nil
	return err
}

// hasLaterBatch reports whether data, which starts at an invalid record, has the end of one batch and the start of
// another. A batch is written only after the previous one is synced, so that record is then damaged and not torn.
func hasLaterBatch(data []byte, salt uint64) bool {
	const checksumBytes = 4
	stateHeader := append(binary.LittleEndian.AppendUint32(nil, stateBytes), byte(recordState))
	for offset := checksumBytes; offset < len(data); offset++ {
		index := bytes.Index(data[offset:], stateHeader)
		if index < 0 {
			break
		}
		offset += index
		candidate := data[offset-checksumBytes:]
		if state, err := decodeRecord(candidate, salt); err == nil {
			if _, err := decodeRecord(candidate[state.length:], salt); err == nil {
				return true
			}
		}
	}
	return false
}
