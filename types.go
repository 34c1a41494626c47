package seqkv

import (
	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/activity"
	"github.com/seqkv/seqkv/internal/txn"
)

type (
	// ID is a transaction ID, a UUIDv7.
	ID = txn.ID
	// Item is a Key with its Value, the Version that wrote it, and whether it Exists.
	Item = txn.Item
	// Range is the keys from Start up to but excluding End. An empty End means no upper bound.
	Range = txn.Range

	// ReadRequest has the Keys to read and, if HasReadVersion is set, the ReadVersion to read at.
	ReadRequest = txn.ReadRequest
	// ReadResponse has the ReadVersion, a fresh TransactionID and the Entries in request order.
	ReadResponse = txn.ReadResponse
	// ScanRequest selects a Prefix, or Start and End, with an optional row Limit and Reverse order.
	ScanRequest = txn.ScanRequest
	// ScanResponse is a ReadResponse with More, the ContinueKey and the Covered range.
	ScanResponse = txn.ScanResponse

	// Transaction is a self-contained commit request for [DB.Commit].
	Transaction = txn.Transaction
	// Condition is checked against the state just before its transaction.
	Condition = txn.Condition
	// ConditionKind selects what a Condition compares.
	ConditionKind = txn.ConditionKind
	// Mutation is one write of a transaction.
	Mutation = txn.Mutation
	// MutationKind selects what a Mutation does.
	MutationKind = txn.MutationKind

	// Outcome is the final, durable result of a transaction: its ID, Status, Version, CommitTime in
	// Unix microseconds, AddResults, and the Conflict or Failures that explain a loss.
	Outcome = txn.Outcome
	// Status is the kind of an Outcome.
	Status = txn.Status
	// AddResult is the Number that the add at mutation Index wrote.
	AddResult = txn.AddResult
	// Conflict has the Reason, the Key or Range, and the Version that overwrote it.
	Conflict = txn.Conflict
	// ConflictReason says which read could not be validated.
	ConflictReason = txn.ConflictReason
	// Failure has the Reason, Index and Key of a failed condition or add, and the current Version or Number.
	Failure = txn.Failure
	// FailureReason says why a condition or an add failed.
	FailureReason = txn.FailureReason

	// ClusterStatus is what `seqkv status` shows.
	ClusterStatus = seqkvv1.ClusterStatus
	// TopRequest has an optional key Prefix, and a Limit of rows per measure, which is 10 by default and at most 100.
	TopRequest = activity.Request
	// Top is what `seqkv top` shows.
	Top = seqkvv1.Top
)

// Statuses of an Outcome. Only StatusCommitted has an effect.
const (
	StatusCommitted       = txn.StatusCommitted
	StatusConflict        = txn.StatusConflict
	StatusConditionFailed = txn.StatusConditionFailed
	StatusDuplicate       = txn.StatusDuplicate
	StatusAborted         = txn.StatusAborted
)

// Kinds of a Condition.
const (
	ConditionVersion = txn.ConditionVersion
	ConditionExists  = txn.ConditionExists
	ConditionAbsent  = txn.ConditionAbsent
	ConditionValue   = txn.ConditionValue
)

// Kinds of a Mutation.
const (
	MutationPut         = txn.MutationPut
	MutationDelete      = txn.MutationDelete
	MutationDeleteRange = txn.MutationDeleteRange
	MutationAdd         = txn.MutationAdd
)

// Reasons of a Conflict.
const (
	ConflictKey           = txn.ConflictKey
	ConflictRange         = txn.ConflictRange
	ConflictTooOld        = txn.ConflictTooOld
	ConflictFutureVersion = txn.ConflictFutureVersion
)

// Reasons of a Failure.
const (
	FailureVersionMismatch = txn.FailureVersionMismatch
	FailureKeyAbsent       = txn.FailureKeyAbsent
	FailureKeyExists       = txn.FailureKeyExists
	FailureValueMismatch   = txn.FailureValueMismatch
	FailureNotInteger      = txn.FailureNotInteger
	FailureOverflow        = txn.FailureOverflow
	FailureBelowMin        = txn.FailureBelowMin
	FailureAboveMax        = txn.FailureAboveMax
	// FailureIdempotencyKeyHasData appears only in outcome queries. The commit returns ErrInvalidArgument.
	FailureIdempotencyKeyHasData = txn.FailureIdempotencyKeyHasData
	// FailureRangeReserved is like it, and means that the transaction writes into the range of a bulk load.
	FailureRangeReserved = txn.FailureRangeReserved
)

// Limits.
const (
	MaxKeyBytes         = txn.MaxKeyBytes
	MaxLabelBytes       = txn.MaxLabelBytes
	MaxValueBytes       = txn.MaxValueBytes
	MaxTransactionBytes = txn.MaxTransactionBytes
	// MaxOperations limits the reads, conditions and mutations of one transaction together.
	MaxOperations = txn.MaxOperations
	MaxScanRows   = txn.MaxScanRows
	MaxScanBytes  = txn.MaxScanBytes
)

// ParseID parses the text form of a transaction ID.
func ParseID(text string) (ID, error) { return txn.ParseID(text) }

// PrefixRange returns the range of the keys that start with prefix.
func PrefixRange(prefix []byte) Range { return txn.PrefixRange(prefix) }
