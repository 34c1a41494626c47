package seqkv_test

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv"
)

func newScript(source, keys string, arguments ...string) seqkv.Script {
	script := seqkv.Script{Source: source}
	for key := range strings.FieldsSeq(keys) {
		script.Keys = append(script.Keys, []byte(key))
	}
	for _, argument := range arguments {
		script.Arguments = append(script.Arguments, []byte(argument))
	}
	return script
}

func TestConcurrentScriptsOnOneKeyCommitAtTheFirstAttempt(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, db, other *seqkv.DB) {
		const scriptCount = 200
		putValue(t, other, "log", strings.Repeat("a", 100))
		script := newScript(`seqkv.put(KEYS[1], seqkv.get(KEYS[1]) .. ARGV[1]) return #seqkv.get(KEYS[1])`, "log", "b")
		var calls errgroup.Group
		for range scriptCount {
			calls.Go(func() error {
				outcome, err := db.RunScript(t.Context(), script, seqkv.WithMaxAttempts(1))
				if err == nil && string(outcome.Script.Result) != fmt.Sprint(99+outcome.Version) {
					err = fmt.Errorf("version %d has result %s", outcome.Version, outcome.Script.Result)
				}
				return err
			})
		}
		require.NoError(t, calls.Wait())
		require.Len(t, getItem(t, other, "log").Value, 100+scriptCount)
	})
}

func TestScriptRunsOnceWithTheRestOfItsTransaction(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, db, other *seqkv.DB) {
		ctx := t.Context()
		script := newScript(`seqkv.add(KEYS[1], 5) return {seqkv.get_commit_version(), seqkv.get_commit_time()}`, "gold")
		transaction := &seqkv.Transaction{
			ID: db.NewID(), IdempotencyKey: []byte("payment/1"), Script: &script,
			Conditions: []seqkv.Condition{{Kind: seqkv.ConditionAbsent, Key: []byte("gold")}},
			Mutations:  []seqkv.Mutation{{Kind: seqkv.MutationAdd, Key: []byte("count"), Delta: 2}},
		}
		outcome, err := db.Commit(ctx, transaction)
		require.NoError(t, err)
		require.Equal(t, fmt.Sprintf("[%d,%d]", outcome.Version, outcome.CommitTime), string(outcome.Script.Result))
		require.Equal(t, []seqkv.AddResult{{Number: 2}}, outcome.AddResults)

		resent, err := other.Commit(ctx, transaction)
		require.NoError(t, err)
		require.Equal(t, outcome, resent)
		queried, err := db.GetOutcome(ctx, transaction.ID)
		require.NoError(t, err)
		require.Equal(t, outcome, queried)
		script.Source += " "
		_, err = db.Commit(ctx, transaction)
		require.ErrorIs(t, err, seqkv.ErrIDReused)

		duplicate, err := db.RunScript(ctx, script, seqkv.WithIdempotencyKey([]byte("payment/1")))
		require.NoError(t, err)
		require.Equal(t, seqkv.StatusDuplicate, duplicate.Status)
		transaction.ID, transaction.IdempotencyKey = db.NewID(), nil
		failed, err := db.Commit(ctx, transaction)
		require.NoError(t, err)
		require.Equal(t, seqkv.FailureKeyExists, failed.Failures[0].Reason)
		require.Nil(t, failed.Script)
		require.Equal(t, "5", string(getItem(t, other, "gold").Value))
	})
}

func TestRejectedOrFailedScriptLeavesNoTrace(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, db, other *seqkv.DB) {
		for _, test := range []struct {
			ending, message string
			expectedErr     error
		}{
			{`seqkv.reject("sold out")`, `script rejected the transaction: "sold out"`, seqkv.ErrScriptRejected},
			{`seqkv.get("other")`, "is not one of the declared keys", seqkv.ErrScriptFailed},
			{`while true do end`, "exceeds the limit", seqkv.ErrScriptFailed},
			{`end`, "syntax error", seqkv.ErrScriptFailed},
		} {
			_, err := db.RunTransaction(t.Context(), func(tx *seqkv.Txn) error {
				tx.Put([]byte("receipt"), nil)
				tx.SetScript(newScript(`seqkv.put(KEYS[1], 1) `+test.ending, "stock"))
				return nil
			}, seqkv.WithIdempotencyKey([]byte("order/1")))
			require.ErrorIs(t, err, test.expectedErr)
			require.ErrorIs(t, err, seqkv.ErrConditionFailed)
			require.ErrorContains(t, err, test.message)
		}
		require.EqualValues(t, 1, putValue(t, other, "first", "version").Version)
	})
}

func TestWritesOfScriptConflictExpireAndAreWatched(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, db, other *seqkv.DB) {
		ctx := t.Context()
		watcher, err := db.Watch(ctx, seqkv.WatchRequest{AfterVersion: putValue(t, db, "b", "1").Version, HasAfterVersion: true})
		require.NoError(t, err)
		defer watcher.Close()
		_, err = db.RunTransaction(ctx, func(tx *seqkv.Txn) error {
			_, err := tx.Scan(ctx, seqkv.ScanRequest{Prefix: []byte("outbox/")})
			require.NoError(t, err)
			tx.Put([]byte("c"), nil)
			_, err = other.RunScript(ctx,
				newScript(`seqkv.put("a", 1, 1) seqkv.delete("b") seqkv.append("outbox/", "mail")`, "a b outbox/"))
			return err
		}, seqkv.WithMaxAttempts(1))
		require.ErrorIs(t, err, seqkv.ErrConflict)
		var changes []string
		for deadline := time.Now().Add(time.Minute); len(changes) < 4 && time.Now().Before(deadline); {
			event, err := watcher.Next(ctx)
			require.NoError(t, err)
			for _, change := range event.Changes {
				changes = append(changes, fmt.Sprintf("%d %s=%s", event.Version, change.Key, change.Value))
			}
		}
		require.Equal(t, []string{"2 a=1", "2 b=", "2 outbox/00000000000000000002=mail", "3 a="}, changes)
	})
}

func TestScriptReadsValuesOfTheMaximumSize(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, db, other *seqkv.DB) {
		keys := "a b c d e f g h"
		for key := range strings.FieldsSeq(keys) {
			putValue(t, other, key, strings.Repeat(key, seqkv.MaxValueBytes))
		}
		outcome, err := db.RunScript(t.Context(),
			newScript(`local s = "" for _, key in ipairs(KEYS) do s = s .. seqkv.get(key):sub(-1) end return s`, keys))
		require.NoError(t, err)
		require.Equal(t, "abcdefgh", string(outcome.Script.Result))
	})
}

func TestInvalidScriptIsRefused(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, db, _ *seqkv.DB) {
		for message, script := range map[string]seqkv.Script{
			"script.source is empty":          {},
			"script.source has 16385 bytes":   newScript(strings.Repeat(" ", 16385), ""),
			"script.keys has 65 elements":     newScript("return", strings.Repeat("k ", 65)),
			"script.arguments has 600000":     newScript("return", "", strings.Repeat("a", 600_000)),
			"script.keys[0]: key is empty":    {Source: "return", Keys: [][]byte{nil}},
			"is also written by mutations[0]": newScript("return", "bag/1"),
			"is also the idempotency key":     newScript("return", "order/1"),
		} {
			_, err := db.RunTransaction(t.Context(), func(tx *seqkv.Txn) error {
				tx.DeleteRange([]byte("bag/"), []byte("bag0"))
				tx.SetScript(script)
				return nil
			}, seqkv.WithIdempotencyKey([]byte("order/1")))
			require.ErrorIs(t, err, seqkv.ErrInvalidArgument)
			require.ErrorContains(t, err, message)
		}
	})
}

func TestExcessOfCostlyScriptsIsRefusedWithoutEffect(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, db, other *seqkv.DB) {
		const workerCount = 600
		script := newScript(`for _ = 1, 90000 do end seqkv.add(KEYS[1], 1)`, "count")
		var commitCount atomic.Int64
		var isRefused atomic.Bool
		var workers errgroup.Group
		deadline := time.Now().Add(20 * time.Second)
		for range workerCount {
			workers.Go(func() error {
				for !isRefused.Load() && time.Now().Before(deadline) {
					_, err := db.RunScript(t.Context(), script, seqkv.WithRetryTimeout(time.Minute))
					if err == nil {
						commitCount.Add(1)
					} else if !errors.Is(err, seqkv.ErrOverloaded) {
						return err
					} else if strings.Contains(err.Error(), "costly scripts have used their share") {
						isRefused.Store(true)
					}
				}
				return nil
			})
		}
		require.NoError(t, workers.Wait())
		require.Equal(t, fmt.Sprint(commitCount.Load()), string(getItem(t, other, "count").Value))
		if !isRefused.Load() {
			t.Skip("this machine was too slow to fill the queue of scripts")
		}
	})
}
