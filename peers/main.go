// Command peers finds the sustained rate of seqkv, PostgreSQL and Valkey on the trade workload,
// with the same load generator and transaction code, and plots p99 against the offered rate. It is
// a separate module so that the peers' clients stay out of seqkv's dependencies.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/seqkv/seqkv/internal/bench/loadgen"
	"github.com/seqkv/seqkv/internal/bench/workload"
)

// workerArgument as the first argument makes the process a worker.
const workerArgument = "worker"

// System names.
const (
	systemSeqkv    = "seqkv"
	systemRESP     = "seqkv-resp"
	systemPostgres = "postgres"
	systemValkey   = "valkey"
)

type options struct {
	systems      []string
	playerCount  int
	processCount int
	initialRate  float64
	// rates, if not empty, replaces the search.
	rates            []float64
	warmup, duration time.Duration
	outputDirectory  string
	seqkvBinary      string

	postgresConnectionCount int
	valkeyConnectionCount   int
	valkeyIOThreadCount     int
	respConnectionCount     int
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runCommand(ctx, os.Args[1:])
	stop()
	if err != nil && !errors.Is(err, flag.ErrHelp) {
		fmt.Fprintln(os.Stderr, "peers:", err)
		os.Exit(1)
	}
}

func runCommand(ctx context.Context, arguments []string) error {
	if len(arguments) > 0 && arguments[0] == workerArgument {
		return loadgen.ServeWorker(ctx, openWorker)
	}
	if len(arguments) > 0 && arguments[0] == ledgerArgument {
		return measureLedger(ctx, arguments[1:])
	}
	options, err := parseOptions(arguments)
	if err != nil {
		return err
	}
	return compareSystems(ctx, options)
}

func parseOptions(arguments []string) (*options, error) {
	o := &options{}
	flags := flag.NewFlagSet("peers", flag.ContinueOnError)
	systems := flags.String("systems", "seqkv,postgres,valkey",
		"systems to measure; the others keep their rows in the output directory")
	flags.IntVar(&o.playerCount, "players", workload.GetDefaultPlayerCount(0), "number of players")
	flags.IntVar(&o.processCount, "nodes", 16, "number of client processes")
	flags.Float64Var(&o.initialRate, "rate", 2000, "first offered rate of each search")
	flags.Func("rates", "comma-separated offered rates to run instead of a search", o.addRates)
	flags.DurationVar(&o.warmup, "warmup", 3*time.Second, "unmeasured time before each rate")
	flags.DurationVar(&o.duration, "duration", 15*time.Second, "measured time per rate")
	flags.StringVar(&o.outputDirectory, "output-dir", "results", "directory for "+tableFileName+" and "+plotFileName)
	flags.StringVar(&o.seqkvBinary, "seqkv", "", "seqkv binary (default: build this checkout)")
	flags.IntVar(&o.postgresConnectionCount, "postgres-connections", 32, "connections to PostgreSQL over all processes")
	flags.IntVar(&o.valkeyConnectionCount, "valkey-connections", 128, "connections to Valkey over all processes")
	flags.IntVar(&o.valkeyIOThreadCount, "valkey-io-threads", 6, "io-threads of the Valkey primary")
	flags.IntVar(&o.respConnectionCount, "resp-connections", 1024, "connections to seqkv-resp over all processes")
	if err := flags.Parse(arguments); err != nil {
		return nil, err
	}
	o.systems = strings.FieldsFunc(*systems, func(r rune) bool { return r == ',' })
	for _, name := range o.systems {
		if name != systemSeqkv && peers[name] == nil {
			return nil, fmt.Errorf("--systems has %q, expected seqkv, seqkv-resp, postgres or valkey", name)
		}
	}
	switch {
	case flags.NArg() > 0:
		return nil, fmt.Errorf("unexpected argument %q", flags.Arg(0))
	case o.processCount < 1 ||
		o.processCount > min(o.postgresConnectionCount, o.valkeyConnectionCount, o.respConnectionCount):
		return nil, fmt.Errorf("--nodes is %d, expected from 1 to the connection counts", o.processCount)
	case !(o.initialRate >= 1) || o.duration < time.Second || o.warmup < 0:
		return nil, fmt.Errorf("--rate is %g, --duration %s and --warmup %s, expected at least 1, 1s and 0s",
			o.initialRate, o.duration, o.warmup)
	}
	return o, (&workload.Spec{Name: workload.Trade, PlayerCount: o.playerCount}).Validate()
}

func (o *options) addRates(list string) error {
	for text := range strings.SplitSeq(list, ",") {
		rate, err := strconv.ParseFloat(text, 64)
		if err != nil || !(rate >= 1) {
			return fmt.Errorf("rate is %q, expected a number of at least 1", text)
		}
		o.rates = append(o.rates, rate)
	}
	return nil
}

// visitRates calls measure with each of rates, or with the steps of a search.
func (o *options) visitRates(measure func(rate float64) (*loadgen.Result, error)) error {
	if len(o.rates) == 0 {
		return loadgen.SearchRate(o.initialRate, measure)
	}
	for _, rate := range o.rates {
		if _, err := measure(rate); err != nil {
			return err
		}
	}
	return nil
}

func compareSystems(ctx context.Context, options *options) error {
	for _, name := range options.systems {
		if peer := peers[name]; peer != nil {
			if err := peer.findPrograms(); err != nil {
				return err
			}
		}
	}
	if err := os.MkdirAll(options.outputDirectory, 0o755); err != nil {
		return err
	}
	tablePath := filepath.Join(options.outputDirectory, tableFileName)
	rows, err := readRows(tablePath)
	if err != nil {
		return err
	}
	for _, name := range options.systems {
		fmt.Fprintf(os.Stderr, "== %s\n", name)
		results, err := measureSystem(ctx, name, options)
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		rows = slices.DeleteFunc(rows, func(row row) bool { return row.system == name })
		rows = append(rows, newRows(name, results)...)
		if err := writeRows(tablePath, rows); err != nil {
			return err
		}
	}
	return errors.Join(printSummary(os.Stdout, rows),
		writePlot(filepath.Join(options.outputDirectory, plotFileName), rows))
}

// measureSystem returns the steps of one search, whose answer check has passed.
func measureSystem(ctx context.Context, name string, options *options) ([]loadgen.Result, error) {
	directory, err := os.MkdirTemp("", "seqkv-peers-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	if name == systemSeqkv {
		return measureSeqkv(ctx, directory, options)
	}
	return measurePeer(ctx, name, directory, options)
}
