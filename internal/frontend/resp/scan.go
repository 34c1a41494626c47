package resp

import (
	"bytes"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"

	"github.com/seqkv/seqkv/internal/rediscommand"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// defaultScanRows exceeds the 10 of Redis because a page costs a round trip to the store.
	defaultScanRows = 100
	// cursorsPerGeneration is how many newer cursors a cursor survives at least.
	cursorsPerGeneration = 16384
	// maxCursor keeps cursors exact in clients that parse them as floating-point numbers.
	maxCursor = 1<<53 - 1
)

// cursorTable maps the cursors of SCAN, which clients parse as integers, to keys. It belongs to the
// node, because a client can continue on another connection of its pool.
type cursorTable struct {
	mutex             sync.Mutex
	current, previous map[uint64][]byte
}

// addCursor returns a random cursor, so that one of another node or process is refused and not misread.
func (t *cursorTable) addCursor(continueKey []byte) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.current == nil || len(t.current) == cursorsPerGeneration {
		t.current, t.previous = map[uint64][]byte{}, t.current
	}
	cursor := 1 + rand.Uint64N(maxCursor)
	t.current[cursor] = bytes.Clone(continueKey)
	return cursor
}

func (t *cursorTable) findKey(cursor uint64) (continueKey []byte, ok bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if continueKey, ok = t.current[cursor]; !ok {
		continueKey, ok = t.previous[cursor]
	}
	return continueKey, ok
}

// scanOptions are the arguments of SCAN after its cursor.
type scanOptions struct {
	pattern  []byte
	rowLimit int
	// excludesStrings is set for another TYPE, which no key has.
	excludesStrings bool
}

func parseScanOptions(arguments [][]byte) (scanOptions, error) {
	options := scanOptions{pattern: []byte("*"), rowLimit: defaultScanRows}
	for ; len(arguments) > 1; arguments = arguments[2:] {
		switch value := arguments[1]; strings.ToUpper(string(arguments[0])) {
		case "MATCH":
			if len(value) > txn.MaxKeyBytes {
				return options, txn.ErrInvalidArgument.Withf("pattern has %d bytes, limit is %d",
					len(value), txn.MaxKeyBytes)
			}
			options.pattern = value
		case "COUNT":
			count, isValid := rediscommand.ParseInteger(value)
			if !isValid {
				return options, rediscommand.ErrNotInteger
			}
			if count < 1 {
				return options, rediscommand.ErrSyntax
			}
			options.rowLimit = int(min(count, txn.MaxScanRows))
		case "TYPE":
			options.excludesStrings = !bytes.EqualFold(value, []byte("string"))
		default:
			return options, rediscommand.ErrSyntax
		}
	}
	if len(arguments) > 0 {
		return options, rediscommand.ErrSyntax
	}
	return options, nil
}

// findScanRange returns the first part of keyRange that allowedRanges contain, and whether there is one.
func findScanRange(keyRange txn.Range, allowedRanges []txn.Range) (txn.Range, bool) {
	for _, allowed := range allowedRanges {
		if !allowed.Overlaps(keyRange) {
			continue
		}
		if bytes.Compare(allowed.Start, keyRange.Start) > 0 {
			keyRange.Start = allowed.Start
		}
		if len(allowed.End) > 0 && keyRange.Contains(allowed.End) {
			keyRange.End = allowed.End
		}
		return keyRange, true
	}
	return keyRange, false
}

// serveScan serves "SCAN cursor [MATCH pattern] [COUNT count] [TYPE type]". It reads only the keys
// that have the literal prefix of the pattern and that the token allows.
func (c *connection) serveScan(arguments [][]byte) error {
	cursor, err := strconv.ParseUint(string(arguments[0]), 10, 64)
	if err != nil {
		return redisError("ERR invalid cursor")
	}
	options, err := parseScanOptions(arguments[1:])
	if err != nil {
		return err
	}
	principal, refusal := c.session.GetPrincipal()
	if refusal != nil {
		return refusal
	}
	remaining := txn.PrefixRange(getLiteralPrefix(options.pattern))
	if cursor != 0 {
		continueKey, ok := c.server.cursors.findKey(cursor)
		if !ok {
			return redisError("ERR invalid cursor; it has expired or belongs to another node")
		}
		if bytes.Compare(continueKey, remaining.Start) > 0 {
			remaining.Start = continueKey
		}
	}
	var keys [][]byte
	cursor = 0
	if pageRange, ok := findScanRange(remaining, principal.GetRanges()); ok && !options.excludesStrings {
		if err := c.resolveEarlierCommit(); err != nil {
			return err
		}
		request := txn.ScanRequest{Start: pageRange.Start, End: pageRange.End, Limit: options.rowLimit, KeysOnly: true}
		page, err := c.session.Scan(c.server.ctx, request)
		if err != nil {
			return err
		}
		for _, item := range page.Entries {
			if matchesPattern(options.pattern, item.Key) {
				keys = append(keys, item.Key)
			}
		}
		if !bytes.Equal(page.Covered.End, remaining.End) {
			cursor = c.server.cursors.addCursor(page.Covered.End)
		}
	}
	c.replies.writeArrayHeader(2)
	c.replies.writeString(strconv.FormatUint(cursor, 10))
	c.replies.writeArrayHeader(len(keys))
	for _, key := range keys {
		c.replies.writeBulk(key)
	}
	return nil
}
