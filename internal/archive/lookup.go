package archive

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/internal/archive/postings"
	"github.com/seqkv/seqkv/internal/archive/seekable"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// firstReadBytes have the table of most objects, and all of a small one.
	firstReadBytes = 16 << 10
	// maxCachedBytes limits a tableCache.
	maxCachedBytes = 32 << 20
	// wholeReadBytes is what the read of a whole object counts as.
	wholeReadBytes = segmentBytes * 3 / 2
	// maxFileReads of one run or base are in progress for one lookup.
	maxFileReads = 32
)

// frameTable has the frames of an object after its label, and the bytes of the object that were read last.
type frameTable struct {
	// frames are nil if the object must be read whole.
	frames []seekable.Frame
	// data begins offset bytes after the preamble.
	data   []byte
	offset int64
}

// hasData reports whether t.data has the frames from first through last.
func (t *frameTable) hasData(first, last seekable.Frame) bool {
	return t.offset <= first.Offset && last.Offset+last.Length <= t.offset+int64(len(t.data))
}

func (t *frameTable) getData(frame seekable.Frame) []byte {
	return t.data[frame.Offset-t.offset:][:frame.Length]
}

// tableCache has the *frameTable of each name that a query has read.
type tableCache struct {
	sync.Map
	byteCount atomic.Int64
}

func (c *tableCache) addTable(name string, table *frameTable) {
	if c.byteCount.Add(int64(len(table.data))) > maxCachedBytes {
		c.byteCount.Store(0)
		c.Clear()
	}
	c.Store(name, table)
}

// readRange returns up to length bytes from offset after the preamble. It returns none if the object is absent or on a
// bad sector, which a read of the whole then reports.
func (q *query) readRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	data, err := q.objects.GetRange(ctx, name, int64(len(objectPreamble))+offset, length)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) {
		return nil, nil
	}
	return data, err
}

// runRead calls read once byteCount fits the budget.
func (q *query) runRead(ctx context.Context, byteCount int64, read func() error) error {
	byteCount = min(max(byteCount, minReadBytes), readBudgetBytes)
	if err := q.reader.reads.Acquire(ctx, byteCount); err != nil {
		return err
	}
	defer q.reader.reads.Release(byteCount)
	return read()
}

func (q *query) getTable(ctx context.Context, name string) (*frameTable, error) {
	if cached, isCached := q.tables.Load(name); isCached {
		return cached.(*frameTable), nil
	}
	table := &frameTable{}
	if err := q.runRead(ctx, 0, func() (err error) {
		table.data, err = q.readRange(ctx, name, 0, firstReadBytes)
		if length := seekable.GetTableBytes(table.data); err == nil && length > firstReadBytes && length < segmentBytes {
			table.data, err = q.readRange(ctx, name, 0, length)
		}
		return err
	}); err != nil {
		return nil, err
	}
	if frames := seekable.ParseTable(table.data, q.getLabel(name)); frames != nil {
		if label := frames[0]; !table.hasData(label, label) || label.Matches(table.getData(label)) {
			table.frames = frames[1:]
		}
	}
	q.tables.addTable(name, table)
	return table, nil
}

// visitFrames passes visit the content of the frames whose ascending indexes selectFrames returns. If the object has no
// table, or has been replaced since that was read, visit gets all of its records as one zero frame. So it does if
// selectFrames is nil. Damage is reported before the first call of visit.
func (q *query) visitFrames(
	ctx context.Context, name string, selectFrames func([]seekable.Frame) []int, visit func(seekable.Frame, []byte) error,
) error {
	if selectFrames != nil {
		if isDone, err := q.visitSelectedFrames(ctx, name, selectFrames, visit); isDone || err != nil {
			return err
		}
	}
	return q.runRead(ctx, wholeReadBytes, func() error {
		content, err := q.loadContent(ctx, name)
		if err != nil {
			return err
		}
		return visit(seekable.Frame{}, content)
	})
}

// visitSelectedFrames reads the frames, and those between them, with one request.
func (q *query) visitSelectedFrames(
	ctx context.Context, name string, selectFrames func([]seekable.Frame) []int, visit func(seekable.Frame, []byte) error,
) (isDone bool, _ error) {
	table, err := q.getTable(ctx, name)
	if err != nil || table.frames == nil {
		return false, err
	}
	indexes := selectFrames(table.frames)
	if len(indexes) == 0 {
		return true, nil
	}
	frames := table.frames
	first, last := frames[indexes[0]], frames[indexes[len(indexes)-1]]
	length := last.Offset + last.Length - first.Offset
	err = q.runRead(ctx, length*expectedExpansion, func() (err error) {
		if !table.hasData(first, last) {
			table = &frameTable{frames: frames, offset: first.Offset}
			if table.data, err = q.readRange(ctx, name, first.Offset, length); err != nil || !table.hasData(first, last) {
				return err
			}
			q.tables.addTable(name, table)
		}
		isDone = !slices.ContainsFunc(indexes, func(index int) bool { return !frames[index].Matches(table.getData(frames[index])) })
		for position := 0; isDone && position < len(indexes) && err == nil; position++ {
			var content []byte
			if content, err = getDecompressor().DecodeAll(table.getData(frames[indexes[position]]), nil); err == nil {
				err = visit(frames[indexes[position]], content)
			}
		}
		return err
	})
	return isDone, err
}

// visitEvents passes visit the events that s needs from its segment.
func (q *query) visitEvents(ctx context.Context, s span, visit func(archivedEvent) error) error {
	var selectFrames func([]seekable.Frame) []int
	if s.versions != nil {
		selectFrames = func(frames []seekable.Frame) (indexes []int) {
			for _, version := range s.versions {
				indexes = append(indexes, sort.Search(len(frames), func(index int) bool { return frames[index].Version > version })-1)
			}
			return slices.Compact(indexes)
		}
	}
	return q.visitFrames(ctx, s.segment.getName(), selectFrames, func(frame seekable.Frame, content []byte) error {
		return visitFrameEvents(frame, content, func(event archivedEvent) error {
			version := event.getVersion()
			if _, isListed := slices.BinarySearch(s.versions, version); isListed ||
				(s.versions == nil && s.start.Version < version && version <= s.end.Version) {
				return visit(event)
			}
			return nil
		})
	})
}

// findUnits returns the ascending indexes of the files or frames that can have keys of keyRanges. bounds are their first.
func findUnits(bounds []postings.Posting, keyRanges txn.RangeSet) (indexes []int) {
	search := func(key []byte) int {
		return sort.Search(len(bounds), func(index int) bool { return bytes.Compare(bounds[index].Key, key) >= 0 })
	}
	next := 0
	for _, keyRange := range keyRanges {
		end := len(bounds)
		if len(keyRange.End) > 0 {
			end = search(keyRange.End)
		}
		for next = max(next, search(keyRange.Start)-1); next < end; next++ {
			indexes = append(indexes, next)
		}
	}
	return indexes
}

func getBounds(frames []seekable.Frame) []postings.Posting {
	bounds := make([]postings.Posting, len(frames))
	for index, frame := range frames {
		bounds[index] = postings.Posting{Key: frame.Key, Version: frame.Version}
	}
	return bounds
}

// visitFileRecords passes visit, concurrently, the records of those files and their frames that selectUnits returns.
func (q *query) visitFileRecords(
	ctx context.Context, files sortedFiles, selectUnits func([]postings.Posting) []int, visit func(record []byte) error,
) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxFileReads)
	selectFrames := func(frames []seekable.Frame) []int { return selectUnits(getBounds(frames)) }
	for _, index := range selectUnits(files.bounds) {
		name := files.getName(index)
		group.Go(func() error {
			return q.visitFrames(ctx, name, selectFrames, func(_ seekable.Frame, content []byte) error {
				return visitRecords(name, content, visit)
			})
		})
	}
	return group.Wait()
}

// runLookup finds the changes to keyRanges in one run.
type runLookup struct {
	keyRanges txn.RangeSet
	// isAscending selects which changes of a key with very many are needed: the first or the last ones.
	isAscending bool

	mutex sync.Mutex
	// The lookup finds all changes after afterVersion through lastVersion. It narrows them when it skips postings.
	afterVersion, lastVersion uint64
}

func newRunLookup(keyRanges txn.RangeSet, s span, isAscending bool) *runLookup {
	return &runLookup{keyRanges: keyRanges, isAscending: isAscending, afterVersion: s.start.Version, lastVersion: s.end.Version}
}

func hasOneKey(bounds []postings.Posting, index int) bool {
	return index >= 0 && index+1 < len(bounds) && bytes.Equal(bounds[index].Key, bounds[index+1].Key)
}

// selectUnits is findUnits without the units of a single key that have no needed versions, or that another unit of that
// key separates from the first needed version.
func (l *runLookup) selectUnits(s span, bounds []postings.Posting, keyRanges txn.RangeSet) []int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.DeleteFunc(findUnits(bounds, keyRanges), func(index int) bool {
		switch {
		case !hasOneKey(bounds, index):
			return false
		case bounds[index].Version > s.end.Version || bounds[index+1].Version <= s.start.Version+1:
			return true
		case l.isAscending && hasOneKey(bounds, index-1) && bounds[index-1].Version > s.start.Version:
			l.lastVersion = min(l.lastVersion, bounds[index].Version-1)
			return true
		case !l.isAscending && hasOneKey(bounds, index+1) && bounds[index+2].Version <= s.end.Version+1:
			l.afterVersion = max(l.afterVersion, bounds[index+1].Version-1)
			return true
		}
		return false
	})
}

// countFiles returns the number of files with keys of keyRanges, except those of a single key, of which a lookup reads little.
func (m *runManifest) countFiles(keyRanges txn.RangeSet) int {
	count := func(bounds []postings.Posting, keyRanges txn.RangeSet) int {
		return len(slices.DeleteFunc(findUnits(bounds, keyRanges), func(index int) bool { return hasOneKey(bounds, index) }))
	}
	return count(m.keyFiles.bounds, keyRanges) + count(m.deleteFiles.bounds, postings.FindRangeDeleteKeys(keyRanges, m.prefixLengths))
}

// visitChanges passes visit the changes in s, without their values, one block at a time and with l.mutex held. A change
// has its version, and is valid during the call.
func (l *runLookup) visitChanges(ctx context.Context, q *query, s span, m *runManifest, visit func(txn.Change, uint64)) error {
	group, ctx := errgroup.WithContext(ctx)
	visitFiles := func(files sortedFiles, keyRanges txn.RangeSet, visitPosting func(postings.Posting)) {
		selectUnits := func(bounds []postings.Posting) []int { return l.selectUnits(s, bounds, keyRanges) }
		group.Go(func() error {
			return q.visitFileRecords(ctx, files, selectUnits, func(block []byte) error {
				l.mutex.Lock()
				defer l.mutex.Unlock()
				return postings.Visit(block, func(posting postings.Posting) {
					if s.start.Version < posting.Version && posting.Version <= s.end.Version {
						visitPosting(posting)
					}
				})
			})
		})
	}
	visitFiles(m.keyFiles, l.keyRanges, func(posting postings.Posting) {
		if l.keyRanges.Contains(posting.Key) {
			visit(txn.Change{Kind: txn.MutationPut, Key: posting.Key}, posting.Version)
		}
	})
	visitFiles(m.deleteFiles, postings.FindRangeDeleteKeys(l.keyRanges, m.prefixLengths), func(posting postings.Posting) {
		if keyRange, _ := postings.DecodeRangeDelete(posting.Key); l.keyRanges.Overlaps(keyRange) {
			visit(txn.Change{Kind: txn.MutationDeleteRange, Key: keyRange.Start, End: keyRange.End}, posting.Version)
		}
	})
	return group.Wait()
}

// findVersionAt returns the last version that has committed by commitTime. If a gap hides that, it returns the bounds of
// the gap.
func (q *query) findVersionAt(ctx context.Context, commitTime int64) (minVersion, maxVersion uint64, err error) {
	isLater := func(s span) bool { return s.end.Time > commitTime }
	index := slices.IndexFunc(q.spans, isLater)
	if index < 0 {
		return q.end.Version, q.end.Version, nil
	}
	spans, err := q.divideIntoSegments(ctx, q.spans[index])
	if err != nil {
		return 0, 0, err
	}
	s := q.spans[index]
	if index = slices.IndexFunc(spans, isLater); index < 0 {
		return s.end.Version, s.end.Version, nil
	} else if s = spans[index]; s.start.Time > commitTime {
		return s.start.Version, s.start.Version, nil
	} else if s.isGap() {
		return s.start.Version, s.end.Version, nil
	}
	version := s.end.Version
	err = q.readSegment(s, func(s span) error {
		return q.visitFrames(ctx, s.segment.getName(), func(frames []seekable.Frame) []int {
			next := 1 + sort.Search(len(frames)-1, func(index int) bool {
				frameTime, _ := parseSegmentKey(frames[index+1])
				return frameTime > commitTime
			})
			if next < len(frames) {
				version = min(version, frames[next].Version-1)
			}
			return []int{next - 1}
		}, func(frame seekable.Frame, content []byte) error {
			var event txn.Event
			return visitFrameEvents(frame, content, func(archived archivedEvent) error {
				err := archived.decodeInto(&event)
				if event.CommitTime > commitTime {
					version = min(version, event.Version-1)
				}
				return err
			})
		})
	})
	if errors.Is(err, ErrDamaged) {
		return s.start.Version, s.end.Version, nil
	}
	return version, version, err
}
