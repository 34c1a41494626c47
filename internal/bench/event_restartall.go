package bench

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/internal/bench/loadgen"
)

// restartAllTime is the time from their start in which the stores should carry the full load again.
const restartAllTime = 20 * time.Second

// runRestartAll kills and starts every store. The second phase begins after restartAllTime, even if they are not ready.
func (t *trial) runRestartAll(ctx context.Context) error {
	var kills, starts []func() error
	group, ctx := errgroup.WithContext(ctx)
	for _, store := range t.cluster.Stores {
		t.result.TargetNames = append(t.result.TargetNames, store.Name)
		kills = append(kills, func() error { store.Kill(); return nil })
		starts = append(starts, func() error { return store.Restart(ctx) })
	}
	t.beginPhase("restart")
	_ = runConcurrently(kills)
	start := loadgen.Now()
	group.Go(func() error {
		err := runConcurrently(starts)
		t.result.ReadySeconds = loadgen.Now().Sub(start).Seconds()
		return err
	})
	group.Go(func() error {
		if err := loadgen.SleepUntil(ctx, start.Add(restartAllTime)); err != nil {
			return err
		}
		return t.observeRecovery(ctx, "recovered")
	})
	return group.Wait()
}
