package archive

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// maxQueries run at a time. Others wait.
	maxQueries = 8
	// readBudgetBytes limits the reads of all queries. One counts as minReadBytes or more.
	readBudgetBytes = 256 << 20
	minReadBytes    = 2 << 20
	// maxIndexLag is the age of the index up to which a query of a node omits the few segments after it.
	maxIndexLag = MaxLag
)

// Reader implements store.Archive. It never writes, and is safe for concurrent use. It keeps no rows between two
// queries, so it cannot return what has been erased.
type Reader struct {
	objects objectstore.Store
	// readsWholeLog makes each query include the segments after the index, however recent that is.
	readsWholeLog bool
	queries       *semaphore.Weighted
	reads         *semaphore.Weighted
	// clusterID is set once the archive has been found.
	clusterID atomic.Pointer[string]
	// manifests has the *runManifest or *baseIndex of listed indexObjects, which never change.
	manifests sync.Map
}

// NewReader does no I/O, so objects may become an archive later.
func NewReader(objects objectstore.Store) *Reader {
	return &Reader{
		objects: mediaCheckingStore{objects}, queries: semaphore.NewWeighted(maxQueries), reads: semaphore.NewWeighted(readBudgetBytes),
	}
}

// OpenReader returns a Reader whose results include every segment, and the cluster that the archive belongs to.
func OpenReader(ctx context.Context, objects objectstore.Store) (_ *Reader, clusterID string, _ error) {
	reader := NewReader(objects)
	r, err := openRepository(ctx, reader.objects)
	if err != nil {
		return nil, "", err
	}
	reader.readsWholeLog = true
	reader.clusterID.Store(&r.clusterID)
	return reader, r.clusterID, nil
}

func (r *Reader) checkClusterID(ctx context.Context, clusterID string) error {
	if known := r.clusterID.Load(); known != nil && *known == clusterID {
		return nil
	}
	ids, _, err := findClusterIDs(ctx, r.objects)
	if err != nil {
		return err
	} else if !slices.Equal(ids, []string{clusterID}) {
		return txn.ErrIncompatible.Withf("the node's archive has the cluster IDs %q, expected %q", ids, clusterID)
	}
	r.clusterID.Store(&clusterID)
	return nil
}

// query is a listing of the archive, with what has been read from it.
type query struct {
	*repository
	reader      *Reader
	listingTime time.Time
	// spans lead from start to end.
	spans      []span
	start, end Position
	// bases are ordered by their start. unindexedBases has them if the archive has no index.
	bases          []indexObject
	unindexedBases map[indexObject]*manifest
	// listAllSegments returns the segments ordered by their start. Only damage needs them.
	listAllSegments func() ([]segment, error)
	tables          tableCache
}

// openQuery lists the index, and the log only where that has no run. It omits the log after an index that is recent,
// unless needsWholeLog is set.
func (r *Reader) openQuery(ctx context.Context, clusterID string, needsWholeLog bool) (*query, error) {
	if err := r.checkClusterID(ctx, clusterID); err != nil {
		return nil, err
	}
	q := &query{repository: &repository{objects: r.objects, clusterID: clusterID}, reader: r, listingTime: time.Now()}
	q.listAllSegments = sync.OnceValues(func() ([]segment, error) {
		segments, err := q.listSegments(ctx, 0)
		return sortByStart(segments), err
	})
	listing, err := q.listIndex(ctx)
	if err != nil {
		return nil, err
	} else if len(listing[kindStart]) == 0 {
		return q, q.loadUnindexed(ctx)
	}
	for object := range r.manifests.Range {
		if object := object.(indexObject); !slices.Contains(listing[object.kind], object) {
			r.manifests.Delete(object)
		}
	}
	runs, _ := divideRuns(listing[kindRun])
	q.start, q.bases = listing[kindStart][len(listing[kindStart])-1].end, listing[kindBase]
	q.end = q.start
	for _, run := range runs {
		q.end = slices.MaxFunc([]Position{q.end, run.end}, comparePositions)
	}
	q.spans = buildSpans(q.start, q.end, runs, nil)
	unindexedStart := q.end
	if index := slices.IndexFunc(q.spans, func(s span) bool {
		return s.isGap() && !slices.ContainsFunc(listing[kindGap], func(gap indexObject) bool { return gap.covers(s.start, s.end) })
	}); index >= 0 {
		unindexedStart = q.spans[index].start
	} else if !needsWholeLog && !r.readsWholeLog && time.Since(time.UnixMicro(q.end.Time)) < maxIndexLag {
		return q, nil
	}
	// The head is written after its segments, and reveals their loss.
	var head Position
	if err := q.getJSON(ctx, headName, &head); err != nil && !errors.Is(err, ErrDamaged) {
		return nil, err
	}
	segments, err := q.listSegments(ctx, unindexedStart.Sequence+1)
	if q.end = slices.MaxFunc([]Position{q.end, head}, comparePositions); len(segments) > 0 {
		q.end = slices.MaxFunc([]Position{q.end, segments[len(segments)-1].end}, comparePositions)
	}
	q.spans = buildSpans(q.start, q.end, runs, sortByStart(segments))
	return q, err
}

// loadUnindexed sets the spans and the bases of an archive without an index.
func (q *query) loadUnindexed(ctx context.Context) error {
	c, err := q.loadCatalog(ctx)
	if err != nil {
		return err
	}
	q.start, q.end, q.unindexedBases = c.getLogStart(), c.head, map[indexObject]*manifest{}
	q.spans = buildSpans(q.start, q.end, nil, sortByStart(c.segments))
	for _, base := range c.bases {
		q.bases, q.unindexedBases[getBaseObject(base)] = append(q.bases, getBaseObject(base)), base
	}
	slices.SortFunc(q.bases, compareStarts)
	return nil
}

func getCachedManifest[T any](q *query, object indexObject, load func() (*T, error)) (*T, error) {
	if cached, isCached := q.reader.manifests.Load(object); isCached {
		return cached.(*T), nil
	}
	loaded, err := load()
	if err == nil {
		q.reader.manifests.Store(object, loaded)
	}
	return loaded, err
}

func (q *query) getRunManifest(ctx context.Context, run indexObject) (*runManifest, error) {
	return getCachedManifest(q, run, func() (*runManifest, error) { return q.loadRunManifest(ctx, run) })
}

func (q *query) getBaseIndex(ctx context.Context, base indexObject) (*baseIndex, error) {
	return getCachedManifest(q, base, func() (*baseIndex, error) {
		if unindexed := q.unindexedBases[base]; unindexed != nil {
			return q.buildBaseIndex(ctx, unindexed)
		}
		return q.loadBaseIndex(ctx, base)
	})
}

// divideIntoSegments returns spans without a run that have the versions of s. Those that s does not need may be gaps.
func (q *query) divideIntoSegments(ctx context.Context, s span) ([]span, error) {
	if s.run == nil {
		return []span{s}, nil
	}
	var segments []segment
	m, err := q.getRunManifest(ctx, *s.run)
	if err == nil {
		segments = m.decodeSegments(s.versions)
	} else if errors.Is(err, ErrDamaged) {
		segments, err = q.listAllSegments()
	}
	return clipSpans(buildSpans(s.run.start, s.run.end, nil, segments), s.start.Version, s.end.Version), err
}

// readSegment calls read for the segment of s, or, if that is damaged, for those that overlap it. It returns ErrDamaged
// if they lack a version of s. read must have no effect if it finds damage.
func (q *query) readSegment(s span, read func(span) error) error {
	var damaged []segment
	for spans := []span{s}; len(spans) > 0; {
		err := read(spans[0])
		if !errors.Is(err, ErrDamaged) {
			if spans = spans[1:]; err != nil {
				return err
			}
			continue
		}
		segments, listErr := q.listAllSegments()
		if listErr != nil {
			return listErr
		}
		damaged = append(damaged, *spans[0].segment)
		segments = slices.DeleteFunc(slices.Clone(segments), func(s segment) bool { return slices.Contains(damaged, s) })
		spans = clipSpans(buildSpans(s.segment.start, s.segment.end, nil, segments), spans[0].start.Version, s.end.Version)
		if slices.ContainsFunc(spans, span.isGap) {
			return err
		} else if s.versions != nil {
			spans = selectVersions(spans, s.versions)
		}
	}
	return nil
}

// visitLog passes visit the result of load for the segment of each of spans that has versions, in order. For a gap or a
// damaged segment it calls visitGap instead.
func visitLog[T any](
	ctx context.Context, q *query, spans []span, load func(context.Context, span, *T) error,
	visit func(span, T) error, visitGap func(span) error,
) error {
	return visitInOrderBy(ctx, spans, getConcurrency(spans), func(ctx context.Context, s span) (*T, error) {
		if s.isGap() {
			return nil, nil
		}
		result := new(T)
		err := q.readSegment(s, func(s span) error { return load(ctx, s, result) })
		if errors.Is(err, ErrDamaged) {
			return nil, nil
		}
		return result, err
	}, func(s span, result *T) error {
		if result == nil {
			return visitGap(s)
		}
		return visit(s, *result)
	})
}

// getConcurrency returns the number of spans to read at a time. It is high if they need only single frames.
func getConcurrency(spans []span) int {
	if len(spans) > 0 && spans[0].versions != nil {
		return readBudgetBytes / minReadBytes
	}
	return getPrefetchCount()
}

// ReadLog implements store.Archive.
func (r *Reader) ReadLog(ctx context.Context, clusterID string, afterVersion uint64, emit func(*pb.ChangeBatch) error) error {
	q, err := r.openQuery(ctx, clusterID, false)
	if err == nil && afterVersion >= q.end.Version {
		q, err = r.openQuery(ctx, clusterID, true)
	}
	if errors.Is(err, txn.ErrIncompatible) {
		return txn.ErrHistoryTruncated.Withf("%s", txn.AsError(err).Message)
	} else if err != nil {
		return err
	}
	reportGap := func(span) error { return txn.ErrHistoryTruncated.Withf("the archive lacks version %d", afterVersion+1) }
	if afterVersion < q.start.Version {
		return reportGap(span{})
	}
	load := func(ctx context.Context, s span, batches *[]*pb.ChangeBatch) error {
		loaded, err := q.loadSegment(ctx, *s.segment)
		if err == nil {
			*batches = append(*batches, loaded...)
		}
		return err
	}
	for remaining := clipSpans(q.spans, afterVersion, math.MaxUint64); len(remaining) > 0 && err == nil; {
		var spans []span
		if spans, remaining, err = q.takeSegments(ctx, remaining); err != nil {
			return err
		}
		err = visitLog(ctx, q, spans, load, func(_ span, batches []*pb.ChangeBatch) error {
			for _, batch := range batches {
				if batch.LastVersion <= afterVersion {
					continue
				} else if err := emit(batch); err != nil {
					return err
				}
				afterVersion = batch.LastVersion
			}
			return nil
		}, reportGap)
	}
	return err
}

// takeSegments returns the leading segments of spans, or else what its first span consists of.
func (q *query) takeSegments(ctx context.Context, spans []span) (taken, remaining []span, err error) {
	if count := countLeadingSegments(spans); count > 0 {
		return spans[:count], spans[count:], nil
	}
	taken, err = q.divideIntoSegments(ctx, spans[0])
	return taken, spans[1:], err
}

// runQuery limits the concurrent calls of function, and gives its error a reason.
func runQuery[T any](ctx context.Context, r *Reader, function func() (*T, error)) (result *T, err error) {
	if err = r.queries.Acquire(ctx, 1); err == nil {
		defer r.queries.Release(1)
		result, err = function()
	}
	if _, hasReason := errors.AsType[*txn.Error](err); err == nil || hasReason {
		return result, err
	} else if ctx.Err() != nil {
		return nil, txn.AsError(ctx.Err())
	} else if errors.Is(err, ErrDamaged) {
		return nil, txn.ErrHistoryTruncated.Withf("%w", err)
	}
	return nil, txn.ErrUnavailable.Withf("cannot read the archive: %w", err)
}
