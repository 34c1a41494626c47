//go:build unix

package test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/seqkv/seqkv/internal/sequencer/reservation"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/history"
	"github.com/seqkv/seqkv/test/workload"
)

func drawScannedKey() string { return fmt.Sprintf("scanned/%02d", rand.IntN(16)) }

// runScanAttempt scans the keys of drawScannedKey, reads key, and writes key and a scanned one. It sends the
// commit no earlier than minDuration after its start, and reports whether that succeeded.
func runScanAttempt(ctx context.Context, client *workload.Client, key string, minDuration time.Duration) bool {
	commitTime, keyRange := time.Now().Add(minDuration), history.Range{Start: "scanned/", End: "scanned0"}
	snapshot := client.Scan(ctx, history.Scan{Range: keyRange, Limit: 100}, nil).Snapshot
	if snapshot == nil || client.Read(ctx, []string{key}, &snapshot.Version).Snapshot == nil {
		return false
	}
	time.Sleep(time.Until(commitTime))
	id := client.DB.NewID().String()
	outcome := client.Commit(ctx, id, &history.Transaction{
		ReadVersion: &snapshot.Version, ReadKeys: []string{key}, ReadRanges: []history.Range{keyRange},
		Mutations: append(newPut(key, id).Mutations, newPut(drawScannedKey(), id).Mutations...),
	}).Outcome
	return outcome != nil && outcome.Status == history.Committed
}

// Blind writers win every race against the scanners, which also conflict with each other. The promise
// covers attempts shorter than reservation.MaxDelay, so the count restarts after a longer one.
func TestSlowScannersDoNotStarveAmongBlindWriters(t *testing.T) {
	const (
		writerCount, transactionCount = 8, 5
		maxAttemptCount               = 30
		minAttemptDuration            = 100 * time.Millisecond
	)
	cluster := startCluster(t, harness.Options{})
	var writers, scanners sync.WaitGroup
	var isStopped atomic.Bool
	for index := range writerCount {
		writers.Go(func() {
			for client := cluster.Clients[index%len(cluster.Clients)]; !isStopped.Load(); {
				id := client.DB.NewID().String()
				client.Commit(t.Context(), id, newPut(drawScannedKey(), id))
			}
		})
	}
	for index, client := range cluster.Clients {
		scanners.Go(func() {
			for range transactionCount {
				lossCount, shortLossCount := 0, 0
				for {
					start := time.Now()
					if runScanAttempt(t.Context(), client, fmt.Sprint("scanner/", index), minAttemptDuration) {
						break
					}
					lossCount, shortLossCount = lossCount+1, shortLossCount+1
					if time.Since(start) >= reservation.MaxDelay {
						shortLossCount = 0
					}
					// The limit of lossCount ends the test on a machine where no attempt is short enough.
					if !assert.Less(t, shortLossCount, maxAttemptCount, "consecutive short attempts that lost") ||
						!assert.Less(t, lossCount, 10*maxAttemptCount, "attempts of any duration that lost") {
						return
					}
				}
				t.Logf("scanner %d committed in attempt %d", index, lossCount+1)
			}
		})
	}
	scanners.Wait()
	isStopped.Store(true)
	writers.Wait()
	checkHistory(t, cluster, withFaults)
}
