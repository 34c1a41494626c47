package archive

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// pageTimeout ends a page that is not full, so that a call returns in time.
	pageTimeout = time.Second
	// maxPageBytes ends a page before its previous values are known.
	maxPageBytes = 1 << 20
	// All runs in which a range has up to maxPrefetchedFiles are read at once. The log is read instead of a run in which it
	// has more than maxLookupFiles, or one in denseFraction of the files, because its changes are then frequent.
	maxPrefetchedFiles = 3
	maxLookupFiles     = 32
	denseFraction      = 16
	// maxLookupVersions are kept from one lookup in a run.
	maxLookupVersions = 1 << 16
	// maxListingAge is the age at which a query of several pages lists the index again.
	maxListingAge = deletionDelay / 2
)

var (
	errPageComplete = errors.New("the page is complete")
	errWideRange    = errors.New("the log is cheaper to read than the run")
	errListingStale = errors.New("the listing of the index is stale")
)

// ReadHistory implements store.Archive.
func (r *Reader) ReadHistory(ctx context.Context, clusterID string, request txn.HistoryRequest) (*txn.HistoryResponse, error) {
	return runQuery(ctx, r, func() (first *txn.HistoryResponse, err error) {
		err = r.VisitHistory(ctx, clusterID, request, func(page *txn.HistoryResponse) error {
			first = page
			return errPageComplete
		})
		if first != nil {
			return first, nil
		}
		return nil, err
	})
}

// VisitHistory passes visit each page that request selects, and at least one.
func (r *Reader) VisitHistory(
	ctx context.Context, clusterID string, request txn.HistoryRequest, visit func(*txn.HistoryResponse) error,
) error {
	keyRange, err := request.GetRange()
	if err != nil {
		return err
	}
	request.Limit = cmp.Or(request.Limit, txn.DefaultHistoryLimit)
	h := &historyScan{request: request, keyRange: keyRange, visit: visit, pageStartTime: time.Now()}
	if h.query, err = r.openQuery(ctx, clusterID, false); err == nil && request.ContinueVersion > h.query.end.Version {
		// The previous page has included the segments after the index.
		h.query, err = r.openQuery(ctx, clusterID, true)
	}
	if err != nil {
		return err
	} else if request.ContinueVersion > h.query.end.Version && !request.OldestFirst {
		// The previous page is from another archive. This one would skip the versions that it does not have yet.
		return txn.ErrUnavailable.Withf("continue_version is %d, but the node's archive ends at version %d",
			request.ContinueVersion, h.query.end.Version)
	} else if err := h.findBounds(ctx); err != nil {
		return err
	}
	for {
		if err := h.scanSpans(ctx); err == nil {
			return h.emitPage(ctx, span{})
		} else if !errors.Is(err, errListingStale) {
			return err
		} else if h.query, err = r.openQuery(ctx, clusterID, true); err != nil {
			return err
		}
		h.afterVersion = max(h.afterVersion, h.query.start.Version)
	}
}

// historyScan collects the events of a range from the spans of its query, in the order of its request.
type historyScan struct {
	query    *query
	request  txn.HistoryRequest
	keyRange txn.Range
	visit    func(*txn.HistoryResponse) error
	// The versions after afterVersion through lastVersion remain to be read.
	afterVersion, lastVersion uint64

	// events are those of the current page, with all of their changes.
	events        []*txn.Event
	pageBytes     int
	pageStartTime time.Time
}

func (h *historyScan) findBounds(ctx context.Context) error {
	q, request := h.query, h.request
	h.afterVersion, h.lastVersion = max(q.start.Version, max(request.MinVersion, 1)-1), min(q.end.Version, cmp.Or(request.MaxVersion, math.MaxUint64))
	if request.ContinueVersion != 0 && request.OldestFirst {
		h.afterVersion, request.Since = max(h.afterVersion, request.ContinueVersion-1), 0
	} else if request.ContinueVersion != 0 {
		h.lastVersion, request.Until = min(h.lastVersion, request.ContinueVersion), 0
	}
	var group errgroup.Group
	if request.Since != 0 {
		group.Go(func() error {
			version, _, err := q.findVersionAt(ctx, max(request.Since, math.MinInt64+1)-1)
			h.afterVersion = max(h.afterVersion, version)
			return err
		})
	}
	if request.Until != 0 {
		group.Go(func() error {
			_, version, err := q.findVersionAt(ctx, request.Until)
			h.lastVersion = min(h.lastVersion, version)
			return err
		})
	}
	return group.Wait()
}

// orderSpans returns the remaining versions of the ascending spans, in the order of the request.
func (h *historyScan) orderSpans(spans []span) []span {
	if spans = clipSpans(spans, h.afterVersion, h.lastVersion); !h.request.OldestFirst {
		slices.Reverse(spans)
	}
	return spans
}

// skipSpan records that the versions through s have been read.
func (h *historyScan) skipSpan(s span) {
	if h.request.OldestFirst {
		h.afterVersion = max(h.afterVersion, s.end.Version)
	} else {
		h.lastVersion = min(h.lastVersion, s.start.Version)
	}
}

func (h *historyScan) scanSpans(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	q, spans := h.query, h.orderSpans(h.query.spans)
	prefetches := make([]func() (span, error), len(spans))
	for index, s := range spans {
		if s.run != nil {
			prefetches[index] = sync.OnceValues(func() (span, error) { return h.findVersions(ctx, q, s, maxPrefetchedFiles) })
			go prefetches[index]() //nolint:errcheck // The loop below gets the result.
		}
	}
	// found are parts of runs, with the versions that are still to be loaded.
	var found []span
	foundCount := 0
	loadFound := func() error {
		err := h.loadVersions(ctx, found)
		found, foundCount = nil, 0
		return err
	}
	for index := 0; index < len(spans); {
		s, err := spans[index], errWideRange
		if prefetches[index] != nil {
			s, err = prefetches[index]()
		}
		if errors.Is(err, errWideRange) && spans[index].run != nil {
			if err = loadFound(); err == nil {
				s, err = h.findVersions(ctx, q, spans[index], maxLookupFiles)
			}
		}
		if errors.Is(err, errWideRange) {
			count := max(countLeadingSegments(spans[index:]), 1)
			if err = loadFound(); err == nil {
				err = h.scanLog(ctx, spans[index:index+count])
			}
			index += count
		} else if err == nil {
			found, foundCount = append(found, s), foundCount+len(s.versions)
			if prefetches[index] = nil; s.start.Version > spans[index].start.Version {
				spans[index].end.Version = s.start.Version
			} else if s.end.Version < spans[index].end.Version {
				spans[index].start.Version = s.end.Version
			} else {
				index++
			}
			if len(h.events)+foundCount >= h.request.Limit || time.Since(h.pageStartTime) > pageTimeout {
				err = loadFound()
			}
		}
		if err != nil {
			return err
		}
	}
	return loadFound()
}

// findVersions returns the first part of s in the order of the request, with all of its versions that changed the range.
// It returns errWideRange instead of reading more than maxFiles, and for a damaged run.
func (h *historyScan) findVersions(ctx context.Context, q *query, s span, maxFiles int) (span, error) {
	isAscending := h.request.OldestFirst
	l := newRunLookup(txn.NewRangeSet(h.keyRange), s, isAscending)
	var versions []uint64
	limitVersions := func() {
		slices.Sort(versions)
		if versions = slices.Compact(versions); len(versions) > maxLookupVersions && isAscending {
			versions, l.lastVersion = versions[:maxLookupVersions], min(l.lastVersion, versions[maxLookupVersions-1])
		} else if excess := len(versions) - maxLookupVersions; excess > 0 {
			l.afterVersion = max(l.afterVersion, versions[excess-1])
			versions = slices.Delete(versions, 0, excess)
		}
	}
	m, err := q.getRunManifest(ctx, *s.run)
	if err == nil {
		if count := m.countFiles(l.keyRanges); count > maxFiles || (count > maxPrefetchedFiles && count*denseFraction >= len(m.keyFiles.bounds)) {
			return s, errWideRange
		}
		err = l.visitChanges(ctx, q, s, m, func(_ txn.Change, version uint64) {
			if l.afterVersion < version && version <= l.lastVersion {
				if versions = append(versions, version); len(versions) == 2*maxLookupVersions {
					limitVersions()
				}
			}
		})
	}
	if errors.Is(err, ErrDamaged) {
		return s, errWideRange
	}
	limitVersions()
	s.start.Version, s.end.Version = l.afterVersion, l.lastVersion
	s.versions = slices.DeleteFunc(versions, func(version uint64) bool { return version <= l.afterVersion || version > l.lastVersion })
	return s, err
}

// loadVersions adds the versions of found, which are consecutive results of findVersions. It reads no more at a time than
// the page needs.
func (h *historyScan) loadVersions(ctx context.Context, found []span) error {
	if len(found) == 0 {
		return nil
	}
	last := found[len(found)-1]
	if !h.request.OldestFirst {
		slices.Reverse(found)
	}
	var versions []uint64
	for _, s := range found {
		versions = append(versions, s.versions...)
	}
	for len(versions) > 0 {
		count := min(len(versions), h.request.Limit-len(h.events))
		next, remaining := versions[:count], versions[count:]
		if !h.request.OldestFirst {
			next, remaining = versions[len(versions)-count:], versions[:len(versions)-count]
		}
		spans, err := h.query.locateVersions(ctx, found, next)
		if err != nil {
			return err
		} else if err := h.addSegments(ctx, spans); err != nil {
			return err
		}
		versions = remaining
	}
	return h.completeSpan(ctx, last)
}

// scanLog adds the events of a run, a gap or consecutive segments without the index.
func (h *historyScan) scanLog(ctx context.Context, spans []span) (err error) {
	last := spans[len(spans)-1]
	if spans[0].run != nil {
		spans, err = h.query.divideIntoSegments(ctx, spans[0])
	} else if spans = slices.Clone(spans); !h.request.OldestFirst {
		slices.Reverse(spans)
	}
	if err = cmp.Or(err, h.addSegments(ctx, spans)); err != nil {
		return err
	}
	return h.completeSpan(ctx, last)
}

// addSegments adds the events of the ascending spans, which have no run.
func (h *historyScan) addSegments(ctx context.Context, spans []span) error {
	return visitLog(ctx, h.query, h.orderSpans(spans), h.loadEvents, func(s span, events []*txn.Event) error {
		if !h.request.OldestFirst {
			slices.Reverse(events)
		}
		for _, event := range events {
			if event.Version <= h.afterVersion || event.Version > h.lastVersion {
				continue
			}
			h.events, h.pageBytes = append(h.events, event), h.pageBytes+(&txn.HistoryEntry{Event: *event}).GetSize()
			h.skipSpan(span{start: Position{Version: event.Version - 1}, end: Position{Version: event.Version}})
			if len(h.events) == h.request.Limit || h.pageBytes >= maxPageBytes {
				if err := h.emitIntermediatePage(ctx, span{}); err != nil {
					return err
				}
			}
		}
		if s.versions != nil {
			return nil
		}
		return h.completeSpan(ctx, s)
	}, func(gap span) error {
		remaining := clipSpans([]span{gap}, h.afterVersion, h.lastVersion)
		if h.skipSpan(gap); len(remaining) == 0 {
			return nil
		}
		return h.emitIntermediatePage(ctx, remaining[0])
	})
}

// loadEvents appends the events of s that changed the range.
func (h *historyScan) loadEvents(ctx context.Context, s span, events *[]*txn.Event) error {
	var event txn.Event
	return h.query.visitEvents(ctx, s, func(archived archivedEvent) error {
		if err := archived.decodeInto(&event); err != nil || !slices.ContainsFunc(event.Changes, func(change txn.Change) bool {
			_, isInRange := change.Clip(h.keyRange)
			return isInRange
		}) {
			return err
		}
		copied, err := archived.decodeCopy()
		*events = append(*events, copied)
		return err
	})
}

// completeSpan is skipSpan, and ends a page that has timed out.
func (h *historyScan) completeSpan(ctx context.Context, s span) error {
	if h.skipSpan(s); time.Since(h.pageStartTime) > pageTimeout && h.afterVersion < h.lastVersion {
		return h.emitIntermediatePage(ctx, span{})
	}
	return nil
}

func (h *historyScan) emitIntermediatePage(ctx context.Context, gap span) error {
	err := h.emitPage(ctx, gap)
	if err == nil && h.query.unindexedBases == nil && time.Since(h.query.listingTime) > maxListingAge {
		return errListingStale
	}
	return err
}

// emitPage passes h.events to visit, in several pages if their previous values are too large or too slow to read. gap is
// zero, or the missing versions after them.
func (h *historyScan) emitPage(ctx context.Context, gap span) error {
	for q := h.query; ; {
		entries, err := h.buildEntries(ctx, h.events)
		if err != nil {
			return err
		}
		page := &txn.HistoryResponse{
			Entries: entries, StartVersion: q.start.Version, StartTime: q.start.Time, EndVersion: q.end.Version, EndTime: q.end.Time,
		}
		if h.events = h.events[len(entries):]; len(h.events) > 0 {
			page.ContinueVersion = h.events[0].Version
		} else if h.afterVersion < h.lastVersion && h.request.OldestFirst {
			page.ContinueVersion = h.afterVersion + 1
		} else if h.afterVersion < h.lastVersion {
			page.ContinueVersion = h.lastVersion
		}
		if len(h.events) == 0 && gap.end.Version > 0 {
			page.FirstMissingVersion, page.LastMissingVersion = gap.start.Version+1, gap.end.Version
		}
		if err := h.visit(page); err != nil || len(h.events) == 0 {
			h.events, h.pageBytes, h.pageStartTime = nil, 0, time.Now()
			return err
		}
	}
}
