package bench

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/bench/loadgen"
	"github.com/seqkv/seqkv/internal/bench/vnet"
	"github.com/seqkv/seqkv/internal/bench/workload"
	"github.com/seqkv/seqkv/internal/buildinfo"
	"github.com/seqkv/seqkv/internal/devcluster"
)

const (
	// stepGap separates the steps of a run with a start time, follows the load and precedes the check. It is longer
	// than any transaction on a healthy cluster.
	stepGap = 10 * time.Second
	// stableTimeout bounds the wait for a sequencer, a standby and ready stores.
	stableTimeout = 2 * time.Minute
	pollInterval  = 50 * time.Millisecond
)

// runner is the state of one Run.
type runner struct {
	options   Options
	dataset   *workload.Dataset
	directory string
	// timeline is the log of the progress lines and of the latency over time.
	timeline *os.File
	// cluster is nil for an external cluster.
	cluster *devcluster.Cluster
	relays  []*devcluster.Process
	// network is nil unless Options.NeedsNamespaces.
	network    vnet.Network
	placement  placement
	workerPool *loadgen.WorkerPool
	db         *seqkv.DB
	auditor    auditor
	watches    watchRun
	// sequencers has, as its keys, the names of the workers that were seen as sequencer or standby.
	sequencers sync.Map
	// injection is held while an event may have stopped processes.
	injection sync.Mutex
	// loginStorms has those of all steps so far.
	loginStorms workload.LoginStorms
	cleanups    []func()
	recording   Recording
}

// Run runs the benchmark. options must be normalized. A failed answer check is not an error: see
// Recording.GetReport.
func Run(ctx context.Context, options Options) (recording *Recording, err error) {
	r := &runner{options: options, dataset: workload.GetDataset(options.Workload.Name)}
	r.recording = Recording{Format: recordingFormat, Part: options.Part, Settings: Settings{
		Transport: options.Connection.Transport,
		Workload:  options.Workload.Name, NodeCount: options.NodeCount, PlayerCount: options.Workload.PlayerCount,
		OnlineCount: options.Workload.OnlineCount, LoginRate: options.Workload.LoginRate, Seed: options.Workload.Seed,
		UsesTLS: options.UseTLS || options.Connection.TLSDirectory != "", Build: buildinfo.GetVersion(),
		RelayCount: options.RelayCount, IsSearch: options.Search,
		IsSoak:   options.Soak,
		Exponent: options.Workload.GetExponent(), UnrelatedPercent: options.Workload.GetUnrelatedPercent(),
		HasIdempotencyKeys: options.Workload.HasIdempotencyKeys,
	}}
	if err := r.createDirectory(); err != nil {
		return nil, err
	}
	defer func() {
		for index := len(r.cleanups) - 1; index >= 0; index-- {
			r.cleanups[index]()
		}
		hasFailed := err != nil && ctx.Err() == nil || err == nil && options.Part == Whole && recording.check() != nil
		r.removeDirectory(hasFailed)
	}()
	if !options.isExternal() {
		cpus := devcluster.ListCPUs()
		nodeCount := options.NodeCount * max(options.NodesPerProcess, 1)
		r.placement = newPlacement(options.NodeCores, nodeCount, options.Connection.Transport, cpus)
		r.placement.hasManyNodes = r.placement.hasManyNodes && nodeCount == options.NodeCount
		devcluster.SetAffinity(r.placement.serviceCPUs)
		defer devcluster.SetAffinity(cpus)
	}
	for _, stage := range []func(context.Context) error{
		r.startCluster, r.startPageCacheLimit, r.startRelays, r.startNodes, r.waitForStartTime, r.prepareDataset, r.startWatches,
		r.measureOneClient, r.runSteps, r.gatherAuditData, r.finishWatches,
	} {
		if err := stage(ctx); err != nil {
			return nil, err
		}
	}
	return &r.recording, nil
}

func (r *runner) logf(format string, arguments ...any) {
	fmt.Fprintf(r.options.Progress, format+"\n", arguments...)
	r.markTimeline(format, arguments...)
}

func (r *runner) markTimeline(format string, arguments ...any) {
	fmt.Fprintf(r.timeline, "time=%s msg=%q\n", time.Now().Format(loadgen.LogTimeFormat),
		fmt.Sprintf(format, arguments...))
}

// getNodeRange returns this part's share of the nodes.
func (r *runner) getNodeRange() (first, end int) { return r.options.Part.getRange(r.options.NodeCount) }

// GetDefaultProcs returns the GOMAXPROCS of each of processCount load generators on this machine.
func GetDefaultProcs(processCount int) int { return min(max(runtime.NumCPU()/processCount, 1), 2) }

func (r *runner) startNodes(ctx context.Context) (err error) {
	options := &r.options
	coordinator := options.Connection
	coordinator.Transport, coordinator.ExcludeFromLease = TransportEmbedded, true
	if r.db, err = coordinator.open(ctx, "bench-"+strconv.Itoa(options.Part.Number), nil); err != nil {
		return err
	}
	r.auditor.db = r.db

	first, end := r.getNodeRange()
	procs := cmp.Or(options.NodeProcs, GetDefaultProcs(end-first))
	if len(r.placement.nodeCPUs) > 0 {
		procs = cmp.Or(options.NodeProcs, 1)
	}
	if options.NodeProcs == 0 && options.NodesPerProcess > 1 {
		procs = min(procs*options.NodesPerProcess, cmp.Or(len(r.placement.nodeCPUs), runtime.NumCPU()))
	}
	role, binary := devcluster.RoleNode, cmp.Or(options.OldBinary, options.Binary)
	if options.Connection.isRemote() {
		role, binary = clientProcessName, options.Binary
	}
	r.logf("starting %d %s processes, GOMAXPROCS %d, seed %d", end-first, role, procs, options.Workload.Seed)
	workerCount := 0
	r.workerPool, err = loadgen.StartWorkerPool(ctx, loadgen.WorkerPoolOptions{
		Command:        []string{binary, WorkerCommand},
		Role:           role,
		Environment:    []string{"GOMAXPROCS=" + strconv.Itoa(procs)},
		WorkerCount:    end - first,
		NodesPerWorker: options.NodesPerProcess,
		FirstNumber:    options.SequencerNodeCount + first + 1,
		LogDirectory:   r.getLogDirectory(),
		Seed:           options.Workload.Seed,
		Configure: func(worker *loadgen.Worker) {
			config := workerConfig{
				Connection: options.Connection, Workload: options.Workload, WatchCount: options.WatchCount,
				NodeCPUs: r.placement.getNodeCPUs(workerCount), SequencerCPUs: r.placement.serviceCPUs,
				RefusalRetryTimeout: options.RefusalRetryTimeout, NodesPerProcess: options.NodesPerProcess,
			}
			config.Connection.Endpoints = orderEndpoints(options.Connection.Endpoints, first+workerCount)
			config.Connection.RelayAddress = r.getRelayAddress(first + workerCount)
			config.Workload.NodeIndex, config.Workload.NodeCount = first+workerCount, options.NodeCount
			workerCount++
			if host := r.network[worker.Name]; host != nil {
				worker.Launcher = host.Launcher
			}
			worker.Config, worker.CPUs = config, config.NodeCPUs
		},
		Observe: r.observeRecord,
	})
	if err == nil {
		r.cleanups = append(r.cleanups, r.workerPool.Close)
	}
	r.cleanups = append(r.cleanups, func() { _ = r.db.Close() })
	return err
}

// waitForStartTime gives a part without a StartTime the one that follows the load of the data set.
func (r *runner) waitForStartTime(ctx context.Context) (err error) {
	options := &r.options
	if options.Part.Count == 1 || !options.StartTime.IsZero() {
		return nil
	}
	r.logf("waiting until 'seqkv load' has loaded %d players", options.Workload.PlayerCount)
	options.StartTime, err = waitForLoad(ctx, r.db, r.dataset, options.Workload.PlayerCount)
	if err == nil && time.Now().After(options.StartTime) {
		return fmt.Errorf("the load ended more than %s ago, so --part requires --start-at", stepGap)
	}
	return err
}

func (r *runner) prepareDataset(ctx context.Context) error {
	status, err := r.waitUntilStable(ctx)
	if err != nil {
		return err
	}
	r.recording.Settings.Backend, r.recording.Settings.StoreCount = status.GetBackend(), len(status.GetStores())
	playerCount := r.options.Workload.PlayerCount
	if r.options.Part.Count > 1 {
		if player, _, err := findUnloadedPlayer(ctx, r.db, r.dataset, 0); err != nil || player != playerCount {
			return cmp.Or(err, fmt.Errorf("--players is %d, but %d are loaded; with --part, run 'seqkv load' first",
				playerCount, player))
		}
	} else {
		options := LoadOptions{
			Dataset: r.dataset, PlayerCount: playerCount, Part: Whole, Concurrency: DefaultLoadConcurrency,
			Progress: r.options.Progress,
		}
		if err := loadPart(ctx, r.db, options); err != nil {
			return fmt.Errorf("load: %w", err)
		}
	}
	if err := checkKeyNames(ctx, r.db, r.options.Workload.Name); err != nil {
		return err
	}
	if err := r.recordTradedPlayers(ctx); err != nil {
		return err
	}
	return r.auditor.recordStart(ctx)
}

func (r *runner) runSteps(ctx context.Context) error {
	if r.options.Search {
		return loadgen.SearchRate(r.options.Rates[0], func(rate float64) (*loadgen.Result, error) {
			return r.runStep(ctx, rate)
		})
	}
	for _, rate := range r.options.Rates {
		if _, err := r.runStep(ctx, rate); err != nil {
			return err
		}
	}
	return nil
}

// getStepStart returns when the next step begins.
func (r *runner) getStepStart() loadgen.Time {
	if r.options.StartTime.IsZero() {
		return loadgen.Now().Add(r.workerPool.GetLeadTime())
	}
	return getStepStart(r.options.StartTime, r.options.Warmup, r.options.Duration, len(r.recording.Steps))
}

// getStepStart returns when the warm-up of the step with index begins, in a run with startTime.
func getStepStart(startTime time.Time, warmup, duration time.Duration, index int) loadgen.Time {
	return loadgen.Time(startTime.UnixNano()).Add(time.Duration(index) * (warmup + duration + stepGap))
}

func (r *runner) gatherAuditData(ctx context.Context) error {
	if r.options.Part.Count > 1 {
		// The other parts may still have transactions in flight.
		if err := loadgen.SleepUntil(ctx, r.getStepStart()); err != nil {
			return err
		}
	}
	err := r.auditor.recordEnd(ctx)
	if err == nil && !r.options.SkipScan {
		err = r.auditor.checkDataset(ctx, r.dataset, &r.options)
	}
	if err == nil && !r.options.SkipScan {
		err = r.auditor.checkState(ctx, r.options.Workload.Name)
	}
	r.recording.AuditData = r.auditor.auditData
	return err
}

// getStatus also notes which workers are sequencing.
func (r *runner) getStatus(ctx context.Context) (*seqkv.ClusterStatus, error) {
	status, err := retryTransient(ctx, func() (*seqkv.ClusterStatus, error) { return r.db.GetStatus(ctx) })
	r.sequencers.Store(status.GetSequencer(), nil)
	r.sequencers.Store(status.GetStandby(), nil)
	return status, err
}

// waitUntilStable waits for a sequencer. In a cluster of its own it also waits for a standby and
// for every store.
func (r *runner) waitUntilStable(ctx context.Context) (*seqkv.ClusterStatus, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, stableTimeout,
		fmt.Errorf("no sequencer, standby or ready stores after %s", stableTimeout))
	defer cancel()
	for {
		if r.cluster != nil {
			if err := cmp.Or(r.checkProcesses(), r.cluster.WaitUntilReady(ctx)); err != nil {
				return nil, err
			}
		}
		status, err := r.getStatus(ctx)
		needsStandby := r.cluster != nil && cmp.Or(r.options.APINodeCount, r.options.NodeCount) > 1
		isSettled := status.GetSequencer() != "" && (r.cluster == nil || r.cluster.IsSequencerSettled(status))
		if r.options.SequencerNodeCount > 0 {
			isSettled = slices.Contains(r.cluster.Nodes, r.cluster.FindProcess(status.GetSequencer()))
		}
		if err != nil || isSettled && (status.GetStandby() != "" || !needsStandby) {
			return status, err
		}
		if err := loadgen.SleepUntil(ctx, loadgen.Now().Add(pollInterval)); err != nil {
			return nil, err
		}
	}
}

// checkProcesses returns an error if a process has exited without being stopped.
func (r *runner) checkProcesses() error {
	describeExit := func(name string, child *devcluster.Child) error {
		if child == nil || child.IsRunning() {
			return nil
		}
		return fmt.Errorf("%s exited (%s); end of its log:\n%s", name, child.GetExitStatus(),
			devcluster.ReadLogTail(r.getLogPath(name)))
	}
	for _, worker := range r.workerPool.Workers {
		if err := describeExit(worker.Name, worker.GetChild()); err != nil {
			return err
		}
	}
	for _, process := range slices.Concat(r.getStores(), r.getAPINodes(), r.relays) {
		if err := describeExit(process.Name, process.GetChild()); err != nil {
			return err
		}
	}
	return nil
}
