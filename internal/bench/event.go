package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/bench/loadgen"
	"github.com/seqkv/seqkv/internal/bench/workload"
	"github.com/seqkv/seqkv/internal/devcluster"
)

// Events that are not faults.
const (
	eventRollingRestart = "rolling-restart"
	eventRollingUpgrade = "rolling-upgrade"
	eventFinalize       = "finalize"
	eventOverload       = "overload"
	eventCPUHog         = "cpu-hog"
	eventLoginStorm     = "login-storm"
	eventRestartAll     = "restart-all"
)

// EventSyntax describes the names of events.
const EventSyntax = "rolling-restart, rolling-upgrade, finalize, restart-all, overload, cpu-hog, login-storm, " +
	"or ACTION-TARGET[+ACTION-TARGET] with ACTION kill, restart, pause, partition, drop, delay, busy, starve, throttle " +
	"or evict and TARGET sequencer, standby, store-leader, store-follower, store-copy, relay or both"

const (
	// A cluster has recovered when no transaction has been in flight for recoveredAge.
	recoveredAge    = 200 * time.Millisecond
	recoveryTimeout = 15 * time.Second
	// settleTime is the load that a trial includes after the cluster is stable again.
	settleTime = time.Second
	// roleMoveTime is the time that roles should take to leave a slow machine, and roleMoveTimeout the longest
	// wait for that.
	roleMoveTime    = 5 * time.Second
	roleMoveTimeout = 30 * time.Second
)

// PhaseResult describes the transactions of surviving nodes that finished in one phase of a trial.
type PhaseResult struct {
	Name                string  `json:"name"`
	Seconds             float64 `json:"duration_s"`
	CommittedPerSecond  float64 `json:"committed_per_second"`
	P99                 float64 `json:"p99_ms"`
	AdmittedP99         float64 `json:"admitted_p99_ms"`
	Longest             float64 `json:"longest_stall_ms"`
	LongestWithoutRetry float64 `json:"longest_without_retry_ms"`
	LongestFirstAttempt float64 `json:"longest_first_attempt_ms"`
	SlowCount           int64   `json:"over_100ms"`
	FailedCount         int64   `json:"failed"`
	RefusedCount        int64   `json:"refused"`
	// OnlineP99 is loadgen.Interval.GetOnlineP99.
	OnlineP99 float64 `json:"online_p99_ms,omitempty"`
	loadgen.WorstPeriod
}

// TrialResult is one injection of an event.
type TrialResult struct {
	// Second is the index of the interval in which the trial began.
	Second      int           `json:"second"`
	TargetNames []string      `json:"victims,omitempty"`
	Phases      []PhaseResult `json:"phases"`
	// RoleMoveSeconds is the time until no slow target was the sequencer or the store leader, or zero if that did
	// not happen. ReadySeconds is the time that the stopped targets took from their start to readiness,
	// or the longest such time of a store in a rolling restart.
	RoleMoveSeconds float64 `json:"role_move_s,omitempty"`
	ReadySeconds    float64 `json:"ready_s,omitempty"`
	// RecoverySeconds is how long after an overload or a CPU hog p99 stayed at or above 50 ms.
	RecoverySeconds *int `json:"recovery_s,omitempty"`
	// HogPercent is the share of the machine's CPU that a CPU hog got.
	HogPercent float64 `json:"hog_percent,omitempty"`
}

// EventResult is the trials of one event.
type EventResult struct {
	Name                string         `json:"name"`
	Longest             float64        `json:"longest_stall_ms"`
	LongestFirstAttempt float64        `json:"longest_first_attempt_ms"`
	SlowCount           int64          `json:"over_100ms"`
	MedianStall         float64        `json:"median_stall_ms"`
	WorstP99            float64        `json:"worst_p99_ms"`
	FailedCount         int64          `json:"failed"`
	RefusedCount        int64          `json:"refused"`
	Trials              []*TrialResult `json:"trials"`
}

// trial is the state of one injection.
type trial struct {
	*runner
	schedule loadgen.Schedule
	// status is the state of the cluster before the trial.
	status *seqkv.ClusterStatus
	result TrialResult

	phaseName string
	phase     *loadgen.Phase
}

func parseEvent(name string) (func(*trial, context.Context) error, error) {
	switch name {
	case eventRollingRestart:
		return (*trial).runRollingRestart, nil
	case eventRollingUpgrade:
		return (*trial).runRollingUpgrade, nil
	case eventFinalize:
		return (*trial).runFinalization, nil
	case eventOverload:
		return (*trial).runOverload, nil
	case eventCPUHog:
		return (*trial).runCPUHog, nil
	case eventLoginStorm:
		return (*trial).runLoginStorm, nil
	case eventRestartAll:
		return (*trial).runRestartAll, nil
	}
	faults, ok := parseFaults(name)
	if !ok {
		return nil, fmt.Errorf("--event is %q, expected %s", name, EventSyntax)
	}
	return func(t *trial, ctx context.Context) error { return t.runFaults(ctx, faults) }, nil
}

// NeedsNamespaces reports whether the links are limited, or packets are delayed or lost. Run must then follow
// vnet.EnterPrivateNamespace.
func (o *Options) NeedsNamespaces() bool {
	return o.LinkMegabits > 0 || o.hasDelay() || slices.ContainsFunc(o.Events, func(name string) bool {
		return strings.Contains(name, actionPartition) || strings.Contains(name, actionDrop) ||
			strings.Contains(name, actionDelay)
	})
}

func (o *Options) validateEvents() error {
	if o.NeedsNamespaces() &&
		(o.UseTLS || o.Connection.TLSDirectory != "" || o.Cluster.Backend != devcluster.BackendBundled) {
		return errors.New("a partition, drop or delay event, --link-mbit, --node-delay and --store-delay exclude " +
			"TLS and --backend postgres")
	}
	for _, name := range o.Events {
		_, err := parseEvent(name)
		switch {
		case err != nil:
			return err
		case o.Search || !o.StartTime.IsZero():
			return errors.New("--event excludes --search and --start-at")
		case o.TrialCount < 1 || o.TrialCount > maxTrialCount:
			return fmt.Errorf("--trials is %d, expected 1 to %d", o.TrialCount, maxTrialCount)
		case o.EventDuration < time.Second:
			return fmt.Errorf("--event-duration is %s, expected at least 1s", o.EventDuration)
		case name == eventOverload && (o.Workload.Name == workload.Mixed || o.Workload.Name == workload.Bursts):
			return fmt.Errorf("--event overload excludes --workload %s, which has bursts of its own", o.Workload.Name)
		case name == eventOverload, name == eventCPUHog, name == eventLoginStorm:
		case o.isExternal():
			return fmt.Errorf("--event %s needs a cluster that the benchmark starts, not store addresses", name)
		case o.NodeCount < 3:
			return fmt.Errorf("--nodes is %d, expected at least 3 with --event %s", o.NodeCount, name)
		case (name == eventRollingUpgrade || name == eventFinalize) && o.OldBinary == "":
			return fmt.Errorf("--event %s requires --old-binary", name)
		case name == eventFinalize && slices.Index(o.Events, name) < len(o.Events)-1:
			return errors.New("--event finalize must be the last, because it cannot be undone")
		case strings.Contains(name, targetRelay) && o.RelayCount == 0:
			return fmt.Errorf("--event %s requires --relays", name)
		case o.Cluster.Backend == devcluster.BackendPostgres &&
			(strings.Contains(name, targetStoreLeader) || strings.Contains(name, targetBoth)):
			return fmt.Errorf("--event %s needs a store leader, which --backend postgres does not have; use "+
				"store-follower for a gateway", name)
		}
	}
	return cmp.Or(o.validateLoginStorms(), o.validateNodeRestarts())
}

// validateTimes checks that events of the given length at times are in order, apart and within o.Duration.
func (o *Options) validateTimes(flag string, times []time.Duration, length time.Duration) error {
	var earliest time.Duration
	for _, offset := range times {
		if offset < earliest || offset > o.Duration-length {
			return fmt.Errorf("%s has %s, expected at least %s, and %s before the end of --duration (%s)",
				flag, offset, earliest, length, o.Duration)
		}
		earliest = offset + length
	}
	return nil
}

func (o *Options) validateNodeRestarts() error {
	if len(o.NodeRestartTimes) > 0 && (o.Connection.isRemote() || o.WatchCount > 0) {
		return errors.New("--restart-nodes-at requires --transport embedded, and excludes --watches")
	}
	return o.validateTimes("--restart-nodes-at", o.NodeRestartTimes,
		time.Duration(min(o.NodeCount, waveCount))*timedWaveInterval)
}

// beginPhase ends the current phase, if any, and begins one with the given name.
func (t *trial) beginPhase(name string) {
	t.markTimeline("phase %q begins", name)
	ended := t.phase
	t.workerPool.Update(func(measurement *loadgen.Measurement) { t.phase = measurement.BeginPhase(loadgen.Now()) })
	if ended != nil {
		t.workerPool.Collect()
		t.workerPool.Update(func(*loadgen.Measurement) {
			t.result.Phases = append(t.result.Phases, summarizePhase(t.phaseName, ended, t.phase.Start))
		})
	}
	t.phaseName = name
}

func summarizePhase(name string, phase *loadgen.Phase, end loadgen.Time) PhaseResult {
	seconds := end.Sub(phase.Start).Seconds()
	return PhaseResult{
		Name: name, Seconds: roundToTenths(seconds),
		CommittedPerSecond:  roundToTenths(float64(phase.Latencies.GetSuccessCount()) / seconds),
		P99:                 loadgen.ToMilliseconds(phase.Latencies.GetQuantile(0.99)),
		AdmittedP99:         loadgen.ToMilliseconds(phase.Admitted.GetQuantile(0.99)),
		Longest:             loadgen.ToMilliseconds(phase.Latencies.Longest),
		LongestWithoutRetry: loadgen.ToMilliseconds(phase.LongestWithoutRetry),
		LongestFirstAttempt: loadgen.ToMilliseconds(phase.LongestFirstAttempt),
		SlowCount:           phase.SlowCount,
		FailedCount:         phase.Latencies.FailedCount,
		RefusedCount:        phase.Latencies.RefusedCount,
		OnlineP99:           phase.Intervals.Merge().GetOnlineP99(),
		WorstPeriod:         phase.Intervals.GetWorstPeriod(),
	}
}

// runEvents injects the events while schedule runs. steady is the phase before the first.
func (r *runner) runEvents(ctx context.Context, schedule loadgen.Schedule, steady *loadgen.Phase, step *Step) error {
	first := &trial{runner: r, phase: steady, phaseName: "steady"}
	first.beginPhase("")
	step.Steady = &first.result.Phases[0]
	for _, name := range r.options.Events {
		event := &EventResult{Name: name}
		var stalls []float64
		trialCount := r.options.TrialCount
		if name == eventFinalize {
			trialCount = 1
		}
		for index := range trialCount {
			result, err := r.runTrial(ctx, name, schedule)
			if err != nil {
				return fmt.Errorf("%s, trial %d: %w", name, index+1, err)
			}
			r.logf("%s, trial %d: %s", name, index+1, result.getSummary())
			var stall float64
			for _, phase := range result.Phases {
				stall, event.WorstP99 = max(stall, phase.Longest), max(event.WorstP99, phase.P99)
				event.LongestFirstAttempt = max(event.LongestFirstAttempt, phase.LongestFirstAttempt)
				event.SlowCount += phase.SlowCount
				event.FailedCount += phase.FailedCount
				event.RefusedCount += phase.RefusedCount
			}
			stalls, event.Trials = append(stalls, stall), append(event.Trials, result)
		}
		slices.Sort(stalls)
		event.Longest, event.MedianStall = stalls[len(stalls)-1], stalls[len(stalls)/2]
		step.Events = append(step.Events, event)
	}
	return nil
}

func (r *runner) runTrial(ctx context.Context, name string, schedule loadgen.Schedule) (*TrialResult, error) {
	r.injection.Lock()
	defer r.injection.Unlock()
	inject, err := parseEvent(name)
	if err != nil {
		return nil, err
	}
	t := &trial{runner: r, schedule: schedule}
	if t.status, err = r.waitUntilStable(ctx); err != nil {
		return nil, err
	}
	t.result.Second = int((loadgen.Now().Sub(schedule.Start) - r.options.Warmup) / loadgen.IntervalLength)
	if err := inject(t, ctx); err != nil {
		return nil, err
	}
	if err := t.settle(ctx); err != nil {
		return nil, err
	}
	t.beginPhase("")
	return &t.result, nil
}

// observeRecovery begins a phase that lasts Options.EventDuration, and at least one period.
func (t *trial) observeRecovery(ctx context.Context, name string) error {
	t.beginPhase(name)
	return loadgen.SleepUntil(ctx, loadgen.Now().Add(max(t.options.EventDuration, loadgen.PeriodLength)))
}

// settle waits until the delayed effects of the current phase have finished.
func (t *trial) settle(ctx context.Context) error {
	if _, err := t.waitUntilStable(ctx); err != nil {
		return err
	}
	return t.waitUntilRecovered(ctx, settleTime)
}

// waitUntilRecovered waits for minimum, and then until the surviving nodes have no old transaction
// in flight. It gives up without an error after recoveryTimeout; the stall shows in the result.
func (t *trial) waitUntilRecovered(ctx context.Context, minimum time.Duration) error {
	next := loadgen.Now().Add(minimum)
	for deadline := next.Add(recoveryTimeout); next < deadline; next = loadgen.Now().Add(pollInterval) {
		if err := loadgen.SleepUntil(ctx, next); err != nil {
			return err
		}
		if t.workerPool.GetOldestPendingStart() > loadgen.Now().Add(-recoveredAge) {
			break
		}
	}
	return nil
}

func (t *TrialResult) getSummary() string {
	parts := slices.Clone(t.TargetNames)
	for _, phase := range t.Phases {
		summary := fmt.Sprintf("%s (%.1f s): committed %.0f/s, stall %.1f ms (first attempt %.1f), "+
			"%d over 100 ms, p99 %s (%s in the worst 10 s), failed %d, refused %d",
			phase.Name, phase.Seconds, phase.CommittedPerSecond, phase.Longest, phase.LongestFirstAttempt, phase.SlowCount,
			loadgen.FormatLatency(phase.P99), loadgen.FormatLatency(phase.WorstP99), phase.FailedCount,
			phase.RefusedCount)
		if phase.OnlineP99 > 0 {
			summary += ", p99 of players already online " + loadgen.FormatLatency(phase.OnlineP99)
		}
		parts = append(parts, summary)
	}
	if t.RoleMoveSeconds > 0 {
		parts = append(parts, fmt.Sprintf("roles moved after %.2f s", t.RoleMoveSeconds))
	}
	if t.ReadySeconds > 0 {
		parts = append(parts, fmt.Sprintf("ready after %.2f s", t.ReadySeconds))
	}
	if t.HogPercent > 0 {
		parts = append(parts, fmt.Sprintf("the hog got %.1f%% of the CPU", t.HogPercent))
	}
	if t.RecoverySeconds != nil {
		parts = append(parts, fmt.Sprintf("p99 recovered within %d s", *t.RecoverySeconds))
	}
	return strings.Join(parts, "; ")
}
