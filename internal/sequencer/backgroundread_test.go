package sequencer_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/internal/txn"
)

const conditionCount = 9000

func makeConditions(prefix string) (conditions []txn.Condition) {
	for index := range conditionCount {
		conditions = append(conditions, txn.Condition{Kind: txn.ConditionAbsent, Key: fmt.Append(nil, prefix, index)})
	}
	return conditions
}

// startSlowEntry enqueues an entry with conditionCount conditions, whose reads take latencyPerKey. It returns the
// holder, and a function that discards the holder's verdicts and resends the entry.
func startSlowEntry(t *testing.T, latencyPerKey time.Duration) (holder *node, resend func()) {
	c := startDeferringCluster(t)
	holder = c.startNode(1)
	c.startNode(1)
	large := txn.Transaction{ID: txn.NewID(c.Now()), Conditions: makeConditions("key/")}
	resend = func() {
		c.change(func() {
			c.readLatencyPerKey, holder.verdicts = latencyPerKey, nil
			c.store.Enqueue(0, txn.EncodeEntry(&large, 1), c.Now())
		})
	}
	resend()
	return holder, resend
}

// requireNextStatus removes the first verdict of n, which must arrive within timeout.
func (n *node) requireNextStatus(timeout time.Duration, expected txn.Status) {
	n.t.Helper()
	n.waitUntil(timeout, func() bool { return len(n.verdicts) > 0 })
	var actual txn.Status
	n.change(func() { actual, n.verdicts = n.verdicts[0].Status(), n.verdicts[1:] })
	require.Equal(n.t, expected, actual)
}

func TestSlowReadsOfLargeEntryDoNotDelayOthers(t *testing.T) {
	// "key/0" is read before the small entry writes it, so only the conflict window shows that write.
	for key, expected := range map[string]txn.Status{"other": txn.StatusCommitted, "key/0": txn.StatusConditionFailed} {
		synctest.Test(t, func(t *testing.T) {
			holder, resend := startSlowEntry(t, 400*time.Microsecond)
			holder.enqueue(0, txn.Transaction{Mutations: []txn.Mutation{{Kind: txn.MutationPut, Key: []byte(key)}}})
			holder.requireNextStatus(150*time.Millisecond, txn.StatusCommitted)
			holder.requireNextStatus(time.Second, txn.StatusDeferred)
			resend()
			holder.requireNextStatus(10*time.Millisecond, expected)
			holder.change(func() { require.Equal(t, conditionCount, holder.readKeyCount) })
		})
	}
}

func TestLargeEntryWhoseReadsOutlastTheQueueWaitIsAborted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		holder, resend := startSlowEntry(t, 3*time.Millisecond)
		holder.change(func() { holder.store.AllowsAbortAfterDeferral = true })
		holder.requireNextStatus(txn.MaxQueueWait+50*time.Millisecond, txn.StatusDeferred)
		resend()
		holder.requireNextStatus(50*time.Millisecond, txn.StatusAborted)
	})
}

func TestHandoverDuringBackgroundReadRequestsResend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		holder, _ := startSlowEntry(t, time.Millisecond)
		time.Sleep(time.Second)
		holder.member.Shutdown(t.Context())
		for _, n := range holder.nodes {
			n.requireNextStatus(100*time.Millisecond, txn.StatusDeferred)
		}
	})
}

func TestConcurrentLargeEntriesWithSmallValuesAreNotQueuedForBackgroundReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const entryCount = 24
		c := startDeferringCluster(t)
		holder := c.startNode(1)
		c.change(func() { c.readLatencyPerKey = 120 * time.Microsecond })
		for index := range entryCount {
			holder.enqueue(0, txn.Transaction{Conditions: makeConditions(fmt.Sprint(index, "/"))})
		}
		holder.waitUntil(2*time.Second, func() bool { return len(holder.verdicts) == entryCount })
		c.change(func() {
			for _, verdict := range holder.verdicts {
				require.Contains(t, []txn.Status{txn.StatusCommitted, txn.StatusDeferred}, verdict.Status())
			}
		})
	})
}

func TestConcurrentEntriesWithLargeValuesDoNotDelayOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startDeferringCluster(t)
		holder := c.startNode(1)
		c.change(func() { c.readLatencyPerKey, c.summarizedBytesPerKey = 400*time.Microsecond, txn.MaxValueBytes })
		for index := range 4 {
			holder.enqueue(0, txn.Transaction{Conditions: makeConditions(fmt.Sprint(index, "/"))})
		}
		holder.enqueue(0, txn.Transaction{Mutations: []txn.Mutation{{Kind: txn.MutationPut, Key: []byte("other")}}})
		holder.requireNextStatus(150*time.Millisecond, txn.StatusCommitted)
	})
}

// runLargeValueClients runs clientCount clients that repeat conditions on large values, and one that repeats a put.
// It returns the numbers of large commits and aborts and the longest latency of a put, all after a warm-up.
func runLargeValueClients(c *cluster, holder *node, clientCount int) (commitCount, abortCount int, maxLatency time.Duration) {
	const warmUpDuration, totalDuration = 5 * time.Second, 13 * time.Second
	start, transactions := time.Now(), map[txn.ID]txn.Transaction{}
	var putTime time.Time
	send := func(t txn.Transaction) {
		transactions[t.ID] = t
		c.change(func() { c.store.Enqueue(0, txn.EncodeEntry(&t, 1), c.Now()) })
	}
	sendPut := func() {
		putTime = time.Now()
		send(txn.Transaction{ID: txn.NewID(c.Now()), Mutations: []txn.Mutation{{Kind: txn.MutationPut, Key: []byte("a")}}})
	}
	for index := range clientCount {
		send(txn.Transaction{ID: txn.NewID(c.Now()), Conditions: makeConditions(fmt.Sprint(index, "/"))})
		time.Sleep(5 * time.Millisecond)
	}
	for sendPut(); time.Since(start) < totalDuration; time.Sleep(10 * time.Millisecond) {
		var verdicts []txn.Record
		c.change(func() { verdicts, holder.verdicts = holder.verdicts, nil })
		isMeasured := time.Since(start) > warmUpDuration
		if isMeasured {
			maxLatency = max(maxLatency, time.Since(putTime))
		}
		for _, verdict := range verdicts {
			t, status := transactions[verdict.ID()], verdict.Status()
			if len(t.Conditions) == 0 {
				sendPut()
				continue
			}
			if status == txn.StatusCommitted && isMeasured {
				commitCount++
			} else if status == txn.StatusAborted && isMeasured {
				abortCount++
			}
			if status != txn.StatusDeferred {
				t.ID = txn.NewID(c.Now())
			}
			send(t)
			time.Sleep(3 * time.Millisecond)
		}
	}
	return commitCount, abortCount, maxLatency
}

// startLargeValueCluster starts two nodes on a store whose values have the maximum size.
func startLargeValueCluster(t *testing.T) (c *cluster, holder *node) {
	c = startDeferringCluster(t)
	holder = c.startNode(1)
	c.startNode(1)
	c.change(func() {
		c.cpuTimePerKey, c.summarizedBytesPerKey = 150*time.Microsecond, txn.MaxValueBytes
		c.store.AllowsAbortAfterDeferral = true
	})
	return c, holder
}

func TestOverloadOfConditionsOnLargeValuesKeepsLeaseAndProgress(t *testing.T) {
	// The entries of 24 clients exceed the memory of the background reads.
	for _, clientCount := range []int{16, 24} {
		synctest.Test(t, func(t *testing.T) {
			c, holder := startLargeValueCluster(t)
			commitCount, _, maxLatency := runLargeValueClients(c, holder, clientCount)
			t.Logf("%d clients: %d large commits, puts took at most %s", clientCount, commitCount, maxLatency)
			require.EqualValues(t, 1, c.getState().Epoch)
			require.GreaterOrEqual(t, commitCount, 3)
			require.Less(t, maxLatency, leaseDuration/2)
		})
	}
}

// Nodes and stores refuse by the count and the size of entries, which do not show the size of the values to read.
func TestKnownIssueOverloadOfLargeValueConditionsIsAborted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, holder := startLargeValueCluster(t)
		commitCount, abortCount, _ := runLargeValueClients(c, holder, 16)
		require.Positive(t, commitCount)
		var symptom error
		if abortCount > 0 {
			symptom = fmt.Errorf("%d transactions were aborted after %s instead of refused", abortCount, txn.MaxQueueWait)
		}
		knownissue.ExpectFailure(t, "large-value-overload-aborts", symptom)
	})
}
