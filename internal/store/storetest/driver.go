package storetest

import (
	"context"
	"errors"
	"maps"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// Timeout limits each wait for a backend.
	Timeout    = 60 * time.Second
	retryDelay = 10 * time.Millisecond
	origin     = 7
	// maxEnqueuesInFlight keeps a large test below the backends' overload limits.
	maxEnqueuesInFlight = 256
)

// Decision is a transaction with the outcome that the Driver gives it.
type Decision struct {
	Transaction txn.Transaction
	// Outcome needs Status and, for a loser, its details.
	Outcome txn.Outcome
	IsQuery bool
}

func (d *Decision) encodeEntry() txn.Entry {
	if d.IsQuery {
		return txn.EncodeQuery(d.Transaction.ID, origin)
	}
	return txn.EncodeEntry(&d.Transaction, origin)
}

// Driver is a sequencer whose verdicts are scripted. It keeps a model of the expected state.
// It is not safe for concurrent use.
type Driver struct {
	Backends []store.Backend
	// State is the expected state after the last prepared batch.
	State *pb.State
	// Snapshots has the expected content at the last version of each prepared batch.
	Snapshots map[uint64]Model
	// Records has the expected outcome of each decided ID.
	Records map[txn.ID]txn.Record

	t              testing.TB
	partitionCount int
	// supersededAt has, per version, a time before the commit of the batch that superseded it.
	supersededAt map[uint64]time.Time
}

// NewDriver returns a Driver that holds the lease of an empty cluster.
func NewDriver(t testing.TB, backends []store.Backend) *Driver {
	d := &Driver{
		Backends: backends, State: &pb.State{}, Snapshots: map[uint64]Model{0: {}}, Records: map[txn.ID]txn.Record{},
		t: t, supersededAt: map[uint64]time.Time{},
	}
	for _, backend := range backends {
		require.Eventually(t, func() bool {
			return backend.CheckReady() == nil
		}, Timeout, retryDelay, "backend is not ready")
	}
	d.UpdatePartitionCount()
	d.Acquire()
	return d
}

// UpdatePartitionCount makes the following batches drain all partitions that the cluster has now.
func (d *Driver) UpdatePartitionCount() {
	d.partitionCount = len(d.WaitForView(d.Backends[0], func(view *pb.View) bool {
		return len(view.LeaderAddresses) > 0
	}).LeaderAddresses)
}

// NewContext returns a context that ends after Timeout or with the test.
func (d *Driver) NewContext() context.Context {
	ctx, cancel := context.WithTimeout(d.t.Context(), Timeout)
	d.t.Cleanup(cancel)
	return ctx
}

// GetBackend returns the backend with index modulo the process count.
func (d *Driver) GetBackend(index int) store.Backend { return d.Backends[index%len(d.Backends)] }

// GetModel returns the expected content after the last prepared batch.
func (d *Driver) GetModel() Model { return d.Snapshots[d.State.Version] }

// WaitForView returns the first view of backend that matches.
func (d *Driver) WaitForView(backend store.Backend, matches func(*pb.View) bool) (found *pb.View) {
	ctx, cancel := context.WithCancel(d.NewContext())
	defer cancel()
	backend.Watch(ctx, func(view *pb.View) {
		if found == nil && matches(view) {
			found = view
			cancel()
		}
	})
	require.NotNil(d.t, found, "no matching view within %s", Timeout)
	return found
}

// Acquire raises the epoch.
func (d *Driver) Acquire() {
	update := &pb.Update{Kind: pb.Update_KIND_ACQUIRE, Epoch: d.State.Epoch, Candidate: newCandidate(origin, 1)}
	var state *pb.State
	var err error
	d.retry(func() error {
		state, err = d.Backends[0].Update(d.NewContext(), update)
		return err
	})
	// A retry after a lost reply is refused, because the first attempt raised the epoch.
	require.NotNil(d.t, state, "acquire: %v", err)
	require.Equal(d.t, d.State.Epoch+1, state.Epoch, "acquire: %v", err)
	require.NoError(d.t, store.ApplyUpdate(d.State, update))
}

func newCandidate(origin uint64, priority uint32) *pb.Candidate {
	return &pb.Candidate{Origin: origin, Name: "node", Address: "127.0.0.1:1", Priority: priority}
}

// retry repeats call while it returns an error that a client would retry, up to Timeout.
func (d *Driver) retry(call func() error) {
	for deadline := time.Now().Add(Timeout); time.Now().Before(deadline); time.Sleep(retryDelay) {
		if err := call(); !errors.Is(err, txn.ErrUnavailable) && !errors.Is(err, txn.ErrOverloaded) {
			return
		}
	}
}

// NewWinner returns a transaction that commits.
func (d *Driver) NewWinner(mutations ...txn.Mutation) *Decision {
	return &Decision{
		Transaction: txn.Transaction{ID: txn.NewID(d.Backends[0].Now()), Mutations: mutations},
		Outcome:     txn.Outcome{Status: txn.StatusCommitted},
	}
}

// NewLoser returns a transaction that conflicts.
func (d *Driver) NewLoser(mutations ...txn.Mutation) *Decision {
	decision := d.NewWinner(mutations...)
	decision.Outcome = txn.Outcome{
		Status: txn.StatusConflict, Conflict: &txn.Conflict{Reason: txn.ConflictKey, Key: []byte("hot"), Version: 3},
	}
	return decision
}

// Enqueue enqueues the decisions concurrently, spread over all processes, and waits for them.
func (d *Driver) Enqueue(decisions ...*Decision) {
	failures := make([]error, len(decisions))
	slots := make(chan struct{}, maxEnqueuesInFlight)
	var group sync.WaitGroup
	for index, decision := range decisions {
		slots <- struct{}{}
		group.Go(func() {
			d.retry(func() error {
				failures[index] = WaitForCallback(func(done func(error)) {
					d.GetBackend(index).Enqueue(decision.encodeEntry(), done)
				})
				return failures[index]
			})
			<-slots
		})
	}
	group.Wait()
	require.NoError(d.t, errors.Join(failures...))
}

// WaitForCallback calls start and returns the error that it passes to done.
func WaitForCallback(start func(done func(error))) error {
	result := make(chan error, 1)
	start(func(err error) { result <- err })
	select {
	case err := <-result:
		return err
	case <-time.After(Timeout):
		return errors.New("done was not called within the timeout")
	}
}

// drain returns the entries of each partition from the cursors of State, as one chunk per
// partition. It stops once it has seen every ID of decisions.
func (d *Driver) drain(backend store.Backend, decisions []*Decision) []*pb.Chunk {
	ctx, cancel := context.WithCancel(d.NewContext())
	defer cancel()
	missing := map[txn.ID]bool{}
	for _, decision := range decisions {
		missing[decision.Transaction.ID] = true
	}
	var mutex sync.Mutex
	var group sync.WaitGroup
	merged := make([]*pb.Chunk, d.partitionCount)
	failures := make([]error, d.partitionCount)
	for index := range merged {
		all := &pb.Chunk{Partition: uint32(index), Start: store.GetCursor(d.State, uint32(index))}
		merged[index] = all
		getEnd := func() uint64 { return all.Start + uint64(len(all.Entries)) }
		emit := func(chunk *pb.Chunk) error {
			if chunk.Partition != all.Partition || chunk.Start != getEnd() || len(chunk.Times) != len(chunk.Entries) ||
				len(chunk.Entries) > store.MaxChunkEntries {
				d.t.Errorf(
					"chunk has partition %d, start %d, %d entries and %d times; expected partition %d and start %d",
					chunk.Partition, chunk.Start, len(chunk.Entries), len(chunk.Times), all.Partition, getEnd())
			}
			all.Entries, all.Times = append(all.Entries, chunk.Entries...), append(all.Times, chunk.Times...)
			mutex.Lock()
			defer mutex.Unlock()
			for _, entry := range chunk.Entries {
				delete(missing, txn.Entry(entry).ID())
			}
			if len(missing) == 0 {
				cancel()
			}
			return nil
		}
		group.Go(func() {
			d.retry(func() error {
				failures[index] = backend.Drain(ctx, &pb.DrainRequest{Partition: all.Partition, Start: getEnd()}, emit)
				if ctx.Err() != nil {
					return nil
				}
				return failures[index]
			})
		})
	}
	group.Wait()
	require.Zero(d.t, len(missing), "acknowledged entries were not drained: %v", errors.Join(failures...))
	return merged
}

// Prepare enqueues and drains decisions, and returns the next batch without committing it.
// The order of the transactions in the batch is the order of the queue.
func (d *Driver) Prepare(decisions ...*Decision) *pb.Batch {
	d.Enqueue(decisions...)
	return d.Decide(decisions...)
}

// Decide is Prepare for decisions that are enqueued already. Other entries are skipped.
func (d *Driver) Decide(decisions ...*Decision) *pb.Batch {
	startTime := time.Now()
	batch := &pb.Batch{
		Epoch: d.State.Epoch, Sequence: d.State.Sequence + 1, FirstVersion: d.State.Version + 1,
		LastVersion: d.State.Version,
		Time:        d.Backends[0].Now(), Horizon: d.State.Horizon, MaxIdTime: d.State.MaxIdTime,
	}
	model := maps.Clone(d.GetModel())
	byID := map[txn.ID]*Decision{}
	for _, decision := range decisions {
		byID[decision.Transaction.ID] = decision
	}
	var chunks []*pb.Chunk
	if len(decisions) > 0 {
		chunks = d.drain(d.GetBackend(int(batch.Sequence)), decisions)
	}
	for _, chunk := range chunks {
		if len(chunk.Entries) > 0 {
			batch.Spans = append(batch.Spans, &pb.Span{
				Partition: chunk.Partition, Start: chunk.Start, Count: uint32(len(chunk.Entries)),
				Committed: chunk.Committed,
			})
		}
		for _, entry := range chunk.Entries {
			d.decideEntry(batch, model, entry, byID[txn.Entry(entry).ID()])
		}
	}
	_, err := store.ApplyBatch(d.State, batch)
	require.NoError(d.t, err)
	d.Snapshots[batch.LastVersion] = model
	if batch.LastVersion >= batch.FirstVersion {
		d.supersededAt[batch.FirstVersion-1] = startTime
	}
	return batch
}

func (d *Driver) decideEntry(batch *pb.Batch, model Model, entry txn.Entry, decision *Decision) {
	id := entry.ID()
	if decision == nil || d.Records[id] != nil {
		batch.Results = store.AppendResult(batch.Results, store.StatusSkipped, nil)
		return
	}
	outcome := decision.Outcome
	if outcome.Status == txn.StatusCommitted {
		batch.LastVersion++
		outcome.AddResults = model.apply(&decision.Transaction, batch.LastVersion)
	}
	detail := txn.AppendDetail(nil, &outcome)
	batch.Results, batch.MaxIdTime =
		store.AppendResult(batch.Results, outcome.Status, detail), max(batch.MaxIdTime, id.Time())
	d.Records[id] = txn.AppendRecord(nil, id, entry.Hash(), outcome.Status, batch.LastVersion, batch.Time, detail)
}

// Commit sends batch to backend until it gets a definite answer, and returns that.
func (d *Driver) Commit(backend store.Backend, batch *pb.Batch) (err error) {
	d.retry(func() error {
		err = WaitForCallback(func(done func(error)) { backend.Commit(batch, done) })
		return err
	})
	return err
}

// Apply prepares a batch and commits it, through a different process each time.
func (d *Driver) Apply(decisions ...*Decision) *pb.Batch {
	batch := d.Prepare(decisions...)
	require.NoError(d.t, d.Commit(d.GetBackend(int(batch.Sequence)+1), batch))
	return batch
}
