package resp

import (
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/seqkv/seqkv/internal/budget"
	"github.com/seqkv/seqkv/internal/rediscommand"
	"github.com/seqkv/seqkv/internal/txn"
)

// redisError is an error reply whose text, including its first word, is that of Redis.
type redisError = rediscommand.Error

const errNoAuth redisError = "NOAUTH Authentication required."

// redisErrorCodes has the first words that stock clients expect in place of seqkv's reasons.
var redisErrorCodes = map[string]string{
	txn.ErrInvalidArgument.Reason:  "ERR",
	txn.ErrUnauthenticated.Reason:  "NOAUTH",
	txn.ErrPermissionDenied.Reason: "NOPERM",
}

var lineBreakReplacer = strings.NewReplacer("\r", " ", "\n", " ")

// encoder appends replies to data.
type encoder struct {
	data    []byte
	isRESP3 bool
	// charge has the values of the last reply, until the output has it.
	charge budget.Charge
}

// reserveItems charges a reply that has items, or returns txn.ErrOverloaded. The caller has had no effect yet.
func (e *encoder) reserveItems(items []txn.Item) error {
	byteCount := getItemBytes(items)
	if err := e.charge.Add(byteCount); err != nil {
		return err
	}
	e.data = slices.Grow(e.data, byteCount)
	return nil
}

// getItemBytes returns at least the encoded size of items.
func getItemBytes(items []txn.Item) (byteCount int) {
	const itemOverheadBytes = 64
	for index := range items {
		byteCount += len(items[index].Key) + len(items[index].Value) + itemOverheadBytes
	}
	return byteCount
}

func (e *encoder) writeNumberLine(marker byte, number int64) {
	e.data = append(strconv.AppendInt(append(e.data, marker), number, 10), '\r', '\n')
}

func (e *encoder) writeInteger(number int64)   { e.writeNumberLine(':', number) }
func (e *encoder) writeVersion(version uint64) { e.writeInteger(int64(version)) }
func (e *encoder) writeArrayHeader(count int)  { e.writeNumberLine('*', int64(count)) }

// writeMapHeader starts pairCount keys and values, which RESP2 sends as one flat array.
func (e *encoder) writeMapHeader(pairCount int) {
	if e.isRESP3 {
		e.writeNumberLine('%', int64(pairCount))
	} else {
		e.writeArrayHeader(2 * pairCount)
	}
}

func (e *encoder) writeStatus(status string) {
	e.data = append(append(append(e.data, '+'), status...), '\r', '\n')
}

func (e *encoder) writeBulk(bulk []byte) {
	e.writeNumberLine('$', int64(len(bulk)))
	e.data = append(append(e.data, bulk...), '\r', '\n')
}

func (e *encoder) writeString(text string) { e.writeBulk([]byte(text)) }

// writeNull writes the null of RESP3, or the RESP2 null of the type that marker starts.
func (e *encoder) writeNull(marker byte) {
	if e.isRESP3 {
		e.data = append(e.data, "_\r\n"...)
	} else {
		e.writeNumberLine(marker, -1)
	}
}

func (e *encoder) writeOptionalBulk(bulk []byte, exists bool) {
	if exists {
		e.writeBulk(bulk)
	} else {
		e.writeNull('$')
	}
}

func (e *encoder) writeErrorLine(line string) {
	e.data = append(append(append(e.data, '-'), lineBreakReplacer.Replace(line)...), '\r', '\n')
}

// writeNativeError writes the error of a SEQKV command, whose first word is its reason.
func (e *encoder) writeNativeError(err error) {
	if text, ok := errors.AsType[redisError](err); ok {
		err = txn.ErrInvalidArgument.Withf("%s", strings.TrimPrefix(string(text), "ERR "))
	}
	classified := txn.AsError(err)
	e.writeErrorLine(classified.Reason + " " + classified.Error())
}

// writeRedisError writes the error of any other command.
func (e *encoder) writeRedisError(err error) {
	if text, ok := errors.AsType[redisError](err); ok {
		e.writeErrorLine(string(text))
	} else if classified := txn.AsError(err); redisErrorCodes[classified.Reason] != "" {
		e.writeErrorLine(redisErrorCodes[classified.Reason] + " " + classified.Message)
	} else {
		e.writeNativeError(classified)
	}
}
