//go:build unix

package test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
)

// findMarkerFiles returns the files below directory that have marker, verbatim or compressed. It decodes them without the
// product's readers, and ignores tombstones and checksums of records.
func findMarkerFiles(t *testing.T, directory string, marker []byte) (paths []string) {
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		var data []byte
		if err == nil && entry.Type().IsRegular() {
			data, err = os.ReadFile(path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		for _, decode := range []func([]byte) []byte{bytes.Clone, decodeLogSegment, decodeTable, decodeArchiveObject} {
			if bytes.Contains(decode(data), marker) {
				paths = append(paths, strings.TrimPrefix(path, directory))
				break
			}
		}
		return err
	}))
	return paths
}

// decodeLogSegment also finds the compressed records that remain from an earlier use of the file.
func decodeLogSegment(data []byte) (decoded []byte) {
	// A record of the file has a length, a kind, an index and a term before that of the partition.
	const lengthOffset, entryHeaderBytes, recordHeaderBytes = 21, 16, 14
	compressedHeader := []byte{1, 5}
	for offset := lengthOffset; bytes.HasPrefix(data, []byte("seqkvlog")); offset++ {
		distance := bytes.Index(data[offset:], compressedHeader)
		if offset += distance; distance < 0 {
			break
		}
		end := offset - entryHeaderBytes + int(binary.LittleEndian.Uint32(data[offset-lengthOffset:]))
		if end > len(data) || end < offset+recordHeaderBytes {
			continue
		}
		if size, err := s2.DecodedLen(data[offset+recordHeaderBytes : end]); err == nil && size < 32<<20 {
			block, _ := s2.Decode(nil, data[offset+recordHeaderBytes:end])
			decoded = append(decoded, block...)
		}
	}
	return decoded
}

func decodeTable(data []byte) (decoded []byte) {
	readable, err := sstable.NewSimpleReadable(vfs.NewMemFile(data))
	if err != nil {
		return nil
	}
	reader, err := sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{})
	if err != nil {
		return nil
	}
	defer reader.Close()
	iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return nil
	}
	defer iterator.Close()
	for row := iterator.First(); row != nil; row = iterator.Next() {
		value, _, _ := row.Value(nil)
		decoded = append(decoded, value...)
	}
	return decoded
}

func decodeArchiveObject(data []byte) (decoded []byte) {
	if frame, isObject := bytes.CutPrefix(data, []byte("seqkvarc\x01")); isObject {
		decoded, _ = zstd.DecodeTo(nil, frame)
	}
	return decoded
}
