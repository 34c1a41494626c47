package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

const modelClusterID = "00000000-0000-0000-0000-000000000001"

// readAllEntries requests one page after the other, as a client does. Its error names the missing versions.
func readAllEntries(t *testing.T, objects objectstore.Store, request txn.HistoryRequest) (entries []txn.HistoryEntry, failure error) {
	reader, clusterID, err := OpenReader(t.Context(), objects)
	for err == nil {
		var page *txn.HistoryResponse
		if page, err = reader.ReadHistory(t.Context(), clusterID, request); err != nil {
			break
		} else if entries = append(entries, page.Entries...); page.LastMissingVersion != 0 {
			failure = errors.Join(failure, NewGapError(page.FirstMissingVersion, page.LastMissingVersion))
		}
		if request.ContinueVersion = page.ContinueVersion; page.ContinueVersion == 0 {
			break
		}
	}
	return entries, errors.Join(failure, err)
}

func scanAllRows(t *testing.T, objects objectstore.Store, request txn.ScanAsOfRequest) (rows []txn.Item, _ error) {
	reader, clusterID, err := OpenReader(t.Context(), objects)
	require.NoError(t, err)
	for {
		page, err := reader.ScanAsOf(t.Context(), clusterID, request)
		if err != nil {
			return nil, err
		} else if rows, request.ContinueKey = append(rows, page.Entries...), page.ContinueKey; page.ContinueKey == nil {
			return rows, nil
		}
	}
}

// modelArchive is a synthetic archive, with the expected content of every version.
type modelArchive struct {
	*repository
	t      *testing.T
	random *rand.Rand
	end    Position
	// events are in version order, and initial has the rows before them.
	events   []*txn.Event
	initial  rowMap
	segments []segment
}

func newModelArchive(t *testing.T, objects objectstore.Store, seed uint64) *modelArchive {
	m := &modelArchive{
		repository: &repository{objects: objects, clusterID: modelClusterID}, t: t, random: rand.New(rand.NewPCG(seed, 0)),
		end: Position{Sequence: 10, Version: 1000, Time: time.Now().Add(-time.Hour).UnixMicro()}, initial: rowMap{},
	}
	require.NoError(t, m.claimDestination(t.Context()))
	for range 300 {
		m.initial.applyChange(txn.Change{Kind: txn.MutationPut, Key: m.drawKey(), Value: []byte("initial")}, 1+m.random.Uint64N(1000))
	}
	m.addBase(false)
	return m
}

func (m *modelArchive) drawKey() []byte {
	return fmt.Appendf(nil, "player/%03d/item/%d", m.random.IntN(60), m.random.IntN(8))
}

func (m *modelArchive) drawChanges() (changes []txn.Change) {
	for range 1 + m.random.IntN(4) {
		change := txn.Change{Kind: txn.MutationPut, Key: m.drawKey()}
		switch choice := m.random.IntN(100); {
		case choice == 0:
			other := m.drawKey()
			if string(other) < string(change.Key) {
				other, change.Key = change.Key, other
			}
			change.Kind, change.End = txn.MutationDeleteRange, append(other, 0)
		case choice < 4:
			deleted := txn.PrefixRange(change.Key[:len("player/000/")])
			change = txn.Change{Kind: txn.MutationDeleteRange, Key: deleted.Start, End: deleted.End}
		case choice < 20:
			change.Kind = txn.MutationDelete
		default:
			change.Value = fmt.Appendf(nil, "%0*d", m.random.IntN(2000), m.end.Version)
			change.ExpireTime = int64(m.random.IntN(2))
		}
		changes = append(changes, change)
	}
	return changes
}

// addSegment appends batches of up to 2*batchVersions commits. Without isSeekable it has the format of the first releases.
func (m *modelArchive) addSegment(batchCount, batchVersions int, isSeekable bool, drawChanges func() []txn.Change) {
	var records []byte
	s := segment{start: m.end}
	for range batchCount {
		m.end.Sequence, m.end.Time = m.end.Sequence+1, m.end.Time+10
		batch := &pb.ChangeBatch{Sequence: m.end.Sequence, FirstVersion: m.end.Version + 1, Time: m.end.Time, ExpiryClockLag: new(int64)}
		for range m.random.IntN(2 * batchVersions) {
			m.end.Version++
			event := &txn.Event{
				Version: m.end.Version, ID: txn.NewID(m.end.Time), CommitTime: m.end.Time, Label: fmt.Sprint(m.end.Version), Changes: drawChanges(),
			}
			m.events, batch.Events = append(m.events, event), append(batch.Events, txn.AppendEvent(nil, event))
		}
		batch.LastVersion = m.end.Version
		records, _ = appendMessage(records, batch)
	}
	s.end = m.end
	encode := m.encodeObject
	if isSeekable {
		encode = m.encodeSegment
	}
	m.segments = append(m.segments, s)
	require.NoError(m.t, m.putObject(m.t.Context(), s.getName(), encode(s.getName(), records)))
}

// addBase writes the current rows in parts of several pages.
func (m *modelArchive) addBase(isSeekable bool) {
	base := newManifest(m.end, m.end.Time)
	for rows := range slices.Chunk(m.getRows(txn.Range{}, m.end.Version), 50) {
		name := path.Join(base.Directory, fmt.Sprintf("%s%c", partPrefix, 'Z'-len(base.Parts)))
		frames := m.newFrames(name)
		var records []byte
		for rows := range slices.Chunk(rows, 7) {
			page := &pb.Dump{Version: m.end.Version}
			for _, row := range rows {
				page.Rows = append(page.Rows, &pb.Row{Key: row.Key, Value: row.Value, Version: row.Version, ExpireTime: row.ExpireTime})
			}
			record, _ := appendMessage(nil, page)
			addFrame(frames, rows[0].Key, 0, record)
			records = append(records, record...)
		}
		object := m.encodeObject(name, records)
		if base.Parts = append(base.Parts, name); isSeekable {
			object, base.Summaries = m.finishFrames(name, frames), append(base.Summaries, partSummary{FirstKey: rows[0].Key, RowBytes: 1})
		}
		require.NoError(m.t, m.putObject(m.t.Context(), name, object))
	}
	require.NoError(m.t, m.putJSON(m.t.Context(), base.name, base))
}

// addRandomLog appends segments of both formats, with a base among them.
func (m *modelArchive) addRandomLog(segmentCount int) {
	for index := range segmentCount {
		if m.addSegment(1+m.random.IntN(3), 1+m.random.IntN(25), index%5 != 0, m.drawChanges); index == segmentCount/2 {
			m.addBase(true)
		}
	}
}

// indexEachSegment gives each new segment its own run, and merges those.
func (m *modelArchive) indexEachSegment() {
	ctx := m.t.Context()
	a := NewArchiver(disconnectedCluster{}, m.objects, Config{Retention: time.Hour, fileBlocks: 2})
	a.clusterID = m.clusterID
	require.NoError(m.t, a.indexer.refreshRuns(ctx))
	for _, s := range buildSpans(m.segments[0].start, m.end, a.indexer.getRuns(), m.segments) {
		_, err := a.indexer.indexSegments(ctx, []span{s})
		require.NoError(m.t, err)
	}
	a.writer.release(ctx)
	require.NoError(m.t, buildIndex(ctx, m.objects, a.config, false, io.Discard))
}

// getRows is the reference for a scan.
func (m *modelArchive) getRows(keyRange txn.Range, version uint64) []txn.Item {
	state := maps.Clone(m.initial)
	for _, event := range m.events {
		for _, change := range event.Changes {
			if event.Version <= version {
				applyToModel(state, change, event.Version)
			}
		}
	}
	return listModelRows(state, keyRange)
}

func listModelRows(state rowMap, keyRange txn.Range) (rows []txn.Item) {
	for _, key := range slices.Sorted(maps.Keys(state)) {
		if keyRange.Contains([]byte(key)) {
			rows = append(rows, state[key])
		}
	}
	return rows
}

func applyToModel(state rowMap, change txn.Change, version uint64) {
	if delete(state, string(change.Key)); change.Kind == txn.MutationPut {
		state[string(change.Key)] = txn.Item{Key: change.Key, Value: change.Value, Version: version, Exists: true, ExpireTime: change.ExpireTime}
	} else if change.Kind == txn.MutationDeleteRange {
		maps.DeleteFunc(state, func(key string, _ txn.Item) bool { return string(change.Key) <= key && key < string(change.End) })
	}
}

func formatChange(version uint64, change txn.Change) string {
	return fmt.Sprintf("%d: %d %q %q %.30q/%d %d %+.30v", version, change.Kind, change.Key, change.End,
		change.Value[max(len(change.Value)-30, 0):], len(change.Value), change.ExpireTime, formatPrevious(change.Previous))
}

func formatPrevious(previous *txn.PreviousValue) string {
	if previous == nil {
		return "unknown"
	}
	return fmt.Sprint(previous.Exists, previous.Version, previous.ExpireTime, len(previous.Value))
}

// getChanges is the reference for a history in ascending order.
func (m *modelArchive) getChanges(request txn.HistoryRequest) (lines []string) {
	keyRange, err := request.GetRange()
	require.NoError(m.t, err)
	state := maps.Clone(m.initial)
	for _, event := range m.events {
		isSelected := event.Version >= request.MinVersion && (request.MaxVersion == 0 || event.Version <= request.MaxVersion) &&
			event.CommitTime >= request.Since && (request.Until == 0 || event.CommitTime <= request.Until)
		addLine := func(change txn.Change, row txn.Item) {
			if !request.OmitPrevious {
				change.Previous = &txn.PreviousValue{Exists: row.Exists, Value: row.Value, Version: row.Version, ExpireTime: row.ExpireTime}
			}
			lines = append(lines, formatChange(event.Version, change))
		}
		for _, change := range event.Changes {
			if clipped, isInRange := change.Clip(keyRange); isInRange && isSelected && change.Kind != txn.MutationDeleteRange {
				addLine(clipped, state[string(change.Key)])
			} else if isInRange && isSelected {
				for _, row := range listModelRows(state, txn.Range{Start: clipped.Key, End: clipped.End}) {
					if !request.OmitPrevious {
						addLine(txn.Change{Kind: txn.MutationDelete, Key: row.Key}, row)
					}
				}
				addLine(clipped, txn.Item{})
			}
			applyToModel(state, change, event.Version)
		}
	}
	return lines
}

func formatEntries(entries []txn.HistoryEntry, isOldestFirst bool) (lines []string) {
	if !isOldestFirst {
		slices.Reverse(entries)
	}
	for _, entry := range entries {
		for _, change := range entry.Changes {
			lines = append(lines, formatChange(entry.Version, change))
		}
	}
	return lines
}

func (m *modelArchive) checkHistory(request txn.HistoryRequest) {
	entries, err := readAllEntries(m.t, m.objects, request)
	require.NoError(m.t, err)
	require.Equal(m.t, m.getChanges(request), formatEntries(entries, request.OldestFirst), "%+v", request)
}

// checkRandomQueries compares histories and scans with the reference.
func (m *modelArchive) checkRandomQueries(count int) {
	drawEvent := func() *txn.Event { return m.events[m.random.IntN(len(m.events))] }
	for range count {
		key, first, last := m.drawKey(), drawEvent(), drawEvent()
		if first.Version > last.Version {
			first, last = last, first
		}
		request := txn.HistoryRequest{Limit: 5 + m.random.IntN(60), OldestFirst: m.random.IntN(2) == 0, OmitPrevious: m.random.IntN(5) == 0}
		switch m.random.IntN(4) {
		case 0:
			request.Key = key
		case 1:
			request.Start, request.End, request.Limit = key, txn.PrefixRange(key[:len("player/00")]).End, 300
		default:
			request.Prefix = key[:len("player/000/")]
		}
		switch m.random.IntN(3) {
		case 0:
			request.MinVersion, request.MaxVersion = first.Version, last.Version
		case 1:
			request.Since, request.Until = first.CommitTime+m.random.Int64N(2)-1, last.CommitTime+m.random.Int64N(2)
		}
		m.checkHistory(request)

		scan, version := txn.ScanAsOfRequest{Prefix: key[:m.random.IntN(len(key))], Limit: 20 + m.random.IntN(300)}, first.Version
		if scan.Time = first.CommitTime - 1; m.random.IntN(2) == 0 {
			scan.Time, scan.Version, scan.HasVersion = 0, version, true
		} else {
			version = m.events[slices.IndexFunc(m.events, func(e *txn.Event) bool { return e.CommitTime > scan.Time })].Version - 1
		}
		rows, err := scanAllRows(m.t, m.objects, scan)
		require.NoError(m.t, err)
		require.Equal(m.t, m.getRows(txn.PrefixRange(scan.Prefix), version), rows, "%+v", scan)
	}
}

func (m *modelArchive) listRuns() []indexObject {
	listing, err := m.listIndex(m.t.Context())
	require.NoError(m.t, err)
	return listing[kindRun]
}

func TestHistoryMatchesModel(t *testing.T) {
	t.Parallel()
	m := newModelArchive(t, openDirectory(t), rand.Uint64())
	m.addRandomLog(20)
	m.checkRandomQueries(10)
	m.addRandomLog(55)
	m.indexEachSegment()
	levels := []int{}
	for _, run := range m.listRuns() {
		levels = append(levels, run.level)
	}
	require.Equal(t, []int{2, 1, 0, 0, 0}, levels)
	m.addRandomLog(3)
	m.checkRandomQueries(40)
	m.checkHistory(txn.HistoryRequest{Limit: txn.MaxHistoryLimit})

	event := m.events[len(m.events)/3]
	reader, _, err := OpenReader(t.Context(), m.objects)
	require.NoError(t, err)
	found, err := reader.FindTransaction(t.Context(), modelClusterID, event.ID, 0, m.end.Time)
	require.NoError(t, err)
	require.Equal(t, event, found)
	next := event.Version + 1
	require.NoError(t, reader.ReadLog(t.Context(), modelClusterID, event.Version, func(batch *pb.ChangeBatch) error {
		require.True(t, batch.FirstVersion <= next && next <= batch.LastVersion)
		next = batch.LastVersion + 1
		return nil
	}))
	require.Equal(t, m.end.Version+1, next)
	_, err = reader.ReadHistory(t.Context(), "other", txn.HistoryRequest{})
	require.ErrorIs(t, err, txn.ErrIncompatible)
}

// countingStore counts the reads of an object store, and may delay them.
type countingStore struct {
	objectstore.Store
	latency                 time.Duration
	requestCount, byteCount atomic.Int64
}

func (s *countingStore) countRead(data []byte, err error) ([]byte, error) {
	s.requestCount.Add(1)
	s.byteCount.Add(int64(len(data)))
	// One connection to an object store carries about 80 MB/s.
	if s.latency > 0 {
		time.Sleep(s.latency + time.Duration(len(data))*time.Second/80e6)
	}
	return data, err
}

func (s *countingStore) Get(ctx context.Context, name string) ([]byte, error) {
	return s.countRead(s.Store.Get(ctx, name))
}

func (s *countingStore) GetRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	return s.countRead(s.Store.GetRange(ctx, name, offset, length))
}

func (s *countingStore) List(ctx context.Context, directory, startAfter string) ([]string, error) {
	_, _ = s.countRead(nil, nil)
	return s.Store.List(ctx, directory, startAfter)
}

func TestHotKeyIsReadInPart(t *testing.T) {
	t.Parallel()
	counter := &countingStore{Store: openDirectory(t)}
	m := newModelArchive(t, counter, 1)
	for range mergeWidth {
		m.addSegment(100, 400, true, func() []txn.Change {
			if m.random.IntN(2000) == 0 {
				return []txn.Change{{Kind: txn.MutationDelete, Key: []byte("boss/loot")}}
			}
			return []txn.Change{{Kind: txn.MutationPut, Key: []byte("boss/health"), Value: fmt.Append(nil, m.end.Version)}}
		})
	}
	m.indexEachSegment()
	reader, _, err := OpenReader(t.Context(), counter)
	require.NoError(t, err)
	for _, isOldestFirst := range []bool{false, true} {
		request := txn.HistoryRequest{Prefix: []byte("boss/"), MinVersion: 50_000, MaxVersion: 250_000, OldestFirst: isOldestFirst}
		counter.byteCount.Store(0)
		page, err := reader.ReadHistory(t.Context(), modelClusterID, request)
		require.NoError(t, err)
		require.Len(t, page.Entries, txn.DefaultHistoryLimit)
		require.Less(t, counter.byteCount.Load(), int64(300<<10))
		request.Limit, request.OmitPrevious = txn.MaxHistoryLimit, true
		var versions []uint64
		require.NoError(t, reader.VisitHistory(t.Context(), modelClusterID, request, func(page *txn.HistoryResponse) error {
			for _, entry := range page.Entries {
				versions = append(versions, entry.Version)
			}
			return nil
		}))
		if !isOldestFirst {
			slices.Reverse(versions)
		}
		require.Len(t, versions, 200_001)
		require.IsIncreasing(t, versions)
	}
}

func TestDamagedIndexGivesTheSameAnswersAndIsRebuilt(t *testing.T) {
	t.Parallel()
	m := newModelArchive(t, openDirectory(t), rand.Uint64())
	m.addRandomLog(20)
	m.indexEachSegment()
	runs := m.listRuns()
	require.NoError(t, m.objects.Put(t.Context(), runs[0].getName(), []byte("damaged")))
	require.NoError(t, m.objects.Delete(t.Context(), runs[1].getPostingFileName(keyFileLetter, 0)))
	require.NoError(t, m.objects.Delete(t.Context(), runs[3].getName()))
	m.checkRandomQueries(15)
	require.NoError(t, BuildIndex(t.Context(), m.objects, true, io.Discard))
	runs = m.listRuns()
	require.Len(t, runs, 1)
	names, err := m.objects.List(t.Context(), postingDirectory, "")
	require.NoError(t, err)
	require.ElementsMatch(t, []string{runs[0].getPostingFileName(keyFileLetter, 0), runs[0].getPostingFileName(deleteLetter, 0)}, names)
	m.checkRandomQueries(5)
}

func TestLostSegmentIsReportedAndGivesNoWrongValue(t *testing.T) {
	t.Parallel()
	for _, isIndexedBefore := range []bool{false, true} {
		m := newModelArchive(t, openDirectory(t), 2)
		if m.addRandomLog(12); isIndexedBefore {
			m.indexEachSegment()
		}
		lost := m.segments[3]
		require.NoError(t, m.objects.Delete(t.Context(), lost.getName()))
		require.NoError(t, BuildIndex(t.Context(), m.objects, false, io.Discard))
		request := txn.HistoryRequest{Limit: 50}
		entries, err := readAllEntries(t, m.objects, request)
		require.EqualError(t, err, NewGapError(lost.start.Version+1, lost.end.Version).Error())
		require.Len(t, entries, len(m.events)-int(lost.end.Version-lost.start.Version))
		expected, unknownCount := m.getChanges(request), 0
		for _, entry := range entries {
			for _, change := range entry.Changes {
				if change.Previous != nil {
					require.Contains(t, expected, formatChange(entry.Version, change))
				} else {
					unknownCount++
				}
			}
		}
		require.Positive(t, unknownCount)
		_, err = scanAllRows(t, m.objects, txn.ScanAsOfRequest{Version: lost.end.Version, HasVersion: true})
		require.ErrorIs(t, err, txn.ErrHistoryTruncated)
		rows, err := scanAllRows(t, m.objects, txn.ScanAsOfRequest{Version: m.end.Version, HasVersion: true})
		require.NoError(t, err)
		require.Equal(t, m.getRows(txn.Range{}, m.end.Version), rows)
	}
}

func TestLargeValuesStayWithinTheLimitOfAResponse(t *testing.T) {
	t.Parallel()
	m := newModelArchive(t, openDirectory(t), 3)
	value, keyCount := make([]byte, txn.MaxValueBytes), 0
	for keyCount < 150 {
		m.addSegment(1, 10, true, func() []txn.Change {
			keyCount++
			return []txn.Change{{Kind: txn.MutationPut, Key: fmt.Appendf(nil, "large/%03d", keyCount), Value: value}}
		})
	}
	filled := m.end.Version
	for m.end.Version == filled {
		m.addSegment(1, 1, true, func() (changes []txn.Change) {
			for index := range keyCount {
				changes = append(changes, txn.Change{Kind: txn.MutationDelete, Key: fmt.Appendf(nil, "large/%03d", index+1)})
			}
			return changes
		})
	}
	m.indexEachSegment()
	rows, err := scanAllRows(t, m.objects, txn.ScanAsOfRequest{Prefix: []byte("large/"), Version: filled, HasVersion: true})
	require.NoError(t, err)
	require.Len(t, rows, keyCount)
	entries, err := readAllEntries(t, m.objects, txn.HistoryRequest{Prefix: []byte("large/")})
	require.NoError(t, err)
	require.Len(t, entries, keyCount+1)
	require.InDelta(t, maxResponseBytes-txn.MaxValueBytes, entries[0].GetSize(), txn.MaxValueBytes)
	for _, change := range entries[0].Changes {
		require.True(t, change.Previous == nil || len(change.Previous.Value) == len(value))
	}
}
