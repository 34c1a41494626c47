package archive

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/metrics"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	// maxRunSegments are read for one run of level 0. At high rates, such a run is written every minRunInterval.
	maxRunSegments = 32
	minRunInterval = segmentInterval * 3 / 4
	// maxUnindexedSegments wait for the indexer. Further ones are indexed after the next listing.
	maxUnindexedSegments = 1024
	// mergeWidth runs of one level become one of the next.
	mergeWidth = 8
	levelCount = 8
	// A run outlasts its segments by up to its own period, so that is at most this fraction of the archive's.
	runsPerRetention = 8
	// deletionDelay keeps a redundant run for the queries that have listed it.
	deletionDelay = 10 * time.Second
)

var indexLagSeconds = metrics.NewGauge("seqkv_archive_index_lag_seconds",
	"Time from the end of the history index to that of the archived log.")

// indexer maintains the history index. It reads the segments back from the archive, so that it delays no other task of
// its archiver, and indexes new and old ones alike.
type indexer struct {
	archiver *Archiver
	segments chan segment
	catalogs chan *catalog
	// followedEnd is the position after which followLog indexes the segments.
	followedEnd atomic.Pointer[Position]
	erasures    erasureFilters
	// mergeSignals wake the merger of each level.
	mergeSignals [levelCount]chan struct{}

	// mutex guards these fields.
	mutex sync.Mutex
	// runs are the needed ones, ordered by their start.
	runs []indexObject
	// deletionTimes has the runs that are no longer needed.
	deletionTimes map[indexObject]time.Time
	// start is that of the log.
	start Position
}

func newIndexer(a *Archiver) *indexer {
	x := &indexer{
		archiver: a, segments: make(chan segment, maxUnindexedSegments), catalogs: make(chan *catalog, 1),
		deletionTimes: map[indexObject]time.Time{},
	}
	for level := range x.mergeSignals {
		x.mergeSignals[level] = make(chan struct{}, 1)
	}
	return x
}

func (x *indexer) offerSegment(s segment) {
	select {
	case x.segments <- s:
	default:
	}
}

// offerCatalog replaces a catalog that is still waiting. One goroutine may call it.
func (x *indexer) offerCatalog(c *catalog) {
	select {
	case <-x.catalogs:
	default:
	}
	x.catalogs <- c
}

// run maintains the index until ctx ends. The archiver writes the log after start.
func (x *indexer) run(ctx context.Context, start Position) {
	x.followedEnd.Store(&start)
	var tasks sync.WaitGroup
	tasks.Go(func() { x.followLog(ctx) })
	tasks.Go(func() { x.followCatalogs(ctx) })
	for level, signal := range x.mergeSignals {
		tasks.Go(func() {
			for ; ctx.Err() == nil; wakeup.Wait(ctx, signal, maxListingInterval) {
				logIndexError(ctx, x.mergeLevel(ctx, level))
			}
		})
	}
	for wakeup.Sleep(ctx, segmentInterval) {
		lag := time.Duration(x.archiver.archived.Load().Time-x.followedEnd.Load().Time) * time.Microsecond
		indexLagSeconds.Set(max(lag, 0).Seconds())
		if err := x.deleteRuns(ctx, time.Now()); err != nil {
			logIndexError(ctx, err)
			wakeup.Sleep(ctx, deletionRetryDelay)
		}
	}
	tasks.Wait()
}

func logIndexError(ctx context.Context, err error) {
	if err != nil && ctx.Err() == nil {
		slog.Warn("cannot update the history index", "error", err)
	}
}

// followLog indexes the segments that the archiver writes.
func (x *indexer) followLog(ctx context.Context) {
	for {
		var segments []segment
		select {
		case first := <-x.segments:
			segments = append(segments, first)
		case <-ctx.Done():
			return
		}
		for range len(x.segments) {
			segments = append(segments, <-x.segments)
		}
		startTime, end := time.Now(), *x.followedEnd.Load()
		for _, s := range segments {
			end = slices.MaxFunc([]Position{end, s.end}, comparePositions)
		}
		segments = sortByStart(segments)
		for spans := buildSpans(segments[0].start, end, nil, segments); len(spans) > 0 && ctx.Err() == nil; {
			count, err := x.indexBacklog(ctx, spans)
			logIndexError(ctx, err)
			spans = spans[max(count, 1):]
		}
		x.followedEnd.Store(&end)
		wakeup.Sleep(ctx, minRunInterval-time.Since(startTime))
	}
}

// indexSegments writes one run of the leading segments of spans, and returns their number. If it stops at a damaged
// one, it returns ErrDamaged too.
func (x *indexer) indexSegments(ctx context.Context, spans []span) (count int, _ error) {
	spans = spans[:countLeadingSegments(spans[:min(len(spans), maxRunSegments)])]
	var inputs []*runInput
	loadErr := visitInOrderBy(ctx, spans, minPrefetchCount, func(ctx context.Context, s span) (input *runInput, _ error) {
		err := retryUnlessDamaged(ctx, "read a segment for the index", func() (err error) {
			input, err = x.archiver.withMediaChecks().loadSegmentInput(ctx, *s.segment)
			return err
		})
		return input, err
	}, func(_ span, input *runInput) error {
		inputs = append(inputs, input)
		return nil
	})
	if len(inputs) == 0 {
		return 0, loadErr
	}
	if err := x.createRun(ctx, 0, spans[0].start, spans[len(inputs)-1].end, inputs); err != nil {
		return 0, err
	}
	return len(inputs), loadErr
}

// indexBacklog is indexSegments for as many runs at a time as the cores allow.
func (x *indexer) indexBacklog(ctx context.Context, spans []span) (total int, _ error) {
	spans = spans[:countLeadingSegments(spans[:min(len(spans), getPrefetchCount()/minPrefetchCount*maxRunSegments)])]
	groups := slices.Collect(slices.Chunk(spans, maxRunSegments))
	counts, failures := make([]int, len(groups)), make([]error, len(groups))
	var tasks sync.WaitGroup
	for index, group := range groups {
		tasks.Go(func() { counts[index], failures[index] = x.indexSegments(ctx, group) })
	}
	tasks.Wait()
	for index, err := range failures {
		if total += counts[index]; err != nil {
			return total, err
		}
	}
	return total, nil
}

func (x *indexer) createRun(ctx context.Context, level int, start, end Position, inputs []*runInput) error {
	run := indexObject{kind: kindRun, level: level, start: start, end: end, creationTime: x.archiver.writer.now()}
	err := x.writeRun(ctx, run, inputs)
	if err == nil {
		x.updateRuns(func(runs []indexObject) []indexObject { return append(runs, run) })
	}
	return err
}

// updateRuns replaces the runs by the result of update, and schedules the deletion of those that are not needed.
func (x *indexer) updateRuns(update func([]indexObject) []indexObject) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	runs := slices.DeleteFunc(update(slices.Clone(x.runs)), func(run indexObject) bool {
		_, isScheduled := x.deletionTimes[run]
		if !isScheduled && comparePositions(run.end, x.start) <= 0 {
			x.deletionTimes[run], isScheduled = time.Now(), true
		}
		return isScheduled
	})
	var redundant []indexObject
	x.runs, redundant = divideRuns(runs)
	for _, run := range redundant {
		if !slices.Contains(x.runs, run) {
			x.deletionTimes[run] = time.Now().Add(deletionDelay)
		}
	}
	for _, signal := range x.mergeSignals {
		wakeup.Notify(signal)
	}
}

func (x *indexer) getRuns() []indexObject {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.runs
}

// selectMerge returns consecutive runs of level that should become one, or nil.
func (x *indexer) selectMerge(level int) []indexObject {
	runs, config := x.getRuns(), x.archiver.config
	maxPeriod := (config.Retention/runsPerRetention + config.BaseInterval/runsPerRetention).Microseconds()
	continues := func(index int) bool {
		return index < len(runs) && comparePositions(runs[index].start, runs[index-1].end) <= 0
	}
	for first := 0; first < len(runs); first++ {
		if runs[first].level != level {
			continue
		}
		end := first + 1
		for end-first < mergeWidth && continues(end) && runs[end].level == level {
			end++
		}
		// Runs that a higher level follows, as after a rebuild, will not become more.
		isComplete := end-first == mergeWidth || (end-first > 1 && continues(end) && runs[end].level > level)
		if isComplete && runs[end-1].end.Time-runs[first].start.Time <= maxPeriod {
			return runs[first:end]
		}
	}
	return nil
}

// mergeLevel merges runs of level until none are due. It discards a damaged run, so that its segments are indexed again.
func (x *indexer) mergeLevel(ctx context.Context, level int) error {
	for runs := x.selectMerge(level); runs != nil; runs = x.selectMerge(level) {
		err := x.mergeRuns(ctx, runs)
		if damage, isDamaged := errors.AsType[damagedRunError](err); isDamaged {
			// Another archiver may have merged and deleted it.
			x.updateRuns(func(runs []indexObject) []indexObject {
				x.deletionTimes[damage.run] = time.Now()
				return runs
			})
			err = x.refreshRuns(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (x *indexer) mergeRuns(ctx context.Context, runs []indexObject) error {
	var inputs []*runInput
	end := runs[0].end
	for _, run := range runs {
		input, err := x.archiver.withMediaChecks().loadRunInput(ctx, run)
		if err != nil {
			return err
		}
		inputs, end = append(inputs, input), slices.MaxFunc([]Position{end, run.end}, comparePositions)
	}
	return x.createRun(ctx, runs[0].level+1, runs[0].start, end, inputs)
}
