package seqkv

import (
	"context"
	"errors"
	"os/exec"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// firstID is the value of an idempotency key that was committed.
const firstID = "01900000-0000-7000-8000-000000000001"

var errItemMissing = errors.New("item is missing")

// runTrade moves the key "item" and returns how often the transaction function ran.
func runTrade(ctx context.Context, db *DB, options ...TransactionOption) (outcome *Outcome, runCount int, err error) {
	outcome, err = db.RunTransaction(ctx, func(tx *Txn) error {
		runCount++
		item, err := tx.Get(ctx, []byte("item"))
		if err != nil {
			return err
		}
		if !item.Exists {
			return errItemMissing
		}
		tx.Delete(item.Key)
		return nil
	}, options...)
	return outcome, runCount, err
}

func TestRunTransactionHandlesEachResult(t *testing.T) {
	type script = []scriptedResult
	unknown := scriptedResult{err: ErrUnavailable}
	for name, test := range map[string]struct {
		reads, commits, outcomes script
		expectedRunCount         int
		expectedErr              error
	}{
		"conflict is retried":         {commits: script{{status: StatusConflict}}, expectedRunCount: 2},
		"abort is retried":            {commits: script{{status: StatusAborted}}, expectedRunCount: 2},
		"expired snapshot is retried": {reads: script{{err: ErrSnapshotExpired}}, expectedRunCount: 2},
		"failed condition is final": {
			commits: script{{status: StatusConditionFailed}}, expectedRunCount: 1, expectedErr: ErrConditionFailed,
		},
		"overload is final": {
			commits: script{{err: ErrOverloaded}}, expectedRunCount: 1, expectedErr: ErrOverloaded,
		},
		"failed read has no effect": {reads: script{unknown}, expectedRunCount: 1, expectedErr: ErrUnavailable},
		"unknown then committed": {
			commits: script{unknown}, outcomes: script{unknown, {err: ErrOverloaded}, {status: StatusCommitted}},
			expectedRunCount: 1,
		},
		"unknown then aborted": {
			commits: script{unknown}, outcomes: script{{status: StatusAborted}}, expectedRunCount: 2,
		},
		"unknown until the timeout": {
			commits: script{unknown}, expectedRunCount: 1, expectedErr: ErrOutcomeUnknown,
		},
		"unknown then refused": {
			commits: script{unknown}, outcomes: script{{err: ErrPermissionDenied}}, expectedRunCount: 1,
			expectedErr: ErrOutcomeUnknown,
		},
		"expired ID is not without effect": {
			commits: script{{err: ErrIDExpired}}, outcomes: script{{err: ErrIDExpired}}, expectedRunCount: 1,
			expectedErr: ErrOutcomeUnknown,
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				db, model := newModelDB("item", "sword")
				model.readScript, model.commitScript, model.outcomeScript = test.reads, test.commits, test.outcomes
				_, runCount, err := runTrade(t.Context(), db)
				require.ErrorIs(t, err, test.expectedErr)
				require.Equal(t, test.expectedRunCount, runCount)
				require.Len(t, slices.Compact(slices.Clone(model.committedIDs)), len(model.committedIDs),
					"each attempt needs a new ID")
				for _, id := range model.queriedIDs {
					require.Equal(t, model.committedIDs[0], id)
				}
				require.Equal(t, errors.Is(test.expectedErr, ErrOutcomeUnknown), errors.Is(err, ErrOutcomeUnknown))
				if errors.Is(err, ErrOutcomeUnknown) {
					classified, _ := errors.AsType[*Error](err)
					require.Equal(t, model.committedIDs[0], classified.TransactionID)
					require.NotErrorIs(t, err, ErrPermissionDenied)
				}
			})
		})
	}
}

func TestRetriesAreBounded(t *testing.T) {
	const commitLatency = 5 * time.Millisecond
	for name, test := range map[string]struct {
		options          []TransactionOption
		expectedDuration time.Duration
	}{
		"retries are immediate": {[]TransactionOption{WithMaxAttempts(100)}, 100 * commitLatency},
		"default":               {nil, commitLatency + defaultRetryTimeout},
		"retry timeout":         {[]TransactionOption{WithRetryTimeout(time.Second)}, commitLatency + time.Second},
		"zero retry timeout":    {[]TransactionOption{WithRetryTimeout(0)}, commitLatency},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				db, model := newModelDB("item", "sword")
				model.commitScript = slices.Repeat([]scriptedResult{{status: StatusConflict}}, 10_000)
				model.commitLatency = commitLatency
				startTime := time.Now()
				outcome, _, err := runTrade(t.Context(), db, test.options...)
				require.ErrorIs(t, err, ErrConflict)
				outcomeErr, _ := errors.AsType[*OutcomeError](err)
				require.Same(t, outcome, outcomeErr.Outcome)
				require.Equal(t, test.expectedDuration, time.Since(startTime))
			})
		})
	}
}

func TestContextEndsOutcomeQueries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db, model := newModelDB("item", "sword")
		model.commitScript = []scriptedResult{{err: ErrUnavailable}}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, _, err := runTrade(ctx, db)
		require.ErrorIs(t, err, ErrOutcomeUnknown)
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

func TestFirstReadFindsDuplicate(t *testing.T) {
	db, model := newModelDB("trade/1", firstID)
	outcome, _, err := runTrade(t.Context(), db, WithIdempotencyKey([]byte("trade/1")))
	require.NoError(t, err)
	require.Equal(t, &Outcome{Status: StatusDuplicate, Version: 7}, outcome)
	require.Len(t, model.reads, 1)

	_, _, err = runTrade(t.Context(), db, WithIdempotencyKey([]byte("trade/2")))
	require.ErrorIs(t, err, errItemMissing)
	require.Len(t, model.reads, 2)
	require.Empty(t, model.committedIDs)
}

func TestDuplicateIsFoundAfterOnlyScans(t *testing.T) {
	db, _ := newModelDB("trade/1", firstID)
	outcome, err := db.RunTransaction(t.Context(), func(tx *Txn) error {
		_, err := tx.Scan(t.Context(), ScanRequest{Prefix: []byte("item/")})
		require.NoError(t, err)
		return errItemMissing
	}, WithIdempotencyKey([]byte("trade/1")))
	require.NoError(t, err)
	require.Equal(t, StatusDuplicate, outcome.Status)
}

func TestOrdinaryDataIsFoundAfterOnlyScans(t *testing.T) {
	db, _ := newModelDB("trade/1", "sword")
	_, err := db.RunTransaction(t.Context(), func(tx *Txn) error {
		_, err := tx.Scan(t.Context(), ScanRequest{Prefix: []byte("item/")})
		return errors.Join(err, errItemMissing)
	}, WithIdempotencyKey([]byte("trade/1")))
	require.ErrorIs(t, err, ErrInvalidArgument)
}

// A sequencer of protocol version 3 answers StatusDuplicate whatever the key holds.
func TestDuplicateVerdictIsVerified(t *testing.T) {
	duplicate, unknown := scriptedResult{status: StatusDuplicate}, scriptedResult{err: ErrUnavailable}
	for name, test := range map[string]struct {
		value        string
		commit, read scriptedResult
		expectedErr  error
	}{
		"ID":                       {value: firstID, commit: duplicate},
		"data":                     {value: "sword", commit: duplicate, expectedErr: ErrInvalidArgument},
		"data after outcome query": {value: "sword", commit: unknown, expectedErr: ErrInvalidArgument},
		"failed read":              {value: "sword", commit: unknown, read: unknown, expectedErr: ErrOutcomeUnknown},
	} {
		db, model := newModelDB("trade/1", test.value)
		model.commitScript, model.readScript = []scriptedResult{test.commit}, []scriptedResult{test.read}
		model.outcomeScript = []scriptedResult{duplicate}
		_, err := db.RunTransaction(t.Context(), func(*Txn) error { return nil }, WithIdempotencyKey([]byte("trade/1")))
		require.ErrorIs(t, err, test.expectedErr, name)
	}
}

func TestIgnoredReadErrorPreventsCommit(t *testing.T) {
	db, model := newModelDB()
	model.readScript = []scriptedResult{{err: ErrUnavailable}}
	_, err := db.RunTransaction(t.Context(), func(tx *Txn) error {
		item, _ := tx.Get(t.Context(), []byte("a"))
		tx.Put([]byte("b"), item.Value)
		return nil
	})
	require.ErrorIs(t, err, ErrUnavailable)
	require.Empty(t, model.committedIDs)
}

// blockedBackend signals each read and scan on isReading, and fails it when its context ends.
type blockedBackend struct {
	*modelBackend
	isReading chan struct{}
}

func (b blockedBackend) Read(ctx context.Context, _ ReadRequest) (*ReadResponse, error) {
	b.isReading <- struct{}{}
	<-ctx.Done()
	return nil, ErrCanceled
}

func (b blockedBackend) Scan(ctx context.Context, _ ScanRequest) (*ScanResponse, error) {
	_, err := b.Read(ctx, ReadRequest{})
	return nil, err
}

func TestFunctionThatReturnsDuringReadCommitsNothing(t *testing.T) {
	for name, read := range map[string]func(context.Context, *Txn){
		"get":  func(ctx context.Context, tx *Txn) { _, _ = tx.Get(ctx, []byte("a")) },
		"scan": func(ctx context.Context, tx *Txn) { _, _ = tx.Scan(ctx, ScanRequest{}) },
	} {
		db, model := newModelDB()
		blocked := blockedBackend{model, make(chan struct{})}
		db.backend = blocked
		_, err := db.RunTransaction(t.Context(), func(tx *Txn) error {
			go read(t.Context(), tx)
			<-blocked.isReading
			return nil
		}, WithIdempotencyKey([]byte("once")))
		require.ErrorIs(t, err, ErrInvalidArgument, name)
		require.Empty(t, model.committedIDs, name)
	}
}

func TestWriteAfterFunctionHasReturnedPanics(t *testing.T) {
	db, _ := newModelDB()
	var ended *Txn
	_, err := db.RunTransaction(t.Context(), func(tx *Txn) error {
		ended = tx
		return nil
	})
	require.NoError(t, err)
	require.Panics(t, func() { ended.Put([]byte("a"), nil) })
	require.Panics(t, func() { ended.RequireAbsent(nil) })
}

func TestReadOnlyTransactionUsesOneSnapshotAndNoCommit(t *testing.T) {
	db, model := newModelDB()
	outcome, err := db.RunTransaction(t.Context(), func(tx *Txn) error {
		_, firstErr := tx.Get(t.Context(), []byte("a"))
		_, secondErr := tx.Get(t.Context(), []byte("b"))
		return errors.Join(firstErr, secondErr)
	})
	require.NoError(t, err)
	require.Equal(t, &Outcome{Status: StatusCommitted, Version: 7}, outcome)
	require.False(t, model.reads[0].HasReadVersion)
	require.Equal(t, ReadRequest{Keys: [][]byte{[]byte("b")}, ReadVersion: 7, HasReadVersion: true}, model.reads[1])
	require.Empty(t, model.committedIDs)
}

func TestOpenRefusesUnsafeConfig(t *testing.T) {
	stores := []string{"127.0.0.1:1"}
	for expected, config := range map[string]Config{
		"StoreAddresses is empty": {},
		"expected host:port":      {StoreAddresses: []string{"store1"}},
		"ca.crt":                  {StoreAddresses: stores, TLSDirectory: t.TempDir()},
	} {
		_, err := Open(t.Context(), config)
		require.ErrorIs(t, err, ErrInvalidArgument)
		require.ErrorContains(t, err, expected)
	}
}

func TestLibraryLinksNoStorageEngine(t *testing.T) {
	dependencies, err := exec.CommandContext(t.Context(), "go", "list", "-deps", ".").Output()
	require.NoError(t, err)
	require.Contains(t, string(dependencies), "internal/sequencer")
	require.NotRegexp(t, `cockroachdb|go\.etcd\.io|jackc|spf13`, string(dependencies))
}

func TestUnknownOutcomeIsStatedOnce(t *testing.T) {
	answer := newUnknownOutcomeError(ID{}, ErrDeadlineExceeded)
	err := newUnknownOutcomeError(ID{}, ErrDeadlineExceeded.Withf("endpoint node-1: %s", answer.Error()))
	require.EqualError(t, err, "outcome is unknown: endpoint node-1: deadline exceeded")
}

// slowDuplicateBackend reports a duplicate late, and then does not answer the read of its key.
type slowDuplicateBackend struct{ backend }

func (slowDuplicateBackend) Commit(context.Context, *Transaction) (*Outcome, error) {
	time.Sleep(4 * time.Second)
	return &Outcome{Status: StatusDuplicate, Version: 1}, nil
}

func (slowDuplicateBackend) Read(ctx context.Context, _ ReadRequest) (*ReadResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestCheckOfDuplicateCountsTowardCommitTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db, start := &DB{backend: slowDuplicateBackend{}}, time.Now()
		_, err := db.Commit(t.Context(), &Transaction{IdempotencyKey: []byte("once")})
		require.ErrorIs(t, err, ErrOutcomeUnknown)
		require.LessOrEqual(t, time.Since(start), 5*time.Second)
	})
}
