package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/internal/archive/postings"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	// maxArchiveWait is how long a scan of a recent state waits until the archive has that, polling every archivePollInterval.
	maxArchiveWait      = 3500 * time.Millisecond
	archivePollInterval = 200 * time.Millisecond
)

// ScanAsOf implements store.Archive.
func (r *Reader) ScanAsOf(ctx context.Context, clusterID string, request txn.ScanAsOfRequest) (*txn.ScanAsOfResponse, error) {
	keyRange, err := request.GetRange()
	if err != nil {
		return nil, err
	}
	return runQuery(ctx, r, func() (*txn.ScanAsOfResponse, error) {
		deadline := time.Now().Add(pageTimeout)
		q, version, err := r.openQueryAt(ctx, clusterID, request)
		if err != nil {
			return nil, err
		}
		response := &txn.ScanAsOfResponse{Version: version}
		response.Entries, response.ContinueKey, err = q.scanRows(ctx, keyRange, version, cmp.Or(request.Limit, txn.MaxHistoryLimit), deadline)
		return response, err
	})
}

// openQueryAt returns a query that has the state which request selects, and the version of that.
func (r *Reader) openQueryAt(ctx context.Context, clusterID string, request txn.ScanAsOfRequest) (*query, uint64, error) {
	for startTime := time.Now(); ; {
		q, err := r.openQuery(ctx, clusterID, false)
		switch {
		case err != nil:
			return nil, 0, err
		case request.HasVersion && request.Version < q.start.Version, !request.HasVersion && request.Time < q.start.Time:
			return nil, 0, txn.ErrHistoryTruncated.Withf("the archive begins at %s", q.start)
		case request.HasVersion && request.Version <= q.end.Version:
			return q, request.Version, nil
		case !request.HasVersion && request.Time < q.end.Time:
			version, maxVersion, err := q.findVersionAt(ctx, request.Time)
			if err == nil && version != maxVersion {
				err = txn.ErrHistoryTruncated.Withf("the archive lacks versions %d to %d", version+1, maxVersion)
			}
			return q, version, err
		// The first base of a cluster without a batch has no time.
		case time.Since(startTime) > maxArchiveWait, q.end.Time != 0 &&
			(time.Since(time.UnixMicro(q.end.Time)) > MaxLag || request.Time-q.end.Time > MaxLag.Microseconds()):
			return nil, 0, txn.ErrSnapshotUnknown.Withf("the archive has reached only %s", q.end)
		case !wakeup.Sleep(ctx, archivePollInterval):
			return nil, 0, ctx.Err()
		}
	}
}

// scanRows returns up to limit rows of keyRange after version, and the key after them unless they are all. It starts no
// further step after deadline, unless that is zero.
func (q *query) scanRows(
	ctx context.Context, keyRange txn.Range, version uint64, limit int, deadline time.Time,
) (rows []txn.Item, continueKey []byte, _ error) {
	for byteCount, stepLimit := 0, limit; !keyRange.IsEmpty(); {
		found, end, err := q.scanStep(ctx, keyRange, version, min(stepLimit, limit-len(rows)))
		if errors.Is(err, errTooManyValues) {
			stepLimit = maxValueBytes / txn.MaxValueBytes / 4
			continue
		} else if err != nil {
			return nil, nil, err
		}
		for _, row := range found {
			if byteCount += len(row.Key) + len(row.Value); byteCount > usualResponseBytes {
				return rows, row.Key, nil
			}
			rows = append(rows, row)
		}
		if bytes.Equal(end, keyRange.End) {
			break
		} else if keyRange.Start = end; len(rows) == limit || isPastDeadline(deadline) {
			return rows, end, nil
		}
	}
	return rows, nil, nil
}

func isPastDeadline(deadline time.Time) bool {
	return !deadline.IsZero() && time.Now().After(deadline)
}

// scanStep returns all rows from the start of keyRange to end, which are at most limit.
func (q *query) scanStep(ctx context.Context, keyRange txn.Range, version uint64, limit int) (rows []txn.Item, end []byte, _ error) {
	l := q.newStateLookup(txn.RangeSet{keyRange}, version, &valueBudget{})
	if l.isComplete {
		if err := l.limitStep(ctx, keyRange.Start); err != nil {
			return nil, nil, err
		} else if err := l.findChanges(ctx, func() bool { return !l.isComplete }); err != nil {
			return nil, nil, err
		}
	}
	if !l.isComplete {
		return nil, nil, txn.ErrHistoryTruncated.Withf("the archive has no base that its log continues through version %d", version)
	} else if err := l.visitBaseRows(ctx, l.keyRanges, l.setRow); err != nil {
		return nil, nil, err
	}
	keys := slices.AppendSeq(slices.Collect(maps.Keys(l.rows)), maps.Keys(l.versions))
	slices.Sort(keys)
	keys, end = slices.Compact(keys), l.keyRanges[0].End
	versions, candidateCount := l.findLastVersions(keys), 0
	for index, key := range keys {
		if versions[index] != l.versions[key] {
			continue
		} else if candidateCount++; candidateCount > limit {
			keys, end = keys[:index], []byte(key)
			break
		} else if versions[index] != 0 {
			delete(l.rows, key)
		}
	}
	if err := l.loadChangedRows(ctx, keys, versions); err != nil {
		return nil, nil, err
	} else if l.budget.isExceeded() {
		return nil, nil, errTooManyValues
	}
	for _, key := range keys {
		if row, isKnown := l.rows[key]; !isKnown {
			return nil, nil, txn.ErrHistoryTruncated.Withf("the archive lacks version %d", l.versions[key])
		} else if row.Exists {
			rows = append(rows, row)
		}
	}
	return rows, end, nil
}

// limitStep ends l.keyRanges, which begin at start, where a run or the base would have to read more than a few frames.
func (l *stateLookup) limitStep(ctx context.Context, start []byte) error {
	var group errgroup.Group
	limitBy := func(frameCount int, getFiles func() (sortedFiles, error)) {
		group.Go(func() error {
			files, err := getFiles()
			if err != nil || len(files.bounds) == 0 {
				return err
			}
			table, err := l.query.getTable(ctx, files.getName(max(countKeysThrough(files.bounds, start)-1, 0)))
			if err != nil {
				return err
			}
			l.mutex.Lock()
			defer l.mutex.Unlock()
			if bounds, index := getBounds(table.frames), countKeysThrough(getBounds(table.frames), start)+frameCount-1; index < len(bounds) {
				l.limitKeys(bounds[index].Key)
			} else if index = countKeysThrough(files.bounds, start); index < len(files.bounds) {
				l.limitKeys(files.bounds[index].Key)
			}
			return nil
		})
	}
	for _, s := range l.spans {
		if s.run == nil {
			continue
		}
		limitBy(stepBlocks, func() (sortedFiles, error) {
			m, err := l.query.getRunManifest(ctx, *s.run)
			if errors.Is(err, ErrDamaged) {
				return sortedFiles{}, nil
			} else if err != nil {
				return sortedFiles{}, err
			}
			return m.keyFiles, nil
		})
	}
	if l.base != nil {
		limitBy(stepPages, func() (sortedFiles, error) {
			index, err := l.query.getBaseIndex(ctx, *l.base)
			if err != nil {
				return sortedFiles{}, err
			}
			return index.sortedFiles, nil
		})
	}
	return group.Wait()
}

// countKeysThrough returns the number of bounds whose key is not above key.
func countKeysThrough(bounds []postings.Posting, key []byte) int {
	return sort.Search(len(bounds), func(index int) bool { return bytes.Compare(bounds[index].Key, key) > 0 })
}
