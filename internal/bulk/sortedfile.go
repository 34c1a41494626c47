package bulk

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"

	"github.com/seqkv/seqkv/internal/bulkload"
	"github.com/seqkv/seqkv/internal/pb"
)

var byteOrderMark = []byte("\uFEFF")

// fileCell is the lines of a bulkload.Cell.
type fileCell struct {
	offset, length int64
	// firstLine counts from 1.
	firstLine int64
	hash      uint64
}

// SortedFile is a file with the lines that Import reads, in UTF-8, whose keys ascend and have no deadline.
type SortedFile struct {
	// Source has no cell if the file has no key.
	bulkload.Source
	// KeyCount is the number of lines that are not blank.
	KeyCount int64

	file  io.ReaderAt
	cells []fileCell
}

// IndexSortedFile reads the byteCount bytes of file once, and reports each part to advance. It parses only a sample of
// the lines, so ReadCells can still return an InputError.
func IndexSortedFile(ctx context.Context, file io.ReaderAt, byteCount int64, advance func(byteCount int)) (*SortedFile, error) {
	f := &SortedFile{file: file}
	f.ReadCells = f.readCells
	var offset int64
	start := make([]byte, len(byteOrderMark))
	if _, _ = file.ReadAt(start, 0); bytes.Equal(start, byteOrderMark) {
		offset = int64(len(start))
	} else if start[0] >= 0xfe {
		return nil, &InputError{1, errors.New("the file is in UTF-16, but --bulk requires UTF-8")}
	}
	reader, cellBytes := newChunkReader(io.NewSectionReader(file, offset, byteCount-offset)), bulkload.GetCellBytes(byteCount)
	var fingerprint, cellHash xxh3.Hasher
	var lastLine []byte
	var lastLineNumber int64
	finishCell := func() {
		if last := len(f.cells) - 1; last >= 0 {
			cell := &f.cells[last]
			cell.length, cell.hash = offset-cell.offset, cellHash.Sum64()
			f.Cells[last].ByteCount = cell.length
			_, _ = fingerprint.Write(binary.LittleEndian.AppendUint64(nil, cell.hash))
			advance(int(cell.length))
		}
		cellHash.Reset()
	}
	for {
		line, err := reader.readLine()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		if len(bytes.TrimSpace(line)) > 0 {
			if len(f.cells) == 0 || offset-f.cells[len(f.cells)-1].offset >= cellBytes {
				finishCell()
				if err := f.addCell(ctx, line, fileCell{offset: offset, firstLine: reader.lineCount}); err != nil {
					return nil, err
				}
			}
			f.KeyCount, lastLine, lastLineNumber = f.KeyCount+1, append(lastLine[:0], line...), reader.lineCount
		}
		_, _ = cellHash.Write(line)
		offset += int64(len(line))
	}
	if finishCell(); f.KeyCount == 0 {
		return f, nil
	}
	last, err := parseSortedEntry(lastLine, lastLineNumber, nil)
	if err != nil {
		return nil, err
	} else if start := f.Cells[len(f.Cells)-1].Start; bytes.Compare(last.Key, start) < 0 {
		return nil, newOrderError(lastLineNumber, last.Key, start)
	}
	digest := fingerprint.Sum128().Bytes()
	f.End, f.Fingerprint = append(last.Key, 0), digest[:]
	return f, nil
}

// addCell begins a cell with line.
func (f *SortedFile) addCell(ctx context.Context, line []byte, cell fileCell) error {
	var previous []byte
	if len(f.Cells) > 0 {
		previous = f.Cells[len(f.Cells)-1].Start
	}
	put, err := parseSortedEntry(line, cell.firstLine, previous)
	if err != nil {
		return err
	}
	f.cells, f.Cells = append(f.cells, cell), append(f.Cells, bulkload.Cell{Start: put.Key})
	return ctx.Err()
}

// parseSortedEntry returns an InputError unless line is valid, and has a higher key than previous.
func parseSortedEntry(line []byte, number int64, previous []byte) (importedPut, error) {
	put, err := parseEntry(line)
	switch {
	case err != nil:
		return put, &InputError{number, err}
	case put.HasExpiry():
		return put, &InputError{number, errors.New("--bulk takes no expire_time, because a deadline could pass before " +
			"its key is visible; import such keys afterwards, without --bulk")}
	case bytes.Compare(put.Key, previous) <= 0:
		return put, newOrderError(number, put.Key, previous)
	}
	return put, nil
}

func newOrderError(number int64, key, earlierKey []byte) error {
	return &InputError{number, fmt.Errorf("key %.64q follows %.64q, but --bulk requires unique keys in ascending order of "+
		"their bytes, as 'seqkv export' writes them", key, earlierKey)}
}

func (f *SortedFile) readCells(ctx context.Context, first, end int, emit func(*pb.Row) error) error {
	var text []byte
	var row pb.Row
	for index := first; index < end && ctx.Err() == nil; index++ {
		cell := f.cells[index]
		text = append(text[:0], make([]byte, cell.length)...)
		if length, err := f.file.ReadAt(text, cell.offset); length < len(text) && !errors.Is(err, io.EOF) {
			return err
		} else if xxh3.Hash(text[:length]) != cell.hash {
			return fmt.Errorf("the file has changed after line %d since its first reading", cell.firstLine-1)
		}
		number, previous := cell.firstLine-1, []byte(nil)
		for line := range bytes.Lines(text) {
			if number++; len(bytes.TrimSpace(line)) == 0 {
				continue
			}
			put, err := parseSortedEntry(line, number, previous)
			switch {
			case err != nil:
				return err
			case index+1 < len(f.cells) && bytes.Compare(put.Key, f.Cells[index+1].Start) >= 0:
				return newOrderError(f.cells[index+1].firstLine, f.Cells[index+1].Start, put.Key)
			case bytes.Compare(put.Key, f.End) >= 0:
				return &InputError{number, fmt.Errorf("key %.64q is above that of the last line, but --bulk requires "+
					"ascending keys", put.Key)}
			}
			row.Key, row.Value, row.Version, previous = put.Key, put.Value, 0, put.Key
			if err := emit(&row); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}
