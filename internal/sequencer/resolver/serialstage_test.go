package resolver_test

import (
	"encoding/binary"
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/sequencer/machine"
	"github.com/seqkv/seqkv/internal/sequencer/resolver"
	"github.com/seqkv/seqkv/internal/sequencer/sequencertest"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// tickInterval is the simulated time between two chunks of the drain, and that of a request to the store.
	tickInterval = time.Millisecond
	// attemptTicks is the time from the read of an attempt to its arrival at the sequencer.
	attemptTicks = 10
	// maxAttempts keeps the retries for a key with more demand than commits from displacing all other entries.
	maxAttempts = 8
	nodeCount   = 400
)

// serialCase offers a fixed rate of entries, of which the retries take their part.
type serialCase struct {
	name              string
	draw              func(*workload) *txn.Transaction
	rate, playerCount int
}

// attempt is a transaction on its way to a verdict.
type attempt struct {
	*txn.Transaction
	origin    uint64
	lossCount int
}

// serialRun is the store and the nodes around one Machine. It implements machine.Environment and machine.Stream.
type serialRun struct {
	serialCase
	machine  *machine.Machine
	workload *workload
	state    *pb.State
	tick     int
	position uint64
	// events are those of the next tick. reads, commits and published are the output of the last one.
	events    []machine.Event
	reads     map[uint64][]*pb.ReadRequest
	commits   []*pb.Batch
	published []byte
	// arrivals has the retries and resends of each tick, and readVersions the version that a read got in it.
	arrivals     [attemptTicks + 1][]attempt
	readVersions [attemptTicks + 1]uint64
	waiting      map[txn.ID]attempt

	stepDuration  time.Duration
	entryCount    int
	countByStatus map[txn.Status]int
}

func (r *serialRun) Update(update *pb.Update) {
	err := store.ApplyUpdate(r.state, update)
	r.events = append(r.events, machine.UpdateEvent{Update: update, State: r.state.CloneVT(), Err: err})
}

func (r *serialRun) Read(sequence uint64, requests []*pb.ReadRequest, _ time.Duration) {
	r.reads[sequence] = requests
}

// Publish copies each verdict, as the driver does.
func (r *serialRun) Publish(verdicts []store.Verdict) {
	for _, verdict := range verdicts {
		r.published = txn.AppendBytes(binary.AppendUvarint(r.published, verdict.Origin), verdict.Record)
	}
}

func (r *serialRun) Commit(batch *pb.Batch)                   { r.commits = append(r.commits, batch) }
func (r *serialRun) Drain(*pb.DrainRequest) machine.Stream    { return r }
func (r *serialRun) Follow(*pb.FollowRequest) machine.Stream  { return r }
func (r *serialRun) ReportPhase(machine.Phase, uint64, error) {}
func (r *serialRun) Release(int)                              {}
func (r *serialRun) Stop()                                    {}

func (r *serialRun) getTime() resolver.Time {
	elapsed := time.Duration(r.tick) * tickInterval
	return resolver.Time{Monotonic: elapsed, Cluster: sequencertest.StartTime + elapsed.Microseconds(), Steady: elapsed}
}

// serveRequests answers the reads, for which each key is absent, and the commits.
func (r *serialRun) serveRequests() {
	for sequence, requests := range r.reads {
		results := answerAbsent(requests, r.state.Version)
		r.events = append(r.events, machine.ReadEvent{Sequence: sequence, Results: results})
	}
	for _, batch := range r.commits {
		_, err := store.ApplyBatch(r.state, batch)
		r.events = append(r.events, machine.CommitEvent{Sequence: batch.Sequence, Err: err})
	}
	clear(r.reads)
	r.commits, r.readVersions[r.tick%len(r.readVersions)] = r.commits[:0], r.state.Version
}

// receiveVerdicts retries each conflict and resends each deferred entry.
func (r *serialRun) receiveVerdicts() {
	for reader := txn.NewReader(r.published); reader.Len() > 0; {
		reader.ReadUvarint()
		record := txn.Record(reader.ReadBytes())
		a, delay := r.waiting[record.ID()], 1
		delete(r.waiting, record.ID())
		r.countByStatus[record.Status()]++
		if record.Status() == txn.StatusConflict && a.lossCount+1 < maxAttempts {
			a.ID, a.lossCount, delay = txn.ID{}, a.lossCount+1, attemptTicks
		} else if record.Status() != txn.StatusDeferred {
			continue
		}
		arrivals := &r.arrivals[(r.tick+delay)%len(r.arrivals)]
		*arrivals = append(*arrivals, a)
	}
	r.published = r.published[:0]
}

func (r *serialRun) drainEntries() error {
	arrivals, random, now := &r.arrivals[r.tick%len(r.arrivals)], r.workload.random, r.getTime().Cluster
	for len(*arrivals) < r.rate/int(time.Second/tickInterval) {
		*arrivals = append(*arrivals, attempt{Transaction: r.draw(r.workload), origin: 1 + random.Uint64N(nodeCount)})
	}
	chunk := &pb.Chunk{Start: r.position}
	for _, a := range *arrivals {
		if a.ID.IsZero() {
			a.ID, a.ReadVersion = sequencertest.NewID(random, now), r.readVersions[(r.tick+1)%len(r.readVersions)]
		}
		r.waiting[a.ID] = a
		chunk.Entries, chunk.Times = append(chunk.Entries, txn.EncodeEntry(a.Transaction, a.origin)),
			append(chunk.Times, now)
	}
	r.position, r.entryCount = r.position+uint64(len(*arrivals)), r.entryCount+len(*arrivals)
	*arrivals = (*arrivals)[:0]
	return r.machine.DeliverChunk(r, chunk, func(event machine.Event, _ int) error {
		r.events = append(r.events, event)
		return nil
	})
}

func (r *serialRun) prepareTick() error {
	r.serveRequests()
	r.receiveVerdicts()
	if r.machine.GetPhase() != machine.PhaseHolding {
		return nil
	}
	return r.drainEntries()
}

func (r *serialRun) stepMachine() {
	start, now, events := time.Now(), r.getTime(), r.events
	for r.events = nil; r.machine.Step(now, events) <= now.Monotonic; {
		events = nil
	}
	r.stepDuration += time.Since(start)
	r.tick++
}

// BenchmarkSerialStage times Machine.Step of a sharded holder with a full window: cut, prefetch, resolve,
// reservations, write filter and verdicts. As in a node, another thread decodes the entries. One operation is one tick.
func BenchmarkSerialStage(b *testing.B) {
	for _, c := range []serialCase{
		{"points", (*workload).drawTrade, 60_000, 4_000_000},
		{"points-conflicts", (*workload).drawTrade, 60_000, 18_000},
		{"game", (*workload).drawGame, 60_000, 4_000_000},
		{"game-conflicts", (*workload).drawGame, 60_000, 12_000},
		{"game-conflicts", (*workload).drawGame, 300_000, 75_000},
		{"mixed-conflicts", (*workload).drawMixed, 60_000, 16_000},
		{"mixed-conflicts", (*workload).drawMixed, 300_000, 95_000},
	} {
		b.Run(fmt.Sprint(c.name, "-", c.rate), func(b *testing.B) { runSerialCase(b, c) })
	}
}

func runSerialCase(b *testing.B, c serialCase) {
	r := &serialRun{
		serialCase: c, workload: newWorkload(sequencertest.NewRandom(1), c.playerCount),
		state: &pb.State{ClusterVersion: wire.MaxVersion}, reads: map[uint64][]*pb.ReadRequest{},
		waiting: map[txn.ID]attempt{}, countByStatus: map[txn.Status]int{},
	}
	config := machine.Config{
		Candidate: &pb.Candidate{Origin: 1, Priority: 1}, Limits: resolver.DefaultLimits, Depth: machine.DefaultDepth,
	}
	r.machine = machine.New(config, r, &pb.View{State: r.state.CloneVT(), IsSharded: true}, r.getTime())
	defer r.machine.Close()
	requests, results := make(chan struct{}), make(chan error)
	defer close(requests)
	go func() {
		runtime.LockOSThread()
		for range requests {
			results <- r.prepareTick()
		}
	}()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	runTick := func() {
		requests <- struct{}{}
		require.NoError(b, <-results)
		r.stepMachine()
	}
	for r.getTime().Monotonic < txn.SnapshotAge {
		runTick()
	}
	r.stepDuration, r.entryCount = 0, 0
	clear(r.countByStatus)
	for b.Loop() {
		runTick()
	}
	require.Equal(b, machine.PhaseHolding, r.machine.GetPhase())
	b.ReportMetric(float64(r.stepDuration)/float64(r.entryCount), "ns/entry")
	b.ReportMetric(100*float64(r.countByStatus[txn.StatusConflict])/float64(r.entryCount), "%conflicts")
	b.ReportMetric(100*float64(r.countByStatus[txn.StatusDeferred])/float64(r.entryCount), "%deferred")
}
