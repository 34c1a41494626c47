package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/gomodule/redigo/redis"
	"golang.org/x/sync/errgroup"
)

// ledgerArgument as the first argument measures Valkey on the ledger workload of 'seqkv bench'.
const ledgerArgument = "ledger"

const ledgerKey = "ledger"

var ledgerScript = redis.NewScript(1, `local balance = tonumber(redis.call("GET", KEYS[1]) or 0) + ARGV[1]
if balance < 0 then return redis.error_reply(balance) end
redis.call("SET", KEYS[1], balance)
return balance`)

// measureLedger runs clients in a closed loop. Each sends some scripts, and then waits until the primary and one replica
// have synced them.
func measureLedger(ctx context.Context, arguments []string) error {
	flags, o := flag.NewFlagSet("peers ledger", flag.ContinueOnError), &options{}
	flags.IntVar(&o.valkeyConnectionCount, "connections", 400, "number of clients")
	flags.IntVar(&o.valkeyIOThreadCount, "valkey-io-threads", 6, "io-threads of the Valkey primary")
	flags.DurationVar(&o.duration, "duration", 4*time.Second, "measured time")
	depth := flags.Int("depth", 1, "scripts that a client sends before it waits")
	if err := flags.Parse(arguments); err != nil {
		return err
	}
	if o.valkeyConnectionCount < 1 || *depth < 1 || o.duration <= 0 {
		return fmt.Errorf("--connections is %d, --depth %d and --duration %s, expected positive values",
			o.valkeyConnectionCount, *depth, o.duration)
	}
	directory, err := os.MkdirTemp("", "seqkv-peers-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	deployment, err := valkeyPeer{}.start(ctx, directory, o)
	if err != nil {
		return err
	}
	defer deployment.stop()

	var clients errgroup.Group
	latenciesByClient, start := make([][]time.Duration, o.valkeyConnectionCount), time.Now()
	for index := range latenciesByClient {
		clients.Go(func() (err error) {
			latenciesByClient[index], err = runLedgerClient(ctx, deployment.address, *depth, start.Add(o.duration))
			return err
		})
	}
	if err := clients.Wait(); err != nil {
		return err
	}
	elapsed, latencies := time.Since(start), slices.Concat(latenciesByClient...)
	if err := checkLedger(ctx, deployment.address, len(latencies)**depth); err != nil {
		return err
	}
	slices.Sort(latencies)
	fmt.Printf("valkey ledger, depth %d, %.0f/s, p50 %s p99 %s\n", *depth, float64(len(latencies)**depth)/elapsed.Seconds(),
		latencies[len(latencies)/2].Round(100*time.Microsecond), latencies[len(latencies)*99/100].Round(100*time.Microsecond))
	return nil
}

// runLedgerClient returns the latency of each round, of which it runs at least one.
func runLedgerClient(ctx context.Context, address string, depth int, end time.Time) ([]time.Duration, error) {
	conn, err := redis.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	if err := ledgerScript.Load(conn); err != nil {
		return nil, err
	}
	var latencies []time.Duration
	for len(latencies) == 0 || time.Now().Before(end) {
		start := time.Now()
		for range depth {
			// An error of Send is repeated by the next Do.
			_ = ledgerScript.SendHash(conn, ledgerKey, 1)
		}
		counts, err := redis.Ints(redis.DoContext(conn, ctx, "WAITAOF", 1, 1, valkeySyncTimeout.Milliseconds()))
		if err != nil {
			return nil, err
		}
		if slices.Min(counts) < 1 {
			return nil, fmt.Errorf("WAITAOF returned %v, expected the primary and one replica", counts)
		}
		latencies = append(latencies, time.Since(start))
	}
	return latencies, nil
}

func checkLedger(ctx context.Context, address string, expected int) error {
	conn, err := redis.DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	defer conn.Close()
	balance, err := redis.Int(conn.Do("GET", ledgerKey))
	if err == nil && balance != expected {
		return fmt.Errorf("balance is %d, expected %d", balance, expected)
	}
	return err
}
