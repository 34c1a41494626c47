//go:build unix

package conformance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/seqkvtest"
	"github.com/seqkv/seqkv/test/history"
)

func newExpiringPut(key string, milliseconds int64) step {
	return step{Kind: string(history.Put), Key: key, Value: "1", TTL: &milliseconds}
}

func listDeadlines(snapshot *history.Snapshot) (deadlines []int64) {
	for _, item := range snapshot.Items {
		deadlines = append(deadlines, item.ExpireTime)
	}
	return deadlines
}

func TestDeadlines(t *testing.T) {
	t.Parallel()
	forEachLibrary(t, func(t *testing.T, tested library) {
		run, _ := startScripted(t, tested)
		const expireTime = 9_000_000_000_000_001
		write := newPlan(newExpiringPut("a", 3_600_001), newExpiringPut("b", 3_600_002), newExpiringPut("c", 3_600_003),
			step{Kind: string(history.Put), Key: "d", ExpireTime: expireTime})
		write.IdempotencyKey, write.IdempotencyTTL = new("e"), new(int64(7_200_000))
		commitTime := requireStatus(t, history.Committed, run(write)).CommitTime
		requireStatus(t, history.Duplicate, run(write))
		requireStatus(t, history.Committed, run(newPlan(newAdd("b"), step{Kind: string(history.Put), Key: "c"})))

		read := run(newPlan(newGet("a", "b", "c", "d", "e"), step{Kind: stepScan, Limit: 10}, newGet("c")))
		requireStatus(t, history.Committed, read)
		expected := []int64{commitTime + 3_600_001_000, commitTime + 3_600_002_000, 0, expireTime, commitTime + 7200e6}
		reads := read.Attempts[0].Reads
		require.Equal(t, expected, listDeadlines(reads[0]))
		require.Equal(t, expected, listDeadlines(reads[1]))
		require.Equal(t, []int64{0}, listDeadlines(reads[2]))

		for _, milliseconds := range []int64{0, -1} {
			require.Equal(t, "INVALID_ARGUMENT", run(newPlan(newExpiringPut("a", milliseconds))).Reason)
		}
		withoutKey := plan{Steps: []step{newAdd("n")}, IdempotencyTTL: new(int64(5))}
		require.Equal(t, "INVALID_ARGUMENT", run(withoutKey).Reason)
	})
}

func TestKeysExpire(t *testing.T) {
	t.Parallel()
	forEachLibrary(t, func(t *testing.T, tested library) {
		run, _ := startScripted(t, tested)
		lock := newPlan(step{Kind: string(history.RequireAbsent), Key: "lock"}, newExpiringPut("lock", 50))
		lock.IdempotencyKey, lock.IdempotencyTTL = new("operation"), new(int64(100))
		first := requireStatus(t, history.Committed, run(lock))
		var second result
		require.Eventually(t, func() bool {
			second = run(lock)
			return second.Outcome == nil || second.Outcome.Status != history.Duplicate
		}, time.Minute, time.Millisecond)
		require.GreaterOrEqual(t, requireStatus(t, history.Committed, second).CommitTime, first.CommitTime+100_000)
	})
}

// overdueDatabase gives every stored row the deadline expireTime, which the sequencer does not know. A fresh read of
// such rows deletes them first, unless keepsRows is set.
type overdueDatabase struct {
	*seqkv.DB
	expireTime, clockLag int64
	keepsRows            bool
	// freshReadCount counts the fresh reads that found a row.
	freshReadCount atomic.Int64
}

// setDeadlines reports whether it has deleted the rows of response instead.
func (d *overdueDatabase) setDeadlines(ctx context.Context, response *txn.ReadResponse, isFresh bool) (bool, error) {
	response.ExpiryClockLag = d.clockLag
	deletion := &txn.Transaction{ID: d.NewID()}
	for index, item := range response.Entries {
		if item.Exists {
			response.Entries[index].ExpireTime = d.expireTime
			deletion.Mutations = append(deletion.Mutations, txn.Mutation{Kind: txn.MutationDelete, Key: item.Key})
		}
	}
	if !isFresh || len(deletion.Mutations) == 0 {
		return false, nil
	}
	d.freshReadCount.Add(1)
	if d.keepsRows {
		return false, nil
	}
	_, err := d.Commit(ctx, deletion)
	return true, err
}

func (d *overdueDatabase) Read(ctx context.Context, request txn.ReadRequest) (response *txn.ReadResponse, err error) {
	for isStale := true; isStale && err == nil; {
		if response, err = d.DB.Read(ctx, request); err == nil {
			isStale, err = d.setDeadlines(ctx, response, !request.HasReadVersion)
		}
	}
	return response, err
}

func (d *overdueDatabase) Scan(ctx context.Context, request txn.ScanRequest) (page *txn.ScanResponse, err error) {
	for isStale := true; isStale && err == nil; {
		if page, err = d.DB.Scan(ctx, request); err == nil {
			isStale, err = d.setDeadlines(ctx, &page.ReadResponse, !request.HasReadVersion)
		}
	}
	return page, err
}

func TestLaterReadOfKeyThatExpiredBeforeTransaction(t *testing.T) {
	t.Parallel()
	const hour = int64(time.Hour / time.Microsecond)
	get, scan := newGet("session"), step{Kind: stepScan, Key: "s", End: "t"}
	ownWrite := step{Kind: string(history.Put), Key: "session", ExpireTime: 1}
	emptyScan := step{Kind: stepScan, Key: "a", End: "b"}
	forEachLibrary(t, func(t *testing.T, tested library) {
		db := seqkvtest.StartCluster(t).DB
		for _, testCase := range []struct {
			name       string
			steps      []step
			clockLag   int64
			keepsRows  bool
			isReturned bool
		}{
			{name: "get", steps: []step{newGet("player"), get}},
			{name: "scan", steps: []step{newGet("player"), scan}},
			{name: "get after scan", steps: []step{emptyScan, get}},
			{name: "sequencer keeps key", steps: []step{newGet("player"), get}, keepsRows: true, isReturned: true},
			{name: "sequencer keeps row", steps: []step{newGet("player"), scan}, keepsRows: true, isReturned: true},
			{name: "get under clock lag", steps: []step{emptyScan, get}, clockLag: 2 * hour, isReturned: true},
			{name: "scan under clock lag", steps: []step{newGet("player"), scan}, clockLag: 2 * hour, isReturned: true},
			{name: "own write and scan under clock lag", steps: []step{newGet("player"), newAdd("n"), scan},
				clockLag: 2 * hour, isReturned: true},
			{name: "own write", steps: []step{newGet("player"), ownWrite, get}, isReturned: true},
		} {
			t.Run(testCase.name, func(t *testing.T) {
				database := &overdueDatabase{
					DB: db, expireTime: db.NewID().Time() - hour, clockLag: testCase.clockLag, keepsRows: testCase.keepsRows,
				}
				run := tested.start(t, clientConfig{endpoints: []string{serve(t, tested, security.Policy{}, database)}})
				requireStatus(t, history.Committed, run(newPlan(step{Kind: string(history.Put), Key: "session"})))
				finished := run(newPlan(testCase.steps...))
				requireStatus(t, history.Committed, finished)
				items := finished.Attempts[len(finished.Attempts)-1].Reads[1].Items
				isReturned := len(items) == 1 && items[0].Exists
				require.Equal(t, testCase.isReturned, isReturned)
				// Go needs one fresh read to learn the lag after a scan.
				if isReturned && !testCase.keepsRows && tested.usesRESP() {
					require.Zero(t, database.freshReadCount.Load())
				}
			})
		}
	})
}

func TestOneRetryRemovesAllExpiredKeys(t *testing.T) {
	t.Parallel()
	var puts []step
	for index := range 250 {
		puts = append(puts, step{Kind: string(history.Put), Key: fmt.Sprintf("s%03d", index)})
	}
	reads := []step{newGet("player"), newGet("s000"), newGet("s001"), {Kind: stepScan, Key: "s002", End: "t"}}
	forEachLibrary(t, func(t *testing.T, tested library) {
		db := seqkvtest.StartCluster(t).DB
		database := &overdueDatabase{DB: db, expireTime: db.NewID().Time() - time.Hour.Microseconds()}
		run := tested.start(t, clientConfig{endpoints: []string{serve(t, tested, security.Policy{}, database)}})
		for reason, steps := range map[string][]step{"": reads, reasonFunctionFailed: append(reads, step{Kind: stepFail})} {
			requireStatus(t, history.Committed, run(newPlan(puts...)))
			finished := run(newPlan(steps...))
			require.Equal(t, reason, finished.Reason, finished.Message)
			require.Len(t, finished.Attempts, 2)
			require.Empty(t, finished.Attempts[1].Reads[3].Items)
		}

		// The sequencer checks the reads of a commit.
		requireStatus(t, history.Committed, run(newPlan(puts...)))
		database.freshReadCount.Store(0)
		requireStatus(t, history.Committed, run(newPlan(append(reads, newAdd("n"))...)))
		require.Zero(t, database.freshReadCount.Load())
	})
}

func TestAddDoesNotFailOnExpiredValue(t *testing.T) {
	t.Parallel()
	forEachLibrary(t, func(t *testing.T, tested library) {
		db := seqkvtest.StartCluster(t).DB
		for _, keepsRows := range []bool{false, true} {
			expireTime := db.NewID().Time() - time.Hour.Microseconds()
			database := &overdueDatabase{DB: db, expireTime: expireTime, keepsRows: keepsRows}
			run := tested.start(t, clientConfig{endpoints: []string{serve(t, tested, security.Policy{}, database)}})
			expected := history.Committed
			if keepsRows {
				expected = history.ConditionFailed
			}
			for _, read := range []step{newGet("session"), {Kind: stepScan, Key: "s", End: "t"}} {
				requireStatus(t, history.Committed, run(newPlan(step{Kind: string(history.Put), Key: "session", Value: "x"})))
				requireStatus(t, expected, run(newPlan(newGet("player"), newAdd("session"), read)))
			}
		}
	})
}

// refreshedDatabase rewrites the key "session" before each fresh read of it, and gives the rows of other reads a
// deadline in the past.
type refreshedDatabase struct {
	*overdueDatabase
	getNextValue func() string
}

func (d *refreshedDatabase) Read(ctx context.Context, request txn.ReadRequest) (*txn.ReadResponse, error) {
	if request.HasReadVersion || string(request.Keys[0]) != "session" {
		return d.overdueDatabase.Read(ctx, request)
	}
	put := txn.Mutation{Kind: txn.MutationPut, Key: request.Keys[0], Value: []byte(d.getNextValue())}
	if _, err := d.Commit(ctx, &txn.Transaction{ID: d.NewID(), Mutations: []txn.Mutation{put}}); err != nil {
		return nil, err
	}
	return d.DB.Read(ctx, request)
}

// countAddAttempts returns the attempts of an add that fails on the value 5, which is then refreshed with each of
// values. Later refreshes write 0, on which the add succeeds.
func countAddAttempts(t *testing.T, tested library, db *seqkv.DB, read step, values ...string) (int, history.Status) {
	var refreshCount atomic.Int64
	database := &refreshedDatabase{
		overdueDatabase: &overdueDatabase{DB: db, expireTime: db.NewID().Time() - time.Hour.Microseconds()},
		getNextValue: func() string {
			if index := int(refreshCount.Add(1)) - 1; index < len(values) {
				return values[index]
			}
			return "0"
		},
	}
	run := tested.start(t, clientConfig{endpoints: []string{serve(t, tested, security.Policy{}, database)}})
	requireStatus(t, history.Committed, run(newPlan(step{Kind: string(history.Put), Key: "session", Value: "5"})))
	add := newAdd("session")
	add.Max = new(int64(5))
	finished := run(newPlan(newGet("player"), add, read))
	require.NotNil(t, finished.Outcome, "%s: %s", finished.Reason, finished.Message)
	return len(finished.Attempts), finished.Outcome.Status
}

func TestFailedAddOnRefreshedKeyIsNotRetried(t *testing.T) {
	t.Parallel()
	forEachLibrary(t, func(t *testing.T, tested library) {
		if !tested.usesRESP() {
			t.Skip("the Go library evaluates its own adds")
		}
		db := seqkvtest.StartCluster(t).DB
		for _, read := range []step{newGet("session"), {Kind: stepScan, Key: "s", End: "t"}} {
			attemptCount, status := countAddAttempts(t, tested, db, read, "5")
			require.Equal(t, history.ConditionFailed, status)
			require.Equal(t, 1, attemptCount)
			_, status = countAddAttempts(t, tested, db, read, "4")
			require.Equal(t, history.Committed, status)
		}
	})
}

// The node does not know when the transaction began, and so cannot report a number that may have expired by then.
func TestKnownIssueFailedAddOnChangingKeyIsRetried(t *testing.T) {
	t.Parallel()
	forEachLibrary(t, func(t *testing.T, tested library) {
		if !tested.usesRESP() {
			t.Skip("the Go library evaluates its own adds")
		}
		var symptom error
		attemptCount, status := countAddAttempts(t, tested, seqkvtest.StartCluster(t).DB, newGet("session"), "6", "7", "7")
		require.Equal(t, history.ConditionFailed, status)
		if attemptCount > 2 {
			symptom = fmt.Errorf("the add took %d attempts, expected at most 2", attemptCount)
		}
		knownissue.ExpectFailure(t, "failed-add-on-changing-key", symptom)
	})
}

// largeValueDatabase refuses a fresh read as if every key had been replaced with a value of the maximum size.
type largeValueDatabase struct{ *overdueDatabase }

func (d largeValueDatabase) Read(ctx context.Context, request txn.ReadRequest) (*txn.ReadResponse, error) {
	if !request.HasReadVersion && len(request.Keys)*txn.MaxValueBytes > txn.MaxReadBytes {
		return nil, store.ErrReadTooLarge
	}
	return d.overdueDatabase.Read(ctx, request)
}

func TestExpiredKeysAreCheckedInFewReads(t *testing.T) {
	t.Parallel()
	var puts []step
	for index := range 1050 {
		puts = append(puts, step{Kind: string(history.Put), Key: fmt.Sprintf("s%04d", index)})
	}
	forEachLibrary(t, func(t *testing.T, tested library) {
		db := seqkvtest.StartCluster(t).DB
		for _, hasLargeValues := range []bool{false, true} {
			database := &overdueDatabase{DB: db, expireTime: db.NewID().Time() - time.Hour.Microseconds()}
			address, expectedReadCount := "", 2
			if hasLargeValues {
				address, expectedReadCount = serve(t, tested, security.Policy{}, largeValueDatabase{database}), 11
			} else {
				address = serve(t, tested, security.Policy{}, database)
			}
			run := tested.start(t, clientConfig{endpoints: []string{address}})
			requireStatus(t, history.Committed, run(newPlan(puts...)))
			finished := run(newPlan(newGet("player"), step{Kind: stepScan, Key: "s", End: "t", Limit: len(puts)}))
			requireStatus(t, history.Committed, finished)
			require.Empty(t, finished.Attempts[len(finished.Attempts)-1].Reads[1].Items)
			require.LessOrEqual(t, int(database.freshReadCount.Load()), expectedReadCount)
		}
	})
}

func TestFailureAfterAddOnExpiredValueIsRetried(t *testing.T) {
	t.Parallel()
	add, get, scan := newAdd("s2"), newGet("s2"), step{Kind: stepScan, Key: "s", End: "t"}
	ownPut := step{Kind: string(history.Put), Key: "s2", Value: "7", ExpireTime: 1}
	otherPut := step{Kind: string(history.Put), Key: "s1", ExpireTime: 1}
	forEachLibrary(t, func(t *testing.T, tested library) {
		db := seqkvtest.StartCluster(t).DB
		for _, testCase := range []struct {
			name         string
			steps        []step
			keepsRows    bool
			expectedSum  string
			attemptCount int
		}{
			{name: "get", steps: []step{add, get}, expectedSum: "1", attemptCount: 2},
			{name: "repeated key", steps: []step{add, newGet("absent", "s2", "s2")}, expectedSum: "1", attemptCount: 2},
			{name: "scan", steps: []step{otherPut, add, scan}, expectedSum: "1", attemptCount: 2},
			{name: "sequencer keeps key", steps: []step{add, get}, keepsRows: true, expectedSum: "101", attemptCount: 1},
			{name: "sequencer keeps row", steps: []step{otherPut, add, scan}, keepsRows: true, expectedSum: "101",
				attemptCount: 1},
			{name: "add to own put", steps: []step{ownPut, add, get}, expectedSum: "8", attemptCount: 1},
		} {
			t.Run(testCase.name, func(t *testing.T) {
				database := &overdueDatabase{
					DB: db, expireTime: db.NewID().Time() - time.Hour.Microseconds(), keepsRows: testCase.keepsRows,
				}
				run := tested.start(t, clientConfig{endpoints: []string{serve(t, tested, security.Policy{}, database)}})
				requireStatus(t, history.Committed, run(newPlan(step{Kind: string(history.Put), Key: "s2", Value: "100"})))
				finished := run(newPlan(slices.Concat([]step{newGet("player")}, testCase.steps, []step{{Kind: stepFail}})...))
				require.Equal(t, reasonFunctionFailed, finished.Reason, finished.Message)
				items := finished.Attempts[len(finished.Attempts)-1].Reads[1].Items
				require.Equal(t, testCase.expectedSum, items[len(items)-1].Value)
				require.Zero(t, items[len(items)-1].Version)
				require.Len(t, finished.Attempts, testCase.attemptCount)
			})
		}
	})
}

// The function may have computed the delta or the bounds of the add from the expired value.
func TestFailedAddAfterReadOfExpiredKeyIsRetried(t *testing.T) {
	t.Parallel()
	add := newAdd("n")
	add.Max = new(int64(0))
	forEachLibrary(t, func(t *testing.T, tested library) {
		db := seqkvtest.StartCluster(t).DB
		database := &overdueDatabase{DB: db, expireTime: db.NewID().Time() - time.Hour.Microseconds()}
		run := tested.start(t, clientConfig{endpoints: []string{serve(t, tested, security.Policy{}, database)}})
		requireStatus(t, history.Committed, run(newPlan(step{Kind: string(history.Put), Key: "session"})))
		finished := run(newPlan(newGet("player"), newGet("session"), add, newGet("n")))
		requireStatus(t, history.ConditionFailed, finished)
		require.False(t, finished.Attempts[len(finished.Attempts)-1].Reads[1].Items[0].Exists)
		require.Len(t, finished.Attempts, 2)
	})
}

// unsequencedDatabase fails each fresh read of the key "session", as a node does if that key has expired and there is
// no sequencer to delete it.
type unsequencedDatabase struct{ *overdueDatabase }

func (d unsequencedDatabase) Read(ctx context.Context, request txn.ReadRequest) (*txn.ReadResponse, error) {
	if !request.HasReadVersion && string(request.Keys[0]) == "session" {
		return nil, txn.ErrUnavailable
	}
	return d.overdueDatabase.Read(ctx, request)
}

func TestTransactionFailsIfExpiredKeyCannotBeChecked(t *testing.T) {
	t.Parallel()
	add := newAdd("n")
	add.Max = new(int64(0))
	forEachLibrary(t, func(t *testing.T, tested library) {
		db := seqkvtest.StartCluster(t).DB
		database := unsequencedDatabase{&overdueDatabase{DB: db, expireTime: db.NewID().Time() - time.Hour.Microseconds()}}
		run := tested.start(t, clientConfig{endpoints: []string{serve(t, tested, security.Policy{}, database)}})
		requireStatus(t, history.Committed, run(newPlan(step{Kind: string(history.Put), Key: "session"})))
		// The cases run concurrently, because a library repeats the check until its timeout.
		results := map[string]chan result{}
		for name, lastSteps := range map[string][]step{
			"read-only": nil, "failed function": {{Kind: stepFail}}, "failed add": {add, newGet("n")},
		} {
			finished := make(chan result, 1)
			results[name] = finished
			go func() { finished <- run(newPlan(append([]step{newGet("player"), newGet("session")}, lastSteps...)...)) }()
		}
		for name, channel := range results {
			finished := <-channel
			assert.Equal(t, "UNAVAILABLE", finished.Reason, "%s: %s", name, finished.Message)
			assert.True(t, finished.Attempts[0].Reads[1].Items[0].Exists, name)
		}
	})
}

func TestCanceledTransactionReportsNoUncheckedFailure(t *testing.T) {
	t.Parallel()
	forEachLibrary(t, func(t *testing.T, tested library) {
		if tested.usesRESP() && tested.name != "csharp" {
			t.Skip("the library has no cancellation")
		}
		db := seqkvtest.StartCluster(t).DB
		key := []byte("session")
		_, err := db.RunTransaction(t.Context(), func(tx *seqkv.Txn) error { tx.Put(key, []byte("7")); return nil })
		require.NoError(t, err)
		database := unsequencedDatabase{&overdueDatabase{DB: db, expireTime: db.NewID().Time() - time.Hour.Microseconds()}}
		address := serve(t, tested, security.Policy{}, database)
		if tested.usesRESP() {
			tested.runProgram(t, address, "case", "cancel-after-expired-read")
			return
		}
		client, err := seqkv.Dial(t.Context(), address)
		require.NoError(t, err)
		defer client.Close()
		for _, maximum := range []int64{5, 10} {
			ctx, cancel := context.WithCancel(t.Context())
			_, err = client.RunTransaction(ctx, func(tx *seqkv.Txn) error {
				defer cancel()
				_, err := tx.Get(ctx, []byte("player"))
				require.NoError(t, err)
				tx.Add(key, 1, seqkv.WithMax(maximum))
				_, err = tx.Get(ctx, key)
				return cmp.Or(err, errors.New("the sum is too high"))
			})
			assert.ErrorIs(t, err, context.Canceled, "maximum is %d", maximum)
		}
	})
}
