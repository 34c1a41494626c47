package script

import (
	"fmt"
	"math"
	"strconv"
	"time"

	lua "github.com/yuin/gopher-lua"

	"github.com/seqkv/seqkv/internal/txn"
)

// maxExactInteger is the largest number up to which Lua represents every integer.
const maxExactInteger = 1<<53 - 1

// slot is the state of a key during a call.
type slot struct {
	key string
	Value
	isWritten bool
}

// keyspace has a slot for each declared key, followed by those of appended keys. Of equal keys, only the first is used.
type keyspace struct {
	slots []slot
}

func (r *Runtime) loadKeys() {
	clear(r.slots)
	r.slots = r.slots[:0]
	for index, key := range *getArray(r.keysTable) {
		r.slots = append(r.slots, slot{key: string(key.(lua.LString)), Value: r.call.Values[index]})
	}
}

// findSlot returns the slot of key among slots, or nil.
func (r *Runtime) findSlot(slots []slot, key string) *slot {
	r.charge(1 + len(slots)*(copiedBytesPerStep+min(len(key), txn.MaxKeyBytes))/(4*copiedBytesPerStep))
	for index := range slots {
		if slots[index].key == key {
			return &slots[index]
		}
	}
	return nil
}

// getSlot returns the slot of key, and ends the call unless key is declared.
func (r *Runtime) getSlot(key string) *slot {
	s := r.findSlot(r.slots[:len(r.call.Script.Keys)], key)
	if s == nil {
		r.fail("key %.64q is not one of the declared keys", key)
	}
	return s
}

func (s *slot) exists() bool { return s.Version != 0 }

func (r *Runtime) putValue(s *slot, data string, expireTime int64) {
	if len(data) > txn.MaxValueBytes {
		r.fail("value of key %.64q has %d bytes, limit is %d", s.key, len(data), txn.MaxValueBytes)
	}
	s.Value, s.isWritten = Value{Data: data, Version: r.call.Version, ExpireTime: expireTime}, true
}

func (s *slot) deleteValue() {
	if s.exists() {
		s.Value, s.isWritten = Value{}, true
	}
}

// addToValue is the add mutation. It keeps the deadline of the key.
func (r *Runtime) addToValue(s *slot, delta int64) (int64, txn.FailureReason) {
	r.charge(2 * conversionSteps)
	mutation := txn.Mutation{Kind: txn.MutationAdd, Delta: delta}
	sum, reason := mutation.EvaluateAdd(viewBytes(s.Data), s.exists())
	if reason == txn.FailureNone {
		r.putValue(s, strconv.FormatInt(sum, 10), s.ExpireTime)
	}
	return sum, reason
}

// writeSteps is the cost of a write in the sequencer, apart from its bytes.
const writeSteps = 20

func (r *Runtime) appendWrites(writes []txn.Mutation) []txn.Mutation {
	size := 0
	for index := range r.slots {
		s := &r.slots[index]
		if !s.isWritten {
			continue
		}
		if size += len(s.key) + len(s.Data); size > txn.MaxScriptWriteBytes {
			r.fail("writes exceed the limit of %d bytes of keys and values", txn.MaxScriptWriteBytes)
		}
		r.charge(writeSteps + (len(s.key)+len(s.Data))/storedBytesPerStep)
		write := txn.Mutation{Kind: txn.MutationDelete, Key: viewBytes(s.key)}
		if s.exists() {
			write.Kind, write.Value, write.ExpireTime = txn.MutationPut, viewBytes(s.Data), s.ExpireTime
		}
		writes = append(writes, write)
	}
	return writes
}

func (r *Runtime) listKeyspaceFunctions() map[string]lua.LGFunction {
	return map[string]lua.LGFunction{
		"get": func(state *lua.LState) int {
			if s := r.getSlot(r.checkString(1)); s.exists() {
				return r.returnString(s.Data)
			}
			return r.returnValue(lua.LNil)
		},
		"get_version": func(*lua.LState) int { return r.returnNumber(float64(r.getSlot(r.checkString(1)).Version)) },
		"put": func(*lua.LState) int {
			r.putValue(r.getSlot(r.checkString(1)), r.checkValue(2), r.checkTTL(3))
			return 0
		},
		"delete": func(*lua.LState) int {
			r.getSlot(r.checkString(1)).deleteValue()
			return 0
		},
		"add":    r.add,
		"append": r.appendKey,
		"reject": func(state *lua.LState) int {
			r.setOutput(state.Get(1))
			r.halt(StatusRejected)
			return 0
		},
		"get_commit_version": func(*lua.LState) int { return r.returnNumber(float64(r.call.Version)) },
		"get_commit_time":    func(*lua.LState) int { return r.returnNumber(float64(r.call.CommitTime)) },
	}
}

func (r *Runtime) add(*lua.LState) int {
	s, text := r.getSlot(r.checkString(1)), r.checkValue(2)
	delta, err := strconv.ParseInt(text[:min(len(text), 32)], 10, 64)
	if err != nil || len(text) > 32 {
		r.fail("delta %.32q is not a 64-bit integer", text)
	}
	sum, reason := r.addToValue(s, delta)
	if reason != txn.FailureNone {
		r.fail("value of key %.64q is not a decimal int64, or the sum overflows int64", s.key)
	}
	if sum > maxExactInteger || sum < -maxExactInteger {
		return r.returnString(s.Data)
	}
	return r.returnNumber(float64(sum))
}

// appendKey puts the key that consists of a declared key and the commit version.
func (r *Runtime) appendKey(*lua.LState) int {
	prefix := r.getSlot(r.checkString(1)).key
	r.charge(2*conversionSteps + len(prefix)/copiedBytesPerStep)
	key := fmt.Sprintf("%s%020d", prefix, r.call.Version)
	if len(key) > txn.MaxKeyBytes {
		r.fail("appended key has %d bytes, limit is %d", len(key), txn.MaxKeyBytes)
	}
	s := r.findSlot(r.slots, key)
	if s == nil {
		r.slots = append(r.slots, slot{key: key})
		s = &r.slots[len(r.slots)-1]
	} else if s.isWritten {
		r.fail("second append to prefix %.64q in one call", prefix)
	}
	r.putValue(s, r.checkValue(2), r.checkTTL(3))
	return r.returnString(key)
}

// checkValue returns the argument at index as a value to store.
func (r *Runtime) checkValue(index int) string {
	if number, ok := r.state.Get(index).(lua.LNumber); ok {
		var buffer [32]byte
		return string(r.appendExactNumber(buffer[:0], number))
	}
	return r.checkString(index)
}

// checkExact ends the call if number may have been rounded to another integer.
func (r *Runtime) checkExact(number lua.LNumber) {
	if !(math.Abs(float64(number)) <= maxExactInteger) {
		r.fail("number %v is outside the exact range of -(2^53-1) to 2^53-1; use a string", float64(number))
	}
}

// checkTTL returns the deadline for the optional argument at index, a TTL in milliseconds, or 0.
func (r *Runtime) checkTTL(index int) int64 {
	if r.state.Get(index) == lua.LNil {
		return 0
	}
	milliseconds := r.checkNumber(index)
	if !(milliseconds >= float64(txn.MinTTL.Milliseconds()) && milliseconds <= float64(txn.MaxTTL.Milliseconds())) {
		r.fail("TTL is %v ms, expected %d to %d", milliseconds, txn.MinTTL.Milliseconds(), txn.MaxTTL.Milliseconds())
	}
	return r.call.ExpiryClock + int64(math.Ceil(milliseconds*float64(time.Millisecond.Microseconds())))
}
