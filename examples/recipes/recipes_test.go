package recipes

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/seqkvtest"
)

func commit(t testing.TB, db *seqkv.DB, function func(*seqkv.Txn)) {
	_, err := db.RunTransaction(t.Context(), func(tx *seqkv.Txn) error { function(tx); return nil })
	require.NoError(t, err)
}

func listValues(t *testing.T, db *seqkv.DB, prefix string) map[string]string {
	page, err := db.Scan(t.Context(), seqkv.ScanRequest{Prefix: []byte(prefix)})
	require.NoError(t, err)
	values := map[string]string{}
	for _, item := range page.Entries {
		values[string(item.Key)] = string(item.Value)
	}
	return values
}

func TestPageQuotesThisPackage(t *testing.T) {
	page, err := os.ReadFile("../../docs/recipes.md")
	require.NoError(t, err)
	source, err := os.ReadFile("recipes.go")
	require.NoError(t, err)
	blocks := regexp.MustCompile("(?s)```go\n(.*?)```").FindAllStringSubmatch(string(page), -1)
	require.NotEmpty(t, blocks)
	for _, block := range blocks {
		require.Contains(t, string(source), block[1])
	}
}

func TestTrade(t *testing.T) {
	ctx, db := t.Context(), seqkvtest.StartCluster(t).DB
	commit(t, db, func(tx *seqkv.Txn) {
		tx.Put([]byte("player/alice/item/sword"), []byte("iron"))
		tx.Add([]byte("player/bob/gold"), 100)
	})
	require.ErrorIs(t, TradeItem(ctx, db, "1", "alice", "bob", "sword", 101), seqkv.ErrConditionFailed)
	require.ErrorIs(t, TradeItem(ctx, db, "2", "alice", "bob", "shield", 1), seqkv.ErrConditionFailed)
	require.ErrorContains(t, TradeItem(ctx, db, "2", "alice", "bob", "sword", -1), "price is -1")
	for range 2 {
		require.NoError(t, TradeItem(ctx, db, "3", "alice", "bob", "sword", 30))
	}
	expected := map[string]string{"player/alice/gold": "30", "player/bob/gold": "70", "player/bob/item/sword": "iron"}
	require.Equal(t, expected, listValues(t, db, "player/"))
}

func TestSessionLock(t *testing.T) {
	ctx, db := t.Context(), seqkvtest.StartCluster(t).DB
	require.NoError(t, AcquireSession(ctx, db, "alice", "first", time.Hour))
	require.ErrorIs(t, AcquireSession(ctx, db, "alice", "second", time.Hour), seqkv.ErrConditionFailed)
	require.NoError(t, SaveState(ctx, db, "alice", "first", []byte("saved"), seqkv.MinTTL))
	require.Eventually(t, func() bool {
		return AcquireSession(ctx, db, "alice", "second", time.Hour) == nil
	}, time.Minute, 50*time.Millisecond)
	require.ErrorIs(t, SaveState(ctx, db, "alice", "first", []byte("stale"), time.Hour), seqkv.ErrConditionFailed)
	require.Equal(t, map[string]string{"player/alice/state": "saved"}, listValues(t, db, "player/"))
}

func TestMailbox(t *testing.T) {
	db := seqkvtest.StartCluster(t).DB
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	commit(t, db, func(tx *seqkv.Txn) { SendMail(tx, "alice", []byte("stored")) })
	var messages []string
	require.Error(t, FollowMail(ctx, db, "alice", func(key, message []byte) {
		if messages = append(messages, string(message)); len(messages) > 1 {
			cancel()
			return
		}
		// These commits fall between the scan and the start of the watch.
		commit(t, db, func(tx *seqkv.Txn) { tx.Delete(key); SendMail(tx, "bob", []byte("other")) })
		commit(t, db, func(tx *seqkv.Txn) { SendMail(tx, "alice", []byte("new")) })
	}))
	require.Equal(t, []string{"stored", "new"}, messages)
}

func TestLeaderboard(t *testing.T) {
	ctx, db := t.Context(), seqkvtest.StartCluster(t).DB
	for _, scores := range []map[string]uint32{{"alice": 9, "bob": 80, "carol": 0}, {"alice": 100, "bob": 80}} {
		for player, score := range scores {
			_, err := db.RunTransaction(ctx, func(tx *seqkv.Txn) error { return SetScore(ctx, tx, player, score) })
			require.NoError(t, err)
		}
	}
	page, err := GetTopScores(ctx, db)
	require.NoError(t, err)
	var actual []string
	for _, item := range page.Entries {
		actual = append(actual, string(item.Value))
	}
	require.Equal(t, []string{"alice 100", "bob 80", "carol 0"}, actual)
}

func TestRankCountsTheHigherScores(t *testing.T) {
	ctx, db := t.Context(), seqkvtest.StartCluster(t).DB
	random, scores := rand.New(rand.NewPCG(1, 0)), map[string]uint32{}
	for range 200 {
		player, score := fmt.Sprint(random.IntN(80)), random.Uint32()>>random.IntN(33)
		_, err := db.RunTransaction(ctx, func(tx *seqkv.Txn) error { return SetScore(ctx, tx, player, score) })
		require.NoError(t, err)
		scores[player] = score
	}
	for player, score := range scores {
		expected := int64(1)
		for _, other := range scores {
			if other > score {
				expected++
			}
		}
		rank, err := GetRank(ctx, db, player)
		require.NoError(t, err)
		require.Equal(t, expected, rank, "score %d", score)
	}
	rank, err := GetRank(ctx, db, "absent")
	require.NoError(t, err)
	require.Zero(t, rank)
}

// matchAll returns the match of each player. It fails if a player has two.
func matchAll(t testing.TB, db *seqkv.DB, pool string, playerCount, workerCount int) map[string][]string {
	matches := map[string][]string{}
	var mutex sync.Mutex
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for {
				players, err := MatchPlayers(t.Context(), db, pool, playerCount)
				if !assert.NoError(t, err) || players == nil {
					return
				}
				mutex.Lock()
				for _, player := range players {
					assert.Nil(t, matches[player], "earlier match of %s", player)
					matches[player] = players
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	return matches
}

func TestMatchmaking(t *testing.T) {
	db := seqkvtest.StartCluster(t).DB
	commit(t, db, func(tx *seqkv.Txn) {
		for index := range 200 {
			JoinQueue(tx, "eu", fmt.Sprint(index%100))
		}
		JoinQueue(tx, "eu2", "other")
	})
	expected := map[string]string{}
	for player, players := range matchAll(t, db, "eu", 3, 8) {
		require.Len(t, players, 3)
		expected["player/"+player+"/match"] = strings.Join(players, "/")
	}
	require.Len(t, expected, 99)
	require.Equal(t, expected, listValues(t, db, "player/"))
	require.Len(t, listValues(t, db, "queue/eu/"), 1)
	require.Len(t, listValues(t, db, "queue/eu2/"), 1)
}

func TestTradeKeepsTheDeadline(t *testing.T) {
	db := seqkvtest.StartCluster(t).DB
	expected := db.NewID().Time() + time.Hour.Microseconds()
	commit(t, db, func(tx *seqkv.Txn) { tx.Put([]byte("player/alice/item/pass"), nil, seqkv.WithExpireTime(expected)) })
	require.NoError(t, TradeItem(t.Context(), db, "1", "alice", "bob", "pass", 0))
	response, err := db.Read(t.Context(), seqkv.ReadRequest{Keys: [][]byte{[]byte("player/bob/item/pass")}})
	require.NoError(t, err)
	require.Equal(t, expected, response.Entries[0].ExpireTime)
}
