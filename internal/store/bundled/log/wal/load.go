package wal

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus/logpb"
)

// scanConcurrency is the number of segments that are read and verified at once.
const scanConcurrency = 4

// scannedSegment is a segment with the records of its complete batches.
type scannedSegment struct {
	*segment
	// records keep their data only for membership entries.
	records   []record
	isScanned bool
	// tailOffset is the start of the last batch.
	tailOffset int64
	// hasLaterBatch says that synced batches follow the first invalid record.
	hasLaterBatch bool
}

func (w *WAL) loadSegments(logger *slog.Logger) (*Contents, error) {
	candidates, err := readSegmentHeaders(w.pool.spares)
	if err != nil {
		return nil, err
	}
	var firstSequence uint64
	if len(candidates) > 0 {
		newest := candidates[len(candidates)-1]
		w.lastSequence, firstSequence = newest.sequence, newest.firstSequence
	}
	contents, err := w.loadNewestChain(slices.Clone(candidates), logger)
	if err != nil {
		return nil, err
	}
	if count := len(w.segments); count > 0 && w.segments[count-1].sequence == w.lastSequence {
		// The newest log is complete, and its snapshot has replaced all earlier segments.
		firstSequence = w.segments[0].sequence
	}
	return contents, w.pool.quarantineDamagedFiles(candidates, firstSequence, logger)
}

// loadNewestChain adopts the newest chain of candidates that is a complete log, if there is any.
func (w *WAL) loadNewestChain(candidates []*scannedSegment, logger *slog.Logger) (*Contents, error) {
	for len(candidates) > 0 {
		chain, err := scanChain(candidates)
		if err != nil {
			return nil, err
		}
		var replay logReplay
		for _, scanned := range chain {
			replay.applySegment(scanned)
		}
		if replay.isComplete() {
			if last := chain[len(chain)-1]; last.hasLaterBatch {
				logger.Warn("ignoring the batches from a damaged record on; the replica recovers from its peers",
					"file", last.file.path, "offset", last.length)
				w.pool.hasLoss = true
			}
			if err := w.adoptSegments(replay.segments, chain[len(chain)-1].tailOffset); err != nil {
				return nil, err
			}
			return replay.getContents()
		}
		logger.Warn("ignoring segments that are not a complete log; the replica recovers from its peers",
			"first_file", chain[0].file.path, "segment_count", len(chain))
		w.pool.hasLoss = true
		candidates = slices.DeleteFunc(
			candidates,
			func(candidate *scannedSegment) bool { return slices.Contains(chain, candidate) },
		)
	}
	w.pool.hasLoss = true
	return nil, nil
}

func (w *WAL) adoptSegments(segments []*segment, tailOffset int64) error {
	w.segments = segments
	isLive := map[*segmentFile]bool{}
	for _, live := range segments {
		isLive[live.file] = true
		w.liveBytes.Add(live.length)
	}
	w.pool.spares = slices.DeleteFunc(w.pool.spares, func(spare spareFile) bool { return isLive[spare.segmentFile] })
	last := segments[len(segments)-1]
	w.unconfirmedTail = make([]byte, last.length-tailOffset)
	return last.file.readAt(w.unconfirmedTail, tailOffset)
}

// readSegmentHeaders returns the files that have a valid header, by ascending sequence.
func readSegmentHeaders(files []spareFile) ([]*scannedSegment, error) {
	var segments []*scannedSegment
	for _, file := range files {
		data := make([]byte, min(file.size, segmentHeaderBytes))
		err := file.readAt(data, 0)
		var header segmentHeader
		if err == nil {
			header, err = decodeSegmentHeader(data)
		}
		if err == nil {
			segments = append(segments,
				&scannedSegment{segment: &segment{segmentHeader: header, file: file.segmentFile}})
		} else if !errors.Is(err, errChecksum) {
			return nil, fmt.Errorf("%s: %w", file.path, err)
		}
	}
	slices.SortFunc(segments, func(a, b *scannedSegment) int { return cmp.Compare(a.sequence, b.sequence) })
	return segments, nil
}

// scanChain returns the longest unbroken chain that ends in the last candidate, oldest first.
func scanChain(candidates []*scannedSegment) ([]*scannedSegment, error) {
	head := candidates[len(candidates)-1]
	chain := []*scannedSegment{head}
	for _, candidate := range slices.Backward(candidates[:len(candidates)-1]) {
		if candidate.salt == chain[len(chain)-1].previousSalt && candidate.sequence >= head.firstSequence {
			chain = append(chain, candidate)
		}
	}
	buffers := sync.Pool{New: func() any { return new([]byte) }}
	var group errgroup.Group
	group.SetLimit(scanConcurrency)
	for _, scanned := range chain {
		group.Go(func() error {
			buffer := buffers.Get().(*[]byte)
			defer buffers.Put(buffer)
			return scanned.scanFile(buffer)
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	count := 1
	for count < len(chain) && chain[count].truncateBatches(chain[count-1].previousLength) {
		count++
	}
	slices.Reverse(chain[:count])
	return chain[:count], nil
}

// truncateBatches reports whether a batch of s ends at length, and then drops the later ones. The next segment
// repeats such a batch, whose sync had failed.
func (s *scannedSegment) truncateBatches(length uint64) bool {
	count, end := len(s.records), s.length
	for ; count > 0 && uint64(end) > length; count-- {
		end -= int64(s.records[count-1].length)
	}
	if uint64(end) != length || count > 0 && s.records[count-1].kind != recordState {
		return false
	}
	s.records, s.length = s.records[:count], end
	return true
}

func (s *scannedSegment) scanFile(buffer *[]byte) error {
	if s.isScanned {
		return nil
	}
	s.isScanned = true
	*buffer = slices.Grow((*buffer)[:0], int(s.file.size))[:s.file.size]
	err := s.file.readAt(*buffer, 0)
	if err == nil {
		err = s.scanRecords(*buffer)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", s.file.path, err)
	}
	return nil
}

// scanRecords collects the complete batches that precede the first invalid record.
func (s *scannedSegment) scanRecords(data []byte) error {
	s.length = segmentHeaderBytes
	completeCount := 0
	for offset := segmentHeaderBytes; ; {
		decoded, err := decodeRecord(data[offset:], s.salt)
		if errors.Is(err, errChecksum) {
			s.records, s.hasLaterBatch = s.records[:completeCount], hasLaterBatch(data[offset:], s.salt)
			return nil
		}
		if err != nil {
			return fmt.Errorf("offset %d: %w", offset, err)
		}
		if decoded.kind == recordMembershipEntry {
			decoded.data = bytes.Clone(decoded.data)
		} else {
			decoded.data = nil
		}
		s.records = append(s.records, decoded)
		offset += decoded.length
		if decoded.kind == recordState {
			// The header is written together with the first batch.
			if completeCount > 0 {
				s.tailOffset = s.length
			}
			completeCount, s.length = len(s.records), int64(offset)
		}
	}
}

// logReplay rebuilds a log from records. Its first entries may precede the last snapshot, and the
// entries that followed an earlier snapshot may be gone.
type logReplay struct {
	segments []*segment
	snapshot *logpb.Snapshot
	// entries follow baseIndex.
	baseIndex uint64
	entries   []StoredEntry
	state     State
}

func (p *logReplay) applySegment(scanned *scannedSegment) {
	p.segments = append(p.segments, scanned.segment)
	offset := int64(segmentHeaderBytes)
	for _, next := range scanned.records {
		switch next.kind {
		case recordState:
			p.state = next.state
		case recordCompaction, recordReset:
			p.applySnapshot(next.snapshot, next.kind == recordReset)
		default:
			scanned.maxIndex = max(scanned.maxIndex, next.index)
			p.applyEntry(next, Location{segment: scanned.segment, offset: offset})
		}
		offset += int64(next.length)
	}
}

func (p *logReplay) applyEntry(next record, stored Location) {
	if next.index <= p.baseIndex || next.index-p.baseIndex > uint64(len(p.entries))+1 {
		p.baseIndex = next.index - 1
	}
	added := StoredEntry{
		Term: next.term, Size: next.length - recordHeaderBytes - entryHeaderBytes, Location: stored,
		IsMembership: next.kind == recordMembershipEntry, Data: next.data,
	}
	p.entries = append(p.entries[:next.index-p.baseIndex-1], added)
}

func (p *logReplay) applySnapshot(snapshot *logpb.Snapshot, isReset bool) {
	p.snapshot = snapshot
	p.segments = p.segments[countObsoleteSegments(p.segments, snapshot.Index, isReset):]
	if isReset {
		p.baseIndex, p.entries = snapshot.Index, nil
	} else if snapshot.Index >= p.baseIndex {
		p.baseIndex, p.entries = snapshot.Index, p.entries[min(snapshot.Index-p.baseIndex, uint64(len(p.entries))):]
	}
}

// isComplete reports whether the replay has a snapshot and every entry that followed it.
func (p *logReplay) isComplete() bool {
	return p.snapshot != nil && p.baseIndex == p.snapshot.Index &&
		p.baseIndex+uint64(len(p.entries)) == p.state.LastIndex
}

// getContents requires isComplete.
func (p *logReplay) getContents() (*Contents, error) {
	if p.state.Commit < p.snapshot.Index || p.state.Commit > p.state.LastIndex {
		return nil, fmt.Errorf(
			"commit index %d is outside the log [%d, %d]",
			p.state.Commit,
			p.snapshot.Index,
			p.state.LastIndex,
		)
	}
	return &Contents{Snapshot: p.snapshot, Entries: p.entries, State: p.state}, nil
}
