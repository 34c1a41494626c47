//go:build unix

package harness

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/test/faultplan"
	"github.com/seqkv/seqkv/test/history"
)

const (
	maxFaultsPerRound = 3
	// maxFaultGap separates the faults of one round, so that a later one hits during a failover.
	maxFaultGap = 600 * time.Millisecond
	// A round lasts up to maxShortHold, or up to maxLongHold, which outlasts the lease.
	maxShortHold = 500 * time.Millisecond
	maxLongHold  = 3 * time.Second
)

// Fault is one kind of failure. Inject starts it, and heal, which may be nil, ends it. The Injector restarts
// the processes that were stopped through it.
type Fault = faultplan.Fault[injectFunc]

type injectFunc func(ctx context.Context, injector *Injector, target *devcluster.Process) (heal func() error, err error)

// Injector runs rounds of random faults on one cluster. It is not safe for concurrent use.
type Injector struct {
	*Cluster
	Random *rand.Rand
	// Counts has the number of injected faults by name.
	Counts map[string]int

	// mayExit has the processes whose exit the current round explains.
	mayExit     map[*devcluster.Process]bool
	corruptible *devcluster.Process
	// cacheLists are those that the stores have had at each fault of a cache list.
	cacheLists [][]byte
	// minClusterOffset is a lower bound of cluster time less the true time: the lowest offset of
	// the wall clocks from which cluster time may last have started.
	minClusterOffset time.Duration
	// afterRecovery has the steps that end the current round on the recovered cluster.
	afterRecovery []func(context.Context) error
}

// NewInjector returns an Injector whose choices depend on seed and on who leads the cluster.
func NewInjector(cluster *Cluster, seed uint64) *Injector {
	i := &Injector{
		Cluster: cluster, Random: rand.New(rand.NewPCG(seed, 1<<32)), Counts: make(map[string]int),
		mayExit: make(map[*devcluster.Process]bool),
	}
	i.corruptible = pickElement(i.Random, cluster.Stores)
	return i
}

func pickElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

func (i *Injector) pickDuration(limit time.Duration) time.Duration {
	return time.Duration(i.Random.Int64N(int64(limit)))
}

func (i *Injector) sleepUpTo(limit time.Duration) { time.Sleep(i.pickDuration(limit)) }

// KillProcess sends SIGKILL to process, which is restarted at the end of the round.
func (i *Injector) KillProcess(process *devcluster.Process) {
	i.mayExit[process] = true
	process.Kill()
}

func (i *Injector) pickTarget(fault Fault, status *seqkv.ClusterStatus) *devcluster.Process {
	switch fault.Target {
	case faultplan.WholeCluster:
		return nil
	case faultplan.DamagedStore:
		return i.corruptible
	}
	candidates, leader := i.Stores, status.StoreLeader
	if fault.Target == faultplan.Sequencer || (fault.Target == faultplan.AnyProcess && i.Random.IntN(2) == 0) {
		candidates, leader = i.Nodes, status.Sequencer
	}
	target := pickElement(i.Random, candidates)
	prefersLeader := i.Random.IntN(2) == 0 || fault.Target == faultplan.Sequencer ||
		fault.Target == faultplan.StoreLeader
	if process := i.FindProcess(leader); prefersLeader && process != nil {
		return process
	}
	return target
}

// PickFaults draws a round from catalog. It loses fewer copies than a quorum.
func (i *Injector) PickFaults(catalog []Fault) []Fault {
	return faultplan.PickFaults(catalog, maxFaultsPerRound, max(1, (i.options.Replicas-1)/2), i.Random.IntN)
}

// RunRound injects faults, each into a different process, heals them and waits for recovery. It
// fails if a process exits without cause, if a single tolerable fault stops the commits of the other
// nodes, or if the cluster does not recover.
func (i *Injector) RunRound(ctx context.Context, faults ...Fault) error {
	status, err := i.GetStatus(ctx)
	if err != nil {
		return err
	}
	i.LogEvent("round begins: sequencer %s, store leader %s, epoch %d, version %d", status.Sequencer,
		status.StoreLeader, status.Epoch, status.Version)
	defer i.watchClockStep()()
	var heals []func() error
	var targets []*devcluster.Process
	for index, fault := range faults {
		if index > 0 {
			i.sleepUpTo(maxFaultGap)
		}
		target := i.pickTarget(fault, status)
		if target != nil && (slices.Contains(targets, target) || target == i.spare || !target.IsRunning()) {
			continue
		}
		if target != nil {
			targets = append(targets, target)
			i.LogEvent("inject %s into %s", fault.Name, target.Name)
		} else {
			i.LogEvent("inject %s", fault.Name)
		}
		heal, injectError := fault.Inject(ctx, i, target)
		if injectError != nil {
			err = fmt.Errorf("inject %s: %w", fault.Name, injectError)
			break
		}
		i.Counts[fault.Name]++
		if heal != nil {
			heals = append(heals, heal)
		}
	}
	i.sleepUpTo(pickElement(i.Random, []time.Duration{maxShortHold, maxLongHold}))
	if err == nil && len(faults) == 1 && !faults[0].MayBlock {
		if err = WaitForCommits(ctx, i.GetClientsExcept(targets...)); err != nil {
			err = fmt.Errorf("during %s alone: %w", faults[0].Name, err)
		}
	}
	i.LogEvent("heal")
	// A heal may wait for a process that another fault blocks, so they run concurrently.
	results := make(chan error, len(heals))
	for _, heal := range heals {
		go func() { results <- heal() }()
	}
	for range heals {
		err = errors.Join(err, <-results)
	}
	return errors.Join(err, i.recoverProcesses(ctx))
}

// watchClockStep returns a function that records a forward step of cluster time if every store has
// restarted since this call, and the wall clock of one may be ahead of cluster time.
func (i *Injector) watchClockStep() (finish func()) {
	start, offsets := i.Recorder.Now(), i.listClockOffsets()
	var children []*devcluster.Child
	for _, store := range i.Stores {
		children = append(children, store.GetChild())
	}
	return func() {
		if slices.ContainsFunc(children, (*devcluster.Child).IsRunning) {
			return
		}
		offsets = append(offsets, i.listClockOffsets()...)
		if slices.Max(offsets) > i.minClusterOffset {
			i.clockSteps = append(i.clockSteps, history.Interval{Start: start, End: i.Recorder.Now()})
		}
		i.minClusterOffset = slices.Min(offsets)
	}
}

func (i *Injector) listClockOffsets() (offsets []time.Duration) {
	for _, store := range i.Stores {
		offsets = append(offsets, i.settings[store].ClockOffset)
	}
	return offsets
}

func (i *Injector) recoverProcesses(ctx context.Context) (err error) {
	for _, process := range i.GetProcesses() {
		if !process.IsRunning() && !i.mayExit[process] {
			err = errors.Join(err, fmt.Errorf("%s exited without cause (%s); end of %s:\n%s",
				process.Name, process.GetChild().GetExitStatus(), process.LogPath, devcluster.ReadLogTail(
					process.LogPath)))
		}
	}
	clear(i.mayExit)
	if recoveryError := i.WaitForRecovery(ctx); recoveryError != nil {
		err = errors.Join(err, fmt.Errorf("no recovery: %w", recoveryError))
	}
	for index := 0; index < len(i.afterRecovery) && err == nil; index++ {
		err = i.afterRecovery[index](ctx)
	}
	i.afterRecovery = nil
	i.LogEvent("round ends with error: %v", err)
	return err
}
