package postgres

import (
	"slices"
	"strings"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

// maxBound is above every key.
var maxBound = strings.Repeat("\xff", txn.MaxKeyBytes+1)

// minPageRows keeps a scan with a small limit from passing many deleted rows one at a time.
const minPageRows = 256

// scanner merges pages of the rows table with the overlay, until it has one page of the result.
type scanner struct {
	snapshot *snapshot
	// start and end bound the keys that remain.
	start, end      string
	limit, maxBytes int
	reverse         bool
	pageCount       int

	rows      []*pb.Row
	byteCount int
	// hasMore is set if the result is full and a further row exists.
	hasMore bool
}

func newScanner(s *snapshot, scan *pb.ScanRange, maxBytes int) *scanner {
	result := &scanner{
		snapshot: s, start: string(scan.Start), end: string(scan.End), reverse: scan.Reverse,
		limit: max(1, int(scan.Limit)), maxBytes: maxBytes,
	}
	if result.end == "" {
		result.end = maxBound
	}
	return result
}

func (s *scanner) isDone() bool { return s.hasMore || s.start >= s.end }

// compare orders keys in the direction of the scan.
func (s *scanner) compare(a, b string) int {
	if s.reverse {
		return strings.Compare(b, a)
	}
	return strings.Compare(a, b)
}

// getNextPage returns the page to fetch for mergePage. It skips stored rows that a range delete hides.
func (s *scanner) getNextPage() *page {
	p := &page{start: s.start, end: s.end, limit: s.limit - len(s.rows) + 1, maxBytes: s.maxBytes, reverse: s.reverse}
	s.pageCount++
	if s.pageCount == 1 {
		return p
	}
	p.limit = max(p.limit, minPageRows)
	s.snapshot.mutex.RLock()
	defer s.snapshot.mutex.RUnlock()
	for _, current := range s.snapshot.segments {
		intervals := current.getIntervals(s.snapshot.state.Sequence)
		if s.reverse {
			if start, deleted := findInterval(intervals, p.end); deleted != nil {
				p.end = start
			}
		} else if _, deleted := findInterval(intervals, p.start); deleted != nil {
			intervals.Ascend(p.start+"\x00", func(end string, _ *rangeDelete) bool {
				p.start = end
				return false
			})
		}
	}
	return p
}

// mergePage adds the rows up to the last key for which both p and the overlay were read completely.
func (s *scanner) mergePage(p *page) {
	s.snapshot.mutex.RLock()
	defer s.snapshot.mutex.RUnlock()
	keys := make([]string, len(p.rows))
	for index, row := range p.rows {
		keys[index] = viewString(row.Key)
	}
	// lastKey is empty while nothing was cut.
	var lastKey string
	if p.isCut {
		lastKey = keys[len(keys)-1]
	}
	for _, current := range s.snapshot.segments {
		count := 0
		collect := func(key string) bool {
			if s.reverse && key == s.end {
				return true
			}
			if key < s.start || key >= s.end || (lastKey != "" && s.compare(key, lastKey) > 0) {
				return false
			}
			keys, count = append(keys, key), count+1
			if count == p.limit {
				lastKey = key
			}
			return count < p.limit
		}
		pivot := s.start
		if s.reverse {
			pivot = s.end
		}
		current.visitKeys(pivot, s.reverse, collect)
	}
	slices.SortFunc(keys, s.compare)
	stored := p.rows
	for _, key := range slices.Compact(keys) {
		if lastKey != "" && s.compare(key, lastKey) > 0 {
			break
		}
		var row *pb.Row
		if len(stored) > 0 && viewString(stored[0].Key) == key {
			row, stored = stored[0], stored[1:]
		}
		if content, isKnown := s.snapshot.getCell(key); isKnown {
			row = newRow([]byte(key), content)
		}
		if row.GetVersion() != 0 && !s.addRow(row) {
			return
		}
	}
	s.skipThrough(lastKey)
}

func (s *scanner) addRow(row *pb.Row) bool {
	s.byteCount += len(row.Key) + len(row.Value)
	s.hasMore = len(s.rows) == s.limit || (len(s.rows) > 0 && s.byteCount > s.maxBytes)
	if !s.hasMore {
		s.rows = append(s.rows, row)
	}
	return !s.hasMore
}

// skipThrough removes key and the keys before it from the remaining ones, or all if key is empty.
func (s *scanner) skipThrough(key string) {
	switch {
	case key == "":
		s.start = s.end
	case s.reverse:
		s.end = key
	default:
		s.start = key + "\x00"
	}
}
