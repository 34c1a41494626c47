//go:build unix

package conformance

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/seqkv/seqkv/test/history"
)

// The keyspace is small, so that transactions conflict.
const (
	playerCount         = 12
	itemCount           = 5
	idempotencyKeyCount = 400
	maxAttempts         = 4
)

type generator struct{ *rand.Rand }

func (g generator) pick(choices ...string) string { return choices[g.IntN(len(choices))] }

func (g generator) pickPrefix() string { return fmt.Sprintf("é%02d/", g.IntN(playerCount)) }

func (g generator) pickItemKey(prefix string) string { return prefix + strconv.Itoa(g.IntN(itemCount)) }

func (g generator) pickValue() string {
	return g.pick("", "7", "\x00\r\n$1\r\n", fmt.Sprint("value ", g.Uint32()), strings.Repeat("long", 50))
}

func (g generator) pickWrite(prefix string) step {
	key := g.pickItemKey(prefix)
	switch choice := g.IntN(100); {
	case choice < 45:
		return step{Kind: string(history.Put), Key: key, Value: g.pickValue()}
	case choice < 58:
		return step{Kind: string(history.Delete), Key: key}
	case choice < 64:
		return step{Kind: string(history.DeleteRange), Key: key, End: max(key, g.pickItemKey(prefix)) + "+"}
	case choice < 70:
		kind := g.pick(string(history.RequireVersion), string(history.RequireExists),
			string(history.RequireAbsent), string(history.RequireValue))
		return step{Kind: kind, Key: key, Value: "7"}
	default:
		return step{
			Kind: string(history.Add), Key: prefix + "gold", Delta: g.Int64N(61) - 25, Clamp: g.IntN(2) == 0,
			Min: new(int64(0)), Max: new(int64(100)),
		}
	}
}

// generatePlan returns a plan that only writes, or one that gets keys and scans a whole range, writes,
// and then reads the keys and a part of the range again.
func (g generator) generatePlan() plan {
	generated := plan{MaxAttempts: maxAttempts}
	if g.IntN(3) == 0 {
		generated.IdempotencyKey = new(fmt.Sprint("once/", g.IntN(idempotencyKeyCount)))
	}
	scanned, other := g.pickPrefix(), g.pickPrefix()
	var writes []step
	for range 1 + g.IntN(5) {
		writes = append(writes, g.pickWrite(g.pick(scanned, other)))
	}
	if g.IntN(5) == 0 {
		generated.Steps = writes
		return generated
	}
	get := step{Kind: stepGet, Keys: []string{g.pickItemKey(other), g.pickItemKey(other), other + g.pick("gold", "0")}}
	scan := step{Kind: stepScan, Key: scanned, End: scanned + "z", Limit: 100}
	partialScan := scan
	partialScan.Limit, partialScan.Reverse = 1+g.IntN(itemCount), g.IntN(2) == 0
	generated.Steps = slices.Concat([]step{get, scan}, writes, []step{get, partialScan})
	return generated
}

func (s step) getMutation() history.Mutation {
	return history.Mutation{
		Kind: history.MutationKind(s.Kind), Key: s.Key, Value: s.Value, End: s.End,
		Delta: s.Delta, Min: s.Min, Max: s.Max, Clamp: s.Clamp,
	}
}

// getTransaction returns the commit request that a complete attempt of p implies.
func (p plan) getTransaction(reads []*history.Snapshot) *history.Transaction {
	transaction := &history.Transaction{}
	if p.IdempotencyKey != nil {
		transaction.IdempotencyKey = *p.IdempotencyKey
	}
	for _, s := range p.Steps {
		switch s.Kind {
		case stepGet:
			transaction.ReadVersion, transaction.ReadKeys, reads = &reads[0].Version, s.Keys, reads[1:]
		case stepScan:
			transaction.ReadRanges, reads = append(transaction.ReadRanges, reads[0].Covered), reads[1:]
		case string(history.Put), string(history.Delete), string(history.DeleteRange), string(history.Add):
			transaction.Mutations = append(transaction.Mutations, s.getMutation())
		default:
			condition := history.Condition{Kind: history.ConditionKind(s.Kind), Key: s.Key, Value: s.Value}
			transaction.Conditions = append(transaction.Conditions, condition)
		}
	}
	return transaction
}

// applyAdd returns the state of a key after add. A failed add gives a value that no read may return.
func applyAdd(item history.Item, add history.Mutation) history.Item {
	sum, err := strconv.ParseInt(item.Value, 10, 64)
	sum += add.Delta
	bounded := min(max(sum, *add.Min), *add.Max)
	if item.Exists && err != nil || sum != bounded && !add.Clamp {
		return history.Item{Key: add.Key, Value: "failed add", Exists: true}
	}
	return history.Item{Key: add.Key, Value: strconv.FormatInt(bounded, 10), Exists: true}
}

// checkOwnWrites compares the last two reads of a complete attempt with a model: the first two, which
// the history checker verifies, and the mutations.
func (p plan) checkOwnWrites(reads []*history.Snapshot) error {
	state := map[string]history.Item{}
	for _, item := range slices.Concat(reads[0].Items, reads[1].Items) {
		state[item.Key] = item
	}
	for _, mutation := range p.getTransaction(reads).Mutations {
		switch mutation.Kind {
		case history.Put:
			state[mutation.Key] = history.Item{Key: mutation.Key, Value: mutation.Value, Exists: true}
		case history.Add:
			state[mutation.Key] = applyAdd(state[mutation.Key], mutation)
		default:
			for key := range state {
				if key == mutation.Key || key > mutation.Key && key < mutation.End {
					state[key] = history.Item{Key: key}
				}
			}
		}
	}
	var expectedItems, expectedRows []history.Item
	for _, key := range p.Steps[0].Keys {
		expectedItems = append(expectedItems, state[key])
	}
	scan := p.Steps[len(p.Steps)-1]
	for _, key := range slices.Sorted(maps.Keys(state)) {
		if state[key].Exists && key >= scan.Key && key < scan.End {
			expectedRows = append(expectedRows, state[key])
		}
	}
	if scan.Reverse {
		slices.Reverse(expectedRows)
	}
	page := reads[3]
	if !slices.Equal(expectedItems, reads[2].Items) || len(expectedRows) > scan.Limit && !page.More ||
		!slices.Equal(expectedRows[:min(scan.Limit, len(expectedRows))], page.Items) {
		return fmt.Errorf("own writes: found %v and %v, expected %v and %v",
			reads[2], page, expectedItems, expectedRows)
	}
	return nil
}
