package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/bench/loadgen"
	"github.com/seqkv/seqkv/internal/bench/workload"
	"github.com/seqkv/seqkv/internal/devcluster"
)

// WorkerCommand is the hidden subcommand that runs ServeWorker.
const WorkerCommand = "bench-worker"

// connectTimeout bounds the first connection to the stores.
const connectTimeout = 20 * time.Second

// Runtime settings of a worker. See journal/load-generator.md.
const (
	// A single-thread node among minIdleNodeCount or more allocates little, so it keeps Go's default, which
	// saves 4 MB. One of fewer nodes, or a client of the network API, allocates several times as much.
	minIdleNodeCount   = 64
	idleGCPercent      = 100
	busyGCPercent      = 400
	sequencerGCPercent = 200
	// maxSequencerProcs avoids the idle spinning of more threads than the pipeline can use.
	maxSequencerProcs = 8
)

// Connection says how nodes reach a cluster. It is part of the worker protocol.
type Connection struct {
	StoreAddresses   []string `json:"store_addresses"`
	RelayAddress     string   `json:"relay_address,omitempty"`
	ExcludeFromLease bool     `json:"exclude_from_lease"`
	TLSDirectory     string   `json:"tls_directory"`
	Insecure         bool     `json:"insecure"`
	// Transport is one of Transports, or empty for TransportEmbedded. The others connect to Endpoints,
	// with Token.
	Transport string   `json:"transport,omitempty"`
	Endpoints []string `json:"endpoints,omitempty"`
	Token     string   `json:"token,omitempty"`
}

func (c *Connection) open(ctx context.Context, name string, onSequencing func(bool)) (*seqkv.DB, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	if c.isRemote() {
		return c.dial(ctx)
	}
	config := seqkv.Config{
		Name: name, StoreAddresses: c.StoreAddresses, ExcludeFromLease: c.ExcludeFromLease,
		TLSDirectory: c.TLSDirectory, Insecure: c.Insecure, OnSequencing: onSequencing, RelayAddress: c.RelayAddress,
	}
	db, err := seqkv.Open(ctx, config)
	if err != nil {
		return nil, fmt.Errorf("connect to stores %v: %w", c.StoreAddresses, err)
	}
	return db, nil
}

// workerConfig is part of the worker protocol.
type workerConfig struct {
	// NodeCPUs and SequencerCPUs are the CPU affinity in each role. Empty means unchanged.
	NodeCPUs, SequencerCPUs []int
	Connection              Connection    `json:"connection"`
	Workload                workload.Spec `json:"workload"`
	WatchCount              int           `json:"watches,omitempty"`
	RefusalRetryTimeout     time.Duration `json:"refusal_retry_timeout,omitempty"`
	NodesPerProcess         int           `json:"nodes_per_process,omitempty"`
}

// ServeWorker is the main function of a worker process: a game server that embeds a node or calls one.
func ServeWorker(ctx context.Context) error { return loadgen.ServeWorker(ctx, openWorker) }

type worker struct {
	*busyWork
	// The executors take turns with dbs.
	dbs           []*seqkv.DB
	executorCount atomic.Int64
	workload      *workload.Workload
	spec          workload.Spec
	// isDirect selects runDirectly.
	isDirect            bool
	refusalRetryTimeout time.Duration
}

func openWorker(ctx context.Context, name string, encodedConfig []byte) (loadgen.Target, error) {
	var config workerConfig
	if err := json.Unmarshal(encodedConfig, &config); err != nil {
		return nil, err
	}
	selected, err := workload.New(config.Workload)
	if err != nil {
		return nil, err
	}
	// The coordinator sets GOMAXPROCS in the environment, so that no extra thread is ever created.
	nodeProcs, nodeGCPercent := runtime.GOMAXPROCS(0), busyGCPercent
	if nodeProcs == 1 && config.Workload.NodeCount >= minIdleNodeCount && !config.Connection.isRemote() {
		nodeGCPercent = idleGCPercent
	}
	busy := &busyWork{}
	configureRuntime := func(isSequencing bool) {
		if isSequencing {
			devcluster.SetAffinity(config.SequencerCPUs)
			busy.setProcs(max(nodeProcs, min(max(runtime.NumCPU(), len(config.SequencerCPUs)), maxSequencerProcs)))
			debug.SetGCPercent(sequencerGCPercent)
		} else {
			busy.setProcs(nodeProcs)
			debug.SetGCPercent(nodeGCPercent)
			devcluster.SetAffinity(config.NodeCPUs)
		}
	}
	configureRuntime(false)
	db, err := config.Connection.open(ctx, name, configureRuntime)
	dbs := []*seqkv.DB{db}
	// Only the first node can be the sequencer, because that role configures the whole process.
	for config.Connection.ExcludeFromLease = true; err == nil && len(dbs) < config.NodesPerProcess; {
		var further *seqkv.DB
		further, err = config.Connection.open(ctx, fmt.Sprintf("%s-%d", name, len(dbs)+1), nil)
		dbs = append(dbs, further)
	}
	if config.Connection.isRemote() {
		randomizeFirstCollection()
	}
	if err == nil && config.WatchCount > 0 {
		err = startPlayerWatches(db, config.Workload, config.WatchCount)
	}
	return &worker{
		busyWork: busy, dbs: dbs, workload: selected, spec: config.Workload,
		isDirect:            config.Workload.Name == workload.Market,
		refusalRetryTimeout: config.RefusalRetryTimeout,
	}, err
}

// randomizeFirstCollection allocates a random share of what precedes the next garbage collection. Workers start
// together and allocate at one rate, so hundreds would otherwise collect at the same moment on the same cores.
func randomizeFirstCollection() {
	samples := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(samples)
	freeBytes := int64(samples[0].Value.Uint64()) - int64(samples[1].Value.Uint64())
	runtime.KeepAlive(make([]byte, rand.Int64N(max(freeBytes, 1))))
}

func (w *worker) NewExecutor(random *rand.Rand) loadgen.Executor {
	// The library bounds every call, so a transaction needs no context with a timer.
	ctx, db := context.Background(), w.dbs[int(w.executorCount.Add(1))%len(w.dbs)]
	transaction := w.workload.NewTransaction(random)
	var current *loadgen.Record
	retryOption := seqkv.WithRetryTimeout(w.spec.GetRetryTimeout())
	runAttempt := func(tx *seqkv.Txn) error {
		current.BeginAttempt()
		err := transaction.Run(ctx, tx)
		if err == nil {
			current.ID = tx.ID()
		}
		return err
	}
	run := func() (*seqkv.Outcome, error) {
		if w.isDirect {
			return runDirectly(ctx, db, transaction, current)
		}
		if w.spec.HasIdempotencyKeys {
			key := fmt.Appendf(nil, "bench/operation/%016x%016x", rand.Uint64(), rand.Uint64())
			return db.RunTransaction(ctx, runAttempt, retryOption, seqkv.WithIdempotencyKey(key))
		}
		return db.RunTransaction(ctx, runAttempt, retryOption)
	}
	return func(record *loadgen.Record) (loadgen.State, error) {
		current = record
		transaction.Draw(record.Start)
		record.Tag = uint32(transaction.Counter + 1)
		if transaction.IsLarge {
			record.Tag |= loadgen.TagLarge
		}
		if transaction.HasNewPlayer {
			record.Tag |= loadgen.TagNewPlayer
		}
		if transaction.IsUnrelated {
			record.Tag |= loadgen.TagUnrelated
		}
		outcome, err := run()
		for err != nil && classifyFailure(record, err) == loadgen.StateRefused &&
			loadgen.Now().Sub(record.Start) < w.refusalRetryTimeout {
			// A refused attempt did not conflict, so it does not count.
			record.Attempts = max(record.Attempts, 1) - 1
			record.Tag |= loadgen.TagResubmitted
			record.SetLateness()
			outcome, err = run()
		}
		switch {
		case transaction.MustFail && errors.Is(err, seqkv.ErrConditionFailed):
			return loadgen.StateReadOnly, nil
		case err != nil:
			return classifyFailure(record, err), err
		case transaction.MustFail:
			return loadgen.StateWrongAnswer, fmt.Errorf("transaction %s committed with a false condition", outcome.ID)
		case outcome.ID.IsZero():
			return loadgen.StateReadOnly, nil
		case outcome.Status != seqkv.StatusCommitted || outcome.ID != record.ID:
			return loadgen.StateWrongAnswer, fmt.Errorf("transaction %s got %s for ID %s", seqkv.ID(record.ID),
				outcome.Status, outcome.ID)
		}
		record.Version = outcome.Version
		return loadgen.StateCommitted, nil
	}
}

// classifyFailure clears record.ID if err promises that there was no effect. The check then fails
// if there was one.
func classifyFailure(record *loadgen.Record, err error) loadgen.State {
	if errors.Is(err, seqkv.ErrOutcomeUnknown) {
		return loadgen.StateError
	}
	record.ID = seqkv.ID{}
	switch {
	case errors.Is(err, workload.ErrWrongAnswer), errors.Is(err, seqkv.ErrConditionFailed),
		errors.Is(err, seqkv.ErrIDReused):
		return loadgen.StateWrongAnswer
	case errors.Is(err, seqkv.ErrOverloaded), errors.Is(err, seqkv.ErrDiskFull):
		return loadgen.StateRefused
	case errors.Is(err, seqkv.ErrConflict):
		return loadgen.StateGivenUp
	default:
		return loadgen.StateError
	}
}

func (w *worker) GetCounters() map[string]float64 {
	families, _ := seqkv.GetMetrics().Gather()
	counters := map[string]float64{}
	addCounters(counters, families, 1)
	addHistograms(counters, families)
	return counters
}

func (w *worker) Close() (err error) {
	for _, db := range w.dbs {
		err = errors.Join(err, db.Close())
	}
	return err
}
