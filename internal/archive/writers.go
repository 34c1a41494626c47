package archive

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"math"
	"os"
	"path"
	"regexp"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// An erasure cannot cancel a request to a bucket. So each process that writes rows to one keeps a record there of how
// long its requests can take effect. See journal/bugs/erasure-delayed-put.md.

const (
	writerDirectory = "writer"
	// A record covers the requests that are signed within writerLease. It is renewed after half of that.
	writerLease = time.Minute
	// MaxWriterWait is how long the requests of a process can take effect after it has last renewed its record.
	MaxWriterWait = writerLease + objectstore.RequestLifetime
	// writerRecordRetention is how long an erasure keeps a record after its deadline.
	writerRecordRetention = time.Hour
	// writerReleaseTimeout limits how long the release of a record delays the exit of a writer that is canceled.
	writerReleaseTimeout = 5 * time.Second
)

var writerNamePattern = regexp.MustCompile("^" + writerDirectory + "/[A-Z2-7]+$")

// writerRecord has cluster times after which no request of one process takes effect.
type writerRecord struct {
	Host      string
	ProcessID int
	Deadline  int64
	// FencedDeadline replaces Deadline for the rows that were read before FenceVersion.
	FenceVersion   uint64
	FencedDeadline int64
}

// writerRegistration is the objectstore.WriteTracker that maintains a writerRecord.
type writerRegistration struct {
	repository *repository
	now        func() int64

	// mutex is also held while the record is written.
	mutex sync.Mutex
	// name is empty unless a record may exist.
	name   string
	record writerRecord
	// signingDeadline has no monotonic reading, because requests are dated by the wall clock.
	signingDeadline time.Time
	// unansweredDeadlines has cluster times by the absentName of RecordUnansweredWrite.
	unansweredDeadlines map[string]int64
	// recordPutDeadline is the cluster time until which an unanswered PUT of the record can take effect.
	recordPutDeadline int64
}

func (w *writerRegistration) RegisterWrite(ctx context.Context) (time.Time, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if remaining := time.Until(w.signingDeadline); remaining > writerLease/2 && remaining <= writerLease {
		return w.signingDeadline, nil
	}
	signingDeadline, now, record := time.Now().Round(0).Add(writerLease), w.now(), w.record
	// An erasure may be about to delete a record that has expired.
	if w.name == "" || (record.Deadline != 0 && now > record.Deadline) {
		w.name = path.Join(writerDirectory, rand.Text())
	}
	record.Host, _ = os.Hostname()
	record.ProcessID, record.Deadline = os.Getpid(), now+MaxWriterWait.Microseconds()
	if err := w.putRecord(ctx, record); err != nil {
		return time.Time{}, err
	}
	w.signingDeadline = signingDeadline
	return signingDeadline, nil
}

func (w *writerRegistration) RecordUnansweredWrite(absentName string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.unansweredDeadlines == nil {
		w.unansweredDeadlines = map[string]int64{}
	}
	now := w.now()
	maps.DeleteFunc(w.unansweredDeadlines, func(_ string, deadline int64) bool { return deadline < now })
	w.unansweredDeadlines[absentName] = now + objectstore.RequestLifetime.Microseconds()
}

func (w *writerRegistration) WithdrawUnansweredWrites(absentName string, enforcesConditions func() bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if _, isRecorded := w.unansweredDeadlines[absentName]; isRecorded && enforcesConditions() {
		delete(w.unansweredDeadlines, absentName)
	}
}

// IsObjectRetained returns false, because only a rowWriteTracker knows the age of its object.
func (*writerRegistration) IsObjectRetained() bool { return false }

// rowWriteTracker is the objectstore.WriteTracker of one segment or part.
type rowWriteTracker struct {
	*writerRegistration
	// retentionStart is a cluster time before which no base ends that lets the retention delete the object.
	retentionStart int64
}

func (t rowWriteTracker) IsObjectRetained() bool {
	return t.now()+objectstore.RequestLifetime.Microseconds() < t.retentionStart+minBucketRetention.Microseconds()
}

func (w *writerRegistration) getUnansweredDeadline() (latest int64) {
	for _, deadline := range w.unansweredDeadlines {
		latest = max(latest, deadline)
	}
	return latest
}

func (r *repository) encodeWriterRecord(name string, record writerRecord) ([]byte, error) {
	encoded, err := json.Marshal(record)
	return r.encodeObject(name, txn.AppendBytes(nil, encoded)), err
}

func (w *writerRegistration) putRecord(ctx context.Context, record writerRecord) error {
	data, err := w.repository.encodeWriterRecord(w.name, record)
	if err != nil {
		return err
	}
	isUnanswered, err := objectstore.DetectUnansweredPuts(ctx, func(ctx context.Context) error {
		return w.repository.objects.Overwrite(ctx, w.name, data)
	})
	if isUnanswered {
		w.recordPutDeadline = w.now() + objectstore.RequestLifetime.Microseconds()
	}
	if err == nil {
		w.record = record
	}
	return recordWrite(w.name, data, err)
}

// acknowledgeFence records that the process sends no further request with rows from before version.
func (w *writerRegistration) acknowledgeFence(ctx context.Context, version uint64) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	// The write that set FencedDeadline may have been withdrawn since.
	if w.name == "" || (version <= w.record.FenceVersion && w.record.FencedDeadline <= w.getUnansweredDeadline()) {
		return nil
	}
	return w.putFence(ctx, max(version, w.record.FenceVersion))
}

func (w *writerRegistration) putFence(ctx context.Context, version uint64) error {
	record := w.record
	record.FenceVersion, record.FencedDeadline = version, w.getUnansweredDeadline()
	return w.putRecord(ctx, record)
}

// release ends the registration. No write may be in progress.
func (w *writerRegistration) release(parent context.Context) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.name == "" {
		return
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(parent))
	defer cancel()
	defer context.AfterFunc(parent, func() { wakeup.Sleep(ctx, writerReleaseTimeout); cancel() })()
	// A late PUT would create a deleted record again. The bucket may also deny deletions.
	if w.now() < max(w.getUnansweredDeadline(), w.recordPutDeadline) || w.repository.objects.Delete(ctx, w.name) != nil {
		// Deadline keeps an erasure from deleting the record before such a PUT has expired.
		w.record.Deadline = max(w.record.Deadline, w.recordPutDeadline)
		if err := w.putFence(ctx, math.MaxUint64); err != nil {
			slog.Warn("cannot release the record of this writer; erasures will wait until it expires", "error", err)
		}
	}
	w.name, w.record, w.signingDeadline = "", writerRecord{}, time.Time{}
}

// WaitForWriters returns nil once no request that a process has sent to a bucket, or is about to send, can add rows from
// before version. It must follow FenceArchivers, and precede EraseRows.
func (e *Eraser) WaitForWriters(ctx context.Context, version uint64, timeout time.Duration, progressOutput io.Writer) error {
	deadline, reports := time.Now().Add(timeout), rate.NewLimiter(rate.Every(timing.LogInterval), 1)
	reports.Allow()
	for {
		pending, err := e.findPendingWriters(ctx, version)
		if err != nil || pending == nil {
			return err
		} else if time.Now().After(deadline) {
			return txn.ErrUnavailable.Withf("timeout after %s: %v", timeout, pending)
		} else if reports.Allow() {
			fmt.Fprintln(progressOutput, "waiting:", pending)
		}
		if !wakeup.Sleep(ctx, timing.MaintenanceInterval) {
			return ctx.Err()
		}
	}
}

// loadWriterRecord replaces a damaged record, which would never expire, by one with the latest deadline that it can have had.
func (e *Eraser) loadWriterRecord(ctx context.Context, name string) (record writerRecord, err error) {
	recorder := &readRecorder{Store: e.repository.objects}
	source := repository{objects: recorder, clusterID: e.repository.clusterID}
	readErr := source.getJSON(ctx, name, &record)
	if !errors.Is(readErr, ErrDamaged) || errors.Is(readErr, fs.ErrNotExist) {
		return record, readErr
	}
	record = writerRecord{Host: "unknown, because the record was damaged", Deadline: e.Now() + MaxWriterWait.Microseconds()}
	data, err := source.encodeWriterRecord(name, record)
	if err == nil {
		err = recordWrite(name, data, recorder.Replace(ctx, name, recorder.lastData, data))
	}
	if err != nil {
		return record, errors.Join(readErr, err)
	}
	return record, nil
}

// findPendingWriters describes each process that can add rows from before version, and deletes old records.
func (e *Eraser) findPendingWriters(ctx context.Context, version uint64) (pending, err error) {
	objects, now := e.repository.objects, e.Now()
	names, err := objectstore.ListExhaustively(ctx, objects, writerDirectory)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if !writerNamePattern.MatchString(name) {
			continue
		}
		record, err := e.loadWriterRecord(ctx, name)
		if errors.Is(err, fs.ErrNotExist) && objectstore.HasDeleteMarker(ctx, objects, name) {
			continue
		} else if errors.Is(err, ErrDamaged) {
			pending = errors.Join(pending, fmt.Errorf("cannot tell whether a process still writes: %w", err))
			continue
		} else if err != nil {
			return nil, err
		}
		deadline, state := record.Deadline, "has not confirmed the erasure, so its writes"
		if record.FenceVersion >= version {
			deadline, state = record.FencedDeadline, "got no answer to a write, which"
		}
		if now < deadline {
			pending = errors.Join(pending, fmt.Errorf("process %d on %.255q (%s) %s can add the values until %s",
				record.ProcessID, record.Host, name, state, time.UnixMicro(deadline).UTC().Format(time.RFC3339)))
		} else if now-max(record.Deadline, record.FencedDeadline) > writerRecordRetention.Microseconds() {
			_ = objects.Delete(ctx, name)
		}
	}
	return pending, nil
}
