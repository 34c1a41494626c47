package archive

import (
	"context"
	"path"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/txn"
)

// slowBaseStore delays the first range read of a base part by more than pageTimeout.
type slowBaseStore struct {
	objectstore.Store
	delayOnce sync.Once
}

func (s *slowBaseStore) GetRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if strings.HasPrefix(path.Base(name), partPrefix) {
		s.delayOnce.Do(func() { time.Sleep(pageTimeout + 10*time.Millisecond) })
	}
	return s.Store.GetRange(ctx, name, offset, length)
}

// fixedDeadlineContext reports deadline, but is not canceled by it.
type fixedDeadlineContext struct {
	context.Context
	deadline time.Time
}

func (c fixedDeadlineContext) Deadline() (time.Time, bool) { return c.deadline, true }

// newRangeDeleteArchive returns an archive in which a range delete removes all rows of a base with several parts, and the
// version of that delete. Puts precede and follow it.
func newRangeDeleteArchive(t *testing.T) (m *modelArchive, deleteVersion uint64) {
	m = newModelArchive(t, openDirectory(t), 4)
	drawPut := func() []txn.Change {
		return []txn.Change{{Kind: txn.MutationPut, Key: m.drawKey(), Value: []byte("value")}}
	}
	m.addSegment(3, 5, true, drawPut)
	m.addBase(true)
	deleteVersion = m.end.Version + 3
	m.addSegment(10, 3, true, func() []txn.Change {
		if m.end.Version != deleteVersion {
			return drawPut()
		}
		keyRange := txn.PrefixRange([]byte("player/"))
		return []txn.Change{{Kind: txn.MutationDeleteRange, Key: keyRange.Start, End: keyRange.End}}
	})
	require.Greater(t, m.end.Version, deleteVersion)
	m.indexEachSegment()
	return m, deleteVersion
}

func TestSlowRangeDeleteLookupReturnsAllRemovedKeys(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct{ hasDeadline, isOldestFirst, isFirstEntry bool }{
		"no deadline":            {},
		"deadline, newest first": {hasDeadline: true},
		"deadline, oldest first": {hasDeadline: true, isOldestFirst: true},
		"deadline, first entry":  {hasDeadline: true, isOldestFirst: true, isFirstEntry: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, deleteVersion := newRangeDeleteArchive(t)
			request := txn.HistoryRequest{MinVersion: deleteVersion - 2, OldestFirst: testCase.isOldestFirst}
			if testCase.isFirstEntry {
				request.MinVersion = deleteVersion
			}
			ctx := t.Context()
			if testCase.hasDeadline {
				ctx = fixedDeadlineContext{ctx, time.Now().Add(time.Hour)}
			}
			reader, clusterID, err := OpenReader(ctx, &slowBaseStore{Store: m.objects})
			require.NoError(t, err)
			var entries []txn.HistoryEntry
			for {
				page, err := reader.ReadHistory(ctx, clusterID, request)
				require.NoError(t, err)
				entries = append(entries, page.Entries...)
				if request.ContinueVersion = page.ContinueVersion; page.ContinueVersion == 0 {
					break
				}
			}
			require.Equal(t, m.getChanges(request), formatEntries(entries, request.OldestFirst))
		})
	}
}

func TestRangeDeleteLookupAtCallDeadlineIsMarkedIncomplete(t *testing.T) {
	t.Parallel()
	m, deleteVersion := newRangeDeleteArchive(t)
	reader, clusterID, err := OpenReader(t.Context(), m.objects)
	require.NoError(t, err)
	request := txn.HistoryRequest{MinVersion: deleteVersion, MaxVersion: deleteVersion}
	page, err := reader.ReadHistory(fixedDeadlineContext{t.Context(), time.Now().Add(-time.Second)}, clusterID, request)
	require.NoError(t, err)
	require.Len(t, page.Entries, 1)
	expected, actual := m.getChanges(request), formatEntries(page.Entries, true)
	removedCount := len(actual) - 1
	require.Less(t, len(actual), len(expected))
	require.Equal(t, expected[:removedCount], actual[:removedCount])
	require.Equal(t, txn.MutationDeleteRange, page.Entries[0].Changes[removedCount].Kind)
	require.Nil(t, page.Entries[0].Changes[removedCount].Previous)
}
