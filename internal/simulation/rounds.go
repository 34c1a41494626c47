package simulation

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/simulation/process"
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

// Target selects the machines that a Fault can hit.
type Target int

// Targets. AnyMachine and AnyStore prefer the sequencer and the store leader.
const (
	AnyMachine Target = iota
	AnyStore
	Sequencer
	StoreLeader
	// DamagedStore is the same store in every round. Damage can stay unnoticed for many rounds, so
	// damaging several stores could destroy every copy.
	DamagedStore
	// WholeCluster faults have a nil target.
	WholeCluster
)

// Fault is one kind of failure.
type Fault struct {
	Name   string
	Target Target
	// IsDestructive marks the loss of synced data. A round loses fewer copies than a quorum.
	IsDestructive bool
	// MayBlock marks a fault during which commits may stop even if it is the only one.
	MayBlock bool
	// IsExclusive marks a fault that begins a round and that no other such fault joins.
	IsExclusive bool
	// Inject starts the fault on a running target. heal, which may be nil, ends it and must not wait.
	// Machines that have stopped are started at the end of the round.
	Inject func(c *Cluster, target *Machine) (heal func())
}

// commonFaults apply to every layout.
var commonFaults = slices.Concat(processFaults, networkFaults, diskFaults, demotionFaults,
	slowFaults, []Fault{replaceStore, replaceLostStore})

func sleepBetweenSteps() { sleepUpTo(pickOne(shortGap, mediumGap, mediumGap, longGap)) }

// pickFaults draws elements of catalog that may share a round.
func (c *Cluster) pickFaults(catalog []Fault) (faults []Fault) {
	destructiveLimit := (c.layout.replicaCount - 1) / 2
	for range 1 + rand.N(maxFaultsPerRound) {
		fault := pickOne(catalog...)
		if fault.IsExclusive && len(faults) > 0 && faults[0].IsExclusive {
			continue
		}
		if fault.IsDestructive {
			if destructiveLimit--; destructiveLimit < 0 {
				continue
			}
		}
		if fault.IsExclusive {
			faults = slices.Insert(faults, 0, fault)
		} else {
			faults = append(faults, fault)
		}
	}
	return faults
}

// pickTarget uses the roles that status reported at the start of the round.
func (c *Cluster) pickTarget(target Target, status *seqkv.ClusterStatus) *Machine {
	candidates, role := c.stores, status.StoreLeader
	switch {
	case target == WholeCluster:
		return nil
	case target == DamagedStore:
		if !slices.Contains(c.stores, c.damagedStore) {
			c.damagedStore = pickOne(c.stores...)
		}
		return c.damagedStore
	case target == Sequencer || (target == AnyMachine && rand.N(2) == 0):
		candidates, role = c.nodes, status.Sequencer
	}
	holders := selectElements(c.listMachines(), func(m *Machine) bool { return strings.HasPrefix(role, m.name) })
	if len(holders) > 0 && (target == Sequencer || target == StoreLeader || rand.N(2) == 0) {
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
		if target = c.pickTarget(fault.Target, status); target == nil {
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
