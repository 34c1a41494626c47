package simulation

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/simulation/process"
	"github.com/seqkv/seqkv/test/faultplan"
	"github.com/seqkv/seqkv/test/history"
)

const (
	maxFaultsPerRound = 4
	// Two steps of a round are up to one of these apart: within one commit, within a failover, or
	// longer than the lease.
	shortGap  = 10 * time.Millisecond
	mediumGap = 600 * time.Millisecond
	longGap   = 3 * time.Second
)

// Fault is one kind of failure. Inject starts it on a running target. heal, which may be nil, ends it and
// must not wait. Machines that have stopped are started at the end of the round.
type Fault = faultplan.Fault[func(c *Cluster, target *Machine) (heal func())]

// commonFaults apply to every layout.
var commonFaults = slices.Concat(processFaults, networkFaults, diskFaults, demotionFaults,
	slowFaults, []Fault{replaceStore, replaceLostStore})

func sleepBetweenSteps() { sleepUpTo(pickOne(shortGap, mediumGap, mediumGap, longGap)) }

// pickFaults draws a round from catalog. It loses fewer copies than a quorum.
func (c *Cluster) pickFaults(catalog []Fault, random *rand.Rand) []Fault {
	return faultplan.PickFaults(catalog, maxFaultsPerRound, (c.layout.replicaCount-1)/2, random.IntN)
}

// pickTarget uses the roles that status reported at the start of the round.
func (c *Cluster) pickTarget(target faultplan.Target, status *seqkv.ClusterStatus) *Machine {
	candidates, role := c.stores, status.StoreLeader
	switch {
	case target == faultplan.WholeCluster:
		return nil
	case target == faultplan.DamagedStore:
		if !slices.Contains(c.stores, c.damagedStore) {
			c.damagedStore = pickOne(c.stores...)
		}
		return c.damagedStore
	case target == faultplan.Sequencer || (target == faultplan.AnyProcess && rand.N(2) == 0):
		candidates, role = c.nodes, status.Sequencer
	}
	holders := selectElements(c.listMachines(), func(m *Machine) bool { return strings.HasPrefix(role, m.name) })
	if len(holders) > 0 && (target == faultplan.Sequencer || target == faultplan.StoreLeader || rand.N(2) == 0) {
		return holders[0]
	}
	return pickOne(candidates...)
}

// runRound injects faults one after the other, heals them in a random order and waits for recovery.
func (c *Cluster) runRound(faults []Fault) {
	status := c.getStatus()
	c.trace.Logf("round begins: sequencer %s, store leader %s, epoch %d, version %d",
		status.Sequencer, status.StoreLeader, status.Epoch, status.Version)
	defer c.watchClockStep()()
	var heals []func()
	var target *Machine
	for _, fault := range faults {
		target = c.pickTarget(fault.Target, status)
		if target == nil {
			c.trace.Logf("inject %s", fault.Name)
		} else {
			c.start(target)
			c.trace.Logf("inject %s into %s", fault.Name, target.name)
		}
		c.result.FaultCounts[fault.Name]++
		if heal := fault.Inject(c, target); heal != nil {
			heals = append(heals, func() {
				c.trace.Logf("heal %s", fault.Name)
				heal()
			})
		}
		sleepBetweenSteps()
	}
	if len(faults) == 1 && !faults[0].MayBlock && rand.N(2) == 0 {
		c.trace.Logf("the other nodes must commit during %s", faults[0].Name)
		c.waitForCommits(target)
	}
	for _, index := range rand.Perm(len(heals)) {
		heals[index]()
		sleepUpTo(pickOne(shortGap, mediumGap))
	}
	c.waitForRecovery()
	for _, step := range c.afterRecovery {
		step()
		c.waitForRecovery()
	}
	c.afterRecovery = nil
}

// watchClockStep returns a function that records a step of cluster time if a wall clock has jumped
// and every store has restarted since this call.
func (c *Cluster) watchClockStep() (finish func()) {
	start := c.recorder.Now()
	var processes []*process.Process
	for _, store := range c.stores {
		processes = append(processes, store.process)
	}
	return func() {
		if c.hasClockJump && !slices.ContainsFunc(processes, (*process.Process).IsRunning) {
			c.clockSteps = append(c.clockSteps, history.Interval{Start: start, End: c.recorder.Now()})
		}
	}
}
