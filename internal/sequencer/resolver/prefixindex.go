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

// prefixSelector selects the prefix of rule from the keys that start with stem. It is immutable.
type prefixSelector struct {
	rule prefixRule
	stem []byte
	// remainder is the part of rule that follows stem.
	remainder prefixRule
}

// newPrefixSelector requires that the prefix of rule includes stem.
func newPrefixSelector(rule prefixRule, stem []byte) prefixSelector {
	s := prefixSelector{rule: rule, stem: stem, remainder: rule}
	for _, character := range stem {
		if s.remainder.count == 0 {
			s.remainder.byteCount--
		} else if character == rule.delimiter {
			s.remainder.count--
		}
	}
	return s
}

// cutPrefix returns nil if key has no such prefix.
func (s *prefixSelector) cutPrefix(key []byte) []byte {
	// Most keys of another family fail without a call.
	if len(key) < len(s.stem) || (len(s.stem) > 0 && key[0] != s.stem[0]) || !bytes.HasPrefix(key, s.stem) {
		return nil
	}
	return s.remainder.cutPrefix(key, len(s.stem))
}

// hashPrefix returns 0 only for a nil prefix.
func hashPrefix(prefix []byte) uint32 {
	if prefix == nil {
		return 0
	}
	return uint32(hashKey(prefix)) | 1<<31
}

// PrefixRules says which prefixes a Resolver indexes at some time. It is immutable, and nil has none.
type PrefixRules struct{ selectors []prefixSelector }

// hashPrefixes sets the prefixHashes of it, unless it has those of p, and returns buffer with them.
func (p *PrefixRules) hashPrefixes(it *item, buffer []uint32) []uint32 {
	if it.prefixRules == p {
		return buffer
	}
	start, t := len(buffer), &it.transaction
	if p != nil {
		for index := range t.Mutations {
			buffer = p.appendHashes(buffer, t.Mutations[index].Key)
		}
		for _, keyRange := range t.ReadRanges {
			buffer = p.appendHashes(buffer, keyRange.Start)
		}
	}
	it.prefixRules, it.prefixHashes = p, buffer[start:]
	return buffer
}

func (p *PrefixRules) appendHashes(hashes []uint32, key []byte) []uint32 {
	for index := range p.selectors {
		hashes = append(hashes, hashPrefix(p.selectors[index].cutPrefix(key)))
	}
	return hashes
}

// prefixChains links the writes of the window by the hash of their prefix. It stores no key, so a write costs one
// cache miss, and so does a range that nobody has written since.
type prefixChains struct {
	prefixSelector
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

func (c *prefixChains) getHead(prefixHash uint32) (position, number *uint64) {
	index := 2 * uint64(prefixHash)
	return c.heads.getSlot(index), c.heads.getSlot(index + 1)
}

func (c *prefixChains) add(prefixHash uint32, position uint64) {
	if prefixHash == 0 {
		return
	}
	headPosition, headNumber := c.getHead(prefixHash)
	c.lastNumber++
	*c.links.getSlot(c.lastNumber) =
		min(position-*headPosition, math.MaxUint32)<<32 | (c.lastNumber-*headNumber)&math.MaxUint32
	*headPosition, *headNumber = position, c.lastNumber
}

// findWrite returns the position of the last put or delete that matches q, 0 or positionUnknown. Every key of q
// has prefix, and q.from is at least c.coveredFrom.
func (c *prefixChains) findWrite(prefix []byte, q *query) (position uint64, stepCount int) {
	headPosition, headNumber := c.getHead(hashPrefix(prefix))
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
	// rules has the selectors of chains, and is nil without any.
	rules *PrefixRules
	// candidate leads the other rules by candidateCount votes, whose prefixes start with candidateStem.
	candidate      prefixRule
	candidateStem  []byte
	candidateCount int
}

// add records the write of key at position.
func (x *prefixIndex) add(key []byte, position uint64) {
	for _, c := range x.chains {
		c.add(hashPrefix(c.cutPrefix(key)), position)
	}
}

// addMutation is add for the mutation at index of it, whose prefixHashes are those of x.rules.
func (x *prefixIndex) addMutation(it *item, index int, position uint64) {
	for chainIndex, c := range x.chains {
		c.add(it.prefixHashes[index*len(x.chains)+chainIndex], position)
	}
}

// loadHeads brings the heads of prefixHashes into the CPU cache, and returns their sum.
func (x *prefixIndex) loadHeads(prefixHashes []uint32) (sum uint64) {
	for chainIndex, c := range x.chains {
		for index := chainIndex; index < len(prefixHashes); index += len(x.chains) {
			head, _ := c.getHead(prefixHashes[index])
			sum += *head
		}
	}
	return sum
}

// updateRules follows each change of x.chains.
func (x *prefixIndex) updateRules() {
	x.rules = nil
	if len(x.chains) > 0 {
		x.rules = &PrefixRules{}
	}
	for _, c := range x.chains {
		x.rules.selectors = append(x.rules.selectors, c.prefixSelector)
	}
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
			c.prefixSelector, c.coveredFrom = newPrefixSelector(rule, getSharedStem(c.stem, x.candidateStem)), windowEnd
			x.updateRules()
		}
	} else if len(x.chains) < maxPrefixRules {
		x.chains = append(x.chains, &prefixChains{
			prefixSelector: newPrefixSelector(rule, x.candidateStem), coveredFrom: windowEnd, lastUse: windowEnd,
			heads: allocateTable(max(x.bucketBits-prefixBucketShift, 0) + 1), links: allocateTable(x.bucketBits + 1),
		})
		x.updateRules()
	}
}

// truncate discards the chains that no read has used since the position windowStart.
func (x *prefixIndex) truncate(windowStart uint64) {
	chainCount := len(x.chains)
	x.chains = slices.DeleteFunc(x.chains, func(c *prefixChains) bool {
		if c.lastUse < windowStart {
			c.free()
		}
		return c.lastUse < windowStart
	})
	if len(x.chains) < chainCount {
		x.updateRules()
	}
}

func (x *prefixIndex) free() { x.truncate(math.MaxUint64) }
