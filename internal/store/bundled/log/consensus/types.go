// Package consensus is one replicated log: a Raft group and its links, on the files of package wal.
//
// Every start is treated as a start from a disk that may be empty, rolled back or damaged. A
// replica votes, acknowledges entries and answers reads only after it has recovered from its peers.
package consensus

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seqkv/seqkv/internal/store/bundled/log/wal"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// MaxEntryBytes limits the data of one entry.
	MaxEntryBytes = wal.MaxEntryBytes
	// MaxSnapshotBytes limits the data of a snapshot.
	MaxSnapshotBytes = 16 << 20
	// BootstrapIndex is the index of the snapshot that Log.Bootstrap creates.
	BootstrapIndex = 1
)

// ErrNotLeader means that the request had no effect because this replica is not the leader or is
// transferring leadership. StateMachine.ObserveLeader is called when a retry can succeed.
var ErrNotLeader = &txn.Error{Code: txn.CodeUnavailable, Reason: "NOT_LEADER", Message: "replica is not the leader"}

// Config configures one replica.
type Config struct {
	// Group distinguishes the logs of one process.
	Group uint32
	// Name identifies the replica in its group, also after the loss of its disk.
	Name string
	// Address is where the other replicas reach Endpoint.
	Address string
	// Dir is the directory of the log files. No other log may use it.
	Dir string
	FS  vfs.FS
	// IsSpaceNeeded, if set, reports that another user of the disk needs the space of the log's spare files.
	IsSpaceNeeded func() bool
	// Endpoint carries the links. The caller runs Endpoint.Serve.
	Endpoint *wire.Endpoint
	// Seeds are the addresses that a replica asks for the membership. They may include Address
	// and processes that are not members.
	Seeds        []string
	StateMachine StateMachine
	// CacheBytes limits the applied entries that are kept in memory. Zero means 64 MiB.
	CacheBytes int
	// HasPairCommit reports whether a follower may commit before the leader does. It must not block and may be nil.
	HasPairCommit func() bool
	// RefusesLoss makes Log.ForceRecovery return ErrLossRefused instead of continuing without committed entries.
	RefusesLoss bool
	// IsCopy says that the files in Dir are copies, so that a forced recovery must not take them for complete.
	IsCopy bool
	// DemotionDelay is how long the other voters must have lost a voter before it is demoted, and at
	// least 3 s. Zero means that only a planned stop causes a demotion.
	DemotionDelay time.Duration
	// IsStopRequested reports whether the member with name waits to stop. It must not block and may be nil.
	IsStopRequested func(name string) bool
	// GetPreferredLeader returns the name of the member that campaigns first after the loss of the leader, or any other
	// string for none. It must not block and may be nil.
	GetPreferredLeader func() string
}

// Entry is one committed entry. Data must not be modified and may be retained. It is empty in the
// entries that the log adds itself: the first of each term, and membership changes.
type Entry struct {
	Index, Term uint64
	Data        []byte
}

// StateMachine consumes the log. Its methods are called on one goroutine, possibly before Open
// returns. They may block and may call any method of Log but Close. An error stops the replica.
type StateMachine interface {
	// Restore replaces the state with the data given to Log.Bootstrap or Log.Compact at index. It
	// precedes the first Apply after each start, and is called again, with a higher index, if the
	// replica falls behind the leader's first entry.
	Restore(index uint64, data []byte) error
	// Apply consumes consecutive entries that follow the last applied or restored index. The
	// slice is valid only during the call.
	Apply(entries []Entry) error
	// ObserveLeader reports that the leader or the term has changed, or that the leader accepts
	// proposals again after a failed transfer. Intermediate values may be skipped.
	ObserveLeader(leader Leader)
}

// Member is one replica of a group.
type Member struct {
	// ID is the Raft ID. It is never reused after a removal.
	ID            uint64
	Name, Address string
	IsLearner     bool
	// IsDemoted marks a learner that was a voter, and becomes one again once it responds.
	IsDemoted bool
}

// Leader is a replica's view of the leadership. Member is zero while no leader is known.
type Leader struct {
	Member
	Term    uint64
	IsLocal bool
}

// Role is the state of a replica.
type Role string

// Roles.
const (
	// RoleUninitialized has an empty directory and has found no group that lists it as a member.
	RoleUninitialized Role = "uninitialized"
	RoleRecovering    Role = "recovering"
	RoleLearner       Role = "learner"
	RoleFollower      Role = "follower"
	RoleCandidate     Role = "candidate"
	RoleLeader        Role = "leader"
	RoleRemoved       Role = "removed"
	RoleStopped       Role = "stopped"
)

// MemberStatus is a member as the local replica sees it.
type MemberStatus struct {
	Member
	// MatchIndex is the last entry that the member has synced. Only the leader knows it.
	MatchIndex uint64
	// IsActive reports that the member has recovered and has been heard from recently.
	IsActive bool
	// IsUnusable reports that the member could not help to commit now. Only the leader knows it.
	IsUnusable bool
}

// Status describes the local replica.
type Status struct {
	Role    Role
	Leader  Leader
	Members []MemberStatus
	// IsChangingVoters reports that the leader may be the only one to know that Members is committed.
	IsChangingVoters bool
	// Awaited lists the members whose answer a recovering replica still needs.
	Awaited []Member
	// LacksQuorum reports that the replica has recovered, and that the voters which it reaches are no quorum.
	// HasEmptyQuorum reports that it cannot recover, because a quorum of the voters has empty directories.
	LacksQuorum, HasEmptyQuorum bool
	// IsUnconfirmedCopy reports that a forced recovery would count as lossy because of Config.IsCopy.
	IsUnconfirmedCopy bool
	// The log holds the entries in (SnapshotIndex, LastIndex].
	SnapshotIndex, AppliedIndex, CommitIndex, LastIndex uint64
	// DiskBytes is the size of the segments that hold those entries.
	DiskBytes  int64
	IsDiskFull bool
	// IsDiskStalled reports that the current write has taken stallTicks.
	IsDiskStalled bool
}
