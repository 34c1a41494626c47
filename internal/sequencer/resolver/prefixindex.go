package resolver

import (
	"bytes"
	"slices"

	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// maxPrefixRules bounds the indexes that each write updates.
	maxPrefixRules = 4
	// ruleActivationCount is the lead over other rules, in range reads, that a rule needs before it
	// gets an index.
	ruleActivationCount = 8
	// prefixLogShift is how many bits smaller than the window each prefix log is.
	prefixLogShift = 3
)

// prefixRule selects a prefix of a key: up to and including occurrence number count of delimiter,
// or the first count bytes if delimiter is 0. One delimiter rule covers "player/7/" and
// "player/1234/".
type prefixRule struct {
	delimiter byte
	count     int
}

// cutPrefix returns nil if key is too short or has too few delimiters.
func (r prefixRule) cutPrefix(key []byte) []byte {
	if r.delimiter == 0 {
		if len(key) < r.count {
			return nil
		}
		return key[:r.count]
	}
	remaining := r.count
	for index, character := range key {
		if character == r.delimiter {
			remaining--
			if remaining == 0 {
				return key[:index+1]
			}
		}
	}
	return nil
}

func isDelimiter(character byte) bool { return bytes.IndexByte([]byte("/:.|#-_,;"), character) >= 0 }

// getSharedPrefix returns a prefix of every key in keyRange, and whether keyRange has all the keys
// with that prefix.
func getSharedPrefix(keyRange txn.Range) (prefix []byte, isWhole bool) {
	start, end := keyRange.Start, keyRange.End
	length := 0
	for length < min(len(start), len(end)) && start[length] == end[length] {
		length++
	}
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
	return prefixRule{count: len(prefix)}
}

// prefixLog has the last write under each prefix that its rule selects. The key of a record is the
// prefix, and its version is the position of the write in the window.
type prefixLog struct {
	recordLog
	rule prefixRule
	// coveredFrom is the window position from which the log has every write.
	coveredFrom uint64
	// lastUse is the end of the window at the last range read that selected rule.
	lastUse uint64
	// newest is the position of the newest record, or 0.
	newest uint64
}

// prefixIndex answers most range reads with one hash lookup, whatever their age. It learns from the
// reads which prefixes to index, and costs nothing in a workload without them.
type prefixIndex struct {
	limits         Limits
	logs           []*prefixLog
	candidate      prefixRule
	candidateCount int
}

// add records the write of key at position.
func (x *prefixIndex) add(key []byte, position uint64) {
	for _, log := range x.logs {
		prefix := log.rule.cutPrefix(key)
		if prefix == nil {
			continue
		}
		if log.newest >= log.start && bytes.Equal(log.getRecord(log.newest).getKey(), prefix) {
			log.getRecord(log.newest).setVersion(position)
		} else {
			log.newest = log.append(hashKey(prefix), prefix, nil, position, false)
		}
	}
}

// observeRange notes a read of keyRange when the window ends at windowEnd. It returns a prefix of
// every key in keyRange and the log that indexes it, or nil.
func (x *prefixIndex) observeRange(keyRange txn.Range, windowEnd uint64) (*prefixLog, []byte) {
	prefix, isWhole := getSharedPrefix(keyRange)
	if len(prefix) == 0 {
		return nil, nil
	}
	rule := selectRule(prefix, isWhole)
	for _, log := range x.logs {
		if log.rule == rule {
			log.lastUse = windowEnd
			return log, rule.cutPrefix(prefix)
		}
	}
	switch {
	case x.candidate == rule || x.candidateCount == 0:
		x.candidate, x.candidateCount = rule, min(x.candidateCount+1, ruleActivationCount)
	default:
		x.candidateCount--
	}
	if x.candidateCount == ruleActivationCount && len(x.logs) < maxPrefixRules {
		log := newRecordLog(max(x.limits.BucketBits-prefixLogShift, 0), x.limits.PageBits)
		x.logs, x.candidateCount =
			append(x.logs, &prefixLog{recordLog: log, rule: x.candidate, coveredFrom: windowEnd, lastUse: windowEnd}), 0
	}
	return nil, nil
}

// findLastWrite returns the position of the last put or delete under prefix if it is at or after
// from, and otherwise 0. from must be at least l.coveredFrom.
func (l *prefixLog) findLastWrite(prefix []byte, from uint64) uint64 {
	if position := l.find(hashKey(prefix), prefix, l.start); position != 0 &&
		l.getRecord(position).getVersion() >= from {
		return l.getRecord(position).getVersion()
	}
	return 0
}

// truncate discards what refers to positions before windowStart, and the logs that no read has used
// since then.
func (x *prefixIndex) truncate(windowStart uint64) {
	x.logs = slices.DeleteFunc(x.logs, func(log *prefixLog) bool {
		if log.lastUse < windowStart {
			log.free()
			return true
		}
		// Each page starts with a record, and the records are in window order.
		for len(log.pages) > 1 {
			secondPage := (log.firstPage + 1) << log.pageBits
			position := log.getRecord(secondPage).getVersion()
			if position > windowStart && log.end-log.start <= uint64(x.limits.WindowBytes>>prefixLogShift) {
				break
			}
			log.coveredFrom = max(log.coveredFrom, position)
			log.truncate(secondPage)
		}
		return false
	})
}

func (x *prefixIndex) free() {
	for _, log := range x.logs {
		log.free()
	}
	x.logs = nil
}
