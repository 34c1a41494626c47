package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/bench/loadgen"
	"github.com/seqkv/seqkv/internal/bench/workload"
)

// poolTimeout equals the call timeout of package seqkv. The peers do not order retries, so those back off.
const (
	poolTimeout = 5 * time.Second
	minBackoff  = time.Millisecond
	maxBackoff  = 128 * time.Millisecond
)

var errConflict = errors.New("conflict")

// pool has the idle connections.
type pool chan connection

func openPool(ctx context.Context, peer peer, address string, size int) (pool, error) {
	connections := make(pool, size)
	for range size {
		connection, err := peer.connect(ctx, address)
		if err != nil {
			connections.close()
			return nil, err
		}
		connections <- connection
	}
	return connections, nil
}

func (p pool) close() {
	for len(p) > 0 {
		(<-p).close()
	}
}

type workerConfig struct {
	System          string
	Address         string
	ConnectionCount int
	Workload        workload.Spec
}

type worker struct {
	pool     pool
	workload *workload.Workload
}

func openWorker(ctx context.Context, _ string, encodedConfig []byte) (loadgen.Target, error) {
	var config workerConfig
	if err := json.Unmarshal(encodedConfig, &config); err != nil {
		return nil, err
	}
	selected, err := workload.New(config.Workload)
	if err != nil {
		return nil, err
	}
	connections, err := openPool(ctx, peers[config.System], config.Address, config.ConnectionCount)
	return &worker{pool: connections, workload: selected}, err
}

func (w *worker) NewExecutor(random *rand.Rand) loadgen.Executor {
	transaction := w.workload.NewTransaction(random)
	timer := time.NewTimer(poolTimeout)
	return func(record *loadgen.Record) (loadgen.State, error) {
		transaction.Draw(record.Start)
		timer.Reset(poolTimeout)
		defer timer.Stop()
		select {
		case connection := <-w.pool:
			// A retry keeps the connection, so that it does not wait behind later arrivals.
			defer func() { w.pool <- connection }()
			return runTransaction(connection, transaction, record)
		case <-timer.C:
			return loadgen.StateRefused, fmt.Errorf("no free connection within %s", poolTimeout)
		}
	}
}

func runTransaction(
	connection connection,
	transaction *workload.Transaction,
	record *loadgen.Record,
) (loadgen.State, error) {
	deadline := loadgen.Now().Add(workload.RetryTimeout)
	for backoff := time.Duration(0); ; backoff = min(max(2*backoff, minBackoff), maxBackoff) {
		record.Attempts++
		switch err := connection.runAttempt(context.Background(), transaction); {
		case err == nil:
			return loadgen.StateCommitted, nil
		case errors.Is(err, workload.ErrWrongAnswer):
			return loadgen.StateWrongAnswer, err
		case isOverloaded(err):
			return loadgen.StateRefused, err
		case !errors.Is(err, errConflict):
			return loadgen.StateError, err
		case loadgen.Now() > deadline:
			return loadgen.StateGivenUp, err
		}
		time.Sleep(rand.N(backoff + 1))
	}
}

func (w *worker) GetCounters() map[string]float64 { return nil }

func (w *worker) Close() error {
	w.pool.close()
	return nil
}

// write is one row that a transaction rewrites.
type write struct{ key, value []byte }

// writeSet implements workload.Writer.
type writeSet []write

func (w *writeSet) Put(key, value []byte, _ ...seqkv.PutOption) {
	*w = append(*w, write{key: key, value: slices.Clone(value)})
}

// computeWrites runs the transaction's logic on the values of its keys.
func computeWrites(transaction *workload.Transaction, values [][]byte) (writeSet, error) {
	items := make([]seqkv.Item, len(values))
	for index, value := range values {
		items[index].Value = value
	}
	writes := make(writeSet, 0, transaction.WriteCount)
	err := transaction.Rewrite(items, &writes)
	return writes, err
}
