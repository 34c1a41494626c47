package simulation

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/simulation/overlay"
)

var (
	firstSeed  = flag.Uint64("first-seed", 1, "first seed")
	seedCount  = flag.Uint64("seed-count", uint64(len(layouts)), "number of seeds of TestSimulation")
	layoutName = flag.String("layout", "", "layout of TestSimulation; by default the seed selects it")
	faultNames = flag.String("faults", "", "comma-separated faults of TestSimulation; the default is all")
	logPath    = flag.String("log", "", "file that receives the log of all processes; use it with -seed-count 1")
	logsEvents = flag.Bool("events", false, "add every send and file operation, and the final stacks, to -log")
)

const (
	// runTimeout is the real time after which a run counts as hung.
	runTimeout    = 10 * time.Minute
	tailLineCount = 40
)

// runSlots limits the simulators that run at once. Each keeps one core busy.
var runSlots = make(chan struct{}, runtime.GOMAXPROCS(0))

// simulator is built once for all tests, in a directory that TestMain removes.
var simulator struct {
	build           sync.Once
	directory, path string
	err             error
}

func TestMain(m *testing.M) {
	m.Run()
	_ = os.RemoveAll(simulator.directory)
}

func buildSimulator(t *testing.T) string {
	changes := newOverlay(t)
	simulator.build.Do(func() {
		//nolint:usetesting // t.TempDir is removed while other tests need the simulator.
		if simulator.directory, simulator.err = os.MkdirTemp("", "simulator"); simulator.err == nil {
			simulator.path, simulator.err = changes.Build(t.Context(), simulator.directory)
		}
	})
	require.NoError(t, simulator.err)
	return simulator.path
}

// newOverlay skips the test on an unsupported toolchain, unless SEQKV_REQUIRE_SIMULATION is set.
func newOverlay(t *testing.T) *overlay.Overlay {
	changes, err := overlay.New(t.Context())
	if errors.Is(err, overlay.ErrUnsupportedToolchain) && os.Getenv("SEQKV_REQUIRE_SIMULATION") == "" {
		t.Skip(err)
	}
	require.NoError(t, err)
	return changes
}

// run is one start of the simulator.
type run struct {
	binary, layout, faults string
	seed                   uint64
	environment            []string
}

// execute returns the result and the log. A simulator that ends without a result has failed.
func (r run) execute(ctx context.Context) (result Result, log string) {
	select {
	case runSlots <- struct{}{}:
	case <-ctx.Done():
		return Result{Failure: "simulator: " + ctx.Err().Error()}, ""
	}
	defer func() { <-runSlots }()
	ctx, cancel := context.WithTimeout(ctx, runTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, r.binary, "-seed", strconv.FormatUint(r.seed, 10),
		"-layout", r.layout, "-faults", r.faults, "-events="+strconv.FormatBool(*logsEvents))
	var stderr bytes.Buffer
	// The environment of the test could set flags of the simulated commands.
	command.Env, command.Stderr = append([]string{"GOMAXPROCS=1", "GOGC=200"}, r.environment...), &stderr
	output, err := command.Output()
	if err == nil {
		err = json.Unmarshal(output, &result)
	}
	if *logPath != "" {
		err = errors.Join(err, os.WriteFile(*logPath, stderr.Bytes(), 0o600))
	}
	if err != nil {
		result.Failure = "simulator: " + err.Error()
	}
	return result, stderr.String()
}

func (r run) formatReplayCommand(testPattern string) string {
	return fmt.Sprintf("go test ./internal/simulation -run '%s' -first-seed %d -seed-count 1 "+
		"-layout '%s' -faults '%s' -log \"$PWD/simulation.log\"", testPattern, r.seed, r.layout, r.faults)
}

func getTail(log string) string {
	lines := strings.Split(log, "\n")
	return strings.Join(lines[max(0, len(lines)-tailLineCount):], "\n")
}

// check executes r, and fails the test if it fails.
func (r run) check(t *testing.T) Result {
	result, log := r.execute(t.Context())
	if result.Failure != "" {
		r.layout = cmp.Or(r.layout, result.Layout)
		t.Errorf("seed %d: %s\nend of the log:\n%s\nreplay with\n%s",
			r.seed, result.Failure, getTail(log), r.formatReplayCommand("^TestSimulation$"))
	}
	return result
}

func TestSimulation(t *testing.T) {
	t.Parallel()
	binary := buildSimulator(t)
	runs := make([]run, *seedCount)
	for index := range runs {
		runs[index] = run{binary: binary, layout: *layoutName, faults: *faultNames, seed: *firstSeed + uint64(index)}
	}
	runSeeds(t, runs)
}

// runSeeds requires all runs to pass, and returns the sum of their results.
func runSeeds(t *testing.T, runs []run) Result {
	results := make([]Result, len(runs))
	var group sync.WaitGroup
	for index, r := range runs {
		group.Go(func() { results[index] = r.check(t) })
	}
	group.Wait()
	total := Result{FaultCounts: make(map[string]int), PathCounts: make(map[string]int)}
	for _, result := range results {
		total.Duration += result.Duration
		total.OperationCount += result.OperationCount
		total.CommitCount += result.CommitCount
		for name, count := range result.FaultCounts {
			total.FaultCounts[name] += count
		}
		for name, count := range result.PathCounts {
			total.PathCounts[name] += count
		}
	}
	t.Logf("%d seeds, %s simulated, %d calls, %d commits, faults %v, paths %v", len(results),
		total.Duration.Round(time.Second), total.OperationCount, total.CommitCount, total.FaultCounts, total.PathCounts)
	return total
}

// TestSeedDeterminesTrace runs each seed twice, with garbage collections at different moments. It
// compares an eighth of -seed-count, and at least two.
func TestSeedDeterminesTrace(t *testing.T) {
	t.Parallel()
	binary := buildSimulator(t)
	hashes := make([][2]string, max(2, *seedCount/8))
	var runs sync.WaitGroup
	for index := range hashes {
		for repetition, environment := range [][]string{{"GOGC=200"}, {"GOGC=50", "SIMULATED_ROOT_PREEMPTION=1"}} {
			runs.Go(func() {
				r := run{binary: binary, seed: *firstSeed + uint64(index), environment: environment}
				result, log := r.execute(t.Context())
				assert.NotEmpty(t, result.TraceHash, "%s\n%s", result.Failure, getTail(log))
				hashes[index][repetition] = result.TraceHash
			})
		}
	}
	runs.Wait()
	for index, pair := range hashes {
		seed := *firstSeed + uint64(index)
		assert.Equal(t, pair[0], pair[1], "trace hashes of seed %d; compare two logs with -events", seed)
		assert.False(t, slices.Contains(hashes[:index], pair), "two seeds have the trace hash %s", pair[0])
	}
}

// failedRuns has each run that has found a fault. Its layout and faults are named, so new ones do not change it.
var failedRuns = []run{
	// An import waited for a source that had lost power.
	{seed: 100358, layout: "automatic", faults: "replace-lost-store"},
	// 'cluster rebalance' waited for the moves that began after it.
	{seed: 7, layout: "automatic", faults: "pause,file-damage,disk-rollback,replace-store,disk-loss,clock-jump"},
	// A sequencer on a node aborted a transaction, because the stores were down for a second during its prefetch.
	{seed: 1, layout: "automatic", faults: "split-after-merge,crash,disk-loss,replace-store"},
	// 'upgrade finalize' failed while the sequencer ran on a store.
	{seed: 12, layout: "upgraded", faults: "finalize-upgrade"},
	// A corrupt engine repeated a compaction without delay, so simulated time stopped.
	{seed: 114, layout: "large-sharded", faults: "file-damage,partition-from-stores"},
	// A bulk load waited 30 s for a store that had lost power, and 'cluster replace' waited for the load.
	{seed: 11, layout: "bulk-sharded", faults: "replace-lost-store"},
}

func TestSeedsThatHaveFailed(t *testing.T) {
	t.Parallel()
	binary := buildSimulator(t)
	runs := slices.Clone(failedRuns)
	for index := range runs {
		runs[index].binary = binary
	}
	runSeeds(t, runs)
}
