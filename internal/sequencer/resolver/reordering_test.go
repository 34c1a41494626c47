package resolver_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/seqkv/seqkv/internal/sequencer/sequencertest"
	"github.com/seqkv/seqkv/internal/txn"
)

// selectInArrivalOrder returns the winners among transactions whose reads are valid before the batch.
func selectInArrivalOrder(candidates []*txn.Transaction) (winners []*txn.Transaction) {
	written := map[string]bool{}
	for _, t := range candidates {
		if !slices.ContainsFunc(t.ReadKeys, func(key []byte) bool { return written[string(key)] }) {
			winners = append(winners, t)
			for _, mutation := range t.Mutations {
				written[string(mutation.Key)] = true
			}
		}
	}
	return winners
}

// selectByReordering returns winners that have a serial order. A reader must precede each writer of
// its keys. The cycles of that graph are broken greedily, at the highest product of degrees.
func selectByReordering(candidates []*txn.Transaction) (winners []*txn.Transaction) {
	writers := map[string][]int{}
	for index, t := range candidates {
		for _, mutation := range t.Mutations {
			writers[string(mutation.Key)] = append(writers[string(mutation.Key)], index)
		}
	}
	var edges [][2]int
	for reader, t := range candidates {
		for _, key := range t.ReadKeys {
			for _, writer := range writers[string(key)] {
				if writer != reader {
					edges = append(edges, [2]int{reader, writer})
				}
			}
		}
	}
	slices.SortFunc(edges, func(a, b [2]int) int { return slices.Compare(a[:], b[:]) })
	edges, winners = slices.Compact(edges), slices.Clone(candidates)
	for len(edges) > 0 {
		outDegrees, inDegrees := make([]int, len(candidates)), make([]int, len(candidates))
		for _, edge := range edges {
			outDegrees[edge[0]]++
			inDegrees[edge[1]]++
		}
		edgeCount := len(edges)
		edges = slices.DeleteFunc(edges, func(edge [2]int) bool {
			return inDegrees[edge[0]] == 0 || outDegrees[edge[1]] == 0
		})
		if len(edges) == edgeCount {
			loser := slices.MaxFunc(edges, func(a, b [2]int) int {
				return inDegrees[a[0]]*outDegrees[a[0]] - inDegrees[b[0]]*outDegrees[b[0]]
			})[0]
			winners[loser] = nil
			edges = slices.DeleteFunc(edges, func(edge [2]int) bool { return edge[0] == loser || edge[1] == loser })
		}
	}
	return slices.DeleteFunc(winners, func(t *txn.Transaction) bool { return t == nil })
}

// measureConflicts returns the percentage of first attempts that conflict. Read versions are 5 to
// 15 ms old when a transaction reaches the sequencer.
func measureConflicts(
	draw func(*workload) *txn.Transaction,
	playerCount, rate int,
	interval time.Duration,
	selectWinners func([]*txn.Transaction) []*txn.Transaction,
) float64 {
	const transactionCount = 120_000
	w := newWorkload(sequencertest.NewRandom(1), playerCount)
	batchEntries := int(float64(rate) * interval.Seconds())
	lastWrites, winnerCount, batchCount := map[string]int{}, 0, transactionCount/batchEntries
	for sequence := 1; sequence <= batchCount; sequence++ {
		var candidates []*txn.Transaction
		for range batchEntries {
			t := draw(w)
			age := 5*time.Millisecond + time.Duration(w.random.Int64N(int64(10*time.Millisecond+interval)))
			readSequence := max(sequence-1-int(age/interval), 0)
			if !slices.ContainsFunc(t.ReadKeys, func(key []byte) bool {
				return lastWrites[string(key)] > readSequence
			}) {
				candidates = append(candidates, t)
			}
		}
		for _, t := range selectWinners(candidates) {
			winnerCount++
			for _, mutation := range t.Mutations {
				lastWrites[string(mutation.Key)] = sequence
			}
		}
	}
	return 100 - 100*float64(winnerCount)/float64(batchCount*batchEntries)
}

// BenchmarkReordering is an offline model of the conflicts that reordering within a batch would
// save. The bound ignores every conflict within a batch. See journal/batch-reordering.md.
func BenchmarkReordering(b *testing.B) {
	for _, c := range []struct {
		name              string
		draw              func(*workload) *txn.Transaction
		playerCount, rate int
	}{
		{"trade", (*workload).drawTrade, 1_000_000, 60_000},
		{"trade-180k", (*workload).drawTrade, 4_000_000, 180_000},
		{"hotkey", (*workload).drawHotKey, 1_000_000, 60_000},
		{"contended", (*workload).drawTrade, 10_000, 60_000},
	} {
		for _, interval := range []time.Duration{2 * time.Millisecond, 10 * time.Millisecond} {
			b.Run(fmt.Sprint(c.name, "-", interval), func(b *testing.B) {
				for b.Loop() {
					b.ReportMetric(measureConflicts(c.draw, c.playerCount, c.rate, interval, selectInArrivalOrder),
						"%arrival")
					b.ReportMetric(measureConflicts(c.draw, c.playerCount, c.rate, interval, selectByReordering),
						"%reordered")
					b.ReportMetric(measureConflicts(c.draw, c.playerCount, c.rate, interval, slices.Clone), "%bound")
				}
			})
		}
	}
}
