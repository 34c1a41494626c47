package bench

import (
	"context"
	"runtime"
	"slices"

	"github.com/seqkv/seqkv/internal/bench/loadgen"
	"github.com/seqkv/seqkv/internal/devcluster"
)

const (
	// hogsPerCore gives the processes of a cpu-hog event about a quarter of a busy machine, where they share cores.
	hogsPerCore = 0.375
	roleHog     = "cpu-hog"
)

// runCPUHog runs processes that only compute, on any core, for whole intervals.
func (t *trial) runCPUHog(ctx context.Context) error {
	start, end := t.beginAtNextInterval()
	if err := loadgen.SleepUntil(ctx, start); err != nil {
		return err
	}
	t.beginPhase(roleHog)
	if err := t.hogCPUUntil(ctx, end); err != nil {
		return err
	}
	return t.measureRecovery(ctx, end)
}

func (t *trial) hogCPUUntil(ctx context.Context, end loadgen.Time) error {
	var hogs []process
	for range max(int(float64(runtime.NumCPU())*hogsPerCore), 1) {
		child, err := devcluster.StartChild(devcluster.NewCommand([]string{"sh", "-c", "while :; do :; done"}, nil),
			t.getLogPath(roleHog), slices.Concat(t.placement.nodeCPUs, t.placement.serviceCPUs)...)
		if err != nil {
			return err
		}
		defer child.Kill()
		hogs = append(hogs, process{role: roleHog, pid: child.GetPID()})
	}
	if err := loadgen.SleepUntil(ctx, end); err != nil {
		return err
	}
	coreSeconds := end.Sub(t.phase.Start).Seconds() * float64(runtime.NumCPU())
	t.result.HogPercent = roundToTenths(100 * takeSnapshot(hogs).cpuSeconds[roleHog] / coreSeconds)
	return nil
}
