package recipes

import (
	"bytes"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"slices"
	"strconv"

	"github.com/seqkv/seqkv"
)

var (
	//go:embed bid.lua
	bidSource string
	//go:embed bank.lua
	bankSource string
	//go:embed sale.lua
	saleSource string
)

// PlaceBid takes amount from the player, and queues a refund for the previous bidder.
func PlaceBid(ctx context.Context, db *seqkv.DB, bidID, auction, player string, amount int64) error {
	_, err := db.RunScript(ctx, seqkv.Script{
		Source: bidSource,
		Keys: [][]byte{
			formatKey("auction/%s", auction), formatKey("player/%s/gold", player), []byte("outbox/refund/"),
		},
		Arguments: [][]byte{[]byte(player), strconv.AppendInt(nil, amount, 10)},
	}, seqkv.WithIdempotencyKey(formatKey("bid/%s", bidID)))
	return err
}

// TransferGuildGold deposits amount in the bank of a guild, or withdraws it if it is negative.
func TransferGuildGold(ctx context.Context, db *seqkv.DB, transferID, guild, player string, amount int64) error {
	_, err := db.RunScript(ctx, seqkv.Script{
		Source: bankSource,
		Keys: [][]byte{
			formatKey("guild/%s/gold", guild), formatKey("player/%s/gold", player), formatKey("guild/%s/ledger/", guild),
		},
		Arguments: [][]byte{[]byte(player), strconv.AppendInt(nil, amount, 10)},
	}, seqkv.WithIdempotencyKey(formatKey("transfer/%s", transferID)))
	return err
}

// BuyNumberedItem returns the serial number of the player's item. A repeated call returns the same one.
func BuyNumberedItem(ctx context.Context, db *seqkv.DB, sale, player string) (int, error) {
	outcome, err := db.RunScript(ctx, seqkv.Script{Source: saleSource, Keys: [][]byte{
		formatKey("sale/%s", sale), formatKey("player/%s/gold", player), formatKey("player/%s/item/%s", player, sale),
	}})
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(string(outcome.Script.Result))
}

// DrainOutbox handles and removes each message of prefix exactly once, in commit order, until none is left.
func DrainOutbox(ctx context.Context, db *seqkv.DB, prefix string, handle func(*seqkv.Txn, []byte) error) error {
	for {
		// A scan in the transaction would conflict with new messages.
		page, err := db.Scan(ctx, seqkv.ScanRequest{Prefix: []byte(prefix), Limit: 100})
		if err != nil || len(page.Entries) == 0 {
			return err
		}
		outcome, err := db.RunTransaction(ctx, func(tx *seqkv.Txn) (err error) {
			for _, message := range page.Entries {
				tx.RequireExists(message.Key)
				tx.Delete(message.Key)
				err = errors.Join(err, handle(tx, message.Value))
			}
			return err
		})
		// Another worker may have handled the page.
		isTaken := outcome != nil && slices.ContainsFunc(outcome.Failures, func(failure seqkv.Failure) bool {
			return bytes.Equal(failure.Key, page.Entries[0].Key)
		})
		if err != nil && !isTaken {
			return err
		}
	}
}

// PayRefund handles a message of "outbox/refund/".
func PayRefund(tx *seqkv.Txn, message []byte) error {
	var refund struct {
		Player string
		Amount int64
	}
	if err := json.Unmarshal(message, &refund); err != nil {
		return err
	}
	tx.Add(formatKey("player/%s/gold", refund.Player), refund.Amount)
	return nil
}
