package archive

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/progress"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// followCatalogs makes the index match each listing of the archive.
func (x *indexer) followCatalogs(ctx context.Context) {
	for {
		select {
		case c := <-x.catalogs:
			// The retention is about to delete what precedes this base.
			start := c.getLogStart()
			if oldest := x.archiver.findOldestRetained(c); oldest != nil {
				start = oldest.Start
			}
			end := slices.MinFunc([]Position{*x.followedEnd.Load(), c.head}, comparePositions)
			logIndexError(ctx, x.reconcileIndex(ctx, c, start, end, func(int) {}))
		case <-ctx.Done():
			return
		}
	}
}

// refreshRuns replaces the known runs by the listed ones, and those that were written during the listing.
func (x *indexer) refreshRuns(ctx context.Context) error {
	before := x.getRuns()
	listing, err := x.archiver.listIndex(ctx)
	if err == nil {
		x.updateRuns(func(runs []indexObject) []indexObject {
			return append(slices.DeleteFunc(runs, func(run indexObject) bool { return slices.Contains(before, run) }), listing[kindRun]...)
		})
	}
	return err
}

// reconcileIndex indexes the bases of c and its log from start through end, and deletes what else the index has. It
// passes advance the number of segments of each new run.
func (x *indexer) reconcileIndex(ctx context.Context, c *catalog, start, end Position, advance func(int)) error {
	x.mutex.Lock()
	x.start = start
	x.mutex.Unlock()
	if err := x.refreshRuns(ctx); err != nil {
		return err
	}
	bases := map[indexObject]*manifest{}
	for _, base := range c.bases {
		if comparePositions(base.Start, start) >= 0 {
			bases[getBaseObject(base)] = base
		}
	}
	// A full destination refuses these writes until something is deleted.
	failure := x.replaceObjects(ctx, kindBase, slices.Collect(maps.Keys(bases)), func(object indexObject) ([]byte, error) {
		index, err := x.archiver.buildBaseIndex(ctx, bases[object])
		if err != nil {
			return nil, err
		}
		return index.encodeRecords(), nil
	})
	failure = errors.Join(failure, x.replaceObjects(ctx, kindStart, []indexObject{{kind: kindStart, end: start}}, nil),
		x.deleteOrphans(ctx), x.archiver.deleteErasures(ctx, start.Version))
	segments := sortByStart(c.segments)
	var gaps []indexObject
	for spans := buildSpans(start, end, x.getRuns(), segments); len(spans) > 0; {
		if len(x.catalogs) > 0 {
			return failure
		} else if spans[0].isGap() {
			gaps = append(gaps, indexObject{kind: kindGap, start: spans[0].start, end: spans[0].end})
		}
		count, err := x.indexBacklog(ctx, spans)
		if advance(count); errors.Is(err, ErrDamaged) {
			damaged := spans[count]
			segments = slices.DeleteFunc(slices.Clone(segments), func(s segment) bool { return s == *damaged.segment })
			spans, failure = buildSpans(damaged.start, end, x.getRuns(), segments), cmp.Or(failure, err)
		} else if err != nil {
			return errors.Join(failure, err)
		} else {
			spans = spans[max(count, 1):]
		}
	}
	return errors.Join(failure, x.replaceObjects(ctx, kindGap, gaps, nil))
}

// replaceObjects makes expected the only objects of kind. buildRecords is nil if they are empty.
func (x *indexer) replaceObjects(
	ctx context.Context, kind indexKind, expected []indexObject, buildRecords func(indexObject) ([]byte, error),
) (failure error) {
	listing, err := x.archiver.listIndex(ctx)
	if err != nil {
		return err
	}
	for _, object := range expected {
		if slices.Contains(listing[kind], object) {
			continue
		}
		var records []byte
		var err error
		if buildRecords != nil {
			records, err = buildRecords(object)
		}
		if err == nil {
			err = x.archiver.putRecords(ctx, object.getName(), records)
		}
		failure = cmp.Or(failure, err)
	}
	for _, object := range listing[kind] {
		if !slices.Contains(expected, object) {
			failure = cmp.Or(failure, x.archiver.objects.Delete(ctx, object.getName()))
		}
	}
	return failure
}

// deleteRuns deletes the runs that are due at now.
func (x *indexer) deleteRuns(ctx context.Context, now time.Time) error {
	x.mutex.Lock()
	deletionTimes := maps.Clone(x.deletionTimes)
	x.mutex.Unlock()
	for run, deletionTime := range deletionTimes {
		if deletionTime.After(now) {
			continue
		}
		names := []string{run.getName()}
		if m, err := x.archiver.loadRunManifest(ctx, run); err == nil {
			for _, files := range []sortedFiles{m.keyFiles, m.deleteFiles} {
				for index := range files.bounds {
					names = append(names, files.getName(index))
				}
			}
		}
		if err := x.archiver.deleteObjects(ctx, names); err != nil {
			return err
		}
		x.mutex.Lock()
		delete(x.deletionTimes, run)
		x.mutex.Unlock()
	}
	return nil
}

// deleteOrphans deletes the files of interrupted merges and deletions, once their runs would be redundant.
func (x *indexer) deleteOrphans(ctx context.Context) error {
	names, err := x.archiver.objects.List(ctx, postingDirectory, "")
	x.mutex.Lock()
	runs, start, scheduled := x.runs, x.start, maps.Clone(x.deletionTimes)
	x.mutex.Unlock()
	isOrphan := map[indexObject]bool{}
	return errors.Join(err, x.archiver.deleteObjects(ctx, slices.DeleteFunc(names, func(name string) bool {
		run, isValid := parsePostingFileName(name)
		if _, isKnown := isOrphan[run]; isValid && !isKnown {
			_, isScheduled := scheduled[run]
			_, redundant := divideRuns(append(slices.Clip(runs), run))
			isOrphan[run] = !isScheduled && !slices.Contains(runs, run) &&
				(slices.Contains(redundant, run) || comparePositions(run.end, start) <= 0)
		}
		return !isValid || !isOrphan[run]
	})))
}

// BuildIndex indexes what the archive in objects has, without a cluster. With isRebuild it first deletes the index.
// Archivers and erasures may run meanwhile.
func BuildIndex(ctx context.Context, objects objectstore.Store, isRebuild bool, progressOutput io.Writer) error {
	return buildIndex(ctx, objects, Config{Retention: DefaultRetention, BaseInterval: DefaultBaseInterval}, isRebuild, progressOutput)
}

func buildIndex(ctx context.Context, objects objectstore.Store, config Config, isRebuild bool, progressOutput io.Writer) error {
	r, err := openRepository(ctx, objects)
	if err != nil {
		return err
	}
	c, err := r.loadCatalog(ctx)
	if err != nil {
		return err
	}
	a := NewArchiver(nil, objects, config)
	a.clusterID, a.writer.now = r.clusterID, func() int64 { return time.Now().UnixMicro() }
	a.setArchived(c.head)
	x, start := a.indexer, c.getLogStart()
	if isRebuild {
		for _, kind := range []indexKind{kindRun, kindBase, kindGap} {
			err = cmp.Or(err, x.replaceObjects(ctx, kind, nil, nil))
		}
		names, listErr := objects.List(ctx, postingDirectory, "")
		err = cmp.Or(err, listErr, a.deleteObjects(ctx, names))
	}
	// Later writes are repeated until they succeed, so this one reveals a destination that is read-only.
	if err = cmp.Or(err, a.putRecords(ctx, indexObject{kind: kindStart, end: start}.getName(), nil), x.refreshRuns(ctx)); err != nil {
		return err
	}
	backgroundContext, stop := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	defer func() { stop(); tasks.Wait(); a.writer.release(ctx) }()
	tasks.Go(func() { a.acknowledgeFences(backgroundContext) })
	tasks.Go(func() { x.run(backgroundContext, c.head) })
	unindexed := slices.DeleteFunc(buildSpans(start, c.head, x.getRuns(), sortByStart(c.segments)), func(s span) bool { return s.segment == nil })
	advance, finish := progress.Start(progressOutput, "index", int64(len(unindexed)), "segments")
	defer finish()
	failure := x.reconcileIndex(ctx, c, start, c.head, advance)
	for level := range levelCount {
		for x.selectMerge(level) != nil && wakeup.Sleep(ctx, pollInterval) {
			wakeup.Notify(x.mergeSignals[level])
		}
	}
	return errors.Join(failure, ctx.Err(), x.deleteRuns(ctx, time.Now().Add(deletionDelay)), x.deleteOrphans(ctx))
}
