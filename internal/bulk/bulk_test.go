package bulk_test

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/bulk"
)

// fakeDatabase commits concurrent transactions in a random order.
type fakeDatabase struct {
	mutex   sync.Mutex
	rows    map[string]string
	version uint64
	// failCommit, if set, may refuse a transaction. onScan runs before each scan, under the mutex.
	failCommit func(*seqkv.Transaction) error
	onScan     func()
}

func newFakeDatabase() *fakeDatabase { return &fakeDatabase{rows: map[string]string{}} }

func (d *fakeDatabase) NewID() seqkv.ID { return seqkv.ID{} }

func (d *fakeDatabase) Commit(ctx context.Context, transaction *seqkv.Transaction) (*seqkv.Outcome, error) {
	time.Sleep(rand.N(20 * time.Millisecond))
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err := ctx.Err(); err != nil {
		return nil, err
	} else if d.failCommit != nil {
		if err := d.failCommit(transaction); err != nil {
			return nil, err
		}
	}
	for _, put := range transaction.Mutations {
		d.rows[string(put.Key)] = string(put.Value)
	}
	return &seqkv.Outcome{Status: seqkv.StatusCommitted}, nil
}

func (d *fakeDatabase) Scan(_ context.Context, request seqkv.ScanRequest) (*seqkv.ScanResponse, error) {
	const pageRows = 50
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.onScan != nil {
		d.onScan()
	}
	if request.HasReadVersion && request.ReadVersion != d.version {
		return nil, seqkv.ErrSnapshotExpired
	}
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(d.rows)), func(key string) bool {
		return !seqkv.Range{Start: request.Start, End: request.End}.Contains([]byte(key))
	})
	if request.Reverse {
		slices.Reverse(keys)
	}
	response := &seqkv.ScanResponse{}
	if limit := min(request.Limit, pageRows); len(keys) > limit {
		response.More, response.ContinueKey, keys = true, []byte(keys[limit]), keys[:limit]
	}
	for _, key := range keys {
		response.Entries = append(response.Entries, seqkv.Item{Key: []byte(key), Value: []byte(d.rows[key])})
	}
	response.ReadVersion = d.version
	return response, nil
}

func runImport(t *testing.T, db bulk.Database, text string, skippedLineCount int64) (bulk.Summary, error) {
	options := bulk.ImportOptions{SkippedLineCount: skippedLineCount, Concurrency: 8, OnProgress: func(bulk.Summary) {}}
	return bulk.Import(t.Context(), db, strings.NewReader(text), options)
}

// newLines returns lines for about 20 transactions, with keys modulo keyCount, and the rows that they leave.
func newLines(keyCount int) (lines []string, rows map[string]string) {
	rows = map[string]string{}
	for index := range 10_000 {
		key, value := fmt.Sprintf("k%05d", index%keyCount), fmt.Sprintf("%01000d", index)
		lines, rows[key] = append(lines, fmt.Sprintf("{\"key\":%q,\"value\":%q}\n", key, value)), value
	}
	return lines, rows
}

func TestLastLineOfKeyWins(t *testing.T) {
	t.Parallel()
	db := newFakeDatabase()
	lines, expected := newLines(1500)
	summary, err := runImport(t, db, strings.Join(lines, ""), 0)
	require.NoError(t, err)
	require.Equal(t, bulk.Summary{LineCount: 10_000, KeyCount: 10_000, ByteCount: 10_000 * 1006}, summary)
	require.True(t, maps.Equal(expected, db.rows))
}

func TestImportStopsExactlyBeforeInvalidLine(t *testing.T) {
	t.Parallel()
	db := newFakeDatabase()
	lines, expected := newLines(10_000)
	summary, err := runImport(t, db, strings.Join(slices.Insert(slices.Clone(lines), 4321, "{\n"), ""), 0)
	require.ErrorContains(t, err, "line 4322: ")
	require.EqualValues(t, 4321, summary.LineCount)
	require.Len(t, db.rows, 4321)
	summary, err = runImport(t, db, strings.Join(lines, ""), summary.LineCount)
	require.NoError(t, err)
	require.EqualValues(t, 10_000-4321, summary.KeyCount)
	require.True(t, maps.Equal(expected, db.rows))
	_, err = runImport(t, db, strings.Join(lines, ""), 10_001)
	require.ErrorContains(t, err, "the input has 10000 lines")
}

func TestImportResumesAfterFailedCommit(t *testing.T) {
	t.Parallel()
	db, commitCount := newFakeDatabase(), 0
	db.failCommit = func(*seqkv.Transaction) error {
		commitCount++
		return map[int]error{2: seqkv.ErrOverloaded, 9: seqkv.ErrDiskFull}[commitCount]
	}
	lines, expected := newLines(7000)
	summary, err := runImport(t, db, strings.Join(lines, ""), 0)
	require.ErrorIs(t, err, seqkv.ErrDiskFull)
	_, err = runImport(t, db, strings.Join(lines, ""), summary.LineCount)
	require.NoError(t, err)
	db.mutex.Lock()
	defer db.mutex.Unlock()
	require.True(t, maps.Equal(expected, db.rows))
}

func TestInvalidLinesAreNamed(t *testing.T) {
	t.Parallel()
	for line, expected := range map[string]string{
		`{"key":"a"}`: "value and value_base64",
		`{"key":"a","key_base64":"YQ==","value":""}`:   "key and key_base64",
		`{"key":"","value":""}`:                        "key is empty",
		`{"key":"a","value":5}`:                        `field "value" is a JSON number`,
		`{"key":"a","value":"","ttl":"5s"}`:            `unknown field "ttl"`,
		`{"key":"a","value_base64":"!"}`:               `field "value_base64"`,
		`{"key":"a","key":"b","value":""}`:             "duplicate",
		`{"key":"a","value":"\ud800"}`:                 "surrogate",
		"{\"key\":\"a\",\"value\":\"\xe9\"}":           "invalid UTF-8",
		`{"key":"a","value":"","exists":false}`:        "cannot delete",
		`{"key":"a","value":"","expire_time":"today"}`: `field "expire_time"`,
		`[{"key":"a","value":""}]`:                     "one object per line",
		`{"key":"a","value":""},`:                      "one object per line",
		strings.Repeat("x", 3<<20):                     "no line feed",

		`{"key":"a","value":"` + strings.Repeat("v", seqkv.MaxValueBytes+1) + `"}`: "value has 262145 bytes",
		`{"key":"a","value":"","expire_time":"9999-12-31 23:59:59-08:00"}`:         "limit is the end of the year 9999",
		`{"key":"a","value":"","expiry_clock_lag_microseconds":-1}`:                "expiry_clock_lag_microseconds is -1",
	} {
		_, err := runImport(t, nil, "{\"key\":\"a\",\"value\":\"\"}\r\n \n"+line, 0)
		require.ErrorContains(t, err, "line 3: ")
		require.ErrorContains(t, err, expected)
	}
}

func TestExportWritesEachKeyOnceAcrossSnapshots(t *testing.T) {
	t.Parallel()
	for _, concurrency := range []int{1, 8} {
		db, scanCount := newFakeDatabase(), 0
		var expected []string
		for index := range 2000 {
			expected = append(expected, fmt.Sprintf("k%04d", index))
			db.rows[expected[index]] = ""
		}
		db.rows["a"], db.rows["l"] = "", ""
		db.onScan = func() {
			scanCount++
			if scanCount == 20 {
				db.version++
			}
		}
		var output bytes.Buffer
		summary, err := bulk.Export(t.Context(), db, &output, bulk.ExportOptions{
			Range: seqkv.PrefixRange([]byte("k")), Concurrency: concurrency, OnProgress: func(int) {},
			AllowInconsistent: true,
			OpenSnapshot:      func(context.Context) *seqkv.Snapshot { return nil },
			FormatItem:        func(item seqkv.Item) string { return string(item.Key) },
		})
		require.NoError(t, err)
		actual := strings.Fields(output.String())
		require.Equal(t, concurrency == 1, slices.IsSorted(actual))
		require.Equal(t, expected, slices.Sorted(slices.Values(actual)))
		require.Equal(t, []uint64{0, 1}, []uint64{summary.FirstVersion, summary.LastVersion})
	}
}
