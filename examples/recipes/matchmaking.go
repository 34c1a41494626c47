package recipes

import (
	"context"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"strings"

	"github.com/seqkv/seqkv"
)

// JoinQueue adds player to pool, such as a region and a skill range. Repeating it adds no second ticket.
func JoinQueue(tx *seqkv.Txn, pool, player string) {
	tx.Put(formatKey("queue/%s/%08x/%s", pool, crc32.ChecksumIEEE([]byte(player)), player), []byte(player))
}

// MatchPlayers takes playerCount players out of pool, or none if it has fewer. It writes their names to the key
// "player/NAME/match" of each, where a game server finds them also after ErrOutcomeUnknown.
//
// Workers that take the oldest tickets all conflict. So each attempt starts at a random key, and wraps around.
func MatchPlayers(ctx context.Context, db *seqkv.DB, pool string, playerCount int) (players []string, err error) {
	if playerCount < 1 {
		return nil, fmt.Errorf("playerCount is %d, expected at least 1", playerCount)
	}
	_, err = db.RunTransaction(ctx, func(tx *seqkv.Txn) error {
		players = nil
		all, start := seqkv.PrefixRange(formatKey("queue/%s/", pool)), formatKey("queue/%s/%08x", pool, rand.Uint32())
		var tickets []seqkv.Item
		for _, part := range []seqkv.Range{{Start: start, End: all.End}, {Start: all.Start, End: start}} {
			page, err := tx.Scan(ctx, seqkv.ScanRequest{Start: part.Start, End: part.End, Limit: playerCount - len(tickets)})
			if err != nil {
				return err
			}
			if tickets = append(tickets, page.Entries...); len(tickets) == playerCount {
				players = startMatch(tx, tickets)
				break
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return players, nil
}

func startMatch(tx *seqkv.Txn, tickets []seqkv.Item) (players []string) {
	for _, ticket := range tickets {
		tx.Delete(ticket.Key)
		players = append(players, string(ticket.Value))
	}
	for _, player := range players {
		tx.Put(formatKey("player/%s/match", player), []byte(strings.Join(players, "/")))
	}
	return players
}
