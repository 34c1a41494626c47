// Package recipes has the code of docs/recipes.md. Player and server names must not contain "/".
package recipes

import (
	"context"
	"fmt"
	"slices"
	"strings"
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

// ReturnExpiredListings gives each listing that expires back to its seller, exactly once, until ctx ends.
func ReturnExpiredListings(ctx context.Context, db *seqkv.DB) error {
	config := seqkv.ConsumerConfig{Name: "returns", Prefix: []byte("listing/"), PreviousValues: true}
	if err := db.CreateConsumer(ctx, config); err != nil {
		return err
	}
	return db.RunConsumer(ctx, seqkv.ConsumeRequest{Name: config.Name}, func(tx *seqkv.Txn, events []*seqkv.Event) error {
		for _, event := range events {
			if !event.ID.IsZero() {
				continue // Only an expiry has no ID.
			}
			for _, change := range event.Changes {
				if change.Previous == nil {
					return fmt.Errorf("%s has expired without a previous value", change.Key)
				}
				seller, item, _ := strings.Cut(string(change.Previous.Value), "/")
				tx.Put(formatKey("player/%s/item/%s", seller, change.Key[len(config.Prefix):]), []byte(item))
			}
		}
		return nil
	})
}

// ExportChanges passes each change of the players to send, in order for each key, until ctx ends.
func ExportChanges(ctx context.Context, db *seqkv.DB, send func([]*seqkv.Event) error) error {
	if err := db.CreateConsumer(ctx, seqkv.ConsumerConfig{Name: "analytics", Prefix: []byte("player/")}); err != nil {
		return err
	}
	request := seqkv.ConsumeRequest{Name: "analytics", MaxChanges: 10_000, Lease: time.Minute}
	return db.RunConsumer(ctx, request, func(_ *seqkv.Txn, events []*seqkv.Event) error { return send(events) })
}

// FindRemovals returns the transactions that deleted a key of player since a time, newest first.
func FindRemovals(ctx context.Context, db *seqkv.DB, player string, since time.Time) (removals []seqkv.HistoryEntry, _ error) {
	request := seqkv.HistoryRequest{Prefix: formatKey("player/%s/", player), Since: since.UnixMicro()}
	for {
		page, err := db.ReadHistory(ctx, request)
		if err != nil {
			return nil, err
		} else if page.LastMissingVersion != 0 {
			return nil, fmt.Errorf("the archive lacks versions %d to %d", page.FirstMissingVersion, page.LastMissingVersion)
		}
		for _, entry := range page.Entries {
			if slices.ContainsFunc(entry.Changes, func(change seqkv.Change) bool { return change.Kind == seqkv.MutationDelete }) {
				removals = append(removals, entry)
			}
		}
		if request.ContinueVersion = page.ContinueVersion; page.ContinueVersion == 0 {
			return removals, nil
		}
	}
}

// ReturnItem gives player an item as it was at a past time, at most once for each ticket.
func ReturnItem(ctx context.Context, db *seqkv.DB, ticket, player, item string, asOf time.Time) error {
	key := formatKey("player/%s/item/%s", player, item)
	page, err := db.ScanAsOf(ctx, seqkv.ScanAsOfRequest{Start: key, End: formatKey("%s\x00", key), Time: asOf.UnixMicro()})
	if err != nil {
		return err
	} else if len(page.Entries) == 0 {
		return fmt.Errorf("%q was absent at %s", key, asOf)
	}
	_, err = db.RunTransaction(ctx, func(tx *seqkv.Txn) error {
		tx.RequireAbsent(key)
		tx.Put(key, page.Entries[0].Value, seqkv.WithExpireTime(page.Entries[0].ExpireTime))
		return nil
	}, seqkv.WithIdempotencyKey(formatKey("ticket/%s", ticket)), seqkv.WithLabel("ticket "+ticket))
	return err
}
