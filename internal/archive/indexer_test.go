package archive

import (
	"bytes"
	"context"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/archive/postings"
	"github.com/seqkv/seqkv/internal/txn"
)

// countPostings returns the number of postings in all files whose keys contain text.
func (m *modelArchive) countPostings(text string) (count int) {
	names, err := m.objects.List(m.t.Context(), postingDirectory, "")
	require.NoError(m.t, err)
	for _, name := range names {
		require.NoError(m.t, m.getRecords(m.t.Context(), name, func(block []byte) error {
			return postings.Visit(block, func(posting postings.Posting) {
				if !hasRangeDeletes(name) && bytes.Contains(posting.Key, []byte(text)) {
					count++
				}
			})
		}))
	}
	return count
}

// putHookStore calls beforePut before each Put.
type putHookStore struct {
	objectstore.Store
	beforePut func(name string)
}

func (s putHookStore) Put(ctx context.Context, name string, data []byte) error {
	s.beforePut(name)
	return s.Store.Put(ctx, name, data)
}

func TestMergeDoesNotUndoErasure(t *testing.T) {
	t.Parallel()
	const prefix = "player/059/"
	m := newModelArchive(t, openDirectory(t), 4)
	for range mergeWidth {
		m.addSegment(10, 300, true, func() []txn.Change { return []txn.Change{{Kind: txn.MutationDelete, Key: m.drawKey()}} })
	}
	erased := []txn.Range{txn.PrefixRange([]byte(prefix))}
	var erasure sync.Once
	// The merge has read its inputs when it writes its first file, and the erased keys are in a later one.
	a := NewArchiver(disconnectedCluster{}, putHookStore{m.objects, func(name string) {
		if strings.HasPrefix(name, postingDirectory+"/r1-") {
			erasure.Do(func() {
				eraser, err := OpenEraser(t.Context(), m.objects)
				assert.NoError(t, err)
				assert.NoError(t, eraser.RecordErasure(t.Context(), erased, m.end.Version+1))
				assert.NoError(t, eraser.FenceArchivers(t.Context(), m.end.Version+1))
				_, err = eraser.EraseRows(t.Context(), erased, m.end.Version+1, io.Discard)
				assert.NoError(t, err)
			})
		}
	}}, Config{Retention: time.Hour, fileBlocks: 1})
	a.clusterID = m.clusterID
	for _, s := range buildSpans(m.segments[0].start, m.end, nil, m.segments) {
		_, err := a.indexer.indexSegments(t.Context(), []span{s})
		require.NoError(t, err)
	}
	require.Positive(t, m.countPostings(prefix))
	require.NoError(t, a.indexer.mergeLevel(t.Context(), 0))
	require.Len(t, a.indexer.getRuns(), 1)
	require.Zero(t, m.countPostings(prefix))

	require.NoError(t, BuildIndex(t.Context(), m.objects, false, io.Discard))
	entries, err := readAllEntries(t, m.objects, txn.HistoryRequest{Prefix: []byte(prefix)})
	require.NoError(t, err)
	require.Empty(t, entries)
	rows, err := scanAllRows(t, m.objects, txn.ScanAsOfRequest{Prefix: []byte(prefix), Version: m.segments[0].start.Version, HasVersion: true})
	require.NoError(t, err)
	require.Empty(t, rows)
	m.checkHistory(txn.HistoryRequest{Prefix: []byte("player/058/")})
}

func TestErasureKeepsSeekableObjectsReadable(t *testing.T) {
	t.Parallel()
	m := newModelArchive(t, openDirectory(t), 5)
	m.addRandomLog(12)
	m.indexEachSegment()
	erased := txn.PrefixRange([]byte("player/01"))
	_, err := eraseRows(t, m.objects, []txn.Range{erased}, m.end.Version+1)
	require.NoError(t, err)
	for _, directory := range rowDirectories {
		names, err := m.objects.List(t.Context(), directory, "")
		require.NoError(t, err)
		for _, name := range names {
			if data, _ := m.objects.Get(t.Context(), name); strings.Contains(name, partPrefix) {
				require.NotContains(t, string(data), "player/01", "the table of %s", name)
			}
		}
	}
	require.Zero(t, m.countPostings("player/01"))
	m.checkHistory(txn.HistoryRequest{Start: erased.End, Limit: txn.MaxHistoryLimit})
	m.checkHistory(txn.HistoryRequest{Prefix: []byte("player/009/")})
}

func TestTwoArchiversKeepOneIndexWithinTheRetention(t *testing.T) {
	t.Parallel()
	source, objects := startCluster(t), openDirectory(t)
	config := Config{Retention: time.Second, BaseInterval: time.Second}
	startArchiver(t, source.client, objects, config)
	startArchiver(t, source.client, objects, config)
	waitForVersion(t, objects, 0)
	source.put("expired", "first")
	source.put("key", "first")
	status, err := source.client.GetStatus(t.Context())
	require.NoError(t, err)
	reader := NewReader(objects)
	readPage := func(collector require.TestingT, key string) *txn.HistoryResponse {
		page, err := reader.ReadHistory(t.Context(), status.ClusterId, txn.HistoryRequest{Key: []byte(key)})
		require.NoError(collector, err)
		require.Zero(collector, page.LastMissingVersion)
		return page
	}
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		require.EqualValues(collector, 2, readPage(collector, "expired").StartVersion)
		names, err := objects.List(t.Context(), postingDirectory, "")
		require.NoError(collector, err)
		require.Empty(collector, names)
	}, time.Minute, 100*time.Millisecond)
	require.Empty(t, readPage(t, "expired").Entries)

	source.put("key", "second")
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		page := readPage(collector, "key")
		require.Len(collector, page.Entries, 1)
		require.Equal(collector, &txn.PreviousValue{Exists: true, Value: []byte("first"), Version: 2}, page.Entries[0].Changes[0].Previous)
	}, time.Minute, 10*time.Millisecond)
}
