// Package timing has the durations whose purpose occurs in several packages, one per purpose.
// docs/internals/controllers.md lists the others.
package timing

import "time"

// Timeouts, by what has to happen within them.
const (
	// MinResponseTimeout is the time in which an idle process answers. After it a second one may be asked.
	MinResponseTimeout = 20 * time.Millisecond
	// ResponseTimeout is the time in which a congested process answers. After it the caller turns to another one,
	// or continues without the answer.
	ResponseTimeout = 200 * time.Millisecond
	// StallTimeout is the time without progress after which nothing waits for a peer or a stage any longer.
	StallTimeout = 500 * time.Millisecond
	// AttemptTimeout limits one attempt or one wait of a request. RequestTimeout has room for three.
	AttemptTimeout = time.Second
	// LinkTimeout is the silence after which a connection is closed and its requests fail. After a partition, TCP
	// would back off for much longer.
	LinkTimeout = 2 * time.Second
	// RequestTimeout limits the work of a process on one request, and leaves the rest of CallTimeout for transfers.
	RequestTimeout = 3 * time.Second
	// CallTimeout keeps a call with all its attempts within the 5 s that the API promises.
	CallTimeout = 4900 * time.Millisecond
	// TransferTimeout is the silence after which a transfer of unbounded size has failed.
	TransferTimeout = 30 * time.Second
	// ElectionGrace exceeds an election. Until it has passed, a failure or the lack of a leader counts as transient.
	ElectionGrace = time.Second
)

// Delays before a failed operation is repeated.
const (
	// MinRetryDelay is for an operation on which reads or commits wait.
	MinRetryDelay = 4 * time.Millisecond
	// MaxRetryDelay is for background work, and limits DoubleRetryDelay.
	MaxRetryDelay = 200 * time.Millisecond
	// PersistentRetryDelay is for a failure that lasts until space is freed or an operator acts.
	PersistentRetryDelay = time.Second
	// Cooldown is the least time between two repairs that disturb clients, such as moving a role or reopening storage.
	Cooldown = 30 * time.Second
)

// Periods.
const (
	// PollInterval is for a condition without a signal that is expected within milliseconds.
	PollInterval = 2 * time.Millisecond
	// SlowPollInterval is for one that may take seconds.
	SlowPollInterval = 50 * time.Millisecond
	// TickInterval is the resolution of the timeouts of state machines. A paused or starved process drops ticks, so
	// it does not mistake its own delay for the silence of a peer.
	TickInterval = 10 * time.Millisecond
	// CommitHeartbeatInterval is the period of the heartbeats of a process or a stream on which all commits depend.
	CommitHeartbeatInterval = 50 * time.Millisecond
	// HeartbeatInterval is the period of the pings, reports and keepalives of a store process, and of the passes
	// that feed or evaluate the reports.
	HeartbeatInterval = 100 * time.Millisecond
	// MaintenanceInterval is the period of background passes, such as truncation.
	MaintenanceInterval = 250 * time.Millisecond
	// WarningDelay is the length of a lag or a queue from which the status reports it.
	WarningDelay = time.Second
	// LogInterval is the least time between two log messages about one recurring failure.
	LogInterval = 10 * time.Second
)

// DoubleRetryDelay returns the delay that follows delay in an exponential backoff.
func DoubleRetryDelay(delay time.Duration) time.Duration { return min(2*delay, MaxRetryDelay) }
