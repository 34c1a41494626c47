package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/seqkv/seqkv"
)

var (
	errItemMissing   = errors.New("seller does not have the item")
	errNotEnoughGold = errors.New("buyer does not have enough gold")
	errAlreadyOwned  = errors.New("buyer already has the item")
	errSoldOut       = errors.New("item is sold out")
	errRatingChanged = errors.New("a rating changed during the match")
)

// game holds no state of its own, so any number of game servers can run one.
type game struct {
	db *seqkv.DB
	// prefix separates the keys of one run of this example from those of others.
	prefix string
}

func (g *game) formatKey(format string, arguments ...any) []byte {
	return fmt.Appendf([]byte(g.prefix), format, arguments...)
}

func (g *game) getGoldKey(player string) []byte   { return g.formatKey("player/%s/gold", player) }
func (g *game) getRatingKey(player string) []byte { return g.formatKey("player/%s/rating", player) }
func (g *game) getStockKey(item string) []byte    { return g.formatKey("shop/%s/stock", item) }

func (g *game) getItemKey(player, item string) []byte {
	return g.formatKey("player/%s/item/%s", player, item)
}

type trade struct {
	ID, Seller, Buyer, Item string
	Price                   int64
}

// runTrade is a read-modify-write transaction. It takes effect at most once per trade ID, however
// often and on whichever game server it is called. beforeCommit is for the crash scenario.
func (g *game) runTrade(ctx context.Context, t trade, beforeCommit func()) (*seqkv.Outcome, error) {
	if t.Price < 0 {
		return nil, fmt.Errorf("price is %d, expected at least 0", t.Price)
	}
	outcome, err := g.db.RunTransaction(ctx, func(tx *seqkv.Txn) error {
		item, err := tx.Get(ctx, g.getItemKey(t.Seller, t.Item))
		if err != nil {
			return err
		}
		if !item.Exists {
			return errItemMissing
		}
		tx.Delete(item.Key)
		g.sellItem(tx, t.Buyer, t.Item, item.Value, t.Price, seqkv.WithExpireTime(item.ExpireTime))
		tx.Add(g.getGoldKey(t.Seller), t.Price)
		if beforeCommit != nil {
			beforeCommit()
		}
		return nil
	}, seqkv.WithIdempotencyKey(g.formatKey("trade/%s", t.ID)))
	return outcome, g.explainFailure(err, t.Item)
}

// buyFromSale reads nothing, so any number of concurrent buyers cause no conflict. The sequencer
// evaluates the bounds in commit order and never sells more than the stock.
func (g *game) buyFromSale(ctx context.Context, buyer, item string, price int64) error {
	_, err := g.db.RunTransaction(ctx, func(tx *seqkv.Txn) error {
		tx.Add(g.getStockKey(item), -1, seqkv.WithMin(0))
		g.sellItem(tx, buyer, item, []byte("new"), price)
		return nil
	}, seqkv.WithIdempotencyKey(g.formatKey("purchase/%s/%s", item, buyer)))
	return g.explainFailure(err, item)
}

func (g *game) sellItem(tx *seqkv.Txn, buyer, item string, value []byte, price int64, options ...seqkv.PutOption) {
	tx.RequireAbsent(g.getItemKey(buyer, item))
	tx.Put(g.getItemKey(buyer, item), value, options...)
	tx.Add(g.getGoldKey(buyer), -price, seqkv.WithMin(0))
}

// explainFailure turns a failed condition of a sale into the error that the player sees.
func (g *game) explainFailure(err error, item string) error {
	outcomeErr, ok := errors.AsType[*seqkv.OutcomeError](err)
	if !ok || outcomeErr.Outcome.Status != seqkv.StatusConditionFailed {
		return err
	}
	switch failure := outcomeErr.Outcome.Failures[0]; {
	case failure.Reason == seqkv.FailureKeyExists:
		return errAlreadyOwned
	case failure.Reason == seqkv.FailureBelowMin && string(failure.Key) == string(g.getStockKey(item)):
		return errSoldOut
	case failure.Reason == seqkv.FailureBelowMin:
		return errNotEnoughGold
	default:
		return err
	}
}

// match caches the ratings of its players for longer than a snapshot lives.
type match struct {
	id      string
	players []string
	ratings []seqkv.Item
}

func (g *game) startMatch(ctx context.Context, id string, players ...string) (*match, error) {
	var request seqkv.ReadRequest
	for _, player := range players {
		request.Keys = append(request.Keys, g.getRatingKey(player))
	}
	response, err := g.db.Read(ctx, request)
	if err != nil {
		return nil, err
	}
	return &match{id: id, players: players, ratings: response.Entries}, nil
}

// settleMatch pays the winner and updates all ratings, unless one has changed since startMatch.
// Version conditions have no age limit.
func (g *game) settleMatch(ctx context.Context, m *match, winner string, prize int64) (*seqkv.Outcome, error) {
	const ratingStep = 10
	outcome, err := g.db.RunTransaction(ctx, func(tx *seqkv.Txn) error {
		for index, rating := range m.ratings {
			tx.RequireVersion(rating.Key, rating.Version)
			if m.players[index] == winner {
				tx.Add(rating.Key, ratingStep)
			} else {
				tx.Add(rating.Key, -ratingStep, seqkv.WithMin(0), seqkv.WithClamp())
			}
		}
		tx.Add(g.getGoldKey(winner), prize)
		return nil
	}, seqkv.WithIdempotencyKey(g.formatKey("match/%s", m.id)))
	if errors.Is(err, seqkv.ErrConditionFailed) {
		return outcome, fmt.Errorf("%w: %w", errRatingChanged, err)
	}
	return outcome, err
}
