package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/bench/loadgen"
)

const (
	minReadCount = 5
	maxReadCount = 2 * ItemsPerPlayer

	// One in matchPeriod transactions of the mixed, bursts and documents workloads has matchPlayerCount players.
	matchPeriod      = 1000
	matchPlayerCount = 100

	// maxCounterValue bounds the hot counters. No run reaches it.
	maxCounterValue = 1 << 62
	// maxKeptValueBytes bounds the buffer that a Transaction keeps between runs.
	maxKeptValueBytes = 8 << 10
)

// Txn is the part of seqkv.Txn that workloads use. Its methods must copy their arguments.
type Txn interface {
	GetMany(ctx context.Context, keys [][]byte) ([]seqkv.Item, error)
	Scan(ctx context.Context, request seqkv.ScanRequest) (*seqkv.ScanResponse, error)
	Put(key, value []byte, options ...seqkv.PutOption)
	Delete(key []byte)
}

// adder is the further method that the Txn of the hotkey and guild workloads needs.
type adder interface {
	Add(key []byte, delta int64, options ...seqkv.AddOption)
}

// Transaction is a reusable description of one transaction. Draw chooses its keys, and every
// attempt uses the same ones.
type Transaction struct {
	// Keys are the keys to read, in random order. The first WriteCount are rewritten.
	Keys       [][]byte
	WriteCount int
	// Counter is the index of the hot counter to increment, or -1.
	Counter int
	// IsLarge marks a transaction with 100 players or with a blob.
	IsLarge bool
	// HasNewPlayer marks a transaction with a player who has logged in since the latest login storm began.
	HasNewPlayer bool
	// IsUnrelated marks a trade among the unrelated players.
	IsUnrelated bool
	// MustFail marks a transaction with a false condition.
	MustFail bool

	start                  loadgen.Time
	isPeriodic, isPurchase bool
	workload               *Workload
	random                 *rand.Rand
	players                []int
	items                  [maxReadCount]uint8
	keyBuffer              []byte
	valueBuffer            []byte
	addOptions             []seqkv.AddOption
}

// NewTransaction returns a Transaction that owns random.
func (w *Workload) NewTransaction(random *rand.Rand) *Transaction {
	transaction := &Transaction{workload: w, random: random}
	for index := range transaction.items {
		transaction.items[index] = uint8(index)
	}
	if w.spec.Name == HotKey || w.spec.Name == Guild {
		transaction.addOptions = []seqkv.AddOption{seqkv.WithMin(0), seqkv.WithMax(maxCounterValue)}
	}
	return transaction
}

// Draw makes t a new transaction that starts at now.
func (t *Transaction) Draw(now loadgen.Time) {
	name := t.workload.spec.Name
	t.Keys, t.keyBuffer, t.WriteCount, t.Counter = t.Keys[:0], t.keyBuffer[:0], 0, -1
	t.HasNewPlayer, t.MustFail = false, false
	t.IsUnrelated = t.workload.unrelatedShare > 0 && t.random.Float64() < t.workload.unrelatedShare
	if t.IsUnrelated {
		name = Trade
	}
	t.start, t.IsLarge, t.isPeriodic = now, false, (name == Blobs || name == Ranking) && t.workload.claimPeriodic(now)
	switch {
	case t.isStress():
		t.drawStress()
	case name == Blobs && (t.isPeriodic || t.random.IntN(blobPeriod) == 0):
		t.IsLarge = true
	case name == Ranking && t.isPeriodic:
		for t.players = t.players[:0]; len(t.players) < matchPlayerCount; {
			t.addPlayer(len(t.players))
		}
		t.drawMatchKeys()
	case (name == Mixed || name == Bursts) && t.random.IntN(matchPeriod) == 0:
		t.drawPlayers(matchPlayerCount)
		t.drawMatchKeys()
	case name == Documents:
		t.drawDocuments()
	case name == Inventory:
		t.drawPlayers(2)
	case name == Guild:
		t.drawPlayers(2)
		t.Counter = t.players[0] % CounterCount
	case name == Market:
		t.drawPlayers(2)
		t.isPurchase = t.random.IntN(2) == 0
	default:
		t.drawTrade(name)
	}
}

func (t *Transaction) drawMatchKeys() {
	for _, player := range t.players {
		t.addKey(player, t.random.IntN(ItemsPerPlayer))
	}
	t.WriteCount, t.IsLarge = len(t.Keys), true
}

func (t *Transaction) drawTrade(name string) {
	t.drawPlayers(2)
	readCount := minReadCount + t.random.IntN(maxReadCount-minReadCount+1)
	for index := range readCount {
		other := index + t.random.IntN(maxReadCount-index)
		t.items[index], t.items[other] = t.items[other], t.items[index]
		item := int(t.items[index])
		t.addKey(t.players[item/ItemsPerPlayer], item%ItemsPerPlayer)
	}
	t.WriteCount = (readCount + 1) / 2
	switch {
	case name == TradeAll:
		t.WriteCount = readCount
	case name == HotKey:
		t.Counter = t.workload.counters.drawRank(t.random)
	case name == Mixed && t.random.IntN(2) == 0:
		t.WriteCount = 0
	}
}

func (t *Transaction) drawPlayers(count int) {
	w := t.workload
	for t.players = t.players[:0]; len(t.players) < count; {
		if !t.IsUnrelated {
			t.addPlayer(w.playerRanks.drawRank(t.random))
			continue
		}
		player := w.relatedCount + t.random.IntN(w.spec.PlayerCount-w.relatedCount)
		if !slices.Contains(t.players, player) {
			t.players = append(t.players, player)
		}
	}
}

// isStress reports whether t has the stressDefinition.run of its workload.
func (t *Transaction) isStress() bool { return t.workload.stress.run != nil && !t.IsUnrelated }

// addPlayer adds the player who has rank, unless t has that player.
func (t *Transaction) addPlayer(rank int) {
	if player := t.workload.getPlayer(t.start, rank); !slices.Contains(t.players, player) {
		t.players = append(t.players, player)
		t.HasNewPlayer = t.HasNewPlayer || t.workload.isNewPlayer(t.start, rank)
	}
}

func (t *Transaction) addKey(player, item int) {
	start := len(t.keyBuffer)
	t.keyBuffer = appendItemKey(t.keyBuffer, player, uint64(item))
	t.Keys = append(t.Keys, t.keyBuffer[start:])
}

// Run is one attempt. For a workload of StressNames, tx must be a *seqkv.Txn.
func (t *Transaction) Run(ctx context.Context, tx Txn) error {
	if t.isStress() {
		return t.workload.stress.run(t, ctx, tx.(*seqkv.Txn))
	}
	err := t.changeRows(ctx, tx)
	if err == nil && t.Counter >= 0 {
		t.valueBuffer = AppendCounterKey(t.valueBuffer[:0], t.Counter)
		tx.(adder).Add(t.valueBuffer, 1, t.addOptions...)
	}
	return err
}

func (t *Transaction) changeRows(ctx context.Context, tx Txn) error {
	switch name := t.workload.spec.Name; {
	case t.IsUnrelated:
	case name == Guild:
		return t.exchangeItems(ctx, tx)
	case name == Inventory:
		return t.moveItems(ctx, tx)
	case name == Market:
		return t.runMarket(ctx, tx)
	case name == Documents:
		return t.editDocuments(ctx, tx)
	case name == Blobs && t.IsLarge:
		t.writeBlob(tx)
		return nil
	}
	items, err := tx.GetMany(ctx, t.Keys)
	if err != nil {
		return err
	}
	return t.Rewrite(items, tx)
}

// Writer receives the writes of Rewrite. Put must copy value.
type Writer interface {
	Put(key, value []byte, options ...seqkv.PutOption)
}

// Rewrite checks the values in items, which correspond to Keys, and changes the first WriteCount
// counters by random amounts that sum to zero.
func (t *Transaction) Rewrite(items []seqkv.Item, writer Writer) error {
	return t.transferCounters(items, ParseValue, func(index int, counter uint64) {
		t.putValue(writer, t.Keys[index], counter)
	})
}

func (t *Transaction) transferCounters(
	items []seqkv.Item, parse func(key, value []byte) (uint64, error), write func(index int, counter uint64),
) error {
	if len(items) != len(t.Keys) {
		return fmt.Errorf("%w: a read returned %d items, expected %d", ErrWrongAnswer, len(items), len(t.Keys))
	}
	var total uint64
	for index, key := range t.Keys {
		counter, err := parse(key, items[index].Value)
		if err != nil {
			return err
		}
		if index >= t.WriteCount {
			continue
		}
		delta := t.random.Uint64()
		if index == t.WriteCount-1 {
			delta = -total
		}
		total += delta
		write(index, counter+delta)
	}
	return nil
}

func (t *Transaction) putValue(writer Writer, key []byte, counter uint64) {
	value := appendValue(t.valueBuffer[:0], key, counter, t.drawValueLength(), t.random)
	writer.Put(key, value)
	if cap(value) <= maxKeptValueBytes {
		t.valueBuffer = value
	}
}

// drawValueLength is log-uniform within each of three size classes in the mixed workload.
func (t *Transaction) drawValueLength() int {
	if t.workload.spec.Name != Mixed {
		return ValueBytes
	}
	low, high := float64(minValueBytes), 400.0
	switch class := t.random.IntN(1000); {
	case class == 0:
		low, high = 8<<10, seqkv.MaxValueBytes
	case class < 50:
		low, high = 400, 8<<10
	}
	return drawLogUniform(low, high, t.random)
}

// moveItems scans the first player's items and moves up to a third of them to new keys of the
// second player. Moving a share keeps inventories near their initial size. A last item gets a new
// key of the same player, so that every transaction writes.
func (t *Transaction) moveItems(ctx context.Context, tx Txn) error {
	t.keyBuffer = AppendPlayerPrefix(t.keyBuffer[:0], t.players[0])
	page, err := tx.Scan(ctx, seqkv.ScanRequest{Prefix: t.keyBuffer})
	if err != nil {
		return err
	}
	items, receiver := page.Entries, t.players[1]
	switch len(items) {
	case 0:
		return fmt.Errorf("%w: prefix %q has no rows, expected at least 1", ErrWrongAnswer, t.keyBuffer)
	case 1:
		receiver = t.players[0]
	}
	moveCount, firstIndex := 1+t.random.IntN((len(items)+2)/3), t.random.IntN(len(items))
	for offset := range items {
		item := &items[(firstIndex+offset)%len(items)]
		counter, err := ParseValue(item.Key, item.Value)
		if err != nil {
			return err
		}
		if offset < moveCount {
			tx.Delete(item.Key)
			t.keyBuffer = appendItemKey(t.keyBuffer[:0], receiver, t.random.Uint64())
			t.putValue(tx, t.keyBuffer, counter)
		}
	}
	return nil
}
