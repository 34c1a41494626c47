package bulk_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/bulk"
	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/seqkvtest"
)

// commitHookDatabase calls beforeCommit before each commit, which its error prevents.
type commitHookDatabase struct {
	bulk.Database
	beforeCommit func(*seqkv.Transaction) error
}

func (d commitHookDatabase) Commit(ctx context.Context, transaction *seqkv.Transaction) (*seqkv.Outcome, error) {
	if err := d.beforeCommit(transaction); err != nil {
		return nil, err
	}
	return d.Database.Commit(ctx, transaction)
}

func requireValue(t *testing.T, db bulk.Database, key, expected string) {
	response, err := db.Read(t.Context(), seqkv.ReadRequest{Keys: [][]byte{[]byte(key)}})
	require.NoError(t, err)
	require.Equal(t, expected, string(response.Entries[0].Value))
}

// The blank lines of twoChunks end its first chunk.
var twoChunks = `{"key":"a","value":"old"}` + strings.Repeat("\n", seqkv.MaxOperations) + `{"key":"a","value":"new"}`

func TestDelayedChunkDoesNotOverwriteResumedImport(t *testing.T) {
	t.Parallel()
	db := seqkvtest.StartCluster(t).DB
	var delayed *seqkv.Transaction
	summary, err := runImport(t, commitHookDatabase{db, func(transaction *seqkv.Transaction) error {
		delayed = transaction
		return context.Canceled
	}}, twoChunks, 0)
	require.ErrorIs(t, err, context.Canceled)
	_, err = runImport(t, db, twoChunks, summary.LineCount)
	require.NoError(t, err)
	_, err = db.Commit(t.Context(), delayed)
	require.NoError(t, err)
	requireValue(t, db, "a", "new")
}

func overwriteKey(ctx context.Context, db bulk.Database) error {
	return bulk.CommitMutations(ctx, db, []seqkv.Mutation{{Kind: seqkv.MutationPut, Key: []byte("a")}})
}

func TestLastChunkOverwritesKeyThatChangesBeforeEachAttempt(t *testing.T) {
	t.Parallel()
	db := seqkvtest.StartCluster(t).DB
	_, err := runImport(t, commitHookDatabase{db, func(*seqkv.Transaction) error { return overwriteKey(t.Context(), db) }},
		`{"key":"a","value":"imported"}`, 0)
	require.NoError(t, err)
	requireValue(t, db, "a", "imported")
}

// Each attempt follows a write of its key, and waits for that unless the sequencer defers it.
func TestImportOverwritesKeyThatKeepsChanging(t *testing.T) {
	t.Parallel()
	db := seqkvtest.StartCluster(t).DB
	var writers sync.WaitGroup
	defer writers.Wait()
	summary, err := runImport(t, commitHookDatabase{db, func(transaction *seqkv.Transaction) error {
		assert.Equal(t, "imported", string(transaction.Mutations[len(transaction.Mutations)-1].Value))
		written, finish := context.WithTimeout(t.Context(), 100*time.Millisecond)
		writers.Go(func() {
			defer finish()
			assert.NoError(t, overwriteKey(t.Context(), db))
		})
		<-written.Done()
		return nil
	}}, strings.Repeat(`{"key":"a","value":"imported"}`+"\n", seqkv.MaxOperations), 0)
	require.NoError(t, err)
	require.EqualValues(t, seqkv.MaxOperations, summary.KeyCount)
}

// Only the first chunk writes "first", and each of its first conflictCount attempts conflicts.
func TestChunkIsImportedAfterRepeatedConflicts(t *testing.T) {
	for _, conflictCount := range []int{4, 10, 11} {
		synctest.Test(t, func(t *testing.T) {
			db, attemptCount := newFakeDatabase(), 0
			db.failCommit = func(*seqkv.Transaction) error {
				if attemptCount++; attemptCount <= conflictCount {
					return seqkv.ErrConflict
				}
				return nil
			}
			summary, err := runImport(t, db, `{"key":"first","value":"imported"}`+"\n"+twoChunks, 0)
			require.NoError(t, err)
			require.EqualValues(t, 3, summary.KeyCount)
			require.Equal(t, conflictCount+2, attemptCount)
			require.Equal(t, map[string]string{"first": "imported", "a": "new"}, db.rows)
		})
	}
}

// The import would fail after two minutes. The test ends it once each way to choose the read key has conflicted.
func TestKnownIssueImportFailsIfItsKeysChangeBeforeEachAttempt(t *testing.T) {
	t.Parallel()
	const maxAttemptCount = 12
	db := seqkvtest.StartCluster(t).DB
	errTooManyAttempts, attemptCount := errors.New("every attempt has conflicted"), 0
	_, err := runImport(t, commitHookDatabase{db, func(*seqkv.Transaction) error {
		if attemptCount++; attemptCount > maxAttemptCount {
			return errTooManyAttempts
		}
		return overwriteKey(t.Context(), db)
	}}, strings.Repeat(`{"key":"a","value":"imported"}`+"\n", seqkv.MaxOperations), 0)
	if err != nil {
		require.ErrorIs(t, err, errTooManyAttempts)
	} else {
		requireValue(t, db, "a", "imported")
	}
	knownissue.ExpectFailure(t, "contended-import", err)
}

// slowLinkDatabase times out on a page of more than 10 rows.
type slowLinkDatabase struct{ *fakeDatabase }

func (d slowLinkDatabase) Scan(ctx context.Context, request seqkv.ScanRequest) (*seqkv.ScanResponse, error) {
	response, err := d.fakeDatabase.Scan(ctx, request)
	if err == nil && len(response.Entries) > 10 {
		time.Sleep(5 * time.Second)
		return nil, seqkv.ErrDeadlineExceeded
	}
	return response, err
}

func TestExportShrinksPagesThatTimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := slowLinkDatabase{newFakeDatabase()}
		for index := range 100 {
			db.rows[fmt.Sprint(index)] = ""
		}
		summary, err := bulk.Export(t.Context(), db, io.Discard, bulk.ExportOptions{
			Concurrency: 1, OnProgress: func(int) {},
			OpenSnapshot: func(context.Context) *seqkv.Snapshot { return nil },
			FormatItem:   func(item seqkv.Item) string { return string(item.Key) },
		})
		require.NoError(t, err)
		require.EqualValues(t, 100, summary.KeyCount)
	})
}

func TestDelayedChunkDoesNotCommitAfterRepeatedConflicts(t *testing.T) {
	t.Parallel()
	db := seqkvtest.StartCluster(t).DB
	var delayed *seqkv.Transaction
	attemptCount := 0
	_, err := runImport(t, commitHookDatabase{db, func(transaction *seqkv.Transaction) error {
		if attemptCount++; attemptCount == 5 {
			delayed = transaction
			return context.Canceled
		}
		return overwriteKey(t.Context(), db)
	}}, twoChunks, 0)
	require.ErrorIs(t, err, context.Canceled)
	_, err = runImport(t, db, twoChunks, 0)
	require.NoError(t, err)
	outcome, err := db.Commit(t.Context(), delayed)
	require.NoError(t, err)
	require.NotEqual(t, seqkv.StatusCommitted, outcome.Status)
	requireValue(t, db, "a", "new")
}

func TestImportStopsBeforeChunkThatAlwaysConflicts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := newFakeDatabase()
		db.failCommit = func(*seqkv.Transaction) error { return seqkv.ErrConflict }
		summary, err := runImport(t, db, twoChunks, 0)
		require.ErrorContains(t, err, "other clients kept changing")
		require.Zero(t, summary.LineCount)
	})
}
