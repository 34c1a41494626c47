package bench

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/seqkv/seqkv/internal/bench/loadgen"
	"github.com/seqkv/seqkv/internal/devcluster"
)

const (
	// waveCount is the number of waves in which the nodes restart.
	waveCount = 20
	// waveGap is the time between waves, and between stores.
	waveGap = 200 * time.Millisecond
	// timedWaveInterval is the time from the start of a wave of runTimedRestarts to that of the next.
	timedWaveInterval = 2 * time.Second
)

func (t *trial) runRollingRestart(ctx context.Context) error {
	t.beginPhase("nodes")
	if err := t.restartNodes(ctx, ""); err != nil {
		return err
	}
	if len(t.relays) > 0 {
		t.beginPhase("relays")
		if err := t.restartServers(ctx, t.relays, ""); err != nil {
			return err
		}
	}
	t.beginPhase("stores")
	return t.restartStores(ctx, "")
}

// upgradeProcesses upgrades the stores and then the nodes.
func (t *trial) upgradeProcesses(ctx context.Context) error {
	t.beginPhase("upgrade")
	for _, restart := range []func(context.Context, string) error{t.restartStores, t.restartNodes} {
		if err := restart(ctx, t.options.Binary); err != nil {
			return err
		}
	}
	return t.settle(ctx)
}

// runFinalization upgrades all processes and finalizes the upgrade.
func (t *trial) runFinalization(ctx context.Context) error {
	if err := t.upgradeProcesses(ctx); err != nil {
		return err
	}
	t.beginPhase("finalize")
	if _, err := t.cluster.RunCommandWith(ctx, t.options.Binary, "upgrade", "finalize",
		"--stores", strings.Join(t.cluster.StoreAddresses, ",")); err != nil {
		return err
	}
	return t.waitUntilRecovered(ctx, t.options.EventDuration)
}

// runRollingUpgrade upgrades all processes, and rolls back in the opposite order.
func (t *trial) runRollingUpgrade(ctx context.Context) error {
	if err := t.upgradeProcesses(ctx); err != nil {
		return err
	}
	t.beginPhase("rollback")
	if err := t.restartNodes(ctx, t.options.OldBinary); err != nil {
		return err
	}
	return t.restartStores(ctx, t.options.OldBinary)
}

// restartNodes restarts each "seqkv node" with SIGTERM, and then the workers in waves unless they are
// clients. An empty binary keeps the current one.
func (t *trial) restartNodes(ctx context.Context, binary string) error {
	if err := t.restartServers(ctx, t.cluster.Nodes, binary); err != nil || t.options.Connection.isRemote() {
		return err
	}
	for wave := range slices.Chunk(t.workerPool.Workers, (len(t.workerPool.Workers)+waveCount-1)/waveCount) {
		err := t.restartWorkers(ctx, wave, binary)
		if err = cmp.Or(err, loadgen.SleepUntil(ctx, loadgen.Now().Add(waveGap))); err != nil {
			return err
		}
	}
	return nil
}

// restartWorkers restarts workers at once with SIGTERM. It requires r.injection.
func (r *runner) restartWorkers(ctx context.Context, workers []*loadgen.Worker, binary string) error {
	var restarts []func() error
	for _, worker := range workers {
		r.markTimeline("restarting %s", worker.Name)
		restarts = append(restarts, func() error {
			if err := worker.Stop(); err != nil {
				return err
			}
			worker.Command[0] = cmp.Or(binary, worker.Command[0])
			return worker.Start(ctx)
		})
	}
	return runConcurrently(restarts)
}

// runTimedRestarts restarts this part's workers at each of Options.NodeRestartTimes after start. The parts do not
// communicate, so each wave has a fixed time. It has every waveCount-th worker of all parts.
func (r *runner) runTimedRestarts(ctx context.Context, start loadgen.Time) error {
	first, _ := r.getNodeRange()
	waves := make([][]*loadgen.Worker, waveCount)
	for index, worker := range r.workerPool.Workers {
		waveIndex := (first + index) % waveCount
		waves[waveIndex] = append(waves[waveIndex], worker)
	}
	for _, offset := range r.options.NodeRestartTimes {
		for index, wave := range waves {
			if len(wave) == 0 {
				continue
			}
			if err := loadgen.SleepUntil(ctx, start.Add(offset+time.Duration(index)*timedWaveInterval)); err != nil {
				return err
			}
			r.injection.Lock()
			err := r.restartWorkers(ctx, wave, "")
			r.injection.Unlock()
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (t *trial) restartStores(ctx context.Context, binary string) error {
	return t.restartServers(ctx, t.cluster.Stores, binary)
}

// restartServers restarts one process at a time with SIGTERM, and waits for its readiness.
func (t *trial) restartServers(ctx context.Context, servers []*devcluster.Process, binary string) error {
	for _, server := range servers {
		t.markTimeline("restarting %s", server.Name)
		server.Command = slices.Concat([]string{cmp.Or(binary, server.Command[0])}, server.Command[1:])
		if err := server.Stop(); err != nil {
			return err
		}
		t.markTimeline("starting %s", server.Name)
		start := time.Now()
		if err := server.Restart(ctx); err != nil {
			return err
		}
		if t.markTimeline("%s is ready", server.Name); server.DataDirectory != "" {
			t.result.ReadySeconds = max(t.result.ReadySeconds, time.Since(start).Seconds())
		}
		if err := loadgen.SleepUntil(ctx, loadgen.Now().Add(waveGap)); err != nil {
			return err
		}
	}
	return nil
}
