package recipes

import (
	"context"
	"fmt"
	"math"
	"strconv"

	"github.com/seqkv/seqkv"
)

// A sort key is a score as 8 hexadecimal digits that sort by descending score. Each of its 4 bytes is one level of a
// tree of counters: "rank-count/4/ffab" counts the players whose sort key starts with the 4 digits "ffab".
const (
	sortKeyLength  = 8
	digitsPerLevel = 2
)

func formatCounterKey(length int, digits []byte) []byte {
	return formatKey("rank-count/%d/%s", length, digits)
}

// addToCounters reads nothing, so updates of different players do not conflict.
func addToCounters(tx *seqkv.Txn, sortKey []byte, delta int64) {
	for length := digitsPerLevel; length <= sortKeyLength; length += digitsPerLevel {
		tx.Add(formatCounterKey(length, sortKey[:length]), delta)
	}
}

// SetScore moves the player's entry in the ranking.
func SetScore(ctx context.Context, tx *seqkv.Txn, player string, score uint32) error {
	err := removeScore(ctx, tx, player)
	if err == nil {
		addScore(tx, player, score)
	}
	return err
}

// removeScore takes the player out of the ranking, but keeps "player/NAME/rank".
func removeScore(ctx context.Context, tx *seqkv.Txn, player string) error {
	previous, err := tx.Get(ctx, formatKey("player/%s/rank", player))
	if previous.Exists {
		tx.Delete(formatKey("rank/%s/%s", previous.Value, player))
		addToCounters(tx, previous.Value, -1)
	}
	return err
}

// addScore is for a player who has no score.
func addScore(tx *seqkv.Txn, player string, score uint32) {
	sortKey := formatKey("%08x", math.MaxUint32-score)
	tx.Put(formatKey("player/%s/rank", player), sortKey)
	tx.Put(formatKey("rank/%s/%s", sortKey, player), fmt.Appendf(nil, "%s %d", player, score))
	addToCounters(tx, sortKey, 1)
}

// GetTopScores reads outside a transaction, so it conflicts with no update.
func GetTopScores(ctx context.Context, db *seqkv.DB) (*seqkv.ScanResponse, error) {
	return db.Scan(ctx, seqkv.ScanRequest{Prefix: []byte("rank/"), Limit: 10})
}

// GetRank returns 1 plus the number of players with a higher score, or 0 if player has none. It reads at most 255
// counters per level from one snapshot. A transaction without writes does not conflict.
func GetRank(ctx context.Context, db *seqkv.DB, player string) (rank int64, err error) {
	_, err = db.RunTransaction(ctx, func(tx *seqkv.Txn) error {
		item, err := tx.Get(ctx, formatKey("player/%s/rank", player))
		if rank = 0; err != nil || !item.Exists {
			return err
		}
		rank = 1
		for length := digitsPerLevel; length <= sortKeyLength; length += digitsPerLevel {
			page, err := tx.Scan(ctx, seqkv.ScanRequest{
				Start: formatCounterKey(length, item.Value[:length-digitsPerLevel]),
				End:   formatCounterKey(length, item.Value[:length]),
			})
			if err != nil {
				return err
			}
			for _, counter := range page.Entries {
				count, err := strconv.ParseInt(string(counter.Value), 10, 64)
				if err != nil {
					return err
				}
				rank += count
			}
		}
		return nil
	})
	return rank, err
}
