//go:build unix

package test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/wire"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/history"
	"github.com/seqkv/seqkv/test/proxy"
)

const leaseDuration = 2 * time.Second

// holdRequests holds the requests of one type that sender sends to any store. isHeld reports whether
// one has been held.
func holdRequests(cluster *harness.Cluster, sender string, frameType wire.Type) (isHeld func() bool, release func()) {
	var hasHeld atomic.Bool
	release = cluster.Network.AddRule(proxy.Rule{Matches: func(link proxy.Link) bool {
		isMatch := link.From == sender && link.Service == store.Service && link.FrameType == frameType
		if isMatch {
			hasHeld.Store(true)
		}
		return isMatch
	}})
	return hasHeld.Load, release
}

// requireSilenceTakeover requires that the epoch of before ended because the standby found the holder silent.
func requireSilenceTakeover(t *testing.T, cluster *harness.Cluster, before clusterStatus) {
	var logs []byte
	for _, node := range cluster.Nodes {
		log, err := os.ReadFile(node.LogPath)
		require.NoError(t, err)
		logs = append(logs, log...)
	}
	require.Contains(t, string(logs), fmt.Sprintf(`phase=acquiring epoch=%d cause="holder \"%s\" has committed nothing`,
		before.epoch, before.sequencer.Name))
}

// holdSequencerBatches holds the batches of the sequencer, and the lease updates of all other nodes
// so that none of them can replace it. If a standby has just replaced a sequencer that got no CPU,
// it starts again with the new one. Any other change of the epoch fails the test.
func holdSequencerBatches(
	t *testing.T, cluster *harness.Cluster,
) (status clusterStatus, releaseBatches, releaseLeaseUpdates func()) {
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		status = getStatus(t, cluster)
		name := status.sequencer.Name
		releaseLeaseUpdates = cluster.Network.AddRule(proxy.Rule{Matches: func(link proxy.Link) bool {
			return link.From != name && link.Service == store.Service && link.FrameType == store.TypeUpdate
		}})
		var isHeld func() bool
		isHeld, releaseBatches = holdRequests(cluster, name, store.TypeCommit)
		for ctx.Err() == nil {
			wasHeld := isHeld()
			// getStatus would wait for a sequencer, and the held updates may leave the lease vacant.
			current, err := cluster.Clients[len(cluster.Clients)-1].DB.GetStatus(ctx)
			if err == nil && current.Epoch != status.epoch {
				requireSilenceTakeover(t, cluster, status)
				break
			}
			if err == nil && current.Sequencer == name && wasHeld {
				return nil
			}
		}
		releaseBatches()
		releaseLeaseUpdates()
		return fmt.Errorf("no batch of %s was held in epoch %d", name, status.epoch)
	}))
	return status, releaseBatches, releaseLeaseUpdates
}

// TestBacklogOutlastsLease is not parallel, because it starts 20,000 commits at once. In this process their goroutines
// would stall the proxies for as long as the machine takes to run them all, which can exceed the lease.
func TestBacklogOutlastsLease(t *testing.T) {
	skipWithRaceDetector(t)
	runOnPlacements(t, harness.Options{EmbeddedCount: 4, HasProxyProcess: true}, testBacklogOutlastsLease)
}

func testBacklogOutlastsLease(t *testing.T, cluster *harness.Cluster) {
	// stallDuration exceeds the time after which followers replace a silent leader.
	const backlog, stallDuration = 20_000, 500 * time.Millisecond
	embedded := cluster.GetClientsExcept(cluster.Nodes...)
	// Long read keys make the batches small, so that the drain takes many round trips.
	var readKeys []string
	for index := range 6 {
		readKeys = append(readKeys, fmt.Sprint(strings.Repeat("k", 1000), index))
	}
	version := read(t, embedded[0], readKeys...).Version
	before := getStatus(t, cluster)
	require.NoError(t, cluster.SetSyncDelay(250*time.Millisecond, cluster.Stores...))

	verdictTimes := make([]time.Duration, backlog)
	stallLinks := sync.OnceFunc(func() { assert.NoError(t, cluster.ProxyProcess.StallLinks(stallDuration)) })
	var group sync.WaitGroup
	for index := range backlog {
		transaction := newAdd("total", 1)
		transaction.ReadVersion, transaction.ReadKeys = &version, readKeys
		group.Go(func() {
			commit(t, embedded[index%len(embedded)], transaction)
			verdictTimes[index] = cluster.Recorder.Now()
			stallLinks()
		})
	}
	group.Wait()
	require.NoError(t, cluster.SetSyncDelay(0, cluster.Stores...))
	require.Greater(t, slices.Max(verdictTimes)-slices.Min(verdictTimes), leaseDuration,
		"the drain must outlast the lease")
	require.Equal(t, before.epoch, getStatus(t, cluster).epoch)
	checkHistory(t, cluster, withFaults)
}

// TestPausedSequencerResumesWithBatchesInFlight delivers the batches of a deposed sequencer after
// its successor has decided the same entries. Had one landed or been reported, versions or commit
// times would differ between the reports of an outcome.
func TestPausedSequencerResumesWithBatchesInFlight(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, nodeSequencerOptions)
	stop := startWorkload(t, cluster.Clients, 1)
	before, release, releaseLeaseUpdates := holdSequencerBatches(t, cluster)

	// These commits wait on every node, the sequencer's own among them.
	outcomes := make([]history.Outcome, len(cluster.Clients))
	var group sync.WaitGroup
	for index, client := range cluster.Clients {
		group.Go(func() { outcomes[index] = commit(t, client, newAdd("total", 1)) })
	}
	time.Sleep(100 * time.Millisecond)
	require.NoError(t, before.sequencer.Signal(syscall.SIGSTOP))
	pauseTime := time.Now()
	releaseLeaseUpdates()
	waitForEpochAfter(t, cluster, before.epoch)
	require.NoError(t, harness.WaitForCommits(t.Context(), cluster.GetClientsExcept(before.sequencer)))
	release()
	time.Sleep(100 * time.Millisecond)
	require.NoError(t, before.sequencer.Signal(syscall.SIGCONT))
	group.Wait()

	for _, outcome := range outcomes {
		if outcome.Status == history.Committed {
			require.Greater(t, outcome.CommitTime, pauseTime.UnixMicro(),
				"the outcome was decided by the paused sequencer")
		}
	}
	require.NoError(t, cluster.WaitForRecovery(t.Context()))
	stop()
	checkHistory(t, cluster, withFaults)
}

func TestHeldSubmissionLosesToQuery(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	submitter, querier := cluster.Clients[3], cluster.Clients[0]
	id := cluster.Recorder.NewID(0)
	isHeld, release := holdRequests(cluster, submitter.Name, store.TypeEnqueue)
	submitted := make(chan history.Outcome, 1)
	go func() { submitted <- commitWithID(t, submitter, id, newPut("held", "1")) }()
	require.Eventually(t, isHeld, harness.RecoveryTimeout, time.Millisecond)

	aborted := history.Outcome{ID: id, Status: history.Aborted}
	require.Equal(t, &aborted, callUntilAnswered(t, func(ctx context.Context) history.Operation {
		return querier.GetOutcome(ctx, id)
	}).Outcome)
	release()
	require.Equal(t, aborted, <-submitted)
	require.NoError(t, harness.WaitForCommits(t.Context(), cluster.Clients))
	require.False(t, read(t, querier, "held").Items[0].Exists)
	checkHistory(t, cluster, withFaults)
}

func TestFreshReadsCommitAtOnceAfterFailover(t *testing.T) {
	t.Parallel()
	for _, successor := range []string{"warm", "cold", "store"} {
		t.Run(successor, func(t *testing.T) {
			options := nodeSequencerOptions
			if successor == "store" {
				options = harness.Options{}
			}
			cluster := startCluster(t, options)
			survivor := cluster.Clients[3]
			stop := startWorkload(t, cluster.Clients, 1)
			time.Sleep(time.Second)
			before := getStatus(t, cluster)
			if successor != "cold" {
				before.sequencer.Kill()
			} else {
				killAll(cluster.Nodes)
				require.NoError(t, cluster.Nodes[0].Start())
			}
			waitForEpochAfter(t, cluster, before.epoch)
			for range 20 {
				probe := callUntilAnswered(t, survivor.Probe)
				require.NotNil(t, probe.Outcome, probe.ErrorText)
				require.Equal(t, history.Committed, probe.Outcome.Status, "%+v", probe.Outcome)
			}
			require.NoError(t, cluster.WaitForRecovery(t.Context()))
			stop()
			checkHistory(t, cluster, withFaults)
		})
	}
}

const pausedNodeCount = 10

// TestPausedFollowerAndNodesBlockNobody sends more bytes than the socket buffers of the paused
// processes hold. A sender that waited for one of them would make a commit time out.
func TestPausedFollowerAndNodesBlockNobody(t *testing.T) {
	options := harness.Options{Options: devcluster.Options{NodeCount: pausedNodeCount + 2}}
	runOnPlacements(t, options, testPausedProcesses)
}

func testPausedProcesses(t *testing.T, cluster *harness.Cluster) {
	const commitsPerClient = 200
	stop := startWorkload(t, cluster.Clients, 1)
	time.Sleep(500 * time.Millisecond)
	before := getStatus(t, cluster)
	without := func(processes []*devcluster.Process, leader *devcluster.Process) []*devcluster.Process {
		return slices.DeleteFunc(slices.Clone(processes), func(process *devcluster.Process) bool {
			return process == leader
		})
	}
	paused := slices.Concat(without(cluster.Nodes, before.sequencer)[:pausedNodeCount],
		without(cluster.Stores, before.storeLeader)[:1])
	for _, process := range paused {
		require.NoError(t, process.Signal(syscall.SIGSTOP))
	}

	var group sync.WaitGroup
	value := strings.Repeat("v", 64<<10)
	for _, client := range cluster.GetClientsExcept(paused...) {
		group.Go(func() {
			var longest time.Duration
			for range commitsPerClient {
				operation := client.Commit(t.Context(), cluster.Recorder.NewID(0), newPut("large/"+client.Name, value))
				if !assert.NotNil(t, operation.Outcome, operation.ErrorText) ||
					!assert.Equal(t, history.Committed, operation.Outcome.Status) {
					return
				}
				longest = max(longest, operation.End-operation.Start)
			}
			t.Logf("longest commit through %s: %s", client.Name, longest)
		})
	}
	group.Wait()
	require.Equal(t, before, getStatus(t, cluster), "a leader changed")
	for _, process := range paused {
		require.NoError(t, process.Signal(syscall.SIGCONT))
	}
	require.NoError(t, cluster.WaitForRecovery(t.Context()))
	stop()
	checkHistory(t, cluster, withFaults)
}

func TestOutcomesAreEqualOnEveryPath(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	var pushed []history.Outcome
	transactions := make(map[string]*history.Transaction)
	for _, lead := range []time.Duration{0, 4 * time.Minute} {
		key := "gold/" + lead.String()
		version := read(t, cluster.Clients[0], key).Version
		for _, test := range listEveryStatus(key, version) {
			id := cluster.Recorder.NewID(lead)
			if test.expected == history.Aborted {
				cluster.Clients[0].GetOutcome(t.Context(), id)
			}
			outcome := commitWithID(t, cluster.Clients[len(pushed)%len(cluster.Clients)], id, test.transaction)
			require.Equal(t, test.expected, outcome.Status)
			pushed, transactions[id] = append(pushed, outcome), test.transaction
		}
	}
	for _, causeFailover := range []func(){
		func() {},
		func() { getStatus(t, cluster).sequencer.Kill() },
		func() { killAll(cluster.GetProcesses()) },
	} {
		causeFailover()
		require.NoError(t, cluster.WaitForRecovery(t.Context()))
		for _, client := range cluster.Clients {
			for _, expected := range pushed {
				require.Equal(t, expected, commitWithID(t, client, expected.ID, transactions[expected.ID]))
				for _, call := range []func(context.Context, string) history.Operation{
					client.GetOutcome, client.LookupOutcome,
				} {
					require.Equal(t, &expected, callUntilAnswered(t, func(ctx context.Context) history.Operation {
						return call(ctx, expected.ID)
					}).Outcome)
				}
			}
		}
	}
	checkHistory(t, cluster, withFaults)
}

// expectedStatus is a transaction and the status that it must get.
type expectedStatus struct {
	expected    history.Status
	transaction *history.Transaction
}

// listEveryStatus returns transactions to commit in order, on a key that is absent at version. The
// ID of the last must be aborted first.
func listEveryStatus(key string, version uint64) []expectedStatus {
	winner := newAdd(key, 5)
	winner.IdempotencyKey = "trade/" + key
	return []expectedStatus{
		{history.Committed, winner},
		{history.Duplicate, winner},
		{history.Conflicted, &history.Transaction{ReadVersion: &version, ReadKeys: []string{key}}},
		{
			history.Conflicted, &history.Transaction{
				ReadVersion: &version, ReadRanges: []history.Range{{Start: key[:1], End: key + "0"}},
			},
		},
		{history.ConditionFailed, &history.Transaction{
			Conditions: []history.Condition{{Kind: history.RequireAbsent, Key: key}},
			Mutations:  []history.Mutation{{Kind: history.Add, Key: key, Delta: -6, Min: new(int64(0))}},
		}},
		{history.Aborted, newPut(key, "0")},
	}
}
