package wal

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seqkv/seqkv/internal/platform/dirsync"
)

// lossMarkerFileName is a file that exists from the first write after a loss until ClearLoss. Without it, a log whose
// copy was interrupted would pass for an intact one. Earlier releases complete the copy without deleting the file, so it
// has the Position at which the log is complete, and a checksum.
const (
	lossMarkerFileName = "incomplete"
	lossMarkerBytes    = 24
)

// Position identifies an entry. The zero value is unknown.
type Position struct{ Term, Index uint64 }

// lossState belongs to the goroutine that calls WriteBatch.
type lossState struct {
	hasLoss, hasStaleMarker bool
	// savedTarget is the last successful argument of SaveLoss, or nil.
	savedTarget *Position
}

func (p *filePool) getLossMarkerPath() string { return p.fs.PathJoin(p.path, lossMarkerFileName) }

func encodeLossMarker(target Position) []byte {
	data := appendUint64s(nil, target.Term, target.Index)
	return appendUint64s(data, uint64(crc32.Checksum(data, castagnoli)))
}

// loadLossMarker records a loss unless contents, which may be nil, has reached the target of the marker.
func (p *filePool) loadLossMarker(contents *Contents) error {
	file, err := p.fs.Open(p.getLossMarkerPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	// The target of an unreadable marker is unknown.
	var target Position
	data := make([]byte, lossMarkerBytes)
	_, _ = file.ReadAt(data, 0)
	readUint64s(data, &target.Term, &target.Index)
	p.hasStaleMarker = target.Index != 0 && bytes.Equal(data, encodeLossMarker(target)) && contents.hasReached(target)
	p.hasLoss = p.hasLoss || !p.hasStaleMarker
	return nil
}

// hasReached reports whether the log c, which may be nil, is at least as up to date as target.
func (c *Contents) hasReached(target Position) bool {
	if c == nil {
		return false
	}
	lastTerm := c.Snapshot.Term
	if len(c.Entries) > 0 {
		lastTerm = c.Entries[len(c.Entries)-1].Term
	}
	return cmp.Or(cmp.Compare(lastTerm, target.Term), cmp.Compare(c.State.LastIndex, target.Index)) >= 0
}

// HasLoss reports whether an Open since the last ClearLoss has found no log, or one that lacks synced batches. The loss
// also ends at an Open that finds the target of SaveLoss reached.
func (w *WAL) HasLoss() bool { return w.pool.hasLoss }

// SaveLoss makes the result of HasLoss durable. It must precede WriteBatch. A log that has reached target, which may be
// unknown, lacks nothing.
func (w *WAL) SaveLoss(target Position) error {
	p := w.pool
	if !p.hasLoss || (p.savedTarget != nil && *p.savedTarget == target) {
		return nil
	}
	// Create would first delete the file. A torn write leaves the target unknown.
	file, err := p.fs.OpenReadWrite(p.getLossMarkerPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(encodeLossMarker(target), 0)
	if err = errors.Join(err, file.Sync(), file.Close(), dirsync.Sync(p.fs, p.path)); err == nil {
		p.savedTarget = new(target)
	}
	return err
}

// ClearLoss durably records that the synced log is complete again.
func (w *WAL) ClearLoss() error {
	p := w.pool
	if !p.hasLoss && !p.hasStaleMarker {
		return nil
	}
	err := p.fs.Remove(p.getLossMarkerPath())
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		err = dirsync.Sync(p.fs, p.path)
	}
	if err == nil {
		p.lossState = lossState{}
	}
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
