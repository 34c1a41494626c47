package platform

import (
	"context"
	"math"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	// CPU usage is sampled every usageInterval, and the highest of usageSampleCount samples counts.
	usageInterval    = 100 * time.Millisecond
	usageSampleCount = 50
	// procsPerBusyCore leaves room for bursts. A process at its limit grows by this factor per sample.
	procsPerBusyCore = 1.25
	// MinProcs suits a process whose threads also wait for a disk. MinRelayProcs saves a relay an eighth of its CPU.
	MinProcs      = 3
	MinRelayProcs = 2
	// announcedLoadFactor is the growth of CPU usage that AnnounceLoad expects.
	announcedLoadFactor = 2
)

// loadAnnouncements wakes GovernProcs.
var loadAnnouncements = make(chan struct{}, 1)

// AnnounceLoad makes GovernProcs add threads now, for a role whose work would otherwise queue until samples show it.
func AnnounceLoad() { wakeup.Notify(loadAnnouncements) }

// procsGovernor chooses GOMAXPROCS from recent CPU usage.
type procsGovernor struct {
	minProcs, maxProcs int
	// usage has the latest samples, in cores.
	usage []float64
}

// observe records a sample and returns GOMAXPROCS. It stays at maxProcs until there are enough
// samples, because a process that starts has work for every core.
func (g *procsGovernor) observe(busyCores float64) int {
	g.usage = append(g.usage, busyCores)
	if len(g.usage) <= usageSampleCount {
		return g.maxProcs
	}
	g.usage = slices.Delete(g.usage, 0, 1)
	return min(max(int(math.Ceil(slices.Max(g.usage)*procsPerBusyCore))+1, g.minProcs), g.maxProcs)
}

// observeAnnouncement is observe for an announced load.
func (g *procsGovernor) observeAnnouncement() int {
	return g.observe(announcedLoadFactor * slices.Max(append(g.usage, 0)))
}

// GovernProcs keeps GOMAXPROCS near the number of cores that this process uses, until ctx ends.
// Further threads only spin, and on a shared machine they are preempted while they hold work that the
// others wait for. It does nothing if the environment sets GOMAXPROCS. See journal/shared-machine.md.
func GovernProcs(ctx context.Context, minProcs int) {
	lastCPUTime, isSupported := getCPUTime()
	if !isSupported || os.Getenv("GOMAXPROCS") != "" {
		return
	}
	governor := procsGovernor{minProcs: minProcs}
	// With isDefault, the runtime sets GOMAXPROCS and follows the limit of the cgroup.
	for lastTime, isDefault := time.Now(), true; ; {
		if isDefault {
			governor.maxProcs = runtime.GOMAXPROCS(0)
		}
		var procs int
		select {
		case <-ctx.Done():
			return
		case <-loadAnnouncements:
			procs = governor.observeAnnouncement()
		case <-time.After(wakeup.GetTickDelay(usageInterval)):
			now := time.Now()
			cpuTime, _ := getCPUTime()
			procs = governor.observe(float64(cpuTime-lastCPUTime) / float64(now.Sub(lastTime)))
			lastTime, lastCPUTime = now, cpuTime
		}
		if procs < governor.maxProcs {
			runtime.GOMAXPROCS(procs)
		} else if !isDefault {
			runtime.SetDefaultGOMAXPROCS()
		}
		isDefault = procs == governor.maxProcs
	}
}
