package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/seqkv/seqkv/test/history"
)

// The keyspace is small, so that transactions conflict, and ordered by player, so that ranges can
// stay within a player or span shards. Idempotency keys are written once; a later write therefore
// never hides their loss.
const (
	playerCount  = 24
	itemCount    = 6
	counterCount = 3
	// idempotencyKeyWindow is the number of recent idempotency keys that a transaction may repeat.
	idempotencyKeyWindow = 8
	maxLargeValueBytes   = 32 << 10
)

// GetPlayerPrefix returns the prefix of one player's keys, which is a useful split key.
func GetPlayerPrefix(player int) string { return fmt.Sprintf("member/%02d/", player) }

// KeyRanges cover every key of the workload and none of "seqkv bench".
var KeyRanges = []history.Range{
	{Start: "a/once/", End: "a/once0"}, {Start: "hot/counter/", End: "hot/counter0"},
	{Start: "member/", End: "member0"},
	{Start: "reused", End: "reused0"}, {Start: "z/once/", End: "z/once0"},
}

// PickSplitKey returns a new key that falls between two keys of the workload, which has tenantCount tenants.
func PickSplitKey(random *rand.Rand, tenantCount int) string {
	g := generator{Rand: random}
	if tenantCount > 0 {
		g.tenantPrefix = getTenantPrefix(g.IntN(tenantCount))
		return fmt.Sprint(g.pickItemKey(), g.Uint32())
	}
	return fmt.Sprint(pickOne(g, g.pickKey(), g.pickKey(), "a/once/", "z/once/"), g.Uint32())
}

// generator makes the random parts of requests.
type generator struct {
	*rand.Rand
	// tenantPrefix precedes the keys of players.
	tenantPrefix                       string
	hasDeadlines, hasShortTenantValues bool
}

func (g generator) hasChance(percent int) bool { return g.IntN(100) < percent }

func pickOne[T any](g generator, choices ...T) T { return choices[g.IntN(len(choices))] }

func (g generator) pickPlayerPrefix() string {
	return g.tenantPrefix + GetPlayerPrefix(g.IntN(playerCount))
}

func (g generator) pickItemKey() string {
	return g.pickPlayerPrefix() + "item/" + strconv.Itoa(g.IntN(itemCount))
}

func (g generator) pickNumberKey() string {
	if g.hasChance(50) {
		return "hot/counter/" + strconv.Itoa(g.IntN(counterCount))
	}
	return g.pickPlayerPrefix() + "gold"
}

func (g generator) pickKey() string {
	if g.hasChance(20) {
		return g.pickNumberKey()
	}
	return g.pickItemKey()
}

func (g generator) pickKeys() []string {
	keys := make([]string, 1+g.IntN(6))
	for index := range keys {
		keys[index] = g.pickKey()
	}
	return keys
}

// pickRange returns the keys of one player, or sometimes a range between any two item keys.
func (g generator) pickRange() history.Range {
	if g.hasChance(85) {
		prefix := g.pickPlayerPrefix()
		return history.Range{Start: prefix, End: strings.TrimSuffix(prefix, "/") + "0"}
	}
	first, second := g.pickItemKey(), g.pickItemKey()
	return history.Range{Start: min(first, second), End: max(first, second) + "+"}
}

// pickValue returns values on both sides of the 20 bytes above which the sequencer sees digests.
func (g generator) pickValue() string {
	switch choice := g.IntN(1000); {
	case choice < 50:
		return ""
	case choice < 300:
		return strconv.Itoa(g.IntN(100))
	case choice < 400:
		return strings.Repeat("s", 40) + strconv.Itoa(g.IntN(2))
	case choice < 402:
		return strings.Repeat("L", g.IntN(maxLargeValueBytes))
	default:
		return fmt.Sprintf("v%016x%s", g.Uint64(), strings.Repeat(".", pickOne(g, 0, 3, 4, 5, 100)))
	}
}

func (g generator) pickAdd() history.Mutation {
	add := history.Mutation{Kind: history.Add, Key: g.pickNumberKey(), Delta: g.Int64N(61) - 30, Clamp: g.hasChance(30)}
	if g.hasChance(5) {
		add.Key = g.pickItemKey()
	}
	if g.hasChance(1) {
		add.Delta = pickOne[int64](g, math.MaxInt64, math.MinInt64)
	}
	if g.hasChance(50) {
		add.Min = new(int64(0))
	}
	if g.hasChance(50) {
		add.Max = new(int64(100))
	}
	return add
}

// pickMutations prefers to write the keys in readKeys, which may be empty.
func (g generator) pickMutations(readKeys []string) []history.Mutation {
	mutations := make([]history.Mutation, 1+g.IntN(4))
	for index := range mutations {
		key := g.pickItemKey()
		if len(readKeys) > 0 && g.hasChance(70) {
			key = pickOne(g, readKeys...)
		}
		switch choice := g.IntN(100); {
		case choice < 55 && strings.Contains(key, "/item/"):
			mutations[index] = history.Mutation{Kind: history.Put, Key: key, Value: g.pickValue(), TTL: g.pickTTL()}
		case choice < 55:
			mutations[index] = history.Mutation{Kind: history.Put, Key: key, Value: strconv.Itoa(g.IntN(100))}
			mutations[index].TTL = g.pickTTL()
		case choice < 67:
			mutations[index] = history.Mutation{Kind: history.Delete, Key: key}
		case choice < 69:
			keyRange := g.pickRange()
			mutations[index] = history.Mutation{Kind: history.DeleteRange, Key: keyRange.Start, End: keyRange.End}
		default:
			mutations[index] = g.pickAdd()
		}
	}
	return mutations
}

// pickCondition returns a condition that item, as it was read, satisfies.
func (g generator) pickCondition(item history.Item) history.Condition {
	switch choice := g.IntN(3); {
	case choice == 0:
		return history.Condition{Kind: history.RequireVersion, Key: item.Key, Version: item.Version}
	case !item.Exists:
		return history.Condition{Kind: history.RequireAbsent, Key: item.Key}
	case choice == 1:
		return history.Condition{Kind: history.RequireExists, Key: item.Key}
	default:
		return history.Condition{Kind: history.RequireValue, Key: item.Key, Value: item.Value}
	}
}
