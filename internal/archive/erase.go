package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/progress"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	// maxReportedFailures limits the objects that the error of an erasure names.
	maxReportedFailures = 10
	// maxRewriteAttempts limits the attempts for an object that changes meanwhile, or that is listed but absent.
	maxRewriteAttempts = 4
)

// rowDirectories have the objects with rows or their keys.
var rowDirectories = []string{baseDirectory, logDirectory, postingDirectory}

// ErrArchiveMissing is the error of an Eraser whose location no longer has the archive that it opened.
var ErrArchiveMissing = errors.New("the archive was unmounted, moved or replaced during the erasure")

// Eraser removes rows from an archive. It replaces each object atomically under its name, and only if that is
// unchanged, so archivers, restores and other Erasers can run meanwhile.
type Eraser struct {
	// Now returns cluster time. OpenEraser sets it to the wall clock.
	Now func() int64

	repository *repository
	archiveID  string
	// lastVersion is the end of the archive when it was opened.
	lastVersion uint64
}

// OpenEraser returns an error unless objects is an archive. It gives that an ID if it has none.
func OpenEraser(ctx context.Context, objects objectstore.Store) (*Eraser, error) {
	r, err := openRepository(ctx, objects)
	if err != nil {
		return nil, err
	}
	var end Position
	if err := r.withMediaChecks().getJSON(ctx, headName, &end); err != nil && !errors.Is(err, ErrDamaged) {
		return nil, err
	} else if end, err = r.findLogEnd(ctx, end); err != nil {
		return nil, err
	}
	archiveID, err := r.ensureID(ctx, "")
	now := func() int64 { return time.Now().UnixMicro() }
	return &Eraser{Now: now, repository: r, archiveID: archiveID, lastVersion: end.Version}, err
}

// GetArchiveID returns the ID under which the archivers of the archive report their progress.
func (e *Eraser) GetArchiveID() string { return e.archiveID }

// GetLastVersion returns the last version that the archive had when it was opened.
func (e *Eraser) GetLastVersion() uint64 { return e.lastVersion }

// checkID distinguishes the archive from an empty mount point, in which a running archiver writes a new marker.
func (e *Eraser) checkID(ctx context.Context) error {
	var stored identity
	if err := e.repository.getJSON(ctx, identityName, &stored); err != nil && !errors.Is(err, ErrDamaged) {
		return err
	} else if stored.ID != e.archiveID {
		return ErrArchiveMissing
	}
	return nil
}

// GetClusterID returns the cluster that the archive belongs to.
func (e *Eraser) GetClusterID() string { return e.repository.clusterID }

// ExtendLog archives the batches of cluster through sequence, unless an archiver has. It does nothing if the stores no
// longer have the next one.
func (e *Eraser) ExtendLog(ctx context.Context, cluster Cluster, sequence uint64) error {
	if err := e.checkID(ctx); err != nil {
		return err
	}
	a := NewArchiver(cluster, e.repository.objects, Config{})
	defer a.writer.release(ctx)
	if err := a.findStart(ctx); err != nil || a.archived.Load().Sequence >= sequence {
		return err
	}
	start, err := a.findLogEnd(ctx, *a.archived.Load())
	if err == nil && start.Sequence < sequence {
		err = a.archiveLog(ctx, start, sequence, func(Position) {})
	}
	if errors.Is(err, txn.ErrHistoryTruncated) {
		return nil
	}
	return err
}

// EraseRows removes what was written to ranges before version, and returns the number of segments and parts that had any.
// ranges are bounded, disjoint and sorted. It goes on past an object that it cannot read or replace, and then returns an error.
func (e *Eraser) EraseRows(
	ctx context.Context, ranges []txn.Range, version uint64, progressOutput io.Writer,
) (rewrittenCount int, err error) {
	// A late replacement would have the rows that the next erasure removes.
	writer := &writerRegistration{repository: e.repository, now: e.Now}
	defer writer.release(ctx)
	ctx = objectstore.WithWriteTracker(ctx, writer)
	filter, isClean := rowFilter{ranges: ranges, version: version}, map[string]bool{}
	// The retention may have deleted an object that is absent, but only a later listing shows that.
	var firstListing []string
	for pass := 1; ; pass++ {
		var names []string
		for _, directory := range rowDirectories {
			listed, err := objectstore.ListExhaustively(ctx, e.repository.objects, directory)
			if err != nil {
				return rewrittenCount, err
			}
			names = append(names, listed...)
		}
		if err := e.checkID(ctx); err != nil {
			return rewrittenCount, err
		}
		if pass == 1 {
			firstListing = slices.Sorted(slices.Values(names))
		}
		isDone := func(name string) bool {
			// The indexer has filtered the files that it has written since the fence, and replaces them all the time.
			return isClean[name] || !filter.mayMatch(name) || (isPostingFile(name) && !hasName(firstListing, name))
		}
		names = slices.DeleteFunc(names, isDone)
		count, err := e.rewriteObjects(ctx, names, filter, isClean, progressOutput)
		rewrittenCount, progressOutput = rewrittenCount+count, io.Discard
		if names = slices.DeleteFunc(names, isDone); err != nil {
			// An earlier version of an object that failed may be its only intact one, so the remnants stay.
			return rewrittenCount, err
		} else if len(names) == 0 && pass > 1 {
			break
		} else if pass == maxRewriteAttempts {
			return rewrittenCount, fmt.Errorf("%d objects are listed, but cannot be read, such as %s", len(names), names[0])
		} else if len(names) > 0 && !wakeup.Sleep(ctx, retryDelay) {
			return rewrittenCount, ctx.Err()
		}
	}
	for _, directory := range rowDirectories {
		if err := e.repository.objects.DeleteRemnants(ctx, directory, filter.matchesObject); err != nil {
			return rewrittenCount, err
		}
	}
	return rewrittenCount, e.checkID(ctx)
}

// rewriteObjects sets isClean for each of names that no longer has a row that filter selects. It skips absent objects.
func (e *Eraser) rewriteObjects(
	ctx context.Context, names []string, filter rowFilter, isClean map[string]bool, progressOutput io.Writer,
) (rewrittenCount int, err error) {
	advance, finish := progress.Start(progressOutput, "erase archive", int64(len(names)), "objects")
	defer finish()
	type result struct {
		isRewritten bool
		err         error
	}
	var failures []error
	err = visitInOrder(ctx, names, func(ctx context.Context, name string) (r result, _ error) {
		for range maxRewriteAttempts {
			if r.isRewritten, r.err = e.rewriteObject(ctx, name, filter); !errors.Is(r.err, objectstore.ErrChanged) {
				break
			}
		}
		if errors.Is(r.err, fs.ErrNotExist) && objectstore.HasDeleteMarker(ctx, e.repository.objects, name) {
			return result{}, nil
		}
		return r, nil
	}, func(name string, r result) error {
		advance(1)
		if isClean[name] = r.err == nil; r.err == nil && r.isRewritten && !isPostingFile(name) {
			rewrittenCount++
		} else if r.err != nil && !errors.Is(r.err, fs.ErrNotExist) {
			failures = append(failures, r.err)
		}
		return nil
	})
	if len(failures) > 0 {
		err = errors.Join(err, fmt.Errorf("%d objects may still have the data: %w",
			len(failures), errors.Join(failures[:min(len(failures), maxReportedFailures)]...)))
	}
	return rewrittenCount, err
}

// readRecorder is an object store that keeps the result of its last Get.
type readRecorder struct {
	objectstore.Store
	lastData []byte
}

func (r *readRecorder) Get(ctx context.Context, name string) (_ []byte, err error) {
	r.lastData, err = r.Store.Get(ctx, name)
	return r.lastData, err
}

func (e *Eraser) rewriteObject(ctx context.Context, name string, filter rowFilter) (isRewritten bool, err error) {
	var kept [][]byte
	recorder := &readRecorder{Store: e.repository.objects}
	source := repository{objects: recorder, clusterID: e.repository.clusterID}
	err = source.getRecords(ctx, name, func(record []byte) error {
		filtered, err := filter.filterRecord(name, record)
		if filtered != nil {
			record, isRewritten = filtered, true
		}
		kept = append(kept, record)
		return err
	})
	if err != nil || !isRewritten {
		return false, err
	}
	var records []byte
	for _, record := range kept {
		records = txn.AppendBytes(records, record)
	}
	data, err := source.reencodeObject(name, recorder.lastData, records)
	if err != nil {
		return false, newDamageError(name, err)
	}
	return true, recordWrite(name, data, recorder.Replace(ctx, name, recorder.lastData, data))
}
