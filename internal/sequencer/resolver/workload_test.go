package resolver_test

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/seqkv/seqkv/internal/txn"
)

// workload draws the transactions of the benchmark workloads, without ID and read version.
type workload struct {
	random      *rand.Rand
	playerCount int
	counters    *rand.Zipf
}

func newWorkload(random *rand.Rand, playerCount int) *workload {
	return &workload{random: random, playerCount: playerCount, counters: rand.NewZipf(random, 1.2, 1, 999)}
}

// benchmarkValue is a value of 100 bytes in summary form.
var benchmarkValue = txn.AppendValueSummary(nil, make([]byte, 100))

// drawPlayers returns two distinct players. Squaring a uniform number gives Zipf exponent 0.5.
func (w *workload) drawPlayers() (players [2]int) {
	for players[0] == players[1] {
		for index := range players {
			uniform := w.random.Float64()
			rank := int(uniform * uniform * float64(w.playerCount))
			players[index] = rank * 7919 % w.playerCount
		}
	}
	return players
}

func getItemKey(player, item int) []byte {
	key := []byte("player/00000000/item/0")
	for index := len("player/00000000") - 1; player > 0; index, player = index-1, player/10 {
		key[index] += byte(player % 10)
	}
	key[len(key)-1] += byte(item)
	return key
}

func (w *workload) drawTrade() *txn.Transaction {
	t, players := &txn.Transaction{HasReadVersion: true}, w.drawPlayers()
	slots := w.random.Perm(20)[:5+w.random.IntN(16)]
	writtenSlots := slices.Clone(slots[:(len(slots)+1)/2])
	slices.Sort(slots)
	for _, slot := range slots {
		key := getItemKey(players[slot/10], slot%10)
		t.ReadKeys = append(t.ReadKeys, key)
		if slices.Contains(writtenSlots, slot) {
			t.Mutations = append(t.Mutations, txn.Mutation{Kind: txn.MutationPut, Key: key, Value: benchmarkValue})
		}
	}
	return t
}

func (w *workload) drawHotKey() *txn.Transaction {
	t := w.drawTrade()
	t.Mutations = append(t.Mutations, txn.Mutation{
		Kind: txn.MutationAdd, Key: fmt.Appendf(nil, "counter/%04d", w.counters.Uint64()), Delta: 1, HasMin: true,
	})
	return t
}

func (w *workload) drawInventory() *txn.Transaction {
	players := w.drawPlayers()
	t := &txn.Transaction{
		HasReadVersion: true, ReadRanges: []txn.Range{txn.PrefixRange(fmt.Appendf(nil, "player/%08d/", players[0]))},
	}
	for _, item := range w.random.Perm(10)[:2] {
		t.Mutations = append(t.Mutations,
			txn.Mutation{Kind: txn.MutationDelete, Key: getItemKey(players[0], item)},
			txn.Mutation{Kind: txn.MutationPut, Key: getItemKey(players[1], item), Value: benchmarkValue})
	}
	return t
}

// drawGame scans the items of one player, reads two of another, moves one, and makes a bounded add.
func (w *workload) drawGame() *txn.Transaction {
	players, items := w.drawPlayers(), w.random.Perm(10)
	return &txn.Transaction{
		HasReadVersion: true, ReadRanges: []txn.Range{txn.PrefixRange(fmt.Appendf(nil, "player/%08d/", players[0]))},
		ReadKeys: [][]byte{getItemKey(players[1], items[0]), getItemKey(players[1], items[1])},
		Mutations: []txn.Mutation{
			{Kind: txn.MutationDelete, Key: getItemKey(players[0], items[0])},
			{Kind: txn.MutationPut, Key: getItemKey(players[1], items[0]), Value: benchmarkValue},
			{Kind: txn.MutationAdd, Key: fmt.Appendf(nil, "gold/%08d", players[1]), Delta: 1, HasMin: true},
		},
	}
}

// drawRanking reads the scores of up to eight neighboring players and writes one. Such ranges are no prefixes.
func (w *workload) drawRanking() *txn.Transaction {
	t, player := w.drawTrade(), w.drawPlayers()[0]
	getScoreKey := func(player int) []byte { return fmt.Appendf(nil, "score/%08d", player) }
	t.ReadRanges = []txn.Range{{Start: getScoreKey(player), End: getScoreKey(player + 1 + w.random.IntN(8))}}
	t.Mutations = append(t.Mutations, txn.Mutation{Kind: txn.MutationPut, Key: getScoreKey(player)})
	return t
}

func (w *workload) drawMixed() *txn.Transaction {
	draws := [...]func(*workload) *txn.Transaction{
		(*workload).drawHotKey, (*workload).drawInventory, (*workload).drawGame, (*workload).drawRanking,
	}
	return draws[w.random.IntN(len(draws))](w)
}

// drawConditions has conditions on six items of each of two players, and one put.
func (w *workload) drawConditions() *txn.Transaction {
	t, players := &txn.Transaction{}, w.drawPlayers()
	for index := range 12 {
		t.Conditions = append(t.Conditions,
			txn.Condition{Kind: txn.ConditionAbsent, Key: getItemKey(players[index%2], index/2)})
	}
	t.Mutations = []txn.Mutation{{Kind: txn.MutationPut, Key: getItemKey(players[0], 9), Value: benchmarkValue}}
	return t
}

// drawBulkLoad returns 1,000 blind puts.
func (w *workload) drawBulkLoad() *txn.Transaction {
	t, first := &txn.Transaction{}, w.random.IntN(w.playerCount)
	for index := range 1000 {
		t.Mutations = append(t.Mutations,
			txn.Mutation{Kind: txn.MutationPut, Key: getItemKey(first+index/10, index%10), Value: benchmarkValue})
	}
	return t
}

// drawLarge returns operationCount reads, range reads, conditions, range deletes and adds.
func (w *workload) drawLarge(operationCount int) *txn.Transaction {
	t := &txn.Transaction{HasReadVersion: true}
	drawKey := func() []byte { return fmt.Appendf(nil, "large/%016x", w.random.Uint64()) }
	for range operationCount / 5 {
		deleted := txn.PrefixRange(drawKey())
		t.ReadKeys, t.ReadRanges = append(t.ReadKeys, drawKey()), append(t.ReadRanges, txn.PrefixRange(drawKey()))
		t.Conditions = append(t.Conditions, txn.Condition{Kind: txn.ConditionAbsent, Key: drawKey()})
		t.Mutations = append(t.Mutations,
			txn.Mutation{Kind: txn.MutationDeleteRange, Key: deleted.Start, End: deleted.End},
			txn.Mutation{Kind: txn.MutationAdd, Key: drawKey(), Delta: 1})
	}
	return t
}
