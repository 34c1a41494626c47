// Package faultplan describes faults and decides which of them may share a round, for the fault tests on
// real processes and for the simulation.
package faultplan

import "slices"

// Target selects the processes that a Fault can hit.
type Target int

// Targets. AnyProcess and AnyStore prefer the sequencer and the store leader.
const (
	AnyProcess Target = iota
	AnyStore
	Sequencer
	StoreLeader
	// DamagedStore is the same store in every round. Damage to a file can stay unnoticed for
	// many rounds, so damaging several stores could destroy every copy.
	DamagedStore
	// WholeCluster faults have a nil target.
	WholeCluster
)

// Fault is one kind of failure.
type Fault[InjectFunc any] struct {
	Name   string
	Target Target
	// IsDestructive marks the loss of synced data.
	IsDestructive bool
	// MayBlock marks a fault during which commits may stop even if it is the only one.
	MayBlock bool
	// IsExclusive marks a fault that begins a round and that no other such fault joins.
	IsExclusive bool
	Inject      InjectFunc
}

// WithTarget returns a copy of f that hits target.
func (f Fault[InjectFunc]) WithTarget(target Target) Fault[InjectFunc] {
	f.Target = target
	return f
}

// PickFaults draws up to maxCount elements of catalog that may share a round, of which at most
// maxDestructiveCount are destructive. drawIndex returns a random number in [0, n).
func PickFaults[InjectFunc any](
	catalog []Fault[InjectFunc],
	maxCount, maxDestructiveCount int,
	drawIndex func(n int) int,
) (faults []Fault[InjectFunc]) {
	destructiveCount := 0
	for range 1 + drawIndex(maxCount) {
		fault := catalog[drawIndex(len(catalog))]
		if fault.IsExclusive && len(faults) > 0 && faults[0].IsExclusive {
			continue
		}
		if fault.IsDestructive {
			if destructiveCount >= maxDestructiveCount {
				continue
			}
			destructiveCount++
		}
		if fault.IsExclusive {
			faults = slices.Insert(faults, 0, fault)
		} else {
			faults = append(faults, fault)
		}
	}
	return faults
}

// PartitionCounts are the arguments of 'seqkv cluster set-partitions' from which a fault draws.
var PartitionCounts = []string{"1", "1", "2", "4", "automatic"}
