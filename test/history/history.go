// Package history checks the records of seqkv clients against the documented guarantees.
//
// It has its own types and its own model of the store and imports only the standard library, so
// that a bug in the product cannot hide in logic that the two share.
package history

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"os"
	"time"
)

// Method is the API method of an Operation.
type Method string

// Methods.
const (
	MethodRead          Method = "read"
	MethodScan          Method = "scan"
	MethodCommit        Method = "commit"
	MethodGetOutcome    Method = "get_outcome"
	MethodLookupOutcome Method = "lookup_outcome"
	MethodWatch         Method = "watch"
	// MethodExpiry is no call. It is an event of the change feed that has no transaction ID.
	MethodExpiry Method = "expiry"
	// MethodClockLag is no call. It is an event of the change feed with another lag than the previous one.
	MethodClockLag Method = "clock_lag"
)

// ErrorKind classifies a failed call by what it promises.
type ErrorKind string

// Error kinds.
const (
	// ErrorUnknown is unavailable, deadline_exceeded or canceled. It promises nothing.
	ErrorUnknown ErrorKind = "unknown"
	// ErrorRefused is resource_exhausted: this request was not enqueued.
	ErrorRefused ErrorKind = "refused"
	// ErrorReused is already_exists: the ID was decided with different content.
	ErrorReused ErrorKind = "reused"
	// ErrorSnapshotExpired means that the requested read version is no longer readable.
	ErrorSnapshotExpired ErrorKind = "snapshot_expired"
	// ErrorTruncated means that the next changes of a watch are no longer retained.
	ErrorTruncated ErrorKind = "truncated"
	// ErrorNoEffect is an attempt of RunTransaction that the library discarded or repeated.
	ErrorNoEffect ErrorKind = "no_effect"
	// ErrorUnexpected is any other error. A valid request must never get one.
	ErrorUnexpected ErrorKind = "unexpected"
)

// Operation is one call with its result. Start and End are read from one monotonic clock, before
// the call and after it.
type Operation struct {
	Method Method
	// Node names the node that was called.
	Node       string
	Start, End time.Duration

	// ID is the transaction ID of a commit or an outcome request.
	ID          string       `json:",omitempty"`
	Transaction *Transaction `json:",omitempty"`
	// IsManaged marks a commit made by RunTransaction, which may resend and query the ID.
	IsManaged bool `json:",omitempty"`
	// Keys is the request of a read, and Scan that of a scan.
	Keys []string `json:",omitempty"`
	Scan *Scan    `json:",omitempty"`
	// AtVersion is the requested read version, or the one after which a watch starts. Nil requests a fresh read.
	AtVersion *uint64 `json:",omitempty"`

	// Outcome is nil after an error and for a lookup of an undecided ID.
	Outcome   *Outcome  `json:",omitempty"`
	Snapshot  *Snapshot `json:",omitempty"`
	Expiry    *Expiry   `json:",omitempty"`
	ClockLag  *ClockLag `json:",omitempty"`
	Feed      *Feed     `json:",omitempty"`
	Error     ErrorKind `json:",omitempty"`
	ErrorText string    `json:",omitempty"`
}

// Range is the keys from Start up to but excluding End. An empty End means no upper bound.
type Range struct{ Start, End string }

func (r Range) contains(key string) bool { return key >= r.Start && (r.End == "" || key < r.End) }

// Scan is the request of one scan page.
type Scan struct {
	Range   Range
	Limit   int
	Reverse bool `json:",omitempty"`
}

// Item is a key as a read returned it. Version 0 means absent.
type Item struct {
	Key, Value string
	Version    uint64
	Exists     bool
	ExpireTime int64 `json:",omitempty"`
}

// Snapshot is the response to a read or a scan.
type Snapshot struct {
	Version uint64
	Items   []Item
	// More, ContinueKey and Covered are set by scans.
	More        bool   `json:",omitempty"`
	ContinueKey string `json:",omitempty"`
	Covered     Range  `json:",omitzero"`
}

// Transaction is the content of a commit request.
type Transaction struct {
	IdempotencyKey string        `json:",omitempty"`
	IdempotencyTTL time.Duration `json:",omitempty"`
	ReadVersion    *uint64       `json:",omitempty"`
	ReadKeys       []string      `json:",omitempty"`
	ReadRanges     []Range       `json:",omitempty"`
	Conditions     []Condition   `json:",omitempty"`
	Mutations      []Mutation    `json:",omitempty"`
}

// ConditionKind selects what a Condition compares.
type ConditionKind string

// Condition kinds.
const (
	RequireVersion ConditionKind = "version"
	RequireExists  ConditionKind = "exists"
	RequireAbsent  ConditionKind = "absent"
	RequireValue   ConditionKind = "value"
)

// Condition is checked against the state just before its transaction.
type Condition struct {
	Kind    ConditionKind
	Key     string
	Value   string `json:",omitempty"`
	Version uint64 `json:",omitempty"`
}

// MutationKind selects what a Mutation does.
type MutationKind string

// Mutation kinds.
const (
	Put         MutationKind = "put"
	Delete      MutationKind = "delete"
	DeleteRange MutationKind = "delete_range"
	Add         MutationKind = "add"
)

// Mutation is one write. A range delete covers the keys from Key up to but excluding End.
type Mutation struct {
	Kind     MutationKind
	Key      string
	Value    string        `json:",omitempty"`
	End      string        `json:",omitempty"`
	Delta    int64         `json:",omitempty"`
	Min, Max *int64        `json:",omitempty"`
	Clamp    bool          `json:",omitempty"`
	TTL      time.Duration `json:",omitempty"`
}

// Status is the kind of an Outcome.
type Status string

// Statuses.
const (
	Committed       Status = "committed"
	Conflicted      Status = "conflict"
	ConditionFailed Status = "condition_failed"
	Duplicate       Status = "duplicate"
	Aborted         Status = "aborted"
)

// Outcome is the final result of a transaction. Lists without elements are nil.
type Outcome struct {
	ID         string
	Status     Status
	Version    uint64      `json:",omitempty"`
	CommitTime int64       `json:",omitempty"`
	AddResults []AddResult `json:",omitempty"`
	Conflict   Conflict    `json:",omitzero"`
	Failures   []Failure   `json:",omitempty"`
}

// AddResult is the number that the add at Index in Transaction.Mutations wrote.
type AddResult struct {
	Index  int
	Number int64
}

// ConflictReason says which read could not be validated.
type ConflictReason string

// Conflict reasons.
const (
	ConflictKey           ConflictReason = "key"
	ConflictRange         ConflictReason = "range"
	ConflictTooOld        ConflictReason = "too_old"
	ConflictFutureVersion ConflictReason = "future_version"
)

// Conflict names the key or range that Version overwrote.
type Conflict struct {
	Reason  ConflictReason
	Key     string `json:",omitempty"`
	Range   Range  `json:",omitzero"`
	Version uint64
	// WinnerID, if not empty, is the ID of the transaction that committed at Version.
	WinnerID string `json:",omitempty"`
}

// FailureReason says why a condition or an add failed.
type FailureReason string

// Failure reasons.
const (
	VersionMismatch FailureReason = "version_mismatch"
	KeyAbsent       FailureReason = "key_absent"
	KeyExists       FailureReason = "key_exists"
	ValueMismatch   FailureReason = "value_mismatch"
	NotInteger      FailureReason = "not_integer"
	Overflow        FailureReason = "overflow"
	BelowMin        FailureReason = "below_min"
	AboveMax        FailureReason = "above_max"
)

// Failure is one failed condition or add. Version is that of Key before the transaction, and
// Number is the number that a failed add started from.
type Failure struct {
	Reason  FailureReason
	Index   int
	Key     string
	Version uint64
	Number  int64
}

// WriteFile saves operations at path, one JSON object per line, compressed with gzip.
func WriteFile(path string, operations []Operation) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	writer, err := gzip.NewWriterLevel(file, gzip.BestSpeed)
	encoder := json.NewEncoder(writer)
	for index := 0; index < len(operations) && err == nil; index++ {
		err = encoder.Encode(&operations[index])
	}
	return errors.Join(err, writer.Close(), file.Close())
}
