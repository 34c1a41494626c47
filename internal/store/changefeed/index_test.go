package changefeed

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/txn"
)

func TestIndexMatchesLinearSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	pickKey := func() []byte { return []byte{byte(random.IntN(6)), byte(random.IntN(6))}[:random.IntN(3)] }
	pickRange := func() txn.Range {
		if random.IntN(2) == 0 {
			// The padding gives more lengths than there are tables.
			return txn.PrefixRange(append(pickKey(), make([]byte, max(0, random.IntN(60)-30))...))
		}
		for {
			if keyRange := (txn.Range{Start: pickKey(), End: pickKey()}); keyRange.Contains(keyRange.Start) {
				return keyRange
			}
		}
	}
	var index watchIndex
	var watches []*watch
	for id := range uint64(3000) {
		if len(watches) > 0 && random.IntN(100) < 48 {
			removedIndex := random.IntN(len(watches))
			index.remove(watches[removedIndex])
			watches = slices.Delete(watches, removedIndex, removedIndex+1)
		} else {
			watches = append(watches, &watch{id: id, keyRange: pickRange()})
			index.insert(watches[len(watches)-1])
		}
		check := func(search func(func(*watch)), matches func(txn.Range) bool) {
			var expected, actual []uint64
			for _, w := range watches {
				if matches(w.keyRange) {
					expected = append(expected, w.id)
				}
			}
			search(func(w *watch) { actual = append(actual, w.id) })
			slices.Sort(actual)
			require.Equal(t, expected, actual)
		}
		for range 4 {
			key := append(pickKey(), make([]byte, random.IntN(2)*random.IntN(30))...)
			check(func(visit func(*watch)) { index.visitKey(key, visit) },
				func(r txn.Range) bool { return r.Contains(key) })
		}
		keyRange := pickRange()
		check(func(visit func(*watch)) { index.visitRange(keyRange, visit) }, keyRange.Overlaps)
		check(index.visitAll, func(txn.Range) bool { return true })
	}
}

// BenchmarkMatchTrade matches transactions of 2 players and 10 keys against a third of 100,000 watches.
func BenchmarkMatchTrade(b *testing.B) {
	const playerCount = 1_000_000
	c := &cursor{}
	for player := 0; player < playerCount; player += 30 {
		c.index.insert(&watch{keyRange: txn.PrefixRange(fmt.Appendf(nil, "player/%08d/", player))})
	}
	events := make([]txn.Event, 1<<14)
	for index := range events {
		events[index].Version = 1
		for _, player := range []int{rand.N(playerCount), rand.N(playerCount)} {
			for item := range 5 {
				key := fmt.Appendf(nil, "player/%08d/item/%d", player, item)
				events[index].Changes = append(events[index].Changes, txn.Change{Kind: txn.MutationPut, Key: key})
			}
		}
	}
	for index := 0; b.Loop(); index++ {
		c.matchEvent(&events[index%len(events)])
		for _, matched := range c.matches {
			c.clipChanges(&events[index%len(events)], matched)
		}
	}
}

func TestWatchIsComparedOnlyWithItsOwnChanges(t *testing.T) {
	const watchCount = txn.MaxOperations / 2
	c, event := &cursor{}, &txn.Event{Version: 1}
	for index := range 2 * watchCount {
		key := fmt.Appendf(nil, "%04d", index%watchCount)
		event.Changes = append(event.Changes, txn.Change{Kind: txn.MutationPut, Key: key})
		if index < watchCount {
			c.index.insert(&watch{id: uint64(index), keyRange: txn.PrefixRange(key)})
		}
	}
	c.matchEvent(event)
	// Any other change that is compared with the first watch now matches it.
	for index := range event.Changes {
		event.Changes[index].Key = event.Changes[0].Key
	}
	require.Equal(t, 2, len(c.clipChanges(event, c.matches[0])))
}
