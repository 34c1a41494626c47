// Package recipes has the code of docs/recipes.md. Player and server names must not contain "/".
package recipes

import (
	"context"
	"fmt"
	"time"

	"github.com/seqkv/seqkv"
)

func formatKey(format string, arguments ...any) []byte { return fmt.Appendf(nil, format, arguments...) }

// TradeItem sells an item at most once for each tradeID.
func TradeItem(ctx context.Context, db *seqkv.DB, tradeID, seller, buyer, item string, price int64) error {
	if price < 0 {
		return fmt.Errorf("price is %d, expected at least 0", price)
	}
	_, err := db.RunTransaction(ctx, func(tx *seqkv.Txn) error {
		sold, err := tx.Get(ctx, formatKey("player/%s/item/%s", seller, item))
		if err != nil {
			return err
		}
		bought := formatKey("player/%s/item/%s", buyer, item)
		tx.RequireExists(sold.Key)
		tx.RequireAbsent(bought)
		tx.Delete(sold.Key)
		tx.Put(bought, sold.Value, seqkv.WithExpireTime(sold.ExpireTime))
		tx.Add(formatKey("player/%s/gold", buyer), -price, seqkv.WithMin(0))
		tx.Add(formatKey("player/%s/gold", seller), price)
		return nil
	}, seqkv.WithIdempotencyKey(formatKey("trade/%s", tradeID)))
	return err
}

// AcquireSession locks a player for ttl. sessionID must be unique to this login.
func AcquireSession(ctx context.Context, db *seqkv.DB, player, sessionID string, ttl time.Duration) error {
	_, err := db.RunTransaction(ctx, func(tx *seqkv.Txn) error {
		tx.RequireAbsent(formatKey("session/%s", player))
		tx.Put(formatKey("session/%s", player), []byte(sessionID), seqkv.WithTTL(ttl))
		return nil
	})
	return err
}

// SaveState writes state and renews the lock, unless the session has lost it.
func SaveState(ctx context.Context, db *seqkv.DB, player, sessionID string, state []byte, ttl time.Duration) error {
	_, err := db.RunTransaction(ctx, func(tx *seqkv.Txn) error {
		tx.RequireValue(formatKey("session/%s", player), []byte(sessionID))
		tx.Put(formatKey("session/%s", player), []byte(sessionID), seqkv.WithTTL(ttl))
		tx.Put(formatKey("player/%s/state", player), state)
		return nil
	})
	return err
}

// SendMail adds a message that expires after 30 days.
func SendMail(tx *seqkv.Txn, player string, message []byte) {
	tx.Put(formatKey("mail/%s/%s", player, tx.ID()), message, seqkv.WithTTL(30*24*time.Hour))
}

// FollowMail delivers the stored messages of player and then each new one, until an error.
func FollowMail(ctx context.Context, db *seqkv.DB, player string, deliver func(key, message []byte)) error {
	prefix := formatKey("mail/%s/", player)
	page, err := db.Scan(ctx, seqkv.ScanRequest{Prefix: prefix, Limit: seqkv.MaxScanRows})
	if err != nil {
		return err
	}
	if page.More {
		return fmt.Errorf("mailbox of %q exceeds one page", player)
	}
	for _, item := range page.Entries {
		deliver(item.Key, item.Value)
	}
	request := seqkv.WatchRequest{Prefix: prefix, AfterVersion: page.ReadVersion, HasAfterVersion: true}
	watcher, err := db.Watch(ctx, request)
	if err != nil {
		return err
	}
	defer watcher.Close()
	for {
		event, err := watcher.Next(ctx)
		if err != nil {
			return err
		}
		for _, change := range event.Changes {
			if change.Kind == seqkv.MutationPut {
				deliver(change.Key, change.Value)
			}
		}
	}
}
