package txn

import (
	"bytes"
	"math"
	"strconv"
	"time"
)

// Transaction is a self-contained commit request.
type Transaction struct {
	ID ID
	// IdempotencyKey, if not nil, is a key that must be absent. The commit writes ID there. It must
	// not be empty, and Mutations must not write it.
	IdempotencyKey []byte
	// IdempotencyTTL, if not zero, is the time from the commit until IdempotencyKey expires.
	IdempotencyTTL time.Duration
	// ReadVersion is the snapshot of ReadKeys and ReadRanges. It is valid if HasReadVersion is set.
	ReadVersion    uint64
	HasReadVersion bool
	ReadKeys       [][]byte
	ReadRanges     []Range
	Conditions     []Condition
	Mutations      []Mutation
	// Script, if not nil, runs last.
	Script *Script
	// Label is up to MaxLabelBytes of text that watches and the history show. It is not part of the content.
	Label string
	// Background makes the commit yield to the requests without it. It is not part of the content.
	Background bool
	// FirstAttempt says that this is no retry after a conflict, so a node may refuse it for an overloaded key without
	// the sequencer. It is not part of the content.
	FirstAttempt bool

	// isMerged is set by MarkMerged.
	isMerged bool
}

// Range is the keys from Start up to but excluding End. An empty End means no upper bound.
type Range struct {
	Start, End []byte
}

// Contains reports whether key is in r.
func (r Range) Contains(key []byte) bool {
	return bytes.Compare(key, r.Start) >= 0 && (len(r.End) == 0 || bytes.Compare(key, r.End) < 0)
}

// Overlaps reports whether r and other have a key in common.
func (r Range) Overlaps(other Range) bool {
	start := r.Start
	if bytes.Compare(other.Start, start) > 0 {
		start = other.Start
	}
	return r.Contains(start) && other.Contains(start)
}

// PrefixRange returns the range of the keys that start with prefix.
func PrefixRange(prefix []byte) Range {
	for index := len(prefix) - 1; index >= 0; index-- {
		if prefix[index] != 0xff {
			end := bytes.Clone(prefix[:index+1])
			end[index]++
			return Range{Start: prefix, End: end}
		}
	}
	return Range{Start: prefix}
}

// ConditionKind selects what a Condition compares.
type ConditionKind uint8

// Condition kinds. The values are part of the stored format.
const (
	// ConditionVersion requires the key to have Version. An absent key has version 0.
	ConditionVersion ConditionKind = iota + 1
	ConditionExists
	ConditionAbsent
	ConditionValue
)

// Condition is checked against the state just before its transaction.
type Condition struct {
	Kind    ConditionKind
	Key     []byte
	Value   []byte
	Version uint64
}

// MutationKind selects what a Mutation does.
type MutationKind uint8

// Mutation kinds. The values are part of the stored format.
const (
	MutationPut MutationKind = iota + 1
	MutationDelete
	// MutationDeleteRange deletes the keys from Key up to but excluding End.
	MutationDeleteRange
	MutationAdd
)

// Mutation is one write of a transaction.
type Mutation struct {
	Key   []byte
	Value []byte
	End   []byte
	// TTL, if not zero, is the time from the commit until the key of a put expires. ExpireTime is the
	// alternative, in Unix microseconds of cluster time. A put with neither removes the key's deadline,
	// and an add keeps it.
	TTL        time.Duration
	ExpireTime int64
	// Delta, Min, Max, HasMin, HasMax and Clamp are the operands of MutationAdd.
	Delta, Min, Max       int64
	HasMin, HasMax, Clamp bool
	Kind                  MutationKind
	// isExpiringAdd allows TTL in an add. Only NewExpiringAdd and the decoder set it, because the network API
	// cannot carry such an add.
	isExpiringAdd bool
}

// maxIntegerBytes is the length of the longest decimal int64.
const maxIntegerBytes = 20

// EvaluateAdd applies the add m to value, which may be in summary form. It returns the new number
// and FailureNone, or the current number and the reason for the failure.
func (m *Mutation) EvaluateAdd(value []byte, exists bool) (int64, FailureReason) {
	var current int64
	if exists {
		if len(value) > maxIntegerBytes {
			return 0, FailureNotInteger
		}
		var err error
		if current, err = strconv.ParseInt(string(value), 10, 64); err != nil {
			return 0, FailureNotInteger
		}
	}
	sum := current + m.Delta
	overflow := m.Delta > 0 && current > math.MaxInt64-m.Delta
	underflow := m.Delta < 0 && current < math.MinInt64-m.Delta
	switch {
	case overflow && m.Clamp && m.HasMax:
		return m.Max, FailureNone
	case underflow && m.Clamp && m.HasMin:
		return m.Min, FailureNone
	case overflow || underflow:
		return current, FailureOverflow
	case m.HasMin && sum < m.Min:
		if m.Clamp {
			return m.Min, FailureNone
		}
		return current, FailureBelowMin
	case m.HasMax && sum > m.Max:
		if m.Clamp {
			return m.Max, FailureNone
		}
		return current, FailureAboveMax
	}
	return sum, FailureNone
}
