package store

import "os"

// SEQKV_MAJORITY compares the variants of journal/any-majority.md on the same machines. Stores and relays read it.
var (
	// HasMajorityReads is false for "off": the leader of the commit log then learns of each commit first.
	HasMajorityReads = os.Getenv("SEQKV_MAJORITY") != "off"
	// HasMajorityVerdicts is false for "reads" too: the sequencer then releases each verdict.
	HasMajorityVerdicts = HasMajorityReads && os.Getenv("SEQKV_MAJORITY") != "reads"
	// MayOmitLeader is false for "ask-leader" too: a relay then asks the leader in each round.
	MayOmitLeader = HasMajorityReads && os.Getenv("SEQKV_MAJORITY") != "ask-leader"
)
