// Package sequencertest has what the tests of the sequencer share: a store in memory, a model that
// runs transactions one at a time, and generators of transactions.
package sequencertest

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

type row struct {
	value      []byte
	version    uint64
	expireTime int64
}

// model executes whole entries one at a time, with maps and linear searches.
type model struct {
	rows map[string]row
	// writtenRanges[v-1] has the keys that version v wrote.
	writtenRanges [][]txn.Range
	// winnerIDs[v-1] is the ID of version v.
	winnerIDs []txn.ID
	// hasUsedDeadlines says that a key has had a deadline.
	hasUsedDeadlines bool
	// commitTime is that of the batch that is being checked.
	commitTime int64
}

func getKeyRange(key []byte) txn.Range {
	return txn.Range{Start: key, End: append(bytes.Clone(key), 0)}
}

func (m *model) getVersion() uint64 { return uint64(len(m.writtenRanges)) }

func (m *model) hasWritten(version uint64, keyRange txn.Range) bool {
	return slices.ContainsFunc(m.writtenRanges[version-1], keyRange.Overlaps)
}

func (m *model) isOverwritten(t *txn.Transaction, keyRange txn.Range) bool {
	for version := t.ReadVersion + 1; version <= m.getVersion(); version++ {
		if m.hasWritten(version, keyRange) {
			return true
		}
	}
	return false
}

// findConflict returns the first invalid read of t, without Conflict.Version, and its keys.
func (m *model) findConflict(t *txn.Transaction) (*txn.Conflict, txn.Range) {
	if len(t.ReadKeys)+len(t.ReadRanges) > 0 && t.ReadVersion > m.getVersion() {
		return &txn.Conflict{Reason: txn.ConflictFutureVersion}, txn.Range{}
	}
	for _, key := range t.ReadKeys {
		if m.isOverwritten(t, getKeyRange(key)) {
			return &txn.Conflict{Reason: txn.ConflictKey, Key: key}, getKeyRange(key)
		}
	}
	for _, keyRange := range t.ReadRanges {
		if m.isOverwritten(t, keyRange) {
			return &txn.Conflict{Reason: txn.ConflictRange, Range: keyRange}, keyRange
		}
	}
	return nil, txn.Range{}
}

// execute runs t and returns its outcome. Three answers are not determined by the entries, so they
// are taken from actual if they are valid: that the read version is too old, which is valid below
// maxFloor, which of several later writes a conflict names, and that a range could not be checked for
// expired keys.
func (m *model) execute(t *txn.Transaction, expiryClock int64, actual *txn.Outcome, maxFloor uint64) *txn.Outcome {
	outcome := &txn.Outcome{ID: t.ID, Status: txn.StatusConflict}
	if existing, exists := m.rows[string(t.IdempotencyKey)]; exists {
		if txn.IsIDText(existing.value) {
			outcome.Status, outcome.Version = txn.StatusDuplicate, existing.version
		} else {
			outcome.Status = txn.StatusConditionFailed
			outcome.Failures = []txn.Failure{
				{Reason: txn.FailureIdempotencyKeyHasData, Key: t.IdempotencyKey, Version: existing.version},
			}
		}
		return outcome
	}
	if actual.Conflict != nil && actual.Conflict.Reason == txn.ConflictTooOld && t.ReadVersion < maxFloor &&
		len(t.ReadKeys)+len(t.ReadRanges) > 0 {
		outcome.Conflict = &txn.Conflict{Reason: txn.ConflictTooOld}
		return outcome
	}
	if conflict, keyRange := m.findConflict(t); conflict != nil {
		if named := actual.Conflict; named != nil && conflict.Reason != txn.ConflictFutureVersion {
			conflict.Version = m.getVersion() + 1
			if named.Version > t.ReadVersion && named.Version <= m.getVersion() &&
				m.hasWritten(named.Version, keyRange) {
				conflict.Version = named.Version
				conflict.WinnerID = m.winnerIDs[named.Version-1]
			}
		}
		outcome.Conflict = conflict
		return outcome
	}
	if actual.Status == txn.StatusAborted && len(t.ReadRanges) > 0 && m.hasUsedDeadlines {
		outcome.Status = txn.StatusAborted
		return outcome
	}
	outcome.Failures = m.checkConditions(t)
	rows, written := m.applyMutations(t, expiryClock, outcome)
	if t.Script != nil && len(outcome.Failures) == 0 {
		written = append(written, m.runScript(t.Script, rows, expiryClock, outcome)...)
	}
	if len(outcome.Failures) > 0 {
		outcome.Status, outcome.AddResults = txn.StatusConditionFailed, nil
		return outcome
	}
	m.rows, m.writtenRanges, m.winnerIDs = rows, append(m.writtenRanges, written), append(m.winnerIDs, t.ID)
	m.hasUsedDeadlines = m.hasUsedDeadlines || t.HasExpiry()
	outcome.Status, outcome.Version = txn.StatusCommitted, m.getVersion()
	return outcome
}

func (m *model) checkConditions(t *txn.Transaction) (failures []txn.Failure) {
	for index, condition := range t.Conditions {
		current, exists := m.rows[string(condition.Key)]
		var reason txn.FailureReason
		switch condition.Kind {
		case txn.ConditionVersion:
			if current.version != condition.Version {
				reason = txn.FailureVersionMismatch
			}
		case txn.ConditionAbsent:
			if exists {
				reason = txn.FailureKeyExists
			}
		default:
			if !exists {
				reason = txn.FailureKeyAbsent
			} else if condition.Kind == txn.ConditionValue && !bytes.Equal(current.value, condition.Value) {
				reason = txn.FailureValueMismatch
			}
		}
		if reason != txn.FailureNone {
			failures = append(failures,
				txn.Failure{Reason: reason, Index: index, Key: condition.Key, Version: current.version})
		}
	}
	return failures
}

// applyMutations returns the rows after t and the keys that it writes. It appends the result or
// the failure of each add to outcome.
func (m *model) applyMutations(
	t *txn.Transaction, expiryClock int64, outcome *txn.Outcome,
) (rows map[string]row, written []txn.Range) {
	rows, version := maps.Clone(m.rows), m.getVersion()+1
	for index, mutation := range t.Mutations {
		key, keyRange := string(mutation.Key), getKeyRange(mutation.Key)
		switch mutation.Kind {
		case txn.MutationPut:
			rows[key] = row{mutation.Value, version, getExpireTime(expiryClock, mutation.TTL, mutation.ExpireTime)}
		case txn.MutationDelete:
			delete(rows, key)
		case txn.MutationDeleteRange:
			keyRange.End = mutation.End
			maps.DeleteFunc(rows, func(key string, _ row) bool { return keyRange.Contains([]byte(key)) })
		case txn.MutationAdd:
			current, exists := rows[key]
			number, reason := mutation.EvaluateAdd(current.value, exists)
			if reason != txn.FailureNone {
				outcome.Failures = append(outcome.Failures, txn.Failure{
					Reason: reason, Index: index, Key: mutation.Key, Version: m.rows[key].version, Number: number,
				})
				continue
			}
			outcome.AddResults = append(outcome.AddResults, txn.AddResult{Index: index, Number: number})
			expireTime := current.expireTime
			if mutation.TTL != 0 {
				expireTime = getExpireTime(expiryClock, mutation.TTL, 0)
			}
			rows[key] = row{strconv.AppendInt(nil, number, 10), version, expireTime}
		}
		written = append(written, keyRange)
	}
	if len(t.IdempotencyKey) > 0 {
		expireTime := getExpireTime(expiryClock, t.IdempotencyTTL, 0)
		rows[string(t.IdempotencyKey)] = row{[]byte(t.ID.String()), version, expireTime}
		written = append(written, getKeyRange(t.IdempotencyKey))
	}
	return rows, written
}

// check runs entry, whose ID has no outcome, unless isAborted is set, and compares the result with record.
func (m *model) check(entry txn.Entry, isAborted bool, batch *pb.Batch, record txn.Record, maxFloor uint64) error {
	actual, err := record.Decode()
	if err != nil {
		return err
	}
	expected := &txn.Outcome{ID: entry.ID(), Status: txn.StatusAborted}
	m.commitTime = batch.Time + batch.CommitClock.GetLag()
	var t txn.Transaction
	if !entry.IsQuery() && !isAborted {
		if err := new(txn.Decoder).Decode(entry, &t); err != nil {
			return err
		}
		if err := m.checkUnexpired(&t, batch.Time, actual.Status); err != nil {
			return err
		}
		expected = m.execute(&t, batch.Time, actual, maxFloor)
	}
	if expected.Status == txn.StatusCommitted {
		expected.CommitTime = m.commitTime
	}
	if expected.ID != actual.ID || expected.Status != actual.Status || expected.Version != actual.Version ||
		expected.CommitTime != actual.CommitTime ||
		!bytes.Equal(txn.AppendDetail(nil, expected), txn.AppendDetail(nil, actual)) {
		return fmt.Errorf("transaction %+v: expected outcome %+v %+v, actual %+v %+v", t, expected, expected.Conflict,
			actual, actual.Conflict)
	}
	return nil
}

func (m *model) compareRows(actual map[string]row) error {
	if !maps.EqualFunc(m.rows, actual, func(a, b row) bool {
		return a.version == b.version && a.expireTime == b.expireTime && bytes.Equal(a.value, b.value)
	}) {
		return fmt.Errorf("at version %d: expected rows %v, actual %v", m.getVersion(), m.rows, actual)
	}
	return nil
}
