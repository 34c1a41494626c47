package bench

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/bench/loadgen"
	"github.com/seqkv/seqkv/internal/devcluster"
)

const (
	// waveCount is the number of waves in which the nodes restart.
	waveCount = 20
	// waveGap is the time between waves, and between stores.
	waveGap = 200 * time.Millisecond
)

func (t *trial) runRollingRestart(ctx context.Context) error {
	t.beginPhase("nodes")
	if err := t.restartNodes(ctx, ""); err != nil {
		return err
	}
	t.beginPhase("stores")
	return t.restartStores(ctx, "")
}

// runRollingUpgrade upgrades the stores and then the nodes, and rolls back in the opposite order.
func (t *trial) runRollingUpgrade(ctx context.Context) error {
	t.beginPhase("upgrade")
	for _, restart := range []func(context.Context, string) error{t.restartStores, t.restartNodes} {
		if err := restart(ctx, t.options.Binary); err != nil {
			return err
		}
	}
	if err := t.settle(ctx); err != nil {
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
		t.markTimeline("restarting %s to %s", wave[0].Name, wave[len(wave)-1].Name)
		var restarts []func() error
		for _, worker := range wave {
			restarts = append(restarts, func() error {
				if err := worker.Stop(); err != nil {
					return err
				}
				worker.Command[0] = cmp.Or(binary, worker.Command[0])
				return worker.Start(ctx)
			})
		}
		if err := cmp.Or(runConcurrently(restarts), loadgen.SleepUntil(ctx, loadgen.Now().Add(waveGap))); err != nil {
			return err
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
		if err := cmp.Or(server.Restart(ctx), loadgen.SleepUntil(ctx, loadgen.Now().Add(waveGap))); err != nil {
			return err
		}
	}
	return nil
}
