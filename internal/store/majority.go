package store

import "os"

// MAJORITY_MODE compares the variants of journal/any-majority.md on the same machines. Stores and relays read it.
var (
	// HasMajorityReads is false for "off": the leader of the commit log then learns of each commit first.
	HasMajorityReads = os.Getenv("MAJORITY_MODE") != "off"
	// HasMajorityVerdicts is false for "reads" too: the sequencer then releases each verdict.
	HasMajorityVerdicts = HasMajorityReads && os.Getenv("MAJORITY_MODE") != "reads"
	// MayOmitLeader is false for "ask-leader" too: a relay then asks the leader in each round.
	MayOmitLeader = HasMajorityReads && os.Getenv("MAJORITY_MODE") != "ask-leader"
)
