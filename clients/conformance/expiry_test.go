//go:build unix

package conformance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
