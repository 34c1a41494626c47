package workload

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/bits"
	"math/rand/v2"

	"github.com/zeebo/xxh3"

	"github.com/seqkv/seqkv"
)

// The key families of the market, in key order. Each prefix is followed by a hashed ID.
const (
	accountPrefix = "market/account/"
	// No ban and no item lock exists. Transactions read them as absent keys.
	banPrefix = "market/ban/"
	// An offer is book/CATEGORY/PRICE/SELLER/ITEM. Categories are as many and as popular as players.
	bookPrefix    = "market/book/"
	itemPrefix    = "market/item/"
	lockPrefix    = "market/lock/"
	profilePrefix = "market/profile/"
	// An item that is not on offer has the row stash/OWNER/ITEM.
	stashPrefix = "market/stash/"

	hashLength = 16
	// A player starts with an account, a profile, and these items, of which one is on offer.
	marketItemsPerPlayer = 4
	marketScanLimit      = 3
)

// The counters of an item and of its stash or book row sum to zero, so each transaction checks that
// its dependent reads saw one snapshot.
var marketDataset = Dataset{
	MarkerPrefix: "bench/market/", RowsPerPlayer: 2 + 2*marketItemsPerPlayer, GenerateRows: generateMarketRows,
	ListRanges: func(first, end, playerCount int) []seqkv.Range {
		return listHashRanges(first, end, playerCount, accountPrefix, bookPrefix, itemPrefix,
			profilePrefix, stashPrefix)
	},
	AddRow: (*Totals).AddRow,
}

func appendHex(buffer []byte, number uint64) []byte {
	var encoded [8]byte
	binary.BigEndian.PutUint64(encoded[:], number)
	return hex.AppendEncode(buffer, encoded[:])
}

func appendHashedID(buffer []byte, id int) []byte {
	var encoded [8]byte
	binary.BigEndian.PutUint64(encoded[:], uint64(id))
	return appendHex(buffer, xxh3.Hash(encoded[:]))
}

// listHashRanges returns the share of each family of hashed keys that corresponds to the players
// from first up to end.
func listHashRanges(first, end, playerCount int, prefixes ...string) (ranges []seqkv.Range) {
	getBound := func(prefix string, player int) []byte {
		if player == playerCount {
			return seqkv.PrefixRange([]byte(prefix)).End
		}
		fraction, _ := bits.Div64(uint64(player), 0, uint64(playerCount))
		return appendHex([]byte(prefix), fraction)
	}
	for _, prefix := range prefixes {
		ranges = append(ranges, seqkv.Range{Start: getBound(prefix, first), End: getBound(prefix, end)})
	}
	return ranges
}

// joinKey returns prefix followed by parts, which are separated by slashes.
func joinKey(prefix string, parts ...[]byte) []byte {
	key := append(make([]byte, 0, len(prefix)+len(parts)*(hashLength+1)), prefix...)
	for _, part := range parts {
		key = append(append(key, part...), '/')
	}
	return key[:len(key)-1]
}

func drawOfferKey(category, seller, item []byte, random *rand.Rand) []byte {
	return joinKey(bookPrefix, category, appendDigits(nil, random.IntN(10_000), 4), seller, item)
}

func generateMarketRows(first, end int, emit func(key, value []byte)) {
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	emitPair := func(firstKey, secondKey []byte) {
		counter := random.Uint64()
		emit(firstKey, appendValue(nil, firstKey, counter, ValueBytes, random))
		emit(secondKey, appendValue(nil, secondKey, -counter, ValueBytes, random))
	}
	for player := first; player < end; player++ {
		owner := appendHashedID(nil, player)
		emitPair(joinKey(accountPrefix, owner), joinKey(profilePrefix, owner))
		for index := range marketItemsPerPlayer {
			item := appendHashedID(nil, MaxPlayerCount+player*marketItemsPerPlayer+index)
			location := joinKey(stashPrefix, owner, item)
			if index == 0 {
				location = drawOfferKey(owner, owner, item, random)
			}
			emitPair(joinKey(itemPrefix, item), location)
		}
	}
}

// readCounters reads keys and then absentKey, and returns the counters of keys.
func readCounters(ctx context.Context, tx Txn, absentKey []byte, keys ...[]byte) ([]uint64, error) {
	items, err := tx.GetMany(ctx, append(keys, absentKey))
	if err != nil {
		return nil, err
	}
	if len(items) != len(keys)+1 || items[len(keys)].Exists {
		return nil, fmt.Errorf("%w: a read returned %d items, expected %d and key %q absent",
			ErrWrongAnswer, len(items), len(keys)+1, absentKey)
	}
	counters := make([]uint64, len(keys))
	for index, key := range keys {
		if counters[index], err = ParseValue(key, items[index].Value); err != nil {
			return nil, err
		}
	}
	return counters, nil
}

// runMarket reads the first player's account, and scans the cheapest offers of a category or that
// player's stash. It then reads the item that it found, and buys it or puts it on offer.
func (t *Transaction) runMarket(ctx context.Context, tx Txn) error {
	player, category := appendHashedID(nil, t.players[0]), appendHashedID(nil, t.players[1])
	account := joinKey(accountPrefix, player)
	own, err := readCounters(ctx, tx, joinKey(banPrefix, player), account, joinKey(profilePrefix, player))
	if err != nil {
		return err
	}
	prefix := joinKey(stashPrefix, player, nil)
	if t.isPurchase {
		prefix = joinKey(bookPrefix, category, nil)
	}
	page, err := tx.Scan(ctx, seqkv.ScanRequest{Prefix: prefix, Limit: marketScanLimit})
	if err != nil {
		return err
	}
	if len(page.Entries) == 0 {
		// Both counters change, so that the totals expose the loss of either write.
		amount := t.random.Uint64()
		t.putValue(tx, account, own[0]-amount)
		t.putValue(tx, joinKey(profilePrefix, player), own[1]+amount)
		return nil
	}
	row := page.Entries[0]
	rowCounter, err := ParseValue(row.Key, row.Value)
	if err != nil {
		return err
	}
	item := row.Key[len(row.Key)-hashLength:]
	// In a stash row this is the owner.
	seller := row.Key[len(row.Key)-2*hashLength-1:][:hashLength]
	itemKey, sellerAccount := joinKey(itemPrefix, item), joinKey(accountPrefix, seller)
	found, err := readCounters(ctx, tx, joinKey(lockPrefix, item), itemKey, sellerAccount)
	if err != nil {
		return err
	}
	if found[0] != -rowCounter {
		return fmt.Errorf("%w: keys %q and %q are from different snapshots", ErrWrongAnswer, row.Key, itemKey)
	}
	location := joinKey(stashPrefix, player, item)
	if !t.isPurchase {
		location = drawOfferKey(category, player, item, t.random)
	}
	itemCounter, price := t.random.Uint64(), uint64(0)
	tx.Delete(row.Key)
	t.putValue(tx, location, -itemCounter)
	t.putValue(tx, itemKey, itemCounter)
	if string(seller) != string(player) {
		price = t.random.Uint64()
		t.putValue(tx, sellerAccount, found[1]+price)
	}
	t.putValue(tx, account, own[0]-price)
	return nil
}
