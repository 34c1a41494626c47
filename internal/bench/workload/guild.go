package workload

import (
	"context"
	"fmt"

	"github.com/seqkv/seqkv"
)

// exchangeItems scans the first player's items, and reads the item of the second player that one of their counters
// selects. It rewrites those two.
func (t *Transaction) exchangeItems(ctx context.Context, tx Txn) error {
	t.keyBuffer = AppendPlayerPrefix(t.keyBuffer[:0], t.players[0])
	page, err := tx.Scan(ctx, seqkv.ScanRequest{Prefix: t.keyBuffer})
	if err != nil {
		return err
	}
	if len(page.Entries) != ItemsPerPlayer {
		return fmt.Errorf("%w: prefix %q has %d rows, expected %d", ErrWrongAnswer, t.keyBuffer, len(page.Entries),
			ItemsPerPlayer)
	}
	offered := page.Entries[t.random.IntN(ItemsPerPlayer)]
	counter, err := ParseValue(offered.Key, offered.Value)
	if err != nil {
		return err
	}
	t.Keys, t.WriteCount = append(t.Keys[:0], offered.Key), 2
	t.addKey(t.players[1], int(counter%ItemsPerPlayer))
	requested, err := tx.GetMany(ctx, t.Keys[1:])
	if err != nil {
		return err
	}
	return t.Rewrite(append([]seqkv.Item{offered}, requested...), tx)
}
