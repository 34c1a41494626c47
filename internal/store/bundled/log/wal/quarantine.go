package wal

import (
	"bytes"
	"errors"
	"log/slog"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The files of a damaged log may have entries that no other replica has. They are renamed, so that they
// are not recycled, and stay until ReleaseQuarantine.

const (
	quarantineSuffix = ".quarantined"
	// probeBytes is the start of a file without a valid header that must be zero if it was never used.
	probeBytes = 64 << 10
)

// UnreadableError is a read of a file of the log that has failed with EIO.
type UnreadableError struct {
	path  string
	cause error
}

func (e *UnreadableError) Error() string { return e.cause.Error() }

func (e *UnreadableError) Unwrap() error { return e.cause }

// QuarantineFile sets the file aside like a damaged one. The log must be closed.
func (e *UnreadableError) QuarantineFile(fs vfs.FS) error {
	return fs.Rename(e.path, e.path+quarantineSuffix)
}

// isUnused reports whether file, which has no valid header, starts like a zero-filled spare.
func isUnused(file *segmentFile) (bool, error) {
	data := make([]byte, min(file.size, probeBytes))
	err := file.readAt(data, 0)
	return bytes.Count(data, []byte{0}) == len(data), err
}

// quarantineDamagedFiles sets aside the spares that have a damaged header, and those of segments from
// firstSequence on, which the newest log needs but the loaded one does not include.
func (p *filePool) quarantineDamagedFiles(segments []*scannedSegment, firstSequence uint64, logger *slog.Logger) error {
	for _, spare := range slices.Clone(p.spares) {
		index := slices.IndexFunc(segments, func(scanned *scannedSegment) bool {
			return scanned.file == spare.segmentFile
		})
		isObsolete := index >= 0 && segments[index].sequence < firstSequence
		if index < 0 {
			var err error
			if isObsolete, err = isUnused(spare.segmentFile); err != nil {
				return err
			}
		}
		if isObsolete {
			continue
		}
		logger.Warn("setting a file of a damaged log aside until the replica has recovered", "file", spare.path)
		p.spares = slices.DeleteFunc(p.spares, func(other spareFile) bool { return other == spare })
		p.quarantined = append(p.quarantined, spare.path+quarantineSuffix)
		p.forgetFile(spare.segmentFile)
		if err := errors.Join(spare.close(), p.fs.Rename(spare.path, spare.path+quarantineSuffix)); err != nil {
			return err
		}
	}
	return nil
}

// adoptQuarantinedFile returns name without the suffix of a file that an earlier process has set aside.
func (p *filePool) adoptQuarantinedFile(name string) (original string, isQuarantined bool) {
	if original, isQuarantined = strings.CutSuffix(name, quarantineSuffix); isQuarantined {
		p.quarantined = append(p.quarantined, p.fs.PathJoin(p.path, name))
	}
	return original, isQuarantined
}

// HasQuarantinedFiles reports whether a damaged log is set aside. The goroutine that calls
// MaintainSpares may call it.
func (w *WAL) HasQuarantinedFiles() bool { return len(w.pool.quarantined) > 0 }

// ReleaseQuarantine deletes the files that are set aside. The goroutine that calls MaintainSpares may call it.
func (w *WAL) ReleaseQuarantine() (err error) {
	for _, path := range w.pool.quarantined {
		err = errors.Join(err, w.pool.fs.Remove(path))
	}
	w.pool.quarantined = nil
	return err
}
