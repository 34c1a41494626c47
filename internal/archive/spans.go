package archive

import (
	"slices"
	"sort"
)

// span is the commits after start through end, and where a query finds them. One with neither a run nor a segment is
// a gap.
type span struct {
	start, end Position
	// The run or the segment may have other commits too.
	run     *indexObject
	segment *segment
	// versions, if not nil, are in ascending order. They are the only commits of the segment that are needed.
	versions []uint64
}

func (s span) isGap() bool { return s.run == nil && s.segment == nil }

// buildSpans returns consecutive spans from start through end. It prefers runs to segments. Both are ordered by their start.
func buildSpans(start, end Position, runs []indexObject, segments []segment) (spans []span) {
	for position := start; comparePositions(position, end) < 0; position = spans[len(spans)-1].end {
		for len(runs) > 0 && comparePositions(runs[0].end, position) <= 0 {
			runs = runs[1:]
		}
		for len(segments) > 0 && comparePositions(segments[0].end, position) <= 0 {
			segments = segments[1:]
		}
		next := span{start: position, end: end}
		limitEnd := func(limit Position) { next.end = slices.MinFunc([]Position{next.end, limit}, comparePositions) }
		if len(runs) > 0 && comparePositions(runs[0].start, position) <= 0 {
			next.run = &runs[0]
			limitEnd(runs[0].end)
		} else if len(runs) > 0 {
			limitEnd(runs[0].start)
		}
		if next.run == nil && len(segments) > 0 && comparePositions(segments[0].start, position) <= 0 {
			next.segment = &segments[0]
			limitEnd(segments[0].end)
		} else if next.run == nil && len(segments) > 0 {
			limitEnd(segments[0].start)
		}
		spans = append(spans, next)
	}
	return spans
}

func sortByStart(segments []segment) []segment {
	return slices.SortedStableFunc(slices.Values(segments), func(a, b segment) int { return comparePositions(a.start, b.start) })
}

// clipSpans returns the parts of spans that have versions after afterVersion through lastVersion.
func clipSpans(spans []span, afterVersion, lastVersion uint64) (clipped []span) {
	first := sort.Search(len(spans), func(index int) bool { return spans[index].end.Version > afterVersion })
	for _, s := range spans[first:] {
		if s.start.Version >= lastVersion {
			break
		}
		if s.start.Version < afterVersion {
			s.start.Version = afterVersion
		}
		if s.end.Version = min(s.end.Version, lastVersion); s.start.Version < s.end.Version {
			clipped = append(clipped, s)
		}
	}
	return clipped
}

// selectVersions returns those of spans that have any of the ascending versions, each with its own.
func selectVersions(spans []span, versions []uint64) (selected []span) {
	for _, s := range spans {
		first, _ := slices.BinarySearch(versions, s.start.Version+1)
		end, _ := slices.BinarySearch(versions, s.end.Version+1)
		if s.versions = versions[first:end]; first < end {
			selected = append(selected, s)
		}
	}
	return selected
}

// countLeadingSegments returns the number of spans before the first run or gap.
func countLeadingSegments(spans []span) (count int) {
	for count < len(spans) && spans[count].segment != nil {
		count++
	}
	return count
}

// getLogStart returns the position from which c should have the log.
func (c *catalog) getLogStart() Position {
	start := c.head
	for _, base := range c.bases {
		start = slices.MinFunc([]Position{start, base.Start}, comparePositions)
	}
	for _, s := range c.segments {
		start = slices.MinFunc([]Position{start, s.start}, comparePositions)
	}
	return start
}
