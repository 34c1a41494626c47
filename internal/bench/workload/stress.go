package workload

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/seqkv/seqkv"
)

// Names of the workloads whose traffic is hard on the system. All use the data set of Trade.
const (
	SingleKey     = "hot-key"
	Skew          = "skew"
	Auction       = "auction"
	AuctionScript = "auction-script"
	Ledger        = "ledger"
	EndlessScript = "endless-script"
	Conditions    = "conditions"
	Cold          = "cold"
	// BulkJob is Trade. The benchmark adds the clients that send mail.
	BulkJob = "bulk-job"
)

// StressNames lists those workloads.
var StressNames = []string{SingleKey, Skew, Auction, AuctionScript, Ledger, EndlessScript, Conditions, Cold, BulkJob}

// ListNames returns the names of all workloads.
func ListNames() []string { return slices.Concat(Names, StressNames) }

// stressDefinition is what distinguishes a workload from Trade.
type stressDefinition struct {
	// run is nil for a workload of trades.
	run func(*Transaction, context.Context, *seqkv.Txn) error
	// counter is the hot counter that run increments, or -1.
	counter int
	// These are the defaults of the Spec.
	exponent, unrelatedPercent float64
	retryTimeout               time.Duration
}

// The hot counters that workloads read and rewrite.
const (
	singleKeyCounter = iota
	priceCounter
	ledgerCounter
)

var stressDefinitions = map[string]stressDefinition{
	SingleKey: {run: (*Transaction).incrementKey, counter: singleKeyCounter},
	Skew:      {counter: -1, exponent: 1, unrelatedPercent: 10},
	Auction: {
		run: (*Transaction).placeBid, counter: priceCounter, exponent: playerExponent, retryTimeout: 10 * time.Second,
	},
	AuctionScript: {run: (*Transaction).placeScriptedBid, counter: priceCounter, exponent: playerExponent},
	Ledger:        {run: (*Transaction).depositByScript, counter: ledgerCounter},
	EndlessScript: {run: (*Transaction).runEndlessScript, counter: -1, unrelatedPercent: 99},
	Conditions:    {run: (*Transaction).saveState, counter: -1},
	Cold:          {run: (*Transaction).payPlayer, counter: -1, unrelatedPercent: 75},
}

func getStressDefinition(name string) stressDefinition {
	if definition, isStress := stressDefinitions[name]; isStress {
		return definition
	}
	return stressDefinition{counter: -1, exponent: playerExponent}
}

const (
	conditionCount = 12
	// One in falseConditionPeriod transactions of the conditions workload has a condition that must fail.
	falseConditionPeriod = 1000

	// Each prefix is followed by the prefix of a player's keys.
	statePrefix   = "bench/state/"
	goldPrefix    = "bench/gold/"
	bidderPrefix  = "bench/bidder/"
	blockedPrefix = "bench/blocked/"
	highestBidKey = "bench/highest-bid"
	// A scripted bid cannot declare the key of the bidder whom it outbids. It adds the refund to refundsKey instead.
	refundsKey = "bench/refunds"
)

const ledgerSource = `local balance = tonumber(seqkv.get(KEYS[1]) or 0) + ARGV[1]
if balance < 0 then seqkv.reject(balance) end
seqkv.put(KEYS[1], balance)
return balance`

// bidSource takes the price, the highest bid, the bidder's balance and the refunds as keys, and the bidder as argument.
const bidSource = `local price = tonumber(seqkv.get(KEYS[1]) or 0) + 1
local paid = tonumber(string.match(seqkv.get(KEYS[2]) or "0", "^%d+"))
seqkv.add(KEYS[4], paid)
seqkv.add(KEYS[3], -price)
seqkv.put(KEYS[1], price)
seqkv.put(KEYS[2], price .. " " .. ARGV[1])
return price`

func formatPlayerKey(prefix string, player int) []byte {
	return AppendPlayerPrefix([]byte(prefix), player)
}

// drawStress is Draw for a workload with its own transaction.
func (t *Transaction) drawStress() {
	t.drawPlayers(2)
	t.Counter = t.workload.stress.counter
	name := t.workload.spec.Name
	t.MustFail = name == EndlessScript || (name == Conditions && t.random.IntN(falseConditionPeriod) == 0)
}

func parseNumber(item seqkv.Item) (int64, error) {
	if !item.Exists {
		return 0, nil
	}
	number, err := strconv.ParseInt(string(item.Value), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%w: key %q has %.32q, expected a number", ErrWrongAnswer, item.Key, item.Value)
	}
	return number, nil
}

// IncrementSingleKey is the transaction of the hot-key workload. It returns the index of its hot counter.
func IncrementSingleKey(ctx context.Context, tx *seqkv.Txn) (counter int, err error) {
	item, err := tx.Get(ctx, AppendCounterKey(nil, singleKeyCounter))
	if err != nil {
		return 0, err
	}
	number, err := parseNumber(item)
	tx.Put(item.Key, strconv.AppendInt(nil, number+1, 10))
	return singleKeyCounter, err
}

func (t *Transaction) incrementKey(ctx context.Context, tx *seqkv.Txn) error {
	_, err := IncrementSingleKey(ctx, tx)
	return err
}

// parseBid returns the amount and the bidder in the value of highestBidKey.
func parseBid(item seqkv.Item) (amount int64, bidder int, err error) {
	if item.Exists {
		if _, err := fmt.Sscan(string(item.Value), &amount, &bidder); err != nil || bidder < 0 || bidder >= MaxPlayerCount {
			return 0, 0, fmt.Errorf("%w: key %q has %.32q, expected a bid", ErrWrongAnswer, item.Key, item.Value)
		}
	}
	return amount, bidder, nil
}

// placeBid outbids the highest bidder by 1, pays, and refunds that bidder.
func (t *Transaction) placeBid(ctx context.Context, tx *seqkv.Txn) error {
	items, err := tx.GetMany(ctx, [][]byte{AppendCounterKey(nil, priceCounter), []byte(highestBidKey)})
	if err != nil {
		return err
	}
	price, err := parseNumber(items[0])
	if err != nil {
		return err
	}
	paid, previousBidder, err := parseBid(items[1])
	tx.Add(formatPlayerKey(bidderPrefix, previousBidder), paid)
	tx.Add(formatPlayerKey(bidderPrefix, t.players[0]), -(price + 1))
	tx.Put(items[0].Key, strconv.AppendInt(nil, price+1, 10))
	tx.Put(items[1].Key, fmt.Appendf(nil, "%d %d", price+1, t.players[0]))
	return err
}

func (t *Transaction) placeScriptedBid(_ context.Context, tx *seqkv.Txn) error {
	tx.SetScript(seqkv.Script{
		Source: bidSource, Arguments: [][]byte{strconv.AppendInt(nil, int64(t.players[0]), 10)},
		Keys: [][]byte{
			AppendCounterKey(nil, priceCounter), []byte(highestBidKey), formatPlayerKey(bidderPrefix, t.players[0]),
			[]byte(refundsKey),
		},
	})
	return nil
}

var ledgerScript = seqkv.Script{
	Source: ledgerSource, Keys: [][]byte{AppendCounterKey(nil, ledgerCounter)}, Arguments: [][]byte{[]byte("1")},
}

func (t *Transaction) depositByScript(_ context.Context, tx *seqkv.Txn) error {
	tx.SetScript(ledgerScript)
	return nil
}

// runEndlessScript fails at the limit of steps.
func (t *Transaction) runEndlessScript(_ context.Context, tx *seqkv.Txn) error {
	tx.SetScript(seqkv.Script{Source: "while true do end"})
	return nil
}

// saveState is a save from a game server's cache: conditions on the items of two players, and one write.
func (t *Transaction) saveState(_ context.Context, tx *seqkv.Txn) error {
	for index := range conditionCount {
		t.keyBuffer = appendItemKey(t.keyBuffer[:0], t.players[index%2], uint64(index/2))
		if t.MustFail && index == conditionCount-1 {
			tx.RequireAbsent(t.keyBuffer)
		} else {
			tx.RequireExists(t.keyBuffer)
		}
	}
	t.keyBuffer = AppendPlayerPrefix(append(t.keyBuffer[:0], statePrefix...), t.players[0])
	t.putValue(tx, t.keyBuffer, 0)
	return nil
}

// payPlayer has two conditions and two adds, and no read.
func (t *Transaction) payPlayer(_ context.Context, tx *seqkv.Txn) error {
	tx.RequireExists(appendItemKey(nil, t.players[0], 0))
	tx.RequireAbsent(formatPlayerKey(blockedPrefix, t.players[1]))
	tx.Add(formatPlayerKey(goldPrefix, t.players[0]), -1)
	tx.Add(formatPlayerKey(goldPrefix, t.players[1]), 1)
	return nil
}
