package archive

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/internal/archive/postings"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

// The row of a key at a past version comes from its last change since the start of the latest base before that version,
// or else from that base.

const (
	// A step of a scan reads up to stepBlocks of each run and stepPages of the base, and keeps up to maxStepKeys.
	stepBlocks, stepPages = 8, 2
	maxStepKeys           = 1 << 15
	// maxValueBytes limits the values that one page reads from the log.
	maxValueBytes = 32 << 20
)

var errTooManyValues = errors.New("the values of the page exceed the limit")

// valueBudget counts the bytes of the values that the lookups for one page have read.
type valueBudget struct{ atomic.Int64 }

func (b *valueBudget) isExceeded() bool { return b.Load() > maxValueBytes }

// rangeDelete is a range with the last version that deleted it.
type rangeDelete struct{ start, end string }

// stateLookup finds the rows of keyRanges after one version.
type stateLookup struct {
	query *query
	// spans lead from the start of base to that version. base is nil if the archive has none that they continue.
	spans  []span
	base   *indexObject
	budget *valueBudget

	// mutex guards these fields.
	mutex     sync.Mutex
	keyRanges txn.RangeSet
	// isComplete says that a key without a change in spans is absent unless base has it.
	isComplete bool
	// versions has the last change of each key, and deletes that of each range.
	versions map[string]uint64
	deletes  map[rangeDelete]uint64
	// rows has the keys whose state is known.
	rows map[string]txn.Item
}

func (q *query) newStateLookup(keyRanges txn.RangeSet, version uint64, budget *valueBudget) *stateLookup {
	l := &stateLookup{
		query: q, budget: budget, keyRanges: keyRanges,
		versions: map[string]uint64{}, deletes: map[rangeDelete]uint64{}, rows: map[string]txn.Item{},
	}
	start := q.start
	for _, s := range q.spans {
		if s.isGap() && s.start.Version < version {
			start = s.end
		}
	}
	l.isComplete = start.Version == 0
	for _, base := range slices.Backward(q.bases) {
		if base.end.Version <= version && comparePositions(base.start, start) >= 0 {
			l.base, l.isComplete, start = &base, true, base.start
			break
		}
	}
	l.spans = clipSpans(q.spans, start.Version, version)
	return l
}

// recordChange notes a change within l.keyRanges.
func (l *stateLookup) recordChange(change txn.Change, version uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if change.Kind == txn.MutationDeleteRange {
		if l.keyRanges.Overlaps(txn.Range{Start: change.Key, End: change.End}) {
			deleted := rangeDelete{string(change.Key), string(change.End)}
			l.deletes[deleted] = max(l.deletes[deleted], version)
		}
	} else if l.keyRanges.Contains(change.Key) && l.versions[string(change.Key)] < version {
		if l.versions[string(change.Key)] = version; len(l.versions) > 2*maxStepKeys && len(l.keyRanges) == 1 {
			l.limitKeys([]byte(slices.Sorted(maps.Keys(l.versions))[maxStepKeys]))
		}
	}
}

// limitKeys excludes the keys from end on.
func (l *stateLookup) limitKeys(end []byte) {
	l.keyRanges = l.keyRanges.Subtract(txn.RangeSet{{Start: end}})
	maps.DeleteFunc(l.versions, func(key string, _ uint64) bool { return key >= string(end) })
}

// findChanges sets l.versions and l.deletes. It goes back from the last span until isDone returns true.
func (l *stateLookup) findChanges(ctx context.Context, isDone func() bool) error {
	q, keyRanges := l.query, l.keyRanges
	for spans := slices.Clone(l.spans); len(spans) > 0 && !isDone(); {
		first := len(spans) - 1
		for first > 0 && (spans[first-1].run != nil) == (spans[first].run != nil) &&
			(spans[first].run != nil || len(spans)-first < getPrefetchCount()) {
			first--
		}
		step := slices.Clone(spans[first:])
		if spans = spans[:first]; step[0].run == nil {
			if err := l.scanSegments(ctx, step); err != nil {
				return err
			} else if len(l.spans) == 0 || l.spans[0].start.Version > step[0].start.Version {
				return nil
			}
			continue
		}
		damaged := make([][]span, len(step))
		group, groupContext := errgroup.WithContext(ctx)
		for index, s := range step {
			group.Go(func() error {
				m, err := q.getRunManifest(groupContext, *s.run)
				if err == nil {
					err = newRunLookup(keyRanges, s, false).visitChanges(groupContext, q, s, m, l.recordChange)
				}
				if errors.Is(err, ErrDamaged) {
					damaged[index], err = q.divideIntoSegments(groupContext, s)
				}
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		} else if err := l.scanSegments(ctx, slices.Concat(damaged...)); err != nil {
			return err
		}
	}
	return nil
}

// scanSegments records the changes in spans, which have no run. If one is damaged, l.spans then begin after it.
func (l *stateLookup) scanSegments(ctx context.Context, spans []span) error {
	return visitLog(ctx, l.query, spans, func(ctx context.Context, s span, _ *struct{}) error {
		var event txn.Event
		return l.query.visitEvents(ctx, s, func(archived archivedEvent) error {
			err := archived.decodeInto(&event)
			for _, change := range event.Changes {
				l.recordChange(change, event.Version)
			}
			return err
		})
	}, func(span, struct{}) error { return nil }, func(gap span) error {
		l.spans, l.base, l.isComplete = clipSpans(l.spans, gap.end.Version, math.MaxUint64), nil, false
		return nil
	})
}

// findLastVersions returns, for each of the ascending keys, the last version of l.spans that changed it, or zero. It
// marks a key as absent if that was a range delete.
func (l *stateLookup) findLastVersions(keys []string) []uint64 {
	versions := make([]uint64, len(keys))
	for index, key := range keys {
		versions[index] = l.versions[key]
	}
	for deleted, version := range l.deletes {
		for index := sort.SearchStrings(keys, deleted.start); index < len(keys) && keys[index] < deleted.end; index++ {
			versions[index] = max(versions[index], version)
		}
	}
	for index, key := range keys {
		if len(l.spans) == 0 || versions[index] <= l.spans[0].start.Version {
			versions[index] = 0
		} else if versions[index] > l.versions[key] {
			l.rows[key] = txn.Item{Key: []byte(key)}
		}
	}
	return versions
}

// loadChangedRows sets the rows of keys, which are ascending, from the changes with their versions. A key stays unknown if
// that is erased or damaged, or if the budget is exceeded.
func (l *stateLookup) loadChangedRows(ctx context.Context, keys []string, versions []uint64) error {
	keysByVersion := map[uint64]map[string]bool{}
	for index, key := range keys {
		if version := versions[index]; version != 0 && version == l.versions[key] {
			if keysByVersion[version] == nil {
				keysByVersion[version] = map[string]bool{}
			}
			keysByVersion[version][key] = true
		}
	}
	spans, err := l.query.locateVersions(ctx, l.spans, slices.Sorted(maps.Keys(keysByVersion)))
	if err != nil {
		return err
	}
	return visitLog(ctx, l.query, spans, func(ctx context.Context, s span, _ *struct{}) error {
		var event txn.Event
		return l.query.visitEvents(ctx, s, func(archived archivedEvent) error {
			err := archived.decodeInto(&event)
			rows, needed := rowMap{}, keysByVersion[event.Version]
			for _, change := range event.Changes {
				if needed[string(change.Key)] || change.Kind == txn.MutationDeleteRange {
					rows.applyChange(change, event.Version)
				}
			}
			for _, row := range rows {
				if l.budget.Add(int64(len(row.Value))); !l.budget.isExceeded() {
					l.setRow(row)
				}
			}
			return err
		})
	}, func(span, struct{}) error { return nil }, func(span) error { return nil })
}

// locateVersions returns the segments of spans that have the ascending versions, and the gaps.
func (q *query) locateVersions(ctx context.Context, spans []span, versions []uint64) (located []span, _ error) {
	for _, s := range selectVersions(spans, versions) {
		segments, err := q.divideIntoSegments(ctx, s)
		if err != nil {
			return nil, err
		}
		located = append(located, selectVersions(segments, s.versions)...)
	}
	return located, nil
}

func (l *stateLookup) setRow(row txn.Item) {
	row.Key, row.Value = bytes.Clone(row.Key), bytes.Clone(row.Value)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.rows[string(row.Key)] = row
}

// visitBaseRows passes visit, concurrently, the rows of keyRanges in the base, if there is one.
func (l *stateLookup) visitBaseRows(ctx context.Context, keyRanges txn.RangeSet, visit func(txn.Item)) error {
	if l.base == nil || len(keyRanges) == 0 {
		return nil
	}
	index, err := l.query.getBaseIndex(ctx, *l.base)
	if err != nil {
		return err
	}
	selectUnits := func(bounds []postings.Posting) []int { return findUnits(bounds, keyRanges) }
	return l.query.visitFileRecords(ctx, index.sortedFiles, selectUnits, func(record []byte) error {
		var page pb.Dump
		err := page.UnmarshalVTUnsafe(record)
		for _, row := range page.Rows {
			if keyRanges.Contains(row.Key) {
				visit(txn.Item{Key: row.Key, Value: row.Value, Version: row.Version, Exists: true, ExpireTime: row.ExpireTime})
			}
		}
		return err
	})
}

// rowMap has the known state of keys.
type rowMap map[string]txn.Item

// applyChange applies a range delete only to the keys that m has.
func (m rowMap) applyChange(change txn.Change, version uint64) {
	switch change.Kind {
	case txn.MutationPut:
		m[string(change.Key)] = txn.Item{Key: change.Key, Value: change.Value, Version: version, Exists: true, ExpireTime: change.ExpireTime}
	case txn.MutationDelete:
		m[string(change.Key)] = txn.Item{Key: change.Key}
	default:
		for key, row := range m {
			if (txn.Range{Start: change.Key, End: change.End}).Contains(row.Key) {
				m[key] = txn.Item{Key: row.Key}
			}
		}
	}
}

func convertToRanges(keys []string) txn.RangeSet {
	ranges := make([]txn.Range, len(keys))
	for index, key := range keys {
		ranges[index] = txn.NewKeyRange([]byte(key))
	}
	return txn.NewRangeSet(ranges...)
}

// readKeysAsOf returns the state after version of those of the ascending keys for which the archive has it.
func (q *query) readKeysAsOf(ctx context.Context, keys []string, version uint64, budget *valueBudget) (rowMap, error) {
	l := q.newStateLookup(convertToRanges(keys), version, budget)
	if err := l.findChanges(ctx, func() bool { return !slices.Contains(l.findLastVersions(keys), 0) }); err != nil {
		return nil, err
	}
	clear(l.rows)
	versions := l.findLastVersions(keys)
	var unchanged []string
	for index, key := range keys {
		if versions[index] == 0 && l.isComplete {
			unchanged, l.rows[key] = append(unchanged, key), txn.Item{Key: []byte(key)}
		}
	}
	var loading errgroup.Group
	loading.Go(func() error { return l.loadChangedRows(ctx, keys, versions) })
	baseErr := l.visitBaseRows(ctx, convertToRanges(unchanged), func(row txn.Item) {
		if budget.Add(int64(len(row.Value))); !budget.isExceeded() {
			l.setRow(row)
		}
	})
	err := loading.Wait()
	if errors.Is(baseErr, ErrDamaged) || (baseErr == nil && budget.isExceeded()) {
		for _, key := range unchanged {
			if baseErr = nil; !l.rows[key].Exists {
				delete(l.rows, key)
			}
		}
	}
	return l.rows, errors.Join(err, baseErr)
}
