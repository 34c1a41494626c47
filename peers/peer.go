package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/seqkv/seqkv/internal/bench"
	"github.com/seqkv/seqkv/internal/bench/loadgen"
	"github.com/seqkv/seqkv/internal/bench/workload"
)

const (
	chunkPlayerCount = 1000
	chunkConcurrency = 8
)

// peer is a system that is driven through a third-party client, run as a primary and two replicas.
type peer interface {
	findPrograms() error
	// start returns when a commit is confirmed by one replica.
	start(ctx context.Context, directory string, options *options) (*deployment, error)
	connect(ctx context.Context, address string) (connection, error)
}

// deployment is a running peer.
type deployment struct {
	address         string
	connectionCount int
	// finishLoad prepares the loaded data for the measurement.
	finishLoad func(context.Context) error
	stop       func()
}

// connection runs one operation at a time.
type connection interface {
	// insertRows stores initial rows.
	insertRows(ctx context.Context, keys, values [][]byte) error
	// readValues returns the value of each key, or nil.
	readValues(ctx context.Context, keys [][]byte) ([][]byte, error)
	// runAttempt runs transaction once. It returns after the commit is synced on the primary and
	// on one replica, or with errConflict.
	runAttempt(ctx context.Context, transaction *workload.Transaction) error
	close()
}

var peers = map[string]peer{
	systemPostgres: postgresPeer{}, systemValkey: valkeyPeer{}, systemRESP: respPeer{new(atomic.Int64)},
}

func measurePeer(ctx context.Context, name, directory string, options *options) ([]loadgen.Result, error) {
	deployment, err := peers[name].start(ctx, directory, options)
	if err != nil {
		return nil, err
	}
	defer deployment.stop()
	pool, err := openPool(ctx, peers[name], deployment.address, chunkConcurrency)
	if err != nil {
		return nil, err
	}
	defer pool.close()
	if err := loadPeer(ctx, deployment, pool, options.playerCount); err != nil {
		return nil, err
	}
	// The kernel would otherwise write the loaded data back during the measurement, and delay fsyncs.
	syscall.Sync()
	results, err := searchPeerRate(ctx, directory, options, workerConfig{
		System: name, Address: deployment.address, ConnectionCount: deployment.connectionCount / options.processCount,
		Workload: workload.Spec{Name: workload.Trade, PlayerCount: options.playerCount, Seed: rand.Uint64()},
	})
	if err != nil {
		return nil, err
	}
	return results, checkTotals(ctx, pool, options.playerCount)
}

func loadPeer(ctx context.Context, deployment *deployment, pool pool, playerCount int) error {
	err := forEachChunk(ctx, "load", pool, playerCount, func(connection connection, keys, values [][]byte) error {
		return connection.insertRows(ctx, keys, values)
	})
	if err != nil {
		return err
	}
	return deployment.finishLoad(ctx)
}

func searchPeerRate(
	ctx context.Context,
	directory string,
	options *options,
	config workerConfig,
) (results []loadgen.Result, err error) {
	binary, err := os.Executable()
	if err != nil {
		return nil, err
	}
	workerPool, err := loadgen.StartWorkerPool(ctx, loadgen.WorkerPoolOptions{
		Command:     []string{binary, workerArgument},
		Environment: []string{fmt.Sprint("GOMAXPROCS=", bench.GetDefaultProcs(options.processCount)), "GOGC=400"},
		WorkerCount: options.processCount, FirstNumber: 1, LogDirectory: directory, Seed: config.Workload.Seed,
		Configure: func(worker *loadgen.Worker) { worker.Config = config },
	})
	if err != nil {
		return nil, err
	}
	defer workerPool.Close()
	err = options.visitRates(func(rate float64) (*loadgen.Result, error) {
		start := loadgen.Now().Add(workerPool.GetLeadTime())
		schedule := loadgen.Schedule{Start: start, End: start.Add(options.warmup + options.duration), Rate: rate}
		if err := workerPool.Begin(ctx, schedule, options.warmup); err != nil {
			return nil, err
		}
		if err := loadgen.SleepUntil(ctx, schedule.End); err != nil {
			return nil, err
		}
		measurement, err := workerPool.Finish(ctx)
		if err != nil {
			return nil, err
		}
		result := measurement.GetResult()
		results = append(results, result)
		fmt.Fprintf(os.Stderr, "%s, conflicts %.2f%%\n", result.GetSummary(), 100*result.ConflictRate)
		// Any error other than overload or conflicts means that the set-up is unfair or broken.
		for _, state := range []loadgen.State{loadgen.StateWrongAnswer, loadgen.StateError} {
			if message, exists := result.Errors[state.String()]; exists {
				return nil, fmt.Errorf("a transaction failed: %s", message)
			}
		}
		return &result, nil
	})
	return results, err
}

// forEachChunk calls process with a connection and the initial rows of each chunk of players.
func forEachChunk(
	ctx context.Context,
	description string,
	pool pool,
	playerCount int,
	process func(connection, [][]byte, [][]byte) error,
) error {
	chunks := bench.ChunkOptions{
		Description: description, Progress: os.Stderr, End: playerCount, ChunkSize: chunkPlayerCount,
		Concurrency: cap(pool),
	}
	return bench.ForEachChunk(ctx, chunks, func(_ context.Context, first, end int) error {
		var keys, values [][]byte
		workload.GenerateRows(first, end, func(key, value []byte) {
			keys, values = append(keys, key), append(values, value)
		})
		connection := <-pool
		defer func() { pool <- connection }()
		return process(connection, keys, values)
	})
}

func checkTotals(ctx context.Context, pool pool, playerCount int) error {
	var mutex sync.Mutex
	var totals workload.Totals
	err := forEachChunk(ctx, "check", pool, playerCount, func(connection connection, keys, _ [][]byte) error {
		values, err := connection.readValues(ctx, keys)
		mutex.Lock()
		defer mutex.Unlock()
		for index := 0; index < len(values) && err == nil; index++ {
			err = totals.AddRow(keys[index], values[index])
		}
		return err
	})
	if err != nil {
		return err
	}
	return totals.Check(workload.GetDataset(workload.Trade), playerCount)
}
