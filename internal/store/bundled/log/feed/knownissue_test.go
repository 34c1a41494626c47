package feed

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/health"
	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/txn"
)

// The store "x" and the forwarders "y" and "z" have all shards. The lags are below the 2 s at which admission stops.
func TestKnownIssueLaggingStorageStopsForwarding(t *testing.T) {
	for name, forwarderLead := range map[string]time.Duration{
		"store behind its forwarders": 1500 * time.Millisecond,
		"forwarders behind the store": -200 * time.Millisecond,
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				before, after := countShardsFromLog(t, forwarderLead)
				var symptom error
				if after > before {
					symptom = fmt.Errorf("with its forwarders %s ahead, the store takes %d shards from the log instead of %d",
						forwarderLead, after, before)
				}
				knownissue.ExpectFailure(t, "LaggingStorageStopsForwarding", symptom)
			})
		})
	}
}

// countShardsFromLog returns the number of shards that a store plans to take from the log, before and after the delivery
// of a batch that its forwarders receive forwarderLead earlier.
func countShardsFromLog(t *testing.T, forwarderLead time.Duration) (before, after int) {
	shards, log := newExtents("key/b", "key/c", "key/d", "key/e", "key/f", "key/g", "key/h"), &memoryLog{}
	source, names := newSplittingFeed(t, shards), []string{"x", "y", "z"}
	source.forwarder.maxBytes = 64 << 20
	view := newView("x", names...)
	view.Topology = source.cluster.GetTopology()
	view.Topology.Partitions = []*clusterpb.Partition{{Placement: &clusterpb.Placement{Members: []string{"log"}}}}
	for _, shard := range view.Topology.Shards {
		shard.Placement = &clusterpb.Placement{Members: names}
	}
	var chunks []*pb.Chunk
	for position := range uint64(2) {
		log.addTransaction(txn.Mutation{Kind: txn.MutationPut, Key: []byte("key/a1")})
		chunk, err := source.splitter.awaitChunk(t.Context(), log, position, shards)
		require.NoError(t, err)
		chunks = append(chunks, chunk)
	}
	parseChunk := func(index int) []pb.Batch {
		batches, err := parseBatches(chunks[index])
		require.NoError(t, err)
		return batches
	}
	forwardChunk := func(index int) { source.forwarder.addChunk(chunks[index], parseChunk(index), shards) }
	if forwarderLead > 0 {
		forwardChunk(0)
		time.Sleep(forwarderLead)
		forwardChunk(1)
	} else {
		defer time.AfterFunc(-forwarderLead, func() { forwardChunk(0) }).Stop()
	}

	reader := source.NewStorageReader(0)
	reader.plan = planSources(view, shards, reader.excluded.isExcluded)
	require.NotEmpty(t, reader.plan.fromPeers)
	for _, planned := range reader.plan.fromPeers {
		peer := &peerStream{peerSource: planned, chunks: make(chan chunkResult, 1)}
		reader.peers = append(reader.peers, peer)
		go func() {
			chunk, err := source.forwarder.awaitChunk(t.Context(), 0, peer.extents)
			peer.chunks <- chunkResult{chunk: chunk, err: err}
		}()
	}
	delivery := &Delivery{Batches: parseChunk(0)}
	retained := &retainedChunk{chunk: chunks[0], extents: allExtents}
	require.NoError(t, reader.addLogChanges(delivery, retained.selectChunk(0, reader.plan.fromLog)))
	reader.addPeerChanges(t.Context(), delivery, time.Now())
	return len(reader.plan.fromLog), len(planSources(view, shards, reader.excluded.isExcluded).fromLog)
}

// A follower with a saturated link has the full penalty, but its reported delay excludes the queue at its own interface.
func TestKnownIssueSlowFollowerStaysSourceOfStorage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const storageLag, reviewDuration = 2 * time.Second, time.Minute
		roles := newLogRoles("leader", "idle", "slow")
		roles.setRoles("leader", "leader", "idle")
		source, report := &storageSource{current: roles.view.Peers["slow"]}, roles.view.Reports["slow"]
		report.Penalty, report.Delay = health.MaxPenalty, (5 * time.Millisecond).Microseconds()
		roles.view.Local.Lag = storageLag.Microseconds()
		symptom := fmt.Errorf("storage was %s behind for %s, and kept its slow source beside an idle follower",
			storageLag, reviewDuration)
		for start := time.Now(); symptom != nil && time.Since(start) < reviewDuration; time.Sleep(planInterval) {
			if roles.listSources(source, "leader", "idle", "slow")[0] != "slow" {
				symptom = nil
			}
		}
		knownissue.ExpectFailure(t, "SlowFollowerStaysSourceOfStorage", symptom)
	})
}

func TestKnownIssueOneFollowerSendsAllStreamsToStorage(t *testing.T) {
	const storeCount = 200
	names := []string{"leader", "standby", "follower"}
	roles, streamCounts := newLogRoles(names...), make([]int, len(names))
	roles.setRoles("leader", "leader", "standby")
	for roles.view.Rank = range storeCount {
		streamCounts[slices.Index(names, roles.listSources(&storageSource{}, names...)[0])]++
	}
	var symptom error
	if slices.Max(streamCounts) > storeCount*3/4 {
		symptom = fmt.Errorf("the replicas %q send %v streams, expected both followers to share them", names, streamCounts)
	}
	knownissue.ExpectFailure(t, "OneFollowerSendsAllStreamsToStorage", symptom)
}
