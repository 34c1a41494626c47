package machine_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/seqkv/seqkv/internal/sequencer/reservation"
	"github.com/seqkv/seqkv/internal/sequencer/sequencertest"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// retryingClient runs one transaction, and retries at once. Like a node, it
// resends when it is asked to and looks its ID up after a change of epoch. It has no fallback timer.
type retryingClient struct {
	*simulation
	origin                    uint64
	readKeys, writeKeys       [][]byte
	readRanges, deletedRanges []txn.Range
	// absentKeys has the keys of its conditions.
	absentKeys   [][]byte
	entry        txn.Entry
	attemptCount int
	// stopsAfterConflict makes the first verdict the last.
	stopsAfterConflict bool
	// functionDuration is the time between the read and the commit of an attempt.
	functionDuration time.Duration
	// retryTimeout, unless it is zero, is the time after start from which a conflict is the last verdict.
	retryTimeout time.Duration
	// onFinish, unless it is nil, gets the status of the last verdict.
	onFinish       func(txn.Status)
	start, latency time.Duration
}

func formatKeys(keyIndexes ...int) (keys [][]byte) {
	for _, index := range keyIndexes {
		keys = append(keys, fmt.Appendf(nil, "k%d", index))
	}
	return keys
}

// startClient starts a transaction that reads and rewrites the keys of keyIndexes.
func (s *simulation) startClient(keyIndexes ...int) *retryingClient {
	keys := formatKeys(keyIndexes...)
	return s.startTransaction(&retryingClient{readKeys: keys, writeKeys: keys})
}

// startTransaction starts c, on a node of its own unless c.origin is set.
func (s *simulation) startTransaction(c *retryingClient) *retryingClient {
	s.lastOrigin++
	c.simulation, c.origin, c.start = s, cmp.Or(c.origin, s.lastOrigin), s.now
	c.startAttempt()
	return c
}

func (c *retryingClient) afterHop(run func()) { c.schedule(c.now+c.drawDuration(c.maxDelay), run) }

func (c *retryingClient) startAttempt() {
	c.attemptCount++
	c.afterHop(func() {
		t := &txn.Transaction{
			ID: sequencertest.NewID(c.random, c.getClusterTime()), HasReadVersion: true,
			ReadVersion: c.store.State.Version, ReadKeys: c.readKeys, ReadRanges: c.readRanges,
		}
		for _, key := range c.writeKeys {
			t.Mutations = append(t.Mutations, txn.Mutation{Kind: txn.MutationPut, Key: key})
		}
		for _, key := range c.absentKeys {
			t.Conditions = append(t.Conditions, txn.Condition{Kind: txn.ConditionAbsent, Key: key})
		}
		for _, deleted := range c.deletedRanges {
			t.Mutations = append(t.Mutations,
				txn.Mutation{Kind: txn.MutationDeleteRange, Key: deleted.Start, End: deleted.End})
		}
		c.entry, c.retryingClients[t.ID] = txn.EncodeEntry(t, c.origin), c
		c.schedule(c.now+c.functionDuration+c.drawDuration(c.maxDelay), c.enqueue)
		c.watchEpoch(t.ID, c.store.State.Epoch)
	})
}

func (c *retryingClient) enqueue() {
	entry := c.entry
	c.afterHop(func() {
		c.store.Enqueue(c.random.IntN(c.partitionCount), entry, c.getClusterTime())
		c.serveStreams()
	})
}

func (c *retryingClient) watchEpoch(id txn.ID, epoch uint64) {
	c.schedule(c.now+10*time.Millisecond, func() {
		if record := c.store.GetOutcome(id); record != nil && c.store.State.Epoch != epoch {
			c.pushVerdict(id, record.Status())
		} else if c.retryingClients[id] == c {
			c.watchEpoch(id, epoch)
		}
	})
}

func (s *simulation) pushVerdict(id txn.ID, status txn.Status) {
	c := s.retryingClients[id]
	if c == nil {
		return
	}
	if status == txn.StatusDeferred {
		c.afterHop(c.enqueue)
		return
	}
	delete(s.retryingClients, id)
	if status == txn.StatusCommitted || status == txn.StatusRefused || c.stopsAfterConflict ||
		c.retryTimeout != 0 && s.now-c.start >= c.retryTimeout {
		c.latency = s.now - c.start
		if c.onFinish != nil {
			c.onFinish(status)
		}
	} else {
		c.afterHop(c.startAttempt)
	}
}

// newContendedSimulation returns a cluster with a sequencer, in which a hop takes up to 1 ms.
func newContendedSimulation(seed uint64) *simulation {
	s := newSimulation(seed)
	s.prepareForContention()
	return s
}

func (s *simulation) prepareForContention() {
	s.config.Limits.BatchEntries, s.config.Limits.BatchBytes, s.maxDelay = 30, 8000, time.Millisecond
	s.store.State.ClusterVersion, s.retryingClients = wire.MaxVersion, map[txn.ID]*retryingClient{}
	s.runUntil(2 * time.Second)
}

// checkClients fails unless every client has finished within the limits.
func (s *simulation) checkClients(clients []*retryingClient, maxAttemptCount int, maxLatency time.Duration) {
	for _, c := range clients {
		if c.latency == 0 || c.latency > maxLatency || c.attemptCount > maxAttemptCount {
			s.fail(fmt.Errorf("transaction of %d keys from %s has latency %s (0 if unfinished) and %d attempts, "+
				"limits are %s and %d", len(c.readKeys), c.start, c.latency, c.attemptCount, maxLatency, maxAttemptCount))
		}
	}
}

// startWideAndNarrowClients starts a transaction on one of 20 keys about every millisecond, and one
// on all of them every 100 ms. Without reservations the wide ones almost never commit.
func (s *simulation) startWideAndNarrowClients(end time.Duration, wide, narrow *[]*retryingClient) {
	s.repeat(2*time.Millisecond, end, func() { *narrow = append(*narrow, s.startClient(s.random.IntN(20))) })
	for instant := s.now; instant < end; instant += 100 * time.Millisecond {
		s.schedule(instant, func() { *wide = append(*wide, s.startClient(s.random.Perm(20)...)) })
	}
}

func TestSimulationWithWideTransactionsCommitsWithinThreeAttempts(t *testing.T) {
	sequencertest.RunSeeds(t, 10, []string{"deferred"}, func(seed uint64) (map[string]int, error) {
		s := newContendedSimulation(seed)
		defer s.close()
		var wide, narrow []*retryingClient
		s.startWideAndNarrowClients(3*time.Second, &wide, &narrow)
		s.runUntil(4 * time.Second)
		s.checkClients(wide, 3, 100*time.Millisecond)
		s.checkClients(narrow, 4, 100*time.Millisecond)
		return s.store.Coverage, s.err
	})
}

// After a stall, the transactions of one key commit one after another instead of racing.
func TestSimulationWithBurstOnOneKeyRetriesOnce(t *testing.T) {
	sequencertest.RunSeeds(t, 10, nil, func(seed uint64) (map[string]int, error) {
		s := newContendedSimulation(seed)
		defer s.close()
		var clients []*retryingClient
		for range 30 {
			clients = append(clients, s.startClient(0))
		}
		s.runUntil(3 * time.Second)
		s.checkClients(clients, 3, reservation.MaxDelay)
		// A slow first attempt can overtake the first retry.
		if conflictCount := s.store.Coverage[txn.StatusConflict.String()]; conflictCount > len(clients) {
			s.fail(fmt.Errorf("%d transactions had %d conflicts", len(clients), conflictCount))
		}
		return s.store.Coverage, s.err
	})
}

// Callers that never retry wait for one timeout in all, not for one each.
func TestSimulationWithCallersThatDoNotRetry(t *testing.T) {
	sequencertest.RunSeeds(t, 10, nil, func(seed uint64) (map[string]int, error) {
		s := newContendedSimulation(seed)
		defer s.close()
		var clients []*retryingClient
		s.repeat(time.Millisecond, 2500*time.Millisecond, func() {
			clients = append(clients, s.startClient(0))
			clients[len(clients)-1].stopsAfterConflict = true
		})
		s.runUntil(4 * time.Second)
		s.checkClients(clients, 1, 50*time.Millisecond)
		return s.store.Coverage, s.err
	})
}

// Reservations die with the holder, but every withheld verdict and deferred entry is recovered.
func TestSimulationWithFailoverDuringDeferral(t *testing.T) {
	sequencertest.RunSeeds(t, 10, []string{"deferred", "warm takeover"}, func(seed uint64) (map[string]int, error) {
		s := newContendedSimulation(seed)
		defer s.close()
		var wide, narrow []*retryingClient
		s.startWideAndNarrowClients(2500*time.Millisecond, &wide, &narrow)
		for s.store.Coverage["deferred"] < 3 && s.now < 2500*time.Millisecond {
			s.runUntil(s.now + 100*time.Microsecond)
		}
		s.findHolder().crash(true, time.Second)
		s.runUntil(4 * time.Second)
		s.checkClients(slices.Concat(wide, narrow), 6, 500*time.Millisecond)
		return s.store.Coverage, s.err
	})
}
