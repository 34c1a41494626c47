package resolver

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// A batch carries the previous state of the recorded keys that it writes. No decision depends on that. Such keys are
// prefetched like operands, so an entry with a cold or unavailable one waits by itself. The summary is the whole state
// of an absent key and of a short value. The other values, and those of expired keys, are read between Resolve and the
// commit, when no snapshot can have the batch yet. See journal/previous-values.md.

const (
	// maxPreviousBytes limits the previous values of one batch. Further ones are omitted.
	maxPreviousBytes = 16 << 20
	// A round has up to maxPreviousRequests of maxPreviousRequestBytes. Once a result has exceeded that, a request has
	// largeValueRequestKeys, so that a round that times out keeps a part of its values.
	maxPreviousRequests     = 16
	maxPreviousRequestBytes = 1 << 20
	largeValueRequestKeys   = maxPreviousRequestBytes / txn.MaxValueBytes
	// initialLargeValueRequests is the first limit on such requests in a round. The limit doubles after a round without
	// an error, and halves after another one, whose requests may have timed out by sharing a slow link or disk.
	initialLargeValueRequests = 4
	// recordedExpiryDivisor lowers Limits.ExpiryKeys while any range is recorded, so that the values of the expired keys
	// of a batch fit maxPreviousBytes up to a mean of 16 KiB.
	recordedExpiryDivisor = 8
)

// recording is the part of a Resolver that records previous values.
type recording struct {
	recordedKeys txn.RangeSet
	// resolving is the batch that is being resolved. recordedOperands has an operand of it with a value for each hashKey.
	resolving        *Batch
	recordedOperands map[uint64]int
}

// PreviousValues collects pb.Batch.PreviousValues for one batch.
type PreviousValues struct {
	encoded []byte
	keys    map[string]struct{}
	// unreadKeys have their previous state in every snapshot from minSequence on.
	unreadKeys  [][]byte
	minSequence uint64
	// requests is the outstanding round.
	requests []*pb.ReadRequest
	// largeValueRequests limits the next round. It is zero until a result has exceeded maxPreviousRequestBytes.
	largeValueRequests int
	// OmittedCount is the number of keys that have exceeded maxPreviousBytes.
	OmittedCount int
}

// SetRecordedKeys selects the keys whose previous values later calls of Resolve record.
func (r *Resolver) SetRecordedKeys(keys txn.RangeSet) { r.recordedKeys = keys }

func (r *Resolver) getExpiryKeys() int {
	if len(r.recordedKeys) > 0 {
		return max(r.limits.ExpiryKeys/recordedExpiryDivisor, 1)
	}
	return r.limits.ExpiryKeys
}

// addRecordedOperands adds the keys of the puts and deletes of it. Its other writes have operands anyway.
func (b *Batch) addRecordedOperands(it *item) {
	for index := range it.transaction.Mutations {
		if m := &it.transaction.Mutations[index]; (m.Kind == txn.MutationPut || m.Kind == txn.MutationDelete) &&
			b.recordedKeys.Contains(m.Key) {
			b.addOperand(it, operand{key: m.Key, hash: it.attempt.MutationHashes[index]})
		}
	}
}

func (r *Resolver) indexRecordedOperands(b *Batch) {
	if r.recordedOperands == nil {
		r.recordedOperands = map[uint64]int{}
	}
	clear(r.recordedOperands)
	for index := range b.operands {
		if o := &b.operands[index]; o.source == index && r.hasValue(o) {
			r.recordedOperands[o.hash] = index
		}
	}
}

// recordWrites precedes the addition of the winner it to the window.
func (r *Resolver) recordWrites(it *item) {
	t := &it.transaction
	for index := range t.Mutations {
		if m := &t.Mutations[index]; m.Kind != txn.MutationDeleteRange {
			r.recordKey(it.attempt.MutationHashes[index], m.Key)
		}
	}
	if len(t.IdempotencyKey) > 0 {
		r.recordKey(hashKey(t.IdempotencyKey), t.IdempotencyKey)
	}
}

// recordKey precedes the addition of a write of key to the window.
func (r *Resolver) recordKey(hash uint64, key []byte) {
	if !r.recordedKeys.Contains(key) {
		return
	}
	b := r.resolving
	if b.Previous == nil {
		b.Previous = &PreviousValues{keys: map[string]struct{}{}, minSequence: r.findSequenceOf(0)}
	}
	p := b.Previous
	if _, isRecorded := p.keys[string(key)]; isRecorded {
		return
	}
	p.keys[string(key)] = struct{}{}
	current, isKnown := r.findCurrentValue(b, hash, key)
	if isKnown && !current.isDigest() {
		p.addValue(key, current.version, current.getSummary(), current.expireTime)
		return
	}
	p.unreadKeys, p.minSequence = append(p.unreadKeys, bytes.Clone(key)), max(p.minSequence, r.findSequenceOf(current.version))
}

// findCurrentValue returns the state of key at the last version. If that is unknown, no write of key is in the window,
// and so none in an unacknowledged batch, unless the window has lost its writes. The version then is the floor.
func (r *Resolver) findCurrentValue(b *Batch, hash uint64, key []byte) (current value, isKnown bool) {
	w := &r.window
	if index, ok := r.recordedOperands[hash]; ok && bytes.Equal(b.operands[index].key, key) {
		return r.getCurrentValue(b, index), true
	} else if w.findWrite(hash, key, w.start) != 0 {
		return w.overlay(hash, key, w.start, value{}), true
	}
	return value{version: w.floor}, false
}

// findSequenceOf returns the unacknowledged batch that has version, and otherwise the last acknowledged one. It is called
// during Resolve.
func (r *Resolver) findSequenceOf(version uint64) uint64 {
	sequence := r.sequence - 1 - uint64(len(r.unacknowledged))
	for _, earlier := range r.unacknowledged {
		if earlier.firstVersion <= version {
			sequence++
		}
	}
	return sequence
}

func (p *PreviousValues) addValue(key []byte, version uint64, data []byte, expireTime int64) {
	if len(p.encoded)+len(key)+len(data) > maxPreviousBytes {
		p.OmittedCount++
		return
	}
	p.encoded = store.AppendPreviousValue(p.encoded, key,
		&txn.PreviousValue{Exists: version != 0, Value: data, Version: version, ExpireTime: expireTime})
}

// PlanReads returns the next reads, whose results must be passed to SupplyReads. If there are none, it completes write.
func (p *PreviousValues) PlanReads(write *pb.Batch) []*pb.ReadRequest {
	if p.OmittedCount > 0 {
		p.OmittedCount, p.unreadKeys = p.OmittedCount+len(p.unreadKeys), nil
	}
	requestKeys, requestCount, maxBytes := maxRequestKeys, maxPreviousRequests, maxPreviousRequestBytes
	if p.largeValueRequests > 0 {
		requestKeys, requestCount, maxBytes = largeValueRequestKeys, p.largeValueRequests, 0
	}
	count := min(len(p.unreadKeys), requestKeys*requestCount)
	p.requests = nil
	for keys := range slices.Chunk(p.unreadKeys[:count], requestKeys) {
		p.requests = append(p.requests, &pb.ReadRequest{Keys: keys, MinSequence: new(p.minSequence), MaxBytes: uint32(maxBytes)})
	}
	if p.unreadKeys = p.unreadKeys[count:]; count == 0 {
		write.PreviousValues = p.encoded
	}
	return p.requests
}

// SupplyReads keeps the results that have succeeded, and returns the error of another one.
func (p *PreviousValues) SupplyReads(results []*pb.ReadResult) (err error) {
	hasLargeValues := false
	for index, request := range p.requests {
		if exceedsMaxBytes(request, results[index]) {
			hasLargeValues = true
		} else if resultErr := p.addResult(request, results[index]); resultErr == nil {
			continue
		} else {
			err = cmp.Or(err, resultErr)
		}
		p.unreadKeys = append(p.unreadKeys, request.Keys...)
	}
	switch {
	case hasLargeValues:
		p.largeValueRequests = initialLargeValueRequests
	case err != nil:
		p.largeValueRequests = (p.largeValueRequests + 1) / 2
	default:
		p.largeValueRequests = min(2*p.largeValueRequests, maxPreviousRequests)
	}
	return err
}

func (p *PreviousValues) addResult(request *pb.ReadRequest, result *pb.ReadResult) error {
	if err := checkResults([]*pb.ReadRequest{request}, []*pb.ReadResult{result}); err != nil {
		return err
	}
	reader := txn.NewReader(result.Values)
	for _, key := range request.Keys {
		version, data, expireTime := store.UnpackValue(store.ReadValue(&reader))
		if reader.Failed() {
			return txn.ErrMalformed.Withf("result does not have %d values", len(request.Keys))
		}
		p.addValue(key, version, data, expireTime)
	}
	return nil
}
