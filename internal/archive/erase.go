package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/progress"
	"github.com/seqkv/seqkv/internal/txn"
)

// maxReportedFailures limits the objects that the error of an erasure names.
const maxReportedFailures = 10

// Eraser removes rows from an archive. It replaces each object atomically under its name, so archivers and restores
// can run meanwhile. Another Eraser must not, because it could write back what this one has removed.
type Eraser struct{ repository *repository }

// OpenEraser returns an error unless objects is an archive.
func OpenEraser(ctx context.Context, objects objectstore.Store) (*Eraser, error) {
	r, err := openRepository(ctx, objects)
	return &Eraser{repository: r}, err
}

// GetClusterID returns the cluster that the archive belongs to.
func (e *Eraser) GetClusterID() string { return e.repository.clusterID }

// ExtendLog archives the batches of cluster through sequence, unless an archiver has. It does nothing if the stores no
// longer have the next one.
func (e *Eraser) ExtendLog(ctx context.Context, cluster Cluster, sequence uint64) error {
	a := NewArchiver(cluster, e.repository.objects, Config{})
	if err := a.findStart(ctx); err != nil || a.archived.Load().Sequence >= sequence {
		return err
	}
	start := *a.archived.Load()
	segments, err := a.listSegments(ctx, start.Sequence+1)
	if len(segments) > 0 {
		start = segments[len(segments)-1].end
	}
	if err == nil && start.Sequence < sequence {
		err = a.archiveLog(ctx, start, sequence, func(Position) {})
	}
	if errors.Is(err, txn.ErrHistoryTruncated) {
		return nil
	}
	return err
}

// EraseRows removes what was written to ranges before version, and returns the number of objects that had any. ranges
// are bounded, disjoint and sorted. It goes on past an object that it cannot read or replace, and then returns an error.
func (e *Eraser) EraseRows(
	ctx context.Context, ranges []txn.Range, version uint64, progressOutput io.Writer,
) (rewrittenCount int, err error) {
	filter, directories := rowFilter{ranges: ranges, version: version}, []string{baseDirectory, logDirectory}
	var names []string
	for _, directory := range directories {
		listed, err := e.repository.objects.List(ctx, directory, "")
		if err != nil {
			return 0, err
		}
		names = append(names, slices.DeleteFunc(listed, func(name string) bool { return !filter.mayMatch(name) })...)
	}
	advance, finish := progress.Start(progressOutput, "erase archive", int64(len(names)), "objects")
	defer finish()
	type result struct {
		isRewritten bool
		err         error
	}
	var failures []error
	err = visitInOrder(ctx, names, func(ctx context.Context, name string) (r result, _ error) {
		r.isRewritten, r.err = e.rewriteObject(ctx, name, filter)
		return r, nil
	}, func(_ string, r result) error {
		if advance(1); r.err != nil {
			failures = append(failures, r.err)
		} else if r.isRewritten {
			rewrittenCount++
		}
		return nil
	})
	if len(failures) > 0 {
		err = errors.Join(err, fmt.Errorf("%d objects may still have the data: %w",
			len(failures), errors.Join(failures[:min(len(failures), maxReportedFailures)]...)))
	}
	// An earlier version of an object that failed may be its only intact one.
	for index := 0; index < len(directories) && err == nil; index++ {
		err = e.repository.objects.DeleteRemnants(ctx, directories[index], filter.matchesObject)
	}
	return rewrittenCount, err
}

func (e *Eraser) rewriteObject(ctx context.Context, name string, filter rowFilter) (isRewritten bool, err error) {
	var kept [][]byte
	err = e.repository.getRecords(ctx, name, func(record []byte) error {
		filtered, err := filter.filterRecord(name, record)
		if filtered != nil {
			record, isRewritten = filtered, true
		}
		kept = append(kept, record)
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		// The retention has deleted it.
		return false, nil
	} else if err != nil || !isRewritten {
		return false, err
	}
	var records []byte
	for _, record := range kept {
		records = txn.AppendBytes(records, record)
	}
	return true, e.repository.putRecords(ctx, name, records)
}
