package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/internal/bench/loadgen"
	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// Actions and targets of faults.
const (
	actionKill      = "kill"
	actionRestart   = "restart"
	actionPause     = "pause"
	actionPartition = "partition"
	// actionDrop loses dropShare of the packets from and to its target.
	actionDrop = "drop"
	dropShare  = 0.02
	// actionBusy gives a worker other work that takes all its CPU.
	actionBusy = "busy"
	// actionDelay adds faultDelay to each packet that its target sends.
	actionDelay = "delay"
	faultDelay  = 50 * time.Millisecond
	// actionStarve confines its target to one core.
	actionStarve = "starve"
	// actionThrottle suspends its target for throttledDuration of every throttlePeriod, as a CPU quota does.
	actionThrottle                    = "throttle"
	throttledDuration, throttlePeriod = 70 * time.Millisecond, 100 * time.Millisecond
	// actionEvict restarts a store with cold caches.
	actionEvict = "evict"

	targetSequencer     = "sequencer"
	targetStandby       = "standby"
	targetStoreLeader   = "store-leader"
	targetStoreFollower = "store-follower"
	// targetStoreCopy is the last store that is not the leader. With a dedicated log it has only shards.
	targetStoreCopy = "store-copy"
	// targetRelay is the first relay of a host. Its nodes are timed during the fault.
	targetRelay = "relay"
	// targetBoth is the sequencer and the store leader.
	targetBoth = "both"
)

var slowingActions = []string{actionDrop, actionDelay, actionBusy, actionStarve, actionThrottle, actionEvict}

var actions = slices.Concat([]string{actionKill, actionRestart, actionPause, actionPartition}, slowingActions)

var faultTargets = []string{
	targetSequencer, targetStandby, targetStoreLeader, targetStoreFollower, targetStoreCopy, targetRelay,
}

type fault struct{ action, target string }

func (f fault) isSlowing() bool  { return slices.Contains(slowingActions, f.action) }
func (f fault) isStopping() bool { return f.action == actionKill || f.action == actionRestart }

// parseFaults parses ACTION-TARGET[+ACTION-TARGET...], in which no target repeats.
func parseFaults(name string) (faults []fault, ok bool) {
	for text := range strings.SplitSeq(name, "+") {
		action, target, _ := strings.Cut(text, "-")
		targets := []string{target}
		if target == targetBoth {
			targets = []string{targetSequencer, targetStoreLeader}
		}
		for _, target := range targets {
			if !slices.Contains(actions, action) || !slices.Contains(faultTargets, target) ||
				slices.ContainsFunc(faults, func(other fault) bool { return other.target == target }) {
				return nil, false
			}
			faults = append(faults, fault{action: action, target: target})
		}
	}
	return faults, true
}

// targetProcess is a worker, a store or a "seqkv node".
type targetProcess interface {
	GetChild() *devcluster.Child
	Kill()
	Stop() error
	// Start returns when the process is ready.
	Start(ctx context.Context) error
	// ExcludeUntil is loadgen.Worker.ExcludeUntil.
	ExcludeUntil(until loadgen.Time)
}

type serverProcess struct{ *devcluster.Process }

func (s serverProcess) Start(ctx context.Context) error { return s.Restart(ctx) }
func (s serverProcess) ExcludeUntil(loadgen.Time)       {}

func (t *trial) findTarget(target string) (string, targetProcess, error) {
	name := t.status.GetStoreLeader()
	switch target {
	case targetRelay:
		return t.relays[0].Name, serverProcess{t.relays[0]}, nil
	case targetSequencer:
		name = t.status.GetSequencer()
	case targetStandby:
		name = t.status.GetStandby()
	case targetStoreFollower:
		if index := slices.IndexFunc(t.cluster.Stores, func(store *devcluster.Process) bool {
			return store.Name != name
		}); index >= 0 {
			name = t.cluster.Stores[index].Name
		}
	case targetStoreCopy:
		for _, store := range t.cluster.Stores {
			if store.Name != t.status.GetStoreLeader() {
				name = store.Name
			}
		}
	}
	if worker := t.workerPool.FindWorker(name); worker != nil {
		return name, worker, nil
	}
	if server := t.cluster.FindProcess(name); server != nil {
		return name, serverProcess{server}, nil
	}
	return "", nil, fmt.Errorf("the %s is %q, which is not a process of the benchmark", target, name)
}

// runFaults injects faults at once. It undoes them only after the cluster has recovered without the
// targets, so that their return cannot shorten the stall.
func (t *trial) runFaults(ctx context.Context, faults []fault) error {
	var injections, repairs []func() error
	for _, fault := range faults {
		name, process, err := t.findTarget(fault.target)
		if err != nil {
			return err
		}
		if _, isWorker := process.(*loadgen.Worker); fault.action == actionBusy && !isWorker {
			return fmt.Errorf("action %s needs a node that embeds the library, but the %s is %q; "+
				"add --store-flag=--sequencer-priority=0", actionBusy, fault.target, name)
		}
		if server, _ := process.(serverProcess); fault.action == actionEvict &&
			(server.Process == nil || server.DataDirectory == "") {
			return fmt.Errorf("action %s needs a bundled store, but the %s is %q", actionEvict, fault.target, name)
		}
		if slices.Contains(t.result.TargetNames, name) {
			// The sequencer is in the store leader's process.
			continue
		}
		t.result.TargetNames = append(t.result.TargetNames, name)
		inject, repair := t.prepareFault(ctx, fault.action, name, process)
		injections, repairs = append(injections, inject), append(repairs, repair)
	}
	t.beginPhase("fault")
	t.markTimeline("the targets are %q", t.result.TargetNames)
	if err := runConcurrently(injections); err != nil {
		return err
	}
	if slices.ContainsFunc(faults, fault.isSlowing) {
		if err := t.awaitRoleMove(ctx); err != nil {
			return err
		}
		t.beginPhase("lasting")
	}
	if err := t.waitUntilRecovered(ctx, t.options.EventDuration); err != nil {
		return err
	}
	t.beginPhase("return")
	start := time.Now()
	err := runConcurrently(repairs)
	if slices.ContainsFunc(faults, fault.isStopping) {
		t.result.ReadySeconds = time.Since(start).Seconds()
	}
	return err
}

// awaitRoleMove waits until no target is the sequencer or the store leader, and for at least roleMoveTime.
func (t *trial) awaitRoleMove(ctx context.Context) error {
	start := loadgen.Now()
	for loadgen.Now().Sub(start) < roleMoveTimeout {
		status, err := t.getStatus(ctx)
		if err = cmp.Or(err, loadgen.SleepUntil(ctx, loadgen.Now().Add(pollInterval))); err != nil {
			return err
		}
		hasRole := func(name string) bool { return name == status.GetSequencer() || name == status.GetStoreLeader() }
		if !slices.ContainsFunc(t.result.TargetNames, hasRole) {
			t.result.RoleMoveSeconds = loadgen.Now().Sub(start).Seconds()
			break
		}
	}
	return loadgen.SleepUntil(ctx, start.Add(roleMoveTime))
}

// prepareFault returns the functions that inject and repair a fault.
func (t *trial) prepareFault(
	ctx context.Context, action, name string, process targetProcess,
) (func() error, func() error) {
	inject, repair := process.Stop, func() error { return process.Start(ctx) }
	switch action {
	case actionRestart:
		// A node that is stopped with SIGTERM must finish its transactions, so they are timed.
		return inject, repair
	case actionKill:
		inject = func() error { process.Kill(); return nil }
	case actionPause:
		inject = func() error { return pauseChild(process.GetChild()) }
		repair = func() error { return resumeChild(process.GetChild()) }
	case actionPartition:
		inject = func() error { return t.network.SetPartitioned(name, true) }
		repair = func() error { return t.network.SetPartitioned(name, false) }
	case actionDrop:
		inject = func() error { return t.network.SetLoss(name, dropShare) }
		repair = func() error { return t.network.SetLoss(name, 0) }
	case actionDelay:
		inject = func() error { return t.network.SetDelay(name, faultDelay) }
		repair = func() error { return t.network.SetDelay(name, t.options.getDelay(name)) }
	case actionStarve:
		child := process.GetChild()
		cpus := child.ListCPUs()
		inject = func() error { return child.SetAffinity(cpus[max(len(cpus)-1, 0):]) }
		repair = func() error { return child.SetAffinity(cpus) }
	case actionThrottle:
		throttleCtx, cancel := context.WithCancel(ctx)
		var throttler errgroup.Group
		inject = func() error {
			throttler.Go(func() error { return throttleChild(throttleCtx, process.GetChild()) })
			return nil
		}
		repair = func() error { cancel(); return throttler.Wait() }
	case actionEvict:
		inject = func() error { return t.restartCold(ctx, t.cluster.FindProcess(name)) }
		repair = func() error { return nil }
	case actionBusy:
		setBusy := func(isBusy bool) error {
			return t.workerPool.FindWorker(name).Call(ctx, loadgen.Request{IsBusy: &isBusy})
		}
		inject, repair = func() error { return setBusy(true) }, func() error { return setBusy(false) }
	}
	excludeAndInject := func() error {
		process.ExcludeUntil(loadgen.Never)
		return inject()
	}
	repairAndInclude := func() error {
		// The target's own clients wait while it reconnects and works off its backlog.
		defer func() { process.ExcludeUntil(loadgen.Now().Add(settleTime)) }()
		return repair()
	}
	return excludeAndInject, repairAndInclude
}

// throttleChild does actionThrottle until ctx ends, and leaves child running.
func throttleChild(ctx context.Context, child *devcluster.Child) error {
	for wakeup.Sleep(ctx, throttlePeriod-throttledDuration) {
		if err := pauseChild(child); err != nil {
			return err
		}
		time.Sleep(throttledDuration)
		if err := resumeChild(child); err != nil {
			return err
		}
	}
	return nil
}

// restartCold restarts store without its caches, and begins the phase "cold" once it is ready.
func (t *trial) restartCold(ctx context.Context, store *devcluster.Process) error {
	if err := store.Stop(); err != nil {
		return err
	}
	if err := evictCaches(store.DataDirectory); err != nil {
		return err
	}
	if err := store.Restart(ctx); err != nil {
		return err
	}
	t.beginPhase("cold")
	return nil
}

func runConcurrently(functions []func() error) error {
	var group errgroup.Group
	for _, function := range functions {
		group.Go(function)
	}
	return group.Wait()
}
