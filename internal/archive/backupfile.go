package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/internal/progress"
	"github.com/seqkv/seqkv/internal/store"
)

// BackupFile is a backup that has been checked, and whose frames can be read in any order.
type BackupFile struct {
	Summary
	input    *io.SectionReader
	sections []*section
}

// checkedFrame is the result of the check of one frame.
type checkedFrame struct {
	section *section
	summary Summary
	isLast  bool
}

// OpenBackupFile is Verify on all cores.
func OpenBackupFile(ctx context.Context, input *io.SectionReader, progressOutput io.Writer) (*BackupFile, error) {
	advance, finish := progress.Start(progressOutput, "verify", input.Size(), progress.Bytes)
	defer finish()
	d := &decoder{input: io.NewSectionReader(input, 0, input.Size())}
	if err := d.readHeader(); err != nil {
		return nil, err
	}
	advance(int(d.summary.ByteCount))
	var frames []*checkedFrame
	var readErr error
	checks, checkContext := errgroup.WithContext(ctx)
	checks.SetLimit(runtime.GOMAXPROCS(0))
	for checkContext.Err() == nil && d.summary.ByteCount < input.Size() {
		offset, frame := d.summary.ByteCount, &checkedFrame{}
		var payload []byte
		if payload, readErr = d.readFrame(); readErr != nil {
			break
		}
		payload, frames = bytes.Clone(payload), append(frames, frame)
		advance(int(d.summary.ByteCount - offset))
		checks.Go(func() error { return frame.checkPayload(input, offset, payload) })
	}
	if err := errors.Join(checks.Wait(), ctx.Err()); err != nil {
		return nil, err
	}
	file := &BackupFile{Summary: d.summary, input: input}
	for index, frame := range frames {
		file.Version, file.Horizon, file.ExpiryClockLag = frame.summary.Version, frame.summary.Horizon, frame.summary.ExpiryClockLag
		file.RowCount, file.OutcomeCount = file.RowCount+frame.summary.RowCount, file.OutcomeCount+frame.summary.OutcomeCount
		if file.sections = append(file.sections, frame.section); frame.isLast && index == len(frames)-1 && readErr == nil {
			return file, nil
		} else if frame.isLast {
			return nil, fmt.Errorf("%w: data follows the end marker", ErrDamaged)
		}
	}
	if readErr == nil {
		_, readErr = d.readFrame()
	}
	return nil, readErr
}

// checkPayload sets f for the frame at offset of input, which has payload.
func (f *checkedFrame) checkPayload(input io.ReaderAt, offset int64, payload []byte) error {
	length, hash := len(payload), xxh3.Hash(payload)
	f.section = &section{loadChunks: func(ctx context.Context) ([][]byte, error) {
		payload := make([]byte, length)
		if _, err := input.ReadAt(payload, offset+frameLengthBytes); err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		} else if xxh3.Hash(payload) != hash {
			return nil, errChangedBackup
		}
		return [][]byte{payload}, ctx.Err()
	}}
	rest, rowCount, err := f.section.addChunk(payload)
	if err != nil {
		return newFrameError(offset, err)
	}
	f.summary.addChunk(rest)
	f.summary.RowCount, f.isLast = rowCount, rest.Last
	return nil
}

// Restore is the function Restore, but lets the rows bypass the log if target is not nil. For a part other than
// the first, it returns zero once that is stored.
func (f *BackupFile) Restore(ctx context.Context, log store.Log, target *BulkTarget, progressOutput io.Writer) (uint64, error) {
	bulk, err := newBulkRestore(f.sections, 0, target, progressOutput)
	if err != nil {
		return 0, err
	} else if bulk == nil {
		return Restore(ctx, log, io.NewSectionReader(f.input, 0, f.input.Size()), f.Summary, progressOutput)
	}
	bulk.setFingerprint(f.Summary)
	return bulk.run(ctx, log, f.Summary, prepareNothing, bulk.emitOutcomes)
}
