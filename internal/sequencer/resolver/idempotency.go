package resolver

import (
	"bytes"
	"slices"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

// An idempotency key that exists makes a duplicate only if it holds a transaction ID. The summary of
// an ID is a digest, like that of any long value, so a second prefetch reads such a value in full.
// Most transactions are not duplicates and need no second prefetch. See journal/idempotency-keys.md.

// maxFullValueKeys limits one prefetch of full values to 16 MiB.
const maxFullValueKeys = 64

// valueClass says whether the value of an operand is a transaction ID.
type valueClass uint8

const (
	classUnknown valueClass = iota
	classID
	classData
)

func classifyValue(fullValue []byte) valueClass {
	if txn.IsIDText(fullValue) {
		return classID
	}
	return classData
}

// needsFullValue reports whether o is an idempotency key, and only its full value tells if it holds a transaction ID.
func (b *Batch) needsFullValue(o *operand) bool {
	source := &b.operands[o.source]
	return o.isIdempotencyKey && source.isLoaded && source.class == classUnknown &&
		source.value.length == maxSummaryBytes
}

// planFullValueRead appends the read of the next operands of b that need one.
func (b *Batch) planFullValueRead() {
	first := len(b.fetchedOperands)
	for index := 0; index < len(b.operands) && len(b.fetchedOperands)-first < maxFullValueKeys; index++ {
		o := &b.operands[index]
		if !o.owner.isAborted && b.needsFullValue(o) && !slices.Contains(b.fetchedOperands[first:], o.source) {
			b.fetchedOperands = append(b.fetchedOperands, o.source)
		}
	}
	if len(b.fetchedOperands) > first {
		b.requests = append(b.requests, &pb.ReadRequest{Keys: b.cloneKeys(b.fetchedOperands[first:])})
	}
}

// isWinnerID reports whether v is the ID of the commit that wrote it, as far as w still knows that commit.
func (w *window) isWinnerID(v *value) bool {
	if v.version <= w.floor || v.version > w.version {
		return false
	}
	var buffer [maxSummaryBytes]byte
	return bytes.Equal(v.getSummary(), txn.AppendValueSummary(buffer[:0], []byte(w.getWinnerID(v.version).String())))
}

// checkIdempotencyKey reports whether the key of b.operands[index] is absent. Otherwise it sets r.outcome.
func (r *Resolver) checkIdempotencyKey(b *Batch, index int) (isAbsent bool) {
	current := r.getCurrentValue(b, index)
	if !current.exists() {
		return true
	}
	o, outcome := &b.operands[b.operands[index].source], &r.outcome
	if (o.class == classID && o.value.version == current.version) || r.window.isWinnerID(&current) {
		outcome.Status, outcome.Version = txn.StatusDuplicate, current.version
		return false
	}
	// Earlier releases decode any failure reason, so this needs no cluster version.
	failure := txn.Failure{Reason: txn.FailureIdempotencyKeyHasData, Key: o.key, Version: current.version}
	outcome.Status, outcome.Failures = txn.StatusConditionFailed, append(outcome.Failures[:0], failure)
	return false
}
