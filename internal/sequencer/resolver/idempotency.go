package resolver

import (
	"bytes"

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

// needsFullValue reports whether only the full value tells if o holds a transaction ID.
func (o *operand) needsFullValue() bool {
	return o.isIdempotencyKey && o.class == classUnknown && o.value.length == maxSummaryBytes
}

// planFullValueRead returns the read of the next operands of the supplied batch b that need one.
func (b *Batch) planFullValueRead(minSequence uint64) *pb.ReadRequest {
	request := &pb.ReadRequest{MinSequence: new(minSequence)}
	b.fetchedOperands = b.fetchedOperands[:0]
	for index := range b.operands {
		if o := &b.operands[index]; o.source == index && o.needsFullValue() && len(request.Keys) < maxFullValueKeys {
			b.fetchedOperands = append(b.fetchedOperands, index)
			request.Keys = append(request.Keys, bytes.Clone(o.key))
		}
	}
	return request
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
