package resolver

import (
	"bytes"
	"math"
	"slices"

	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// maxPrefixRules bounds the indexes that each write updates.
	maxPrefixRules = 4
	// ruleActivationCount is the lead over other rules, in range reads, that a rule needs before it
	// gets an index.
	ruleActivationCount = 8
	// prefixBucketShift is how many bits smaller than the window's the hash index of each rule is.
	prefixBucketShift = 3
	// A range read that visits longChainSteps writes votes for a longer prefix, and after maxChainSteps it
	// searches the sorted runs instead.
	longChainSteps = 16
	maxChainSteps  = 1024
)

// prefixRule selects a prefix of a key: up to and including occurrence number count of delimiter, and then
// byteCount more bytes. One rule covers "player/7/" and "player/1234/".
type prefixRule struct {
	delimiter        byte
	count, byteCount int
}

// cutPrefix applies r to key after its first length bytes. It returns nil if key is too short or has too few
// delimiters.
func (r prefixRule) cutPrefix(key []byte, length int) []byte {
	for range r.count {
		index := bytes.IndexByte(key[length:], r.delimiter)
		if index < 0 {
			return nil
		}
		length += index + 1
	}
	if length+r.byteCount > len(key) {
		return nil
	}
	return key[:length+r.byteCount]
}

func isDelimiter(character byte) bool { return bytes.IndexByte([]byte("/:.|#-_,;"), character) >= 0 }

func countSharedBytes(a, b []byte) (count int) {
	for count < min(len(a), len(b)) && a[count] == b[count] {
		count++
	}
	return count
}

// getSharedStem returns a copy of the bytes that a and b share, up to and including the last delimiter.
func getSharedStem(a, b []byte) []byte {
	length := countSharedBytes(a, b)
	for length > 0 && !isDelimiter(a[length-1]) {
		length--
	}
	return bytes.Clone(a[:length])
}

// getSharedPrefix returns a prefix of every key in keyRange, and whether keyRange has all the keys
// with that prefix.
func getSharedPrefix(keyRange txn.Range) (prefix []byte, isWhole bool) {
	start, end := keyRange.Start, keyRange.End
	length := countSharedBytes(start, end)
	if length < len(start) && length+1 == len(end) && int(start[length])+1 == int(end[length]) {
		return start[:length+1], len(start) == length+1
	}
	return start[:length], false
}

// selectRule returns the rule that suits ranges like the one with prefix, which is not empty.
func selectRule(prefix []byte, isWhole bool) prefixRule {
	for index := len(prefix) - 1; index >= 0; index-- {
		if isDelimiter(prefix[index]) {
			return prefixRule{delimiter: prefix[index], count: bytes.Count(prefix, prefix[index:index+1])}
		}
		if isWhole {
			break
		}
	}
	return prefixRule{byteCount: len(prefix)}
}

// prefixChains links the writes of the window whose keys start with stem, by the hash of the prefix that rule
// selects. It stores no key, so a write costs one cache miss, and so does a range that nobody has written since.
type prefixChains struct {
	rule prefixRule
	stem []byte
	// remainder is the part of rule that follows stem.
	remainder prefixRule
	// heads has two slots per hash: the position and the number of the newest write.
	heads table
	// links has, for the most recent numbers, the distances to the previous write of the chain: of the position in
	// the high half and of the number in the low half.
	links      table
	lastNumber uint64
	// coveredFrom is the window position from which every write is linked.
	coveredFrom uint64
	// lastUse is the end of the window at the last range read that used the chains.
	lastUse uint64
}

// setStem makes c index the keys with stem from the position windowEnd. The prefix of rule must include stem.
func (c *prefixChains) setStem(stem []byte, windowEnd uint64) {
	c.stem, c.coveredFrom, c.remainder = stem, windowEnd, c.rule
	for _, character := range stem {
		if c.remainder.count == 0 {
			c.remainder.byteCount--
		} else if character == c.rule.delimiter {
			c.remainder.count--
		}
	}
}

// cutPrefix returns nil if c does not index key.
func (c *prefixChains) cutPrefix(key []byte) []byte {
	// Most keys of another family fail without a call.
	if len(key) < len(c.stem) || (len(c.stem) > 0 && key[0] != c.stem[0]) || !bytes.HasPrefix(key, c.stem) {
		return nil
	}
	return c.remainder.cutPrefix(key, len(c.stem))
}

func (c *prefixChains) getHead(prefix []byte) (position, number *uint64) {
	index := 2 * hashKey(prefix)
	return c.heads.getSlot(index), c.heads.getSlot(index + 1)
}

func (c *prefixChains) add(prefix []byte, position uint64) {
	headPosition, headNumber := c.getHead(prefix)
	c.lastNumber++
	*c.links.getSlot(c.lastNumber) =
		min(position-*headPosition, math.MaxUint32)<<32 | (c.lastNumber-*headNumber)&math.MaxUint32
	*headPosition, *headNumber = position, c.lastNumber
}

// findWrite returns the position of the last put or delete that matches q, 0 or positionUnknown. Every key of q
// has prefix, and q.from is at least c.coveredFrom.
func (c *prefixChains) findWrite(prefix []byte, q *query) (position uint64, stepCount int) {
	headPosition, headNumber := c.getHead(prefix)
	for position, number := *headPosition, *headNumber; position >= q.from; stepCount++ {
		if key := q.log.getRecord(position).getKey(); bytes.Compare(key, q.start) >= 0 && q.isBeforeEnd(key) {
			return position, stepCount
		}
		if stepCount == maxChainSteps || c.lastNumber-number >= uint64(len(c.links.slots)) || !q.takeSteps(1) {
			return positionUnknown, stepCount
		}
		// A distance that was cut leads to a position before the window.
		link := *c.links.getSlot(number)
		position, number = position-link>>32, number-link&math.MaxUint32
	}
	return 0, stepCount
}

func (c *prefixChains) free() {
	c.heads.free()
	c.links.free()
}

// prefixIndex answers most range reads with one hash lookup, whatever their age. It learns from the
// reads which prefixes to index, and costs nothing in a workload without them.
type prefixIndex struct {
	bucketBits int
	chains     []*prefixChains
	// candidate leads the other rules by candidateCount votes, whose prefixes start with candidateStem.
	candidate      prefixRule
	candidateStem  []byte
	candidateCount int
}

// add records the write of key at position.
func (x *prefixIndex) add(key []byte, position uint64) {
	for _, c := range x.chains {
		if prefix := c.cutPrefix(key); prefix != nil {
			c.add(prefix, position)
		}
	}
}

// appendHeads appends the heads that the writes and the range reads of t use.
func (x *prefixIndex) appendHeads(heads []*uint64, t *txn.Transaction) []*uint64 {
	for _, c := range x.chains {
		var previous []byte
		appendHead := func(key []byte) {
			if previous != nil && bytes.HasPrefix(key, previous) {
				return
			}
			if prefix := c.cutPrefix(key); prefix != nil {
				head, _ := c.getHead(prefix)
				heads, previous = append(heads, head), prefix
			}
		}
		for _, keyRange := range t.ReadRanges {
			appendHead(keyRange.Start)
		}
		for index := range t.Mutations {
			appendHead(t.Mutations[index].Key)
		}
	}
	return heads
}

// observeRange notes a read of keyRange when the window ends at windowEnd. It returns a prefix of every key
// in keyRange, and the chains that have the longest part of it among those that cover the position from, or nil.
func (x *prefixIndex) observeRange(keyRange txn.Range, from, windowEnd uint64) (shared []byte, best *prefixChains) {
	shared, isWhole := getSharedPrefix(keyRange)
	if len(shared) == 0 {
		return nil, nil
	}
	rule, hasRule, bestLength := selectRule(shared, isWhole), false, 0
	for _, c := range x.chains {
		prefix := c.cutPrefix(shared)
		if prefix != nil && c.rule == rule {
			c.lastUse, hasRule = windowEnd, true
		}
		if len(prefix) > bestLength && from >= c.coveredFrom {
			best, bestLength = c, len(prefix)
		}
	}
	if best != nil {
		best.lastUse = windowEnd
	}
	if !hasRule {
		x.addVote(rule, shared, windowEnd)
	}
	return shared, best
}

// findWrite returns the position of the last put or delete that matches q, 0 or positionUnknown.
func (x *prefixIndex) findWrite(q *query) uint64 {
	shared, c := x.observeRange(txn.Range{Start: q.start, End: q.end}, q.from, q.log.end)
	if c == nil {
		return positionUnknown
	}
	prefix := c.cutPrefix(shared)
	position, stepCount := c.findWrite(prefix, q)
	if stepCount >= longChainSteps && len(prefix) < len(shared) {
		// Ranges of one size share more or fewer bytes by chance, and one byte less covers most of them.
		longer := c.rule
		longer.byteCount += max(len(shared)-len(prefix)-1, 1)
		x.addVote(longer, shared, q.log.end)
	}
	return position
}

// addVote indexes rule once it has a lead. shared is the prefix of the range that needs it.
func (x *prefixIndex) addVote(rule prefixRule, shared []byte, windowEnd uint64) {
	shared = rule.cutPrefix(shared, 0)
	switch {
	case x.candidateCount == 0:
		x.candidate, x.candidateStem, x.candidateCount = rule, getSharedStem(shared, shared), 1
	case x.candidate != rule:
		x.candidateCount--
	case x.candidateCount < ruleActivationCount:
		x.candidateStem, x.candidateCount = getSharedStem(x.candidateStem, shared), x.candidateCount+1
	}
	if x.candidateCount < ruleActivationCount {
		return
	}
	x.candidateCount = 0
	if index := slices.IndexFunc(x.chains, func(c *prefixChains) bool { return c.rule == rule }); index >= 0 {
		if c := x.chains[index]; !bytes.HasPrefix(x.candidateStem, c.stem) {
			c.setStem(getSharedStem(c.stem, x.candidateStem), windowEnd)
		}
	} else if len(x.chains) < maxPrefixRules {
		c := &prefixChains{
			rule: rule, lastUse: windowEnd,
			heads: allocateTable(max(x.bucketBits-prefixBucketShift, 0) + 1), links: allocateTable(x.bucketBits + 1),
		}
		c.setStem(x.candidateStem, windowEnd)
		x.chains = append(x.chains, c)
	}
}

// truncate discards the chains that no read has used since the position windowStart.
func (x *prefixIndex) truncate(windowStart uint64) {
	x.chains = slices.DeleteFunc(x.chains, func(c *prefixChains) bool {
		if c.lastUse < windowStart {
			c.free()
		}
		return c.lastUse < windowStart
	})
}

func (x *prefixIndex) free() { x.truncate(math.MaxUint64) }
