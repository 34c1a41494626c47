package bundled

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/health"
	"github.com/seqkv/seqkv/internal/metrics"
	"github.com/seqkv/seqkv/internal/platform"
	"github.com/seqkv/seqkv/internal/store/bundled/partition"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wakeup"
)

var cpuShareGauge = metrics.NewGauge("seqkv_store_cpu_share_percent",
	"Share of the last second in which this store could run when it had work, or zero if it has no log replica.")

// cpuShareProbe measures Report.CpuShare.
type cpuShareProbe struct{ share atomic.Uint32 }

// run probes while the process has a replica, until ctx ends. readsCounters is Config.OwnsProcess.
func (p *cpuShareProbe) run(ctx context.Context, replicas *partition.Set, readsCounters bool) {
	for wakeup.SleepUntilTick(ctx, timing.MaintenanceInterval) {
		var meter health.CPUShareMeter
		var probe health.Probe
		var machineReadTime time.Time
		for len(replicas.GetReplicas()) > 0 && wakeup.Sleep(ctx, health.ProbeInterval-time.Since(probe.Time)) {
			if probe.Time = time.Now(); readsCounters {
				probe.ProcessTime = platform.ReadProcessCPUTime()
				if probe.Time.Sub(machineReadTime) >= timing.MaintenanceInterval {
					machineReadTime = probe.Time
					probe.BusyTime, probe.StealTime = platform.ReadMachineCPUTimes()
				}
			}
			meter.AddProbe(probe)
			p.publishShare(meter.GetShare(!replicas.GetKnownLeader(0).IsLocal))
		}
		p.publishShare(0)
	}
}

func (p *cpuShareProbe) publishShare(share uint32) {
	p.share.Store(share)
	cpuShareGauge.Set(float64(share))
}
