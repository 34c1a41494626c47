package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/test/history"
)

const (
	// contendedKeyCount is above the 64 reads from which a transaction gets an exclusive reservation.
	contendedKeyCount = 80
	// maxRaceDelay is the longest time for which a verdict is withheld or an entry is deferred.
	maxRaceDelay = 250 * time.Millisecond
	// blobKeyCount values of the maximum size fit in one transaction.
	blobKeyCount = 12
	// blobValueCount limits the distinct values, because the Recorder keeps one copy of each.
	blobValueCount = 48
)

// startWorkers runs step in a loop on workerCount workers per client, with a mean pause of meanPause.
func startWorkers(
	clients []*Client, seed uint64, workerCount int, meanPause time.Duration, step func(*worker),
) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	for index := range len(clients) * workerCount {
		random := rand.New(rand.NewPCG(seed, 1<<16+uint64(index)))
		w := &worker{generator: generator{Rand: random}, home: clients[index%len(clients)], clients: clients}
		group.Go(func() {
			for ctx.Err() == nil {
				step(w)
				time.Sleep(time.Duration(w.Int64N(2 * int64(meanPause))))
			}
		})
	}
	return func() {
		cancel()
		group.Wait()
	}
}

// StartContention runs transactions over one or all of a few keys, and retries their conflicts at once.
// The sequencer then withholds verdicts and defers entries.
func StartContention(clients []*Client, seed uint64) (stop func()) {
	keys := make([]string, contendedKeyCount)
	for index := range keys {
		keys[index] = fmt.Sprintf("contended/%02d", index)
	}
	return startWorkers(clients, seed, 3, 5*time.Millisecond, func(w *worker) {
		selected := []string{keys[w.IntN(1+w.IntN(len(keys)))]}
		if w.hasChance(10) {
			selected = keys
		}
		w.rewriteKeys(selected, w.pickValue)
	})
}

// StartLargeValues reads and commits up to 3 MiB at a time, which travel and are logged in fragments.
// Half of the values are compressible.
func StartLargeValues(clients []*Client, seed uint64) (stop func()) {
	g := generator{Rand: rand.New(rand.NewPCG(seed, 0))}
	values := make([]string, blobValueCount)
	for index := range values {
		value := make([]byte, seqkv.MaxValueBytes-g.IntN(seqkv.MaxValueBytes))
		for offset := range value {
			value[offset] = byte('0' + g.IntN(64))
		}
		values[index] = string(value)
		if index%2 == 0 {
			values[index] = strings.Repeat(values[index][:len(value)/64], 64)
		}
	}
	return startWorkers(clients, seed, 1, 400*time.Millisecond, func(w *worker) {
		// The prefixes sort before and after the players, so the keys are on different shards.
		prefix := pickOne(w.generator, "a/blob/", "z/blob/")
		keys := make([]string, 1+w.IntN(pickOne(w.generator, 2, blobKeyCount)))
		for index := range keys {
			keys[index] = fmt.Sprintf("%s%02d", prefix, w.IntN(2*blobKeyCount))
		}
		w.rewriteKeys(keys, func() string { return pickOne(w.generator, values...) })
		if w.hasChance(20) {
			keyRange := history.Range{Start: prefix, End: prefix + ":"}
			w.home.ScanPages(context.Background(), history.Scan{Range: keyRange, Limit: 16, Reverse: w.hasChance(50)})
		}
	})
}

// rewriteKeys reads and overwrites keys, and retries conflicts at once. Some attempts race with a resend, a
// query or a lookup through another node.
func (w *worker) rewriteKeys(keys []string, pickValue func() string) {
	var races sync.WaitGroup
	defer races.Wait()
	for range maxManagedAttempts {
		snapshot := w.home.Read(context.Background(), keys, nil).Snapshot
		if snapshot == nil {
			time.Sleep(errorDelay)
			return
		}
		transaction := &history.Transaction{ReadVersion: &snapshot.Version, ReadKeys: keys}
		for _, key := range keys {
			put := history.Mutation{Kind: history.Put, Key: key, Value: pickValue()}
			transaction.Mutations = append(transaction.Mutations, put)
		}
		request := history.Operation{ID: w.home.recorder.NewID(0), Transaction: transaction}
		if w.hasChance(20) {
			call, client := w.pickRepetition(request), pickOne(w.generator, w.clients...)
			delay := time.Duration(w.Int64N(int64(maxRaceDelay))) >> w.IntN(7)
			races.Go(func() {
				time.Sleep(delay)
				callWithTimeout(client, call)
			})
		}
		outcome := w.home.Commit(context.Background(), request.ID, transaction).Outcome
		if outcome == nil || outcome.Status != history.Conflicted {
			return
		}
	}
}
