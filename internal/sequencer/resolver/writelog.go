package resolver

import (
	"bytes"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// maxSummaryBytes is the length of the longest output of txn.AppendValueSummary.
const maxSummaryBytes = 21

// value is the state of a key. Version 0 means absent.
type value struct {
	version    uint64
	expireTime int64
	length     uint8
	bytes      [maxSummaryBytes]byte
}

func newValue(packedVersion uint64, packedSummary []byte) value {
	version, summary, expireTime := store.UnpackValue(packedVersion, packedSummary)
	v := value{version: version, expireTime: expireTime, length: uint8(len(summary))}
	copy(v.bytes[:], summary)
	return v
}

func (v *value) exists() bool       { return v.version != 0 }
func (v *value) getSummary() []byte { return v.bytes[:v.length] }

// writeLog holds puts, deletes and range deletes in execution order.
type writeLog struct {
	recordLog
	rangeDeletes rangeIndex
}

func newWriteLog(bucketBits, pageBits, leafRecords int) writeLog {
	return writeLog{
		recordLog:    newRecordLog(bucketBits, pageBits),
		rangeDeletes: rangeIndex{hasIntervals: true, leafRecords: leafRecords},
	}
}

// appendMutation appends mutation, whose key has hash, and returns the position of its record
// unless it is a range delete. summary is the value of a put or the result of an add.
func (l *writeLog) appendMutation(
	mutation *txn.Mutation, hash uint64, summary []byte, version uint64, expireTime int64,
) uint64 {
	if mutation.Kind != txn.MutationDeleteRange {
		version, summary = store.PackValue(&l.packed, version, summary, expireTime)
		return l.append(hash, mutation.Key, summary, version, mutation.Kind == txn.MutationDelete)
	}
	if bytes.Compare(mutation.Key, mutation.End) < 0 {
		position, _ := l.appendUnindexed(mutation.Key, mutation.End, version, true)
		l.rangeDeletes.add(&l.recordLog, position)
	}
	return 0
}

// findWrite returns the position of the last put or delete of key at or after from, or of a later
// range delete that covers key, or 0.
func (l *writeLog) findWrite(hash uint64, key []byte, from uint64) uint64 {
	position := l.find(hash, key, from)
	from = max(from, position)
	if l.rangeDeletes.hasRecordsFrom(from) {
		return max(position, l.rangeDeletes.find(&query{log: &l.recordLog, from: from, start: key, isPoint: true}))
	}
	return position
}

// overlay returns the state of key after the writes at or after from, given its state before.
func (l *writeLog) overlay(hash uint64, key []byte, from uint64, before value) value {
	position := l.findWrite(hash, key, from)
	if position == 0 {
		return before
	}
	if r := l.getRecord(position); !r.isAbsent() {
		return newValue(r.getPackedVersion(), r.getValue())
	}
	return value{}
}

func (l *writeLog) truncate(position uint64) {
	l.recordLog.truncate(position)
	l.rangeDeletes.truncate(position)
}
