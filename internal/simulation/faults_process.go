package simulation

import (
	"math/rand/v2"
	"time"

	"github.com/seqkv/seqkv/test/faultplan"
	"github.com/seqkv/seqkv/test/history"
	"github.com/seqkv/seqkv/test/workload"
)

const (
	// burstWorkerCount is above the transactions that an overloaded node keeps in progress.
	burstWorkerCount = 100
	maxBurstDuration = 400 * time.Millisecond
)

var processFaults = []Fault{
	{Name: "crash", Inject: func(_ *Cluster, target *Machine) func() {
		target.process.Kill()
		return nil
	}},
	{Name: "crash-restart", Inject: func(c *Cluster, target *Machine) func() {
		target.process.Kill()
		sleepUpTo(shortGap)
		c.start(target)
		return nil
	}},
	{Name: "crash-all", Target: faultplan.WholeCluster, MayBlock: true, Inject: func(c *Cluster, _ *Machine) func() {
		for _, m := range c.listMachines() {
			m.process.Kill()
		}
		return nil
	}},
	// It does not wait for the exit, so that other faults can hit during the handoff.
	{Name: "graceful-restart", Inject: func(_ *Cluster, target *Machine) func() {
		target.process.Terminate()
		return nil
	}},
	{Name: "pause", Inject: pauseMachine},
	{Name: "load-burst", Target: faultplan.WholeCluster, Inject: func(c *Cluster, _ *Machine) func() {
		stop := workload.Start(c.clients, workload.Options{
			Seed: rand.Uint64(), WorkersPerClient: burstWorkerCount, MeanPause: maxBurstDuration / 4,
		})
		// The last calls of the burst continue during the next faults.
		time.AfterFunc(rand.N(maxBurstDuration), stop)
		c.afterRecovery = append(c.afterRecovery, stop)
		return nil
	}},
	// The offset lasts until the next jump on the same machine.
	{Name: "clock-jump", Inject: func(c *Cluster, target *Machine) func() {
		target.clockOffset = pickOne(0, 3*time.Second, 10*time.Minute, 100*time.Hour) * pickOne[time.Duration](-1, 1)
		c.trace.Logf("clock offset is %s", target.clockOffset)
		c.hasClockJump = true
		target.process.SetClockOffset(target.clockOffset)
		return nil
	}},
}

func pauseMachine(c *Cluster, target *Machine) (resume func()) {
	paused, start := target.process, c.recorder.Now()
	paused.SetPaused(true)
	return func() {
		paused.SetPaused(false)
		c.pauses[target.name] = append(c.pauses[target.name], history.Interval{Start: start, End: c.recorder.Now()})
	}
}

// restartUnderFastClocks differs from an outage only for a surviving node or the boot clock of a machine.
var restartUnderFastClocks = Fault{
	Name: "restart-under-fast-clocks", Target: faultplan.WholeCluster, MayBlock: true,
	Inject: func(c *Cluster, _ *Machine) func() {
		offset, isReboot := pickOne(3*time.Second, 10*time.Minute), rand.N(2) == 0
		c.hasClockJump = true
		for _, m := range pickOne(c.stores, c.listMachines()) {
			m.clockOffset += offset
			if isReboot {
				c.cutPower(m)
			} else {
				m.process.Kill()
			}
		}
		return nil
	},
}
