//go:build unix

package faultfs

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
)

// The undo directory has one entry per inode with unsynced changes. For a file it is a log of
// undoRecords. For a directory it is a directory with an empty file per unsynced name.
const (
	undoDirectoryName = "undo"
	undoHeaderBytes   = 32
	// sectorBytes is the unit that a disk writes atomically.
	sectorBytes = 512
)

// undoRecord describes a write of length bytes at offset to a file of oldSize bytes.
type undoRecord struct {
	offset, length, oldSize int64
	oldData                 []byte
}

func getUndoPath(directory string, info fs.FileInfo) string {
	name := strconv.FormatUint(info.Sys().(*syscall.Stat_t).Ino, 10)
	if info.IsDir() {
		name += ".names"
	}
	return filepath.Join(directory, undoDirectoryName, name)
}

// removeUndoPath tolerates a name that another goroutine marks as unsynced at the same time.
func removeUndoPath(path string) error {
	if err := os.RemoveAll(path); !errors.Is(err, syscall.ENOTEMPTY) {
		return err
	}
	return nil
}

func getNameMarkerPath(directory, path string) (string, error) {
	parent, err := os.Stat(filepath.Dir(path))
	if err != nil {
		return "", err
	}
	return filepath.Join(getUndoPath(directory, parent), filepath.Base(path)), nil
}

func markNameUnsynced(directory, path string) error {
	marker, err := getNameMarkerPath(directory, path)
	if err != nil {
		return err
	}
	// Both calls fail only if a concurrent fsync of the parent has just made the name durable.
	_ = os.Mkdir(filepath.Dir(marker), 0o700)
	_ = os.WriteFile(marker, nil, 0o600)
	return nil
}

func markNameDurable(directory, path string) error {
	marker, err := getNameMarkerPath(directory, path)
	if err != nil {
		return err
	}
	return os.RemoveAll(marker)
}

func appendUndoRecord(path string, record undoRecord) error {
	log, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	var encoded []byte
	for _, field := range []int64{record.offset, record.length, record.oldSize, int64(len(record.oldData))} {
		encoded = binary.LittleEndian.AppendUint64(encoded, uint64(field))
	}
	_, err = log.Write(append(encoded, record.oldData...))
	return errors.Join(err, log.Close())
}

// decodeUndoRecords ignores an incomplete last record, whose write never began.
func decodeUndoRecords(encoded []byte) (records []undoRecord) {
	for len(encoded) >= undoHeaderBytes {
		getField := func(index int) int64 { return int64(binary.LittleEndian.Uint64(encoded[8*index:])) }
		end := undoHeaderBytes + getField(3)
		if end > int64(len(encoded)) {
			break
		}
		records = append(records, undoRecord{getField(0), getField(1), getField(2), encoded[undoHeaderBytes:end]})
		encoded = encoded[end:]
	}
	return records
}

// DropUnsynced simulates a power loss for the files under dataDirectory, whose process must have
// exited. A file may vanish if its directory was not synced after its creation. Otherwise it keeps
// a random prefix, often empty, of its unsynced writes, of which the last may be torn.
func DropUnsynced(directory, dataDirectory string, random *rand.Rand) error {
	err := filepath.WalkDir(dataDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		marker, err := getNameMarkerPath(directory, path)
		if err != nil {
			return err
		}
		if _, err := os.Stat(marker); err == nil && random.IntN(4) > 0 {
			return os.Remove(path)
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		encoded, err := os.ReadFile(getUndoPath(directory, info))
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return errors.Join(err, undoWrites(path, decodeUndoRecords(encoded), random))
	})
	if err != nil {
		return fmt.Errorf("drop unsynced writes under %s: %w", dataDirectory, err)
	}
	return ForgetUnsynced(directory)
}

// ForgetUnsynced declares every write durable. Call it after replacing files of a stopped process.
func ForgetUnsynced(directory string) error {
	return os.RemoveAll(filepath.Join(directory, undoDirectoryName))
}

func undoWrites(path string, records []undoRecord, random *rand.Rand) error {
	if len(records) > 0 && random.IntN(3) == 0 {
		records = records[random.IntN(len(records)):]
		first := &records[0]
		keptBytes := max(0, (first.offset+random.Int64N(first.length+1))/sectorBytes*sectorBytes-first.offset)
		first.offset, first.oldData = first.offset+keptBytes, first.oldData[min(keptBytes, int64(len(first.oldData))):]
		if keptBytes > 0 {
			first.oldSize = max(first.oldSize, first.offset)
		}
	}
	target, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	for _, record := range slices.Backward(records) {
		_, writeError := target.WriteAt(record.oldData, record.offset)
		err = errors.Join(err, writeError, target.Truncate(record.oldSize))
	}
	return errors.Join(err, target.Close())
}
