// Package simulation runs a whole cluster of production stores and nodes in one process, on
// simulated time, network and disks. It injects faults under the workload of package workload, and
// checks the recorded history and the cluster's progress. A seed determines the whole run.
//
// To add a fault, define a Fault and list it in commonFaults or in a layout. To add a planted bug,
// list it in planted_test.go. See docs/internals/testing.md for the commands and journal/simulation.md for
// the design.
package simulation

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/platform"
	"github.com/seqkv/seqkv/internal/simulation/network"
	"github.com/seqkv/seqkv/internal/simulation/process"
	"github.com/seqkv/seqkv/internal/simulation/trace"
	"github.com/seqkv/seqkv/test/history"
	"github.com/seqkv/seqkv/test/workload"
)

const (
	roundCount    = 6
	maxPreemption = 5 * time.Millisecond
	// maxCallDuration is the documented limit.
	maxCallDuration = 5 * time.Second
	// maxRunDuration ends a run in which a step blocks for ever, and maxSentBytes one in which two
	// processes repeat an exchange without delay.
	maxRunDuration = 15 * time.Minute
	maxSentBytes   = 1 << 30
	// One in putsOnlyInterval runs commits only puts. There, a batch over the wrong entries gives
	// wrong answers instead of stopping the stores.
	putsOnlyInterval = 8
)

// Config selects a run.
type Config struct {
	Seed uint64
	// Layout is a key of layouts. By default the seed selects it.
	Layout string
	// Faults has names of faults. The default is all that apply to the layout.
	Faults []string
	// Log receives the log of all processes. Events, if set, receives every event.
	Log, Events io.Writer
}

// Result describes a finished run.
type Result struct {
	// Failure is empty if the run passed.
	Failure string
	// TraceHash covers every byte sent, file operation and log line, each with its time and the
	// number of goroutine switches before it, and the history.
	TraceHash      string
	Layout         string
	Duration       time.Duration
	OperationCount int
	CommitCount    int
	FaultCounts    map[string]int
	// PathCounts has the keys of overlay.CachePaths that the run has reached.
	PathCounts map[string]int
}

// Run runs one simulation and passes its result to exit, which must end the program.
func Run(config Config, exit func(Result)) error {
	shape, faults, err := config.selectLayout()
	if err != nil {
		return err
	}
	events := &trace.Trace{Log: config.Log, Events: config.Events}
	links := network.New(events)
	return process.Simulate(config.Seed, links, func() {
		events.Start()
		slog.SetDefault(slog.New(slog.NewTextHandler(events, nil)))
		c := newCluster(shape, events, links)
		platform.ReadBootClock = c.readBootClock
		go func() {
			c.runScenario(faults, config.Seed)
			c.failures <- ""
		}()
		go c.watchLimits()
		c.result.Failure = <-c.failures
		c.result.TraceHash, c.result.Duration = events.GetHash(), c.recorder.Now()
		c.result.PathCounts = process.PathCounts
		exit(c.result)
	})
}

func (c *Cluster) runScenario(faults []Fault, seed uint64) {
	c.startCluster()
	idleLatency := c.measureLatency()
	process.SetPreemption(pickOne[uint32](0, 1000, 100, 20), pickOne(100*time.Microsecond, maxPreemption))
	options := workload.Options{
		Seed: rand.Uint64(), WorkersPerClient: pickOne(1, 2, 4),
		// In a cluster that is almost idle, no later request completes what an earlier one left undone.
		MeanPause:   pickOne[time.Duration](5, 10, 10, 20, 500) * time.Millisecond,
		HasOnlyPuts: rand.N(putsOnlyInterval) == 0 || c.layout.hasOnlyPuts, HasDeadlines: c.layout.hasDeadlines,
		HasLongSnapshots: c.layout.hasArchive, TenantCount: c.layout.tenantCount, HasShortTenantValues: true,
	}
	stopLogins := func() {}
	if options.TenantCount > 0 {
		c.loadTenants(options)
		stopLogins = workload.StartLogins(c.clients, options.Seed, options.TenantCount)
	}
	stopWorkload := workload.Start(c.clients, options)
	if c.layout.hasArchive {
		c.startArchivers()
	}
	finishScripts := func() {}
	if c.layout.hasScripts {
		finishScripts = c.startScripts()
	}
	finishConsumer := func() {}
	if c.layout.hasConsumer {
		finishConsumer = c.startConsumer()
	}
	// With a generator of their own, the rounds depend on the seed and the faults, but not on the product's code.
	random := rand.New(rand.NewPCG(seed, 0))
	for range roundCount {
		if c.layout.hasBulkLoads {
			c.runRoundWithLoad(c.pickFaults(faults, random))
		} else {
			c.runRound(c.pickFaults(faults, random))
		}
	}
	c.deleteLoads()
	finishScripts()
	finishConsumer()
	stopWorkload()
	stopLogins()
	process.SetPreemption(0, 0)
	c.completeHistory()
	c.checkHistory()
	c.checkLatency(idleLatency)
	if c.layout.hasStandby {
		c.checkStandby()
	}
	if c.layout.hasPromotion {
		c.checkPromotion(c.pickFaults(listMachineFaults(), random))
	}
	if c.layout.hasArchive {
		c.checkRestoredState()
	}
}

func (c *Cluster) watchLimits() {
	for c.recorder.Now() < maxRunDuration && c.network.SentBytes < maxSentBytes {
		time.Sleep(pollInterval)
	}
	c.failf("progress: the run has not ended after %s and %d MiB of traffic", c.recorder.Now(), c.network.SentBytes>>20)
}

func (c *Cluster) completeHistory() {
	ctx, cancel := context.WithTimeout(context.Background(), recoveryTimeout)
	defer cancel()
	if err := workload.Complete(ctx, c.clients, history.Range{}); err != nil {
		c.failf("progress: cannot complete the history: %v", err)
	}
}

func (c *Cluster) checkHistory() {
	operations := c.recorder.GetOperations()
	for _, operation := range operations {
		c.trace.Record("call", operation.ID, fmt.Append(nil, operation.Start, operation.End, operation.ErrorText))
	}
	report := history.Check(operations, history.Options{
		MaxCallDuration: maxCallDuration, ClockSteps: c.clockSteps, Pauses: c.pauses, VersionJump: c.versionJump,
		HasOtherWriters: c.versionJump.To != 0 || c.layout.hasBulkLoads || c.layout.hasScripts || c.layout.hasConsumer,
	})
	c.result.OperationCount, c.result.CommitCount = report.OperationCount, report.StatusCounts[history.Committed]
	if len(report.Violations) > 0 {
		c.failf("history: %s", report)
	}
}

func pickOne[T any](choices ...T) T { return choices[rand.N(len(choices))] }

func selectElements[T any](elements []T, isSelected func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(elements), func(element T) bool { return !isSelected(element) })
}

func sleepUpTo(limit time.Duration) { time.Sleep(rand.N(limit)) }
