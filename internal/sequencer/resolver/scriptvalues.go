package resolver

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/script"
	"github.com/seqkv/seqkv/internal/sequencer/reservation"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// The window has only the digest of a long value. A script gets the value with that digest from an earlier script or
// from a prefetch, so no value can be stale. If neither has it, a put has written it since the prefetch. The script is
// then deferred, and further puts of long values to its keys are too, until its resend has run. See journal/scripts.md.

const (
	// A round reads the values of scripts in up to maxScriptRequests requests of up to maxScriptRequestBytes. If that is
	// too little, the batch continues with one request of maxFullValueKeys per round.
	maxScriptRequests     = 8
	maxScriptRequestBytes = 1 << 20
	// maxBatchValueBytes is the size of values after which a batch reads no more for scripts.
	maxBatchValueBytes = 8 << 20
	// cachedValueBytes is the memory of an element of a valueCache, apart from its key and its value.
	cachedValueBytes = 128
	// maxAwaitedKeys limits Resolver.awaitedKeys.
	maxAwaitedKeys = 4096
)

type digest = [maxSummaryBytes]byte

func (v *value) isDigest() bool { return v.length == maxSummaryBytes }

type cachedValue struct {
	digest digest
	data   string
}

// valueCache has the last long value that a script has read or written for each hashKey. It evicts a generation at a time.
type valueCache struct {
	current, previous map[uint64]cachedValue
	byteCount         int
}

func (c *valueCache) find(hash uint64, expected digest) (string, bool) {
	cached, isFound := c.current[hash]
	if !isFound {
		cached, isFound = c.previous[hash]
	}
	return cached.data, isFound && cached.digest == expected
}

func (c *valueCache) add(hash uint64, cached cachedValue, maxBytes int) {
	if replaced, isFound := c.current[hash]; isFound {
		c.byteCount -= cachedValueBytes + len(replaced.data)
	}
	if c.current == nil || c.byteCount > maxBytes/2 {
		c.previous, c.current, c.byteCount = c.current, map[uint64]cachedValue{}, 0
	}
	c.current[hash] = cached
	c.byteCount += cachedValueBytes + len(cached.data)
}

// scriptValues is the part of a Batch with the long values that its scripts need.
type scriptValues struct {
	// byDigest keeps the values until the batch is resolved, which the cache does not.
	byDigest map[digest]string
	// readBytes is the size of those that were read.
	readBytes int
	// exceedsRequests says that a read has exceeded maxScriptRequestBytes.
	exceedsRequests bool
}

func (v *scriptValues) clone() scriptValues {
	return scriptValues{byDigest: maps.Clone(v.byDigest), readBytes: v.readBytes, exceedsRequests: v.exceedsRequests}
}

func (v *scriptValues) add(key digest, data string) {
	if v.byDigest == nil {
		v.byDigest = map[digest]string{}
	}
	v.byDigest[key] = data
}

// needsScriptValue reports whether o is the key of a script, and b should read the value of which it has the digest.
func (b *Batch) needsScriptValue(o *operand) bool {
	source := &b.operands[o.source]
	if !o.isScriptKey || !source.isLoaded || !source.value.isDigest() || o.isReadInFull {
		return false
	}
	_, isFound := b.scriptValues.byDigest[source.value.bytes]
	return !isFound && b.scriptValues.readBytes < maxBatchValueBytes
}

// planScriptReads appends the reads of full values for the scripts of b. It precedes planValueReads, which then needs no
// summaries of these keys.
func (r *Resolver) planScriptReads(b *Batch) {
	if !b.hasScripts {
		return
	}
	requestKeys, maxKeys, maxBytes := maxRequestKeys, maxScriptRequests*maxRequestKeys, maxScriptRequestBytes
	if b.scriptValues.exceedsRequests {
		requestKeys, maxKeys, maxBytes = maxFullValueKeys, maxFullValueKeys, 0
	}
	first := len(b.fetchedOperands)
	for index := range b.operands {
		o := &b.operands[index]
		if !o.isScriptKey || o.owner.isAborted || r.loadScriptKey(b, index) {
			continue
		}
		if source, ok := r.operandByHash[o.hash]; ok && slices.Equal(b.operands[source].key, o.key) {
			o.source = source
		} else if len(b.fetchedOperands)-first < maxKeys && b.scriptValues.readBytes < maxBatchValueBytes {
			o.source, r.operandByHash[o.hash] = index, index
			o.isLoaded, b.fetchedOperands = false, append(b.fetchedOperands, index)
		}
	}
	for indexes := range slices.Chunk(b.fetchedOperands[first:], requestKeys) {
		b.requests = append(b.requests, &pb.ReadRequest{Keys: b.cloneKeys(indexes), MaxBytes: uint32(maxBytes)})
	}
}

// loadScriptKey reports whether b.operands[index] needs no read, after taking what it can from memory.
func (r *Resolver) loadScriptKey(b *Batch, index int) bool {
	o := &b.operands[index]
	if !r.hasValue(&b.operands[o.source]) {
		o.source, o.isReadInFull = index, false
		if o.isLoaded = r.loadWithoutRead(o); !o.isLoaded {
			return false
		}
	}
	if !b.needsScriptValue(o) {
		return true
	}
	expected := b.operands[o.source].value.bytes
	data, isFound := r.values.find(o.hash, expected)
	if isFound {
		b.scriptValues.add(expected, data)
	}
	return isFound
}

// supplyScriptValue passes the full value of o, whose summary has just been loaded.
func (r *Resolver) supplyScriptValue(b *Batch, o *operand, fullValue []byte) {
	if o.isReadInFull = true; o.value.isDigest() {
		data := string(fullValue)
		b.scriptValues.add(o.value.bytes, data)
		b.scriptValues.readBytes += len(data)
		// A script of an earlier batch may have written a later value.
		if current := r.window.overlay(o.hash, o.key, r.window.getPositionAfter(max(o.asOf, r.window.floor)),
			o.value); current.bytes == o.value.bytes {
			r.values.add(o.hash, cachedValue{o.value.bytes, data}, r.limits.CacheBytes)
		}
	}
}

// exceedsMaxBytes reports whether result says that the values of request exceed its MaxBytes.
func exceedsMaxBytes(request *pb.ReadRequest, result *pb.ReadResult) bool {
	return len(request.Keys) > 0 && request.MaxBytes > 0 && result.Error != nil &&
		(result.Error.IsResultTooLarge || errors.Is(wire.DecodeError(result.Error), store.ErrLargeResult))
}

// loadScriptValues sets r.scriptValues to the current values of the keys of the script of it. It returns false if one
// is not in memory.
func (r *Resolver) loadScriptValues(b *Batch, it *item) bool {
	r.scriptValues = r.scriptValues[:0]
	for index := range it.transaction.Script.Keys {
		operandIndex := it.firstScriptOperand + index
		current := r.getCurrentValue(b, operandIndex)
		loaded := script.Value{Version: current.version, ExpireTime: current.expireTime}
		if current.isDigest() {
			var isFound bool
			if loaded.Data, isFound = r.values.find(b.operands[operandIndex].hash, current.bytes); !isFound {
				if loaded.Data, isFound = b.scriptValues.byDigest[current.bytes]; !isFound {
					return false
				}
			}
		} else {
			loaded.Data = string(current.getSummary())
		}
		r.scriptValues = append(r.scriptValues, loaded)
	}
	return true
}

// awaitedKey says that the script with id needs the value of a key.
type awaitedKey struct {
	id       txn.ID
	deadline time.Duration
}

// awaitKeys defers the puts of long values to the keys of the script of it, unless another script does already.
func (r *Resolver) awaitKeys(b *Batch, it *item) {
	if len(r.awaitedKeys) >= maxAwaitedKeys || r.awaitedKeys == nil {
		r.awaitedKeys = map[uint64]awaitedKey{}
	}
	for _, o := range b.getScriptOperands(it) {
		if r.awaitedKeys[o.hash].deadline <= r.now {
			r.awaitedKeys[o.hash] = awaitedKey{id: it.transaction.ID, deadline: r.now + reservation.MaxDelay}
			r.awaitedKeysDeadline = r.now + reservation.MaxDelay
		}
	}
}

func (r *Resolver) releaseAwaitedKeys(b *Batch, it *item) {
	if r.now >= r.awaitedKeysDeadline {
		return
	}
	for _, o := range b.getScriptOperands(it) {
		if r.awaitedKeys[o.hash].id == it.transaction.ID {
			delete(r.awaitedKeys, o.hash)
		}
	}
}

func (b *Batch) getScriptOperands(it *item) []operand {
	return b.operands[it.firstScriptOperand:][:len(it.transaction.Script.Keys)]
}

// overwritesAwaitedKey reports whether it would put a long value that the deferred script of an older transaction
// could not read. Age decides, so that neither starves and two transactions cannot defer each other.
func (r *Resolver) overwritesAwaitedKey(it *item) bool {
	if r.now >= r.awaitedKeysDeadline {
		return false
	}
	id := it.transaction.ID
	for index, hash := range it.attempt.MutationHashes {
		if awaited := r.awaitedKeys[hash]; awaited.deadline > r.now && slices.Compare(awaited.id[:], id[:]) < 0 &&
			len(it.transaction.Mutations[index].Value) == maxSummaryBytes {
			return true
		}
	}
	return false
}
