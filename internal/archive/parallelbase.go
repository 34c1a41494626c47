package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"path"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv/internal/archive/seekable"
	"github.com/seqkv/seqkv/internal/clustercopy"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// minBaseBytesPerSecond is the lowest AutomaticRate of a base.
	minBaseBytesPerSecond = 128 << 20
	// maxSnapshotStall is how long a base keeps its snapshot while a write fails. The stores keep every replaced row for
	// that snapshot, and the base can continue with another one.
	maxSnapshotStall = 20 * time.Second
)

// retryWithSnapshot is retry, but returns the last error once attempts have failed for maxSnapshotStall.
func retryWithSnapshot(ctx context.Context, action string, attempt func() error) error {
	var lastErr error
	var firstFailureTime time.Time
	err := retry(ctx, action, func() error {
		if lastErr = attempt(); lastErr != nil && firstFailureTime.IsZero() {
			firstFailureTime = time.Now()
		} else if time.Since(firstFailureTime) >= maxSnapshotStall {
			return nil
		}
		return lastErr
	})
	return cmp.Or(err, lastErr)
}

// partSummary lets a restore find the parts of a key range without reading the others. After an erasure its bounds and
// its size may be too large.
type partSummary struct {
	FirstKey      []byte `json:",omitempty"`
	LastKey       []byte `json:",omitempty"`
	RowBytes      int64  `json:",omitempty"`
	MaxExpireTime int64  `json:",omitempty"`
	HasOutcomes   bool   `json:",omitempty"`
}

// partBuilder collects the pages of one part, as their stores have compressed them.
type partBuilder struct {
	partSummary
	name      string
	frames    *seekable.Builder
	byteCount int64
}

// baseWriter writes the pending ranges of a base from one snapshot.
type baseWriter struct {
	archiver *Archiver
	snapshot *clustercopy.Snapshot
	limiter  *rate.Limiter

	// mutex guards these fields.
	mutex                 sync.Mutex
	base                  *manifest
	pendingRows           txn.RangeSet
	hasPendingOutcomes    bool
	savedCount            int
	doneBytes, totalBytes int64
	startTime, reportTime time.Time
}

// writePendingParts completes the parts of base. It has one version unless its snapshot is lost or it is resumed.
func (a *Archiver) writePendingParts(ctx context.Context, base *manifest) error {
	if len(base.Pending) == 0 {
		return nil
	}
	// The snapshot includes this batch.
	a.partStarts.Store(base, a.archived.Load().Sequence)
	defer a.partStarts.Delete(base)
	snapshot, err := openSnapshot(ctx, a.cluster, clustercopy.Options{Concurrency: a.config.Parallelism, YieldsToErasure: true})
	if err != nil {
		return err
	} else if snapshot == nil {
		a.partStarts.Delete(base)
		return a.writeParts(ctx, base)
	}
	defer snapshot.Close()
	base.End.Sequence, base.End.Version = max(base.End.Sequence, snapshot.Sequence), max(base.End.Version, snapshot.Version)
	w := &baseWriter{
		archiver: a, snapshot: snapshot, base: base, savedCount: len(base.Parts), startTime: time.Now(), reportTime: time.Now(),
		limiter: newRateLimiter(chooseRate(a.config.BytesPerSecond, minBaseBytesPerSecond, snapshot)),
	}
	for _, request := range base.Pending {
		if w.hasPendingOutcomes = w.hasPendingOutcomes || request.HasOutcomes; !request.HasOutcomes {
			w.pendingRows = w.pendingRows.Add(txn.Range{Start: request.Start, End: request.End})
		}
	}
	w.totalBytes = snapshot.EstimateBytes(w.pendingRows) + snapshot.EstimatedBytes - snapshot.EstimateBytes(txn.RangeSet{{}})
	if err := snapshot.VisitRanges(ctx, w.pendingRows, w.writeRows); err != nil || !w.hasPendingOutcomes {
		return err
	}
	return w.writeOutcomes(ctx)
}

func (w *baseWriter) newPart() *partBuilder {
	name := path.Join(w.base.Directory, partPrefix+rand.Text())
	return &partBuilder{name: name, frames: w.archiver.newFrames(name)}
}

// addPage adds page to part, and reports whether that is full.
func (w *baseWriter) addPage(part *partBuilder, page *clustercopy.Page) bool {
	if part.FirstKey == nil {
		part.FirstKey = bytes.Clone(page.FirstKey)
	}
	part.frames.Add(page.FirstKey, 0, page.Frame)
	part.byteCount += page.ByteCount
	if part.HasOutcomes = page.OutcomeCount > 0; !part.HasOutcomes {
		part.LastKey, part.RowBytes = bytes.Clone(page.LastKey), part.byteCount
		part.MaxExpireTime = max(part.MaxExpireTime, page.MaxExpireTime)
	}
	return part.byteCount >= int64(w.archiver.config.partBytes)
}

// putPart repeats the write of part unless an erasure has completed since the snapshot.
func (w *baseWriter) putPart(ctx context.Context, part *partBuilder) error {
	var fenceErr error
	object := w.archiver.finishFrames(part.name, part.frames)
	part.frames = nil
	err := retryWithSnapshot(ctx, "write a part of the base", func() error {
		err := w.archiver.putRows(ctx, part.name, object, w.snapshot.Version, w.base.Start.Time)
		if errors.Is(err, errFenced) {
			fenceErr, err = err, nil
		}
		return err
	})
	w.reportProgress(part.byteCount)
	return errors.Join(err, fenceErr)
}

func (w *baseWriter) reportProgress(byteCount int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.doneBytes += byteCount; time.Since(w.reportTime) >= timing.LogInterval {
		w.reportTime, w.totalBytes = time.Now(), max(w.totalBytes, w.doneBytes)
		timeLeft := time.Duration(float64(time.Since(w.startTime)) * float64(w.totalBytes-w.doneBytes) / float64(max(w.doneBytes, 1)))
		slog.Info("taking a base", "directory", w.base.Directory, "bytes", w.doneBytes, "estimated_bytes", w.totalBytes,
			"time_left", timeLeft.Round(time.Second))
	}
}

func (w *baseWriter) writeRows(ctx context.Context, keyRange txn.Range) error {
	part := w.newPart()
	completePart := func(end []byte) error {
		if err := w.putPart(ctx, part); err != nil {
			return err
		}
		return w.recordParts(ctx, txn.RangeSet{{Start: keyRange.Start, End: end}}, part)
	}
	if err := w.snapshot.ReadRowPages(ctx, keyRange, func(page *clustercopy.Page) (err error) {
		if w.addPage(part, page) && len(page.ResumeKey) > 0 {
			err, part = completePart(bytes.Clone(page.ResumeKey)), w.newPart()
		}
		return errors.Join(err, waitForBytes(ctx, w.limiter, int(page.ByteCount)))
	}); err != nil {
		return err
	}
	return completePart(keyRange.End)
}

// writeOutcomes records its parts only at the end, because the stores provide the outcomes in no common order.
func (w *baseWriter) writeOutcomes(ctx context.Context) error {
	var mutex sync.Mutex
	parts := []*partBuilder{w.newPart()}
	if err := w.snapshot.ReadOutcomePages(ctx, func(page *clustercopy.Page) (err error) {
		mutex.Lock()
		part := parts[len(parts)-1]
		isFull := w.addPage(part, page)
		if isFull {
			parts = append(parts, w.newPart())
		}
		mutex.Unlock()
		if isFull {
			err = w.putPart(ctx, part)
		}
		return errors.Join(err, waitForBytes(ctx, w.limiter, int(page.ByteCount)))
	}); err != nil {
		return err
	} else if err := w.putPart(ctx, parts[len(parts)-1]); err != nil {
		return err
	}
	w.hasPendingOutcomes = false
	return w.recordParts(ctx, nil, parts...)
}

// recordParts adds parts, which complete the keys of done, to the base, and now and then writes its progress.
func (w *baseWriter) recordParts(ctx context.Context, done txn.RangeSet, parts ...*partBuilder) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	base := w.base
	for _, part := range parts {
		if len(base.Summaries) == len(base.Parts) {
			base.Summaries = append(base.Summaries, part.partSummary)
		}
		base.Parts = append(base.Parts, part.name)
	}
	w.pendingRows, base.Pending = w.pendingRows.Subtract(done), nil
	for _, keyRange := range w.pendingRows {
		base.Pending = append(base.Pending, &pb.PageRequest{Start: keyRange.Start, End: keyRange.End})
	}
	if w.hasPendingOutcomes {
		base.Pending = append(base.Pending, &pb.PageRequest{HasOutcomes: true})
	}
	if len(base.Parts) <= w.savedCount+w.savedCount/partsPerProgressWrite || len(base.Pending) == 0 {
		return nil
	}
	w.savedCount = len(base.Parts)
	return retryWithSnapshot(ctx, "record the progress of the base", func() error {
		return w.archiver.putJSON(ctx, path.Join(base.Directory, progressName), base)
	})
}
