package bundled

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/health"
	"github.com/seqkv/seqkv/internal/metrics"
	"github.com/seqkv/seqkv/internal/platform"
	"github.com/seqkv/seqkv/internal/store/bundled/log/partition"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wakeup"
)

var (
	cpuShareGauge = metrics.NewGauge("seqkv_store_cpu_share_percent",
		"Share of the last second in which this store was not suspended, or zero if it has no log replica.")
	sustainedShareGauge = metrics.NewGauge("seqkv_store_sustained_cpu_share_percent",
		"The same over 20 s and with steal time. On a former leader it is at most the last value as the leader.")
)

// cpuShareProbe measures the health.CPUShares of the report.
type cpuShareProbe struct{ recent, sustained atomic.Uint32 }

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
			probe.IsHolder = replicas.GetKnownLeader(0).IsLocal
			p.publishShares(meter.AddProbe(probe))
		}
		p.publishShares(health.CPUShares{})
	}
}

func (p *cpuShareProbe) publishShares(shares health.CPUShares) {
	p.recent.Store(shares.Recent)
	p.sustained.Store(shares.Sustained)
	cpuShareGauge.Set(float64(shares.Recent))
	sustainedShareGauge.Set(float64(shares.Sustained))
}
