package resp

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/overlay"
	"github.com/seqkv/seqkv/internal/store/clustertime"
	"github.com/seqkv/seqkv/internal/txn"
)

// Replies of TTL and PTTL.
const (
	replyNoDeadline = -1
	replyAbsent     = -2
)

// expiry is the deadline of a key: none, a stored one, or a TTL that the script has set.
type expiry struct {
	expireTime int64
	ttl        time.Duration
}

func (e expiry) isSet() bool { return e != expiry{} }

// getRemainingTime returns the time until the deadline e, which must be set.
func (s *script) getRemainingTime(e expiry) time.Duration {
	if e.ttl != 0 {
		return e.ttl
	}
	// The limit keeps the product within a time.Duration.
	milliseconds := (e.expireTime - s.snapshot.GetExpiryClock()) / 1000
	return time.Duration(min(max(milliseconds, 0), math.MaxInt64/int64(time.Second)*999)) * time.Millisecond
}

// parseTTL parses the argument of commandName, which counts unit. It returns -1 for a number below 1.
func parseTTL(commandName string, argument []byte, unit time.Duration) (time.Duration, error) {
	switch count, isValid := parseRedisInteger(argument); {
	case !isValid:
		return 0, errNotInteger
	case count > int64(txn.MaxTTL/unit) || count < math.MinInt64/int64(unit/time.Millisecond):
		return 0, newExpireTimeError(commandName)
	case count < 1:
		return -1, nil
	default:
		return time.Duration(count) * unit, nil
	}
}

func newExpireTimeError(commandName string) error {
	return redisError(fmt.Sprintf("ERR invalid expire time in '%s' command", commandName))
}

// addTTL returns set with the TTL in argument, or an operation that replies with an error.
func addTTL(set operation, commandName string, argument []byte, unit time.Duration) operation {
	var err error
	if set.ttl, err = parseTTL(commandName, argument, unit); err != nil {
		return operation{err: err}
	} else if set.ttl < 0 {
		return operation{err: newExpireTimeError(commandName)}
	}
	return set
}

// newSetWithTTLParser returns the parser of SETEX or PSETEX.
func newSetWithTTLParser(commandName string, unit time.Duration) func([][]byte) (operation, error) {
	return func(arguments [][]byte) (operation, error) {
		set := operation{kind: operationSet, keys: arguments[:1], values: arguments[2:]}
		return addTTL(set, commandName, arguments[1], unit), txn.ValidateKeys(set.keys)
	}
}

// newGetTTLParser returns the parser of TTL or PTTL.
func newGetTTLParser(unit time.Duration) func([][]byte) (operation, error) {
	return func(keys [][]byte) (operation, error) {
		return operation{kind: operationGetTTL, keys: keys, ttl: unit}, txn.ValidateKeys(keys)
	}
}

// newExpireParser returns the parser of EXPIRE or PEXPIRE.
func newExpireParser(commandName string, unit time.Duration) func([][]byte) (operation, error) {
	return func(arguments [][]byte) (operation, error) {
		o := operation{kind: operationExpire, keys: arguments[:1]}
		for _, option := range arguments[2:] {
			var name keyword
			switch string(name.convertToUpper(option)) {
			case "NX":
				o.requiresAbsent = true
			case "XX":
				o.requiresExists = true
			case "GT":
				o.requiresLater = true
			case "LT":
				o.requiresEarlier = true
			default:
				return operation{err: redisError(fmt.Sprintf("ERR Unsupported option %.64s", option))}, nil
			}
		}
		var err error
		switch {
		case o.requiresAbsent && (o.requiresExists || o.requiresLater || o.requiresEarlier):
			err = redisError("ERR NX and XX, GT or LT options at the same time are not compatible")
		case o.requiresLater && o.requiresEarlier:
			err = redisError("ERR GT and LT options at the same time are not compatible")
		default:
			o.ttl, err = parseTTL(commandName, arguments[1], unit)
		}
		if err != nil {
			return operation{err: err}, nil
		}
		return o, txn.ValidateKeys(o.keys)
	}
}

func (s *script) evaluateGetTTL(o *operation) {
	switch state, unit := s.getState(o.keys[0]), o.ttl; {
	case !state.exists:
		s.replies.writeInteger(replyAbsent)
	case !state.expiry.isSet():
		s.replies.writeInteger(replyNoDeadline)
	default:
		s.replies.writeInteger(int64(s.getRemainingTime(state.expiry).Round(unit) / unit))
	}
}

// isUnconditionalExpire reports whether o gives any existing key a TTL.
func (o *operation) isUnconditionalExpire() bool {
	return o.kind == operationExpire && o.ttl > 0 &&
		!o.requiresAbsent && !o.requiresExists && !o.requiresLater && !o.requiresEarlier
}

// evaluateExpire writes the value again with another deadline. PERSIST is an operation without a TTL.
func (s *script) evaluateExpire(o *operation) {
	state := s.getState(o.keys[0])
	if !state.isKnown {
		// The plan reads every key but one that was incremented before.
		add := &s.mutations[state.lastAddIndex]
		*add = txn.NewExpiringAdd(add.Key, add.Delta, o.ttl)
		s.replies.writeInteger(1)
		return
	}
	hasDeadline, remaining := state.expiry.isSet(), time.Duration(math.MaxInt64)
	if hasDeadline {
		remaining = s.getRemainingTime(state.expiry)
	}
	if !state.exists || (o.requiresAbsent && hasDeadline) || ((o.requiresExists || o.ttl == 0) && !hasDeadline) ||
		(o.requiresLater && o.ttl <= remaining) || (o.requiresEarlier && o.ttl >= remaining) {
		s.replies.writeInteger(0)
		return
	}
	if o.ttl < 0 {
		s.deleteKey(o.keys[0])
	} else {
		s.putValue(o.keys[0], state.value, expiry{ttl: o.ttl})
	}
	s.replies.writeInteger(1)
}

// takeTTL consumes a TTL in milliseconds.
func (p *statementParser) takeTTL() time.Duration {
	milliseconds := p.takeInteger()
	if milliseconds < 1 || milliseconds > txn.MaxTTL.Milliseconds() {
		p.fail("argument of %q is %d, expected 1 to %d milliseconds", p.name, milliseconds, txn.MaxTTL.Milliseconds())
	}
	return time.Duration(milliseconds) * time.Millisecond
}

// getExpiryCutoff returns a lower bound of the expiry clock at the end of the read, or 0 unless a stored row of
// response, or one to which writes has added, has a deadline at or before that. The rows of writes have version 0.
func getExpiryCutoff(response *txn.ReadResponse, writes *overlay.Index) int64 {
	cutoff := response.GetExpiryClock() - clustertime.MaxError.Microseconds()
	if slices.ContainsFunc(response.Entries, func(item txn.Item) bool {
		return item.ExpireTime != 0 && item.ExpireTime <= cutoff &&
			(item.Version != 0 || writes.GetBaseVersion(item.Key) != 0)
	}) {
		return cutoff
	}
	return 0
}

// countDeadlineElements returns the number of elements that writeDeadlines appends to a reply.
func countDeadlineElements(response *txn.ReadResponse, writes *overlay.Index) int {
	if !slices.ContainsFunc(response.Entries, func(item txn.Item) bool { return item.ExpireTime != 0 }) {
		return 0
	}
	if getExpiryCutoff(response, writes) == 0 {
		return 1
	}
	if !slices.ContainsFunc(response.Entries, func(item txn.Item) bool { return writes.GetBaseVersion(item.Key) != 0 }) {
		return 2
	}
	return 3
}

// writeDeadlines writes the first countDeadlineElements of these: an array of the deadlines of the rows, the result
// of getExpiryCutoff, and an array of the base versions of the rows.
func (e *encoder) writeDeadlines(response *txn.ReadResponse, writes *overlay.Index) {
	elementCount := countDeadlineElements(response, writes)
	if elementCount >= 1 {
		e.writeArrayHeader(len(response.Entries))
		for index := range response.Entries {
			e.writeInteger(response.Entries[index].ExpireTime)
		}
	}
	if elementCount >= 2 {
		e.writeInteger(getExpiryCutoff(response, writes))
	}
	if elementCount >= 3 {
		e.writeArrayHeader(len(response.Entries))
		for index := range response.Entries {
			e.writeVersion(writes.GetBaseVersion(response.Entries[index].Key))
		}
	}
}
